package sim

import (
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

type faults struct {
	isStopped bool
	// suspendedUntil keeps the cluster healthy while a host compares its history with its peers'.
	suspendedUntil        time.Duration
	triggeredCount        int
	processCount          uint64
	hasStartedRetiredHost bool
	// tailLossHosts have lost frames that another host may not have sealed yet, the last of them at tailLostAt.
	tailLossHosts []wire.HostID
	tailLostAt    time.Duration
}

// faultKind is one fault. It hits h, which is often a leader's host, for duration.
type faultKind struct {
	name       string
	isGraceful bool
	inject     func(h *host, duration time.Duration)
}

// String implements fmt.Stringer.
func (k faultKind) String() string { return k.name }

var faultKinds = []faultKind{
	{name: "step-down", isGraceful: true, inject: onReplica(injectStepDown)},
	{name: "transfer", isGraceful: true, inject: onReplica(injectTransfer)},
	{name: "drain", isGraceful: true, inject: onProcess(injectDrain)},
	{name: "explicit snapshot", isGraceful: true, inject: onReplica(func(r *replica, _ time.Duration) {
		r.submit(r.newCall(request.KindSnapshot))
	})},
	{name: "saturated loop", isGraceful: true, inject: onProcess(func(p *process, duration time.Duration) {
		p.saturatedUntil = p.host.world.now + duration
	})},
	{name: "membership change", inject: onReplica(injectMembershipChange)},
	{name: "group restart", inject: onReplica(injectGroupRestart)},
	{name: "stuck apply", inject: onReplica(func(r *replica, duration time.Duration) {
		r.stuckUntil = r.process.host.world.now + duration
	})},
	{name: "apply panic", inject: onReplica(func(r *replica, _ time.Duration) { r.state.shouldPanic = true })},
	{name: "stuck job", inject: onReplica(injectStuckJob)},
	{name: "state machine error", inject: onReplica(func(r *replica, _ time.Duration) { r.state.failureCount = 1 })},

	{name: "kill", inject: func(h *host, duration time.Duration) { h.restart(false, duration) }},
	{name: "power loss", inject: injectPowerLoss},
	{name: "power loss of all", inject: func(h *host, duration time.Duration) {
		for _, other := range h.world.hosts {
			injectPowerLoss(other, h.world.drawDuration(duration))
		}
	}},
	{name: "crash countdown", inject: func(h *host, _ time.Duration) {
		h.disk.crashCountdown = 1 + h.world.random.IntN(30)
	}},
	{name: "pause", inject: onProcess((*process).pause)},
	{name: "clock jump", inject: onProcess(func(p *process, duration time.Duration) {
		p.clockOffset, p.resumedAt = p.clockOffset+duration, p.host.world.now
		p.wake()
		p.runner.Wake()
	})},

	{name: "isolate", inject: (*host).isolate},
	{name: "partition", inject: injectPartition},
	{name: "one-way cut", inject: injectOneWayCut},
	{name: "partial cut", inject: injectPartialCut},
	{name: "flaky links", inject: injectFlakyLinks},
	{name: "stalled data lane", inject: injectDataLaneStall},
	{name: "false suspicions", inject: injectFalseSuspicions},
	{name: "connection reset", inject: func(h *host, _ time.Duration) { h.resetConnections() }},
	{name: "late duplicates", inject: func(h *host, duration time.Duration) {
		until := h.world.now + duration
		h.forEachRoute(func(out, in *route) { out.duplicateUntil, in.duplicateUntil = until, until })
	}},

	{name: "disk errors", inject: func(h *host, duration time.Duration) {
		h.disk.errorUntil, h.disk.errorRate = h.world.now+duration, pick(h.world.random, 0.05, 0.3, 1)
	}},
	{name: "hung disk", inject: (*host).stallDisk},
	{name: "slow disk", inject: func(h *host, duration time.Duration) {
		h.disk.slowUntil, h.disk.slowDelay = h.world.now+3*duration,
			h.world.drawDuration(h.world.settings.electionTimeout)
	}},
	{name: "full disk", inject: injectFullDisk},

	{name: "wipe", inject: onForgetfulHost(injectWipe)},
	{name: "group deletion", inject: onForgetfulHost(onReplica(injectGroupDeletion))},
	{name: "file restore", inject: onForgetfulHost(injectFileRestore)},
	{name: "block rollback", inject: onForgetfulHost(injectRollback)},
	{name: "bit flip", inject: onForgetfulHost(injectBitFlip)},
	{name: "move and adopt", inject: onForgetfulHost(injectMove)},
	{name: "missing volume", inject: onForgetfulHost(injectMissingVolume)},
	{name: "missing volumes of all", inject: injectMissingVolumes},
	{name: "clone", inject: injectClone},
	{name: "copied volume", inject: injectCopiedVolume},
	{name: "reimaged initial voters", inject: onReplica(injectReimage)},

	{name: "repeated init", inject: injectRepeatedInit},
	{name: "group destruction", inject: injectDestruction},
	{name: "retired host", inject: injectRetiredHost},
	{name: "upgrade", inject: injectUpgrade},
	{name: "cluster restore", inject: injectClusterRestore},
	{name: "needless rebuild", inject: injectRebuild},
	{name: "lost host", inject: onForgetfulHost(injectLostHost)},
	{name: "catalog loss", inject: injectCatalogLoss},
}

func (w *world) startFaults() {
	s := &w.settings
	w.schedule(w.drawDuration(2*s.faultInterval), func() {
		if w.faults.isStopped || len(s.faultKinds) == 0 {
			return
		}
		if w.canInjectFault() {
			h := pick(w.random, w.hosts...)
			if r := w.drawReplica(); r != nil {
				h = r.process.host
			}
			h.injectFault(pick(w.random, s.faultKinds...))
		}
		w.startFaults()
	})
}

func (h *host) injectFault(kind faultKind) {
	w := h.world
	duration := w.drawDuration(5 * w.settings.electionTimeout)
	w.log("fault: %s on h%d for %v", kind.name, h.id, duration)
	w.count("fault: " + kind.name)
	kind.inject(h, duration)
}

// healFaults ends every fault and restarts every host and group. Frames in flight still arrive.
func (w *world) healFaults() {
	w.healNetwork()
	for _, h := range w.hosts {
		if h.detached != nil {
			h.reattachVolume()
		}
		d := &h.disk
		d.crashCountdown, d.errorUntil, d.stalledUntil, d.fullUntil, d.slowUntil = 0, 0, 0, 0, 0
		d.memory.SetCapacity(w.settings.volumeBytes)
		h.removeForeignFile()
	}
	for _, h := range w.hosts {
		h.start()
		p := h.process
		if p == nil {
			continue
		}
		p.PostEvent(loop.SetDraining{})
		for _, g := range h.groups[1:] {
			if r := h.getReplica(g); r == nil {
				p.resumeGroup(g)
			} else if r.state.shouldPanic {
				p.stopGroup(r)
				p.startGroup(g)
			} else {
				r.stuckUntil, r.state.failureCount = 0, 0
				r.handle.JobsFaulty.Store(false)
			}
		}
	}
}

func (w *world) healNetwork() {
	for _, p := range w.network.routes {
		if p != nil {
			p.cutUntil, p.flakyUntil, p.duplicateUntil = 0, 0, 0
		}
	}
}

// getQuietTime returns when the last pause ends and the last delayed frame arrives.
func (w *world) getQuietTime() time.Duration {
	quietAt := w.now
	for _, h := range w.hosts {
		if h.process != nil {
			quietAt = max(quietAt, h.process.pausedUntil)
		}
	}
	for _, p := range w.network.routes {
		if p != nil {
			quietAt = max(quietAt, slices.Max(p.arrivalAt[:]))
		}
	}
	return quietAt
}

func onProcess(inject func(*process, time.Duration)) func(*host, time.Duration) {
	return func(h *host, duration time.Duration) {
		if p := h.process; p != nil && p.pausedUntil <= h.world.now {
			inject(p, duration)
		}
	}
}

func onReplica(inject func(*replica, time.Duration)) func(*host, time.Duration) {
	return onProcess(func(p *process, duration time.Duration) {
		w := p.host.world
		if r := pick(w.random, p.replicas[1:]...); r != nil && p.host.cluster == w.clusterRecord {
			inject(r, duration)
		}
	})
}

func injectStepDown(r *replica, _ time.Duration) {
	if r.leadingTerm != 0 {
		c := r.newCall(request.KindStepDown)
		c.request.Fence = r.leadingTerm
		r.submit(c)
	}
}

func injectTransfer(r *replica, _ time.Duration) {
	w := r.process.host.world
	r.transferTo(pick(w.random, w.hosts...).id)
}

func (r *replica) transferTo(target wire.HostID) *call {
	c := r.newCall(request.KindTransfer)
	c.request.Argument = uint64(target)
	return r.submit(c)
}

func injectDrain(p *process, duration time.Duration) {
	p.PostEvent(loop.SetDraining{Draining: true})
	p.schedule(duration, func() { p.PostEvent(loop.SetDraining{}) })
}

func injectMembershipChange(r *replica, _ time.Duration) {
	w := r.process.host.world
	change := wire.MembershipChange{
		Kind: pick(w.random, wire.ChangeAdd, wire.ChangeAdd, wire.ChangeAdd, wire.ChangeRemove, wire.ChangeAddNonVoter),
		Host: pick(w.random, w.hosts...).id,
	}
	if change.Kind == wire.ChangeAdd && w.drawChance(0.5) {
		change.Replaces = pick(w.random, w.hosts...).id
	}
	r.changeMembership(change, pick(w.random, 0, r.servingTerm))
}

func injectGroupRestart(r *replica, duration time.Duration) {
	p := r.process
	p.stopGroup(r)
	p.schedule(duration, func() { p.resumeGroup(r.record) })
}

func injectStuckJob(r *replica, duration time.Duration) {
	r.handle.JobsFaulty.Store(true)
	r.process.schedule(duration, func() { r.handle.JobsFaulty.Store(false) })
}

func (h *host) restart(isPowerLoss bool, downtime time.Duration) {
	h.crash(isPowerLoss)
	h.world.schedule(downtime, h.start)
}

func (p *process) pause(duration time.Duration) {
	p.pausedUntil, p.lostTime = p.host.world.now+duration, p.lostTime+duration
	p.resumedAt = p.pausedUntil
}

func (h *host) stallDisk(duration time.Duration) { h.disk.stalledUntil = h.world.now + duration }

func (h *host) resetConnections() {
	h.forEachRoute(func(out, in *route) { out.resetCount, in.resetCount = out.resetCount+1, in.resetCount+1 })
}

func (h *host) forEachRoute(visit func(out, in *route)) {
	for _, peer := range h.world.hosts {
		visit(h.world.getRoute(h.id, peer.id), h.world.getRoute(peer.id, h.id))
	}
}

func (h *host) isolate(duration time.Duration) {
	until := h.world.now + duration
	h.forEachRoute(func(out, in *route) { out.cutUntil, in.cutUntil = until, until })
}

func injectPartition(h *host, duration time.Duration) {
	w, sides := h.world, h.world.random.Uint64()
	for _, from := range w.hosts {
		for _, to := range w.hosts {
			if sides>>from.id&1 != sides>>to.id&1 {
				w.getRoute(from.id, to.id).cutUntil = w.now + duration
			}
		}
	}
}

func injectOneWayCut(h *host, duration time.Duration) {
	isOutbound := h.world.drawChance(0.5)
	h.forEachRoute(func(out, in *route) {
		if !isOutbound {
			out = in
		}
		out.cutUntil = h.world.now + duration
	})
}

func injectPartialCut(h *host, duration time.Duration) {
	h.forEachRoute(func(out, in *route) {
		if h.world.drawChance(0.5) {
			out.cutUntil, in.cutUntil = h.world.now+duration, h.world.now+duration
		}
	})
}

func injectFlakyLinks(h *host, duration time.Duration) {
	w := h.world
	h.forEachRoute(func(out, in *route) {
		for _, p := range []*route{out, in} {
			p.flakyUntil, p.extraDelay = w.now+duration, w.drawDuration(3*w.settings.electionTimeout)
			p.lossRate, p.reorderRate = pick(w.random, 0, 0.1, 0.5), pick(w.random, 0, 0.3, 1)
		}
	})
}

func injectFullDisk(h *host, duration time.Duration) {
	w, d := h.world, &h.disk
	d.fullUntil = w.now + duration
	if p := h.process; p != nil && w.drawChance(0.75) { // otherwise the filesystem cannot measure its space
		p.reportOutdatedSpace()
		p.scheduleSpaceReports()
	}
	d.memory.SetCapacity(d.memory.UsedBytes() + 1 + int64(w.random.IntN(w.settings.segmentBytes)))
	w.schedule(duration, func() {
		if w.now >= d.fullUntil {
			d.memory.SetCapacity(0)
		}
	})
}
