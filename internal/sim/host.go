package sim

import (
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/admission"
	"github.com/lorimer-scheduling/termraft/internal/apply"
	"github.com/lorimer-scheduling/termraft/internal/health"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/snapshot"
	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// host is one machine. It outlives its processes.
type host struct {
	world *world
	id    wire.HostID
	*volume
	detached  *detachedVolume // nil while the host runs on its own volume
	disk      disk
	process   *process    // nil while down
	databases []*database // by GroupID
	// isSilent says that the machine is off, so that connections to it are not even refused.
	isSilent bool
	// isLost says that the operator has given up the disk and has not emptied it yet. isOffline keeps the host down.
	isLost, isOffline bool
	isDecommissioned  bool

	// inboundBytesPerSecond, if not zero, limits each lane into the host. The lane is busy until inboundBusyUntil.
	inboundBytesPerSecond int
	inboundBusyUntil      [wire.LaneCount]time.Duration
	// extraApplyDelay prolongs each run of a state machine.
	extraApplyDelay time.Duration
	// holdsFrames makes every step hold its frames.
	holdsFrames bool
	// peers holds the addresses with which the next process is configured.
	peers map[wire.HostID]string
}

// process is one run of a host. It takes the part of the production engine.
type process struct {
	host     *host
	loop     *loop.Loop
	storage  *storage.Storage
	quota    admission.HostQuota
	runner   *agentRunner
	replicas []*replica // by GroupID; nil while stopped
	// stoppedGroups holds the groups that the program has stopped, and deletedGroups those that the next step deletes.
	stoppedGroups map[wire.GroupID]bool
	deletedGroups []wire.GroupID
	// incarnation and storedLogs, by GroupID, are those after the last step.
	incarnation uint64
	storedLogs  []storedLog

	// input collects the next step's input, and stepInput is that of the current step.
	input, stepInput loop.Input
	isStepScheduled  bool
	deadline         time.Duration

	clockOffset time.Duration
	pausedUntil time.Duration
	// Until saturatedUntil, the process tells its loop that each step took a whole heartbeat interval.
	saturatedUntil time.Duration
	// lostTime is the total of the pauses so far, which do not count against a call's bound.
	lostTime time.Duration
	// resumedAt is the end of the last pause or clock jump, and receivedAt holds the time of each peer's last frame.
	resumedAt  time.Duration
	receivedAt []time.Duration

	// excusedResetCount counts the resets of an uninitialized host, which cannot tell a retired host from a witness.
	excusedResetCount uint64

	writer        writer
	isMaintaining bool
	// echoes holds, by HostID - 1, the watermark that this process last echoed. watermark is the last one of its own.
	echoes    []echo
	watermark wire.Watermark
	// isWatermarkCurrent says that no write has been started since watermark was sent.
	isWatermarkCurrent bool
}

// replica is one run of one group in a process.
type replica struct {
	process *process
	record  *groupRecord
	lineage *lineageRecord // of the last log that this run has had
	handle  *task.Group
	state   *stateMachine
	machine apply.Machine

	items      []task.ApplyItem
	releases   []*atomic.Int32 // of the records that items alias
	stuckUntil time.Duration
	promotion  *call
	// damagedIndex is the last entry of a read that an injected bit flip made fail. The replica has not kept its disk
	// until a snapshot has replaced that entry.
	damagedIndex uint64
	// hasDamagedSnapshot says that an injected bit flip made the last restore fail. A repair clears it.
	hasDamagedSnapshot bool
	// isHaltExpected says that a script has sent the replica a message from a conflicting log.
	isHaltExpected bool
	// These say how far the checker has followed the commit index and the leaderships.
	checkedCommit, leadingTerm, servingTerm uint64
	checkedMembership                       *wire.Membership
	electedAt                               time.Duration
	// campaign is the id of the replica's last request for votes.
	campaign uint64
	// acknowledged holds the last index that each follower has acknowledged in leadingTerm.
	acknowledged map[wire.HostID]uint64
}

func (w *world) newRandom() *rand.Rand { return rand.New(rand.NewPCG(w.random.Uint64(), 0)) }

func (h *host) getLogOptions() wal.Options {
	return wal.Options{
		FS: h.getFS(), Directory: dataDirectory, ClusterID: "sim", HostID: h.id,
		SegmentBytes: h.world.settings.segmentBytes, BlockBytes: sectorBytes,
		Random: h.world.newRandom(), Logger: slog.New(slog.DiscardHandler),
		RunConcurrently: func(writeFrame, writeCopy func()) { // in this order, a crash between them leaves only the copy
			writeCopy()
			writeFrame()
		},
	}
}

// start starts a process unless one is running. If recovery hits a disk fault, it tries again later.
func (h *host) start() {
	if h.process != nil || h.isOffline {
		return
	}
	w, s := h.world, &h.world.settings
	store, stored, err := storage.Open(h.getLogOptions(), s.inlineBytes)
	if err != nil || h.disk.crashImage != nil {
		w.log("h%d recovery failed: %v", h.id, err)
		if !h.disk.isFaulty(w.now) {
			w.fail("recovery", "host %d does not start on a working disk: %v", h.id, err)
		}
		h.crash(false)
		w.schedule(s.electionTimeout/4, h.start)
		return
	}
	w.log("h%d starts: loss %d, sequence %d", h.id, stored.Loss, stored.Sequence)
	if !h.disk.tail.hasHole || stored.Loss != wire.LossDamaged {
		h.checkRecovered(&stored, h.promises)
	}
	h.disk.tail.hasHole = false
	if stored.Loss == wire.LossDamaged {
		h.voidReplicaIDs()
	}
	stored.Migrate()
	h.isInitialized = stored.State.Incarnation != 0
	if !h.isInitialized {
		// Such a host replaces the ids of its replicas, except the catalog's.
		maps.DeleteFunc(h.promises, func(id wire.GroupID, _ *promise) bool { return id != wire.CatalogGroup })
	}
	p := &process{
		host: h, storage: store, replicas: make([]*replica, s.groupCount+1),
		stoppedGroups: map[wire.GroupID]bool{}, storedLogs: make([]storedLog, s.groupCount+1),
		echoes: make([]echo, s.hostCount), receivedAt: make([]time.Duration, s.hostCount),
		quota: admission.HostQuota{LimitBytes: s.limits.MemoryBytes}, clockOffset: w.drawDuration(time.Hour),
	}
	p.quota.GroupCount.Store(int64(len(h.groups) - 1))
	p.checkIncarnation(stored.State.Incarnation)
	p.runner = newAgentRunner(p, &stored)
	config := loop.Config{
		Ledger: p.storage.GetLedger(),
		Host:   h.id, ElectionTimeout: s.electionTimeout, DisableBalancing: s.disableBalancing,
		Random: w.newRandom(), Limits: s.limits, Contacts: p.runner.registry.ListContacts(),
		GroupsPerTick: s.groupsPerTick, ConfiguredPeers: p.runner.registry.ListConfiguredContacts(),
		HeldFences: p.runner.registry.ListHeldFences(), SealsEveryWrite: s.sealsEveryWrite,
		TakeApplyTimes: h.getApplyTimes,
	}
	p.loop = loop.New(config, &stored, p.getTime())
	h.process, h.isSilent = p, false
	for _, g := range h.groups {
		p.trackLineage(g)
	}
	// Recovery syncs a last batch that was written but never reported.
	for i := range stored.Groups {
		p.recordDurable([]capturedState{captureStored(h.cluster, &stored.Groups[i])}, true)
	}
	for _, record := range h.groups[1:] {
		p.resumeGroup(record)
	}
	p.measureVolume()
	w.fireTrigger(triggerStart, h)
}

// crash ends the process, if there is one. A power loss also drops unsynced writes.
func (h *host) crash(isPowerLoss bool) {
	w := h.world
	w.log("h%d crashes, power loss %v", h.id, isPowerLoss)
	h.disk.crash(w, isPowerLoss)
	if isPowerLoss {
		h.dropUnsyncedDatabaseWrites()
	}
	h.process.endStreams()
	h.process, h.isSilent = nil, isPowerLoss && w.drawChance(0.5)
	for _, peer := range w.hosts {
		w.refuseConnection(peer, h)
	}
}

func (p *process) getTime() time.Duration { return p.host.world.now + p.clockOffset }

// schedule runs action after delay and after any pause, unless the process has ended by then.
func (p *process) schedule(delay time.Duration, action func()) {
	w := p.host.world
	w.events.push(w.now+delay, p, action)
}

// resumeGroup starts a group unless it runs, or the program leaves its start to the agent.
func (p *process) resumeGroup(g *groupRecord) {
	if p.replicas[g.id] == nil && (!g.startsOnDemand || p.stoppedGroups[g.id]) {
		p.startGroup(g)
	}
}

func (p *process) startGroup(record *groupRecord) *replica {
	initialVoters := record.initialVoters
	if record.startsOnDemand || record.id == wire.CatalogGroup {
		initialVoters = nil
	}
	r := &replica{
		process: p, record: record, lineage: record.getLineage(0), handle: task.NewGroup(record.id, initialVoters),
	}
	r.state = &stateMachine{replica: r}
	r.handle.Driver = r
	if p.host.world.settings.isManaged {
		r.handle.VoterCount = len(initialVoters)
	}
	r.handle.Quota.Host = &p.quota
	r.machine = apply.Machine{Group: r.handle, StateMachine: r.state, Storage: p.storage, Sink: p}
	r.addExtensions()
	p.replicas[record.id] = r
	delete(p.stoppedGroups, record.id)
	p.PostEvent(loop.StartGroup{Group: r.handle})
	return r
}

func (p *process) stopGroup(r *replica) {
	p.replicas[r.record.id] = nil
	p.stoppedGroups[r.record.id] = true
	p.submit(r, &request.Request{Kind: request.KindStop})
	p.step()
}

func (p *process) submit(r *replica, call *request.Request) {
	call.StartedAt = p.getTime()
	p.input.Submissions = append(p.input.Submissions, loop.Submission{Group: r.handle, Request: call})
	p.wake()
}

// PostCompletion implements apply.Sink.
func (p *process) PostCompletion(completion task.Completion) {
	if restore, isRestore := completion.(*task.Restore); isRestore {
		isDamaged := errors.Is(restore.Err, snapshot.ErrCorrupt) || errors.Is(restore.Err, wal.ErrCorrupt)
		restore.Group.Driver.(*replica).hasDamagedSnapshot = isDamaged && p.host.hasFlippedBit
	}
	p.PostEvent(loop.Completed{Completion: completion})
}

// PostEvent passes event to the next step.
func (p *process) PostEvent(event loop.Event) {
	p.input.Events = append(p.input.Events, event)
	p.wake()
}

// PostApplied implements apply.Sink.
func (p *process) PostApplied(group *task.Group) {
	p.input.Applied = append(p.input.Applied, group)
	p.wake()
}

// wake schedules a step. Its delay lets several inputs share the step.
func (p *process) wake() {
	if !p.isStepScheduled {
		w := p.host.world
		p.isStepScheduled = true
		p.schedule(w.drawDuration(w.settings.networkDelay/4), func() {
			p.isStepScheduled = false
			p.step()
		})
	}
}

func (p *process) step() {
	w := p.host.world
	spare := &p.stepInput
	spare.Events, spare.Applied = loop.Reuse(spare.Events), loop.Reuse(spare.Applied)
	spare.Frames, spare.Submissions = loop.Reuse(spare.Frames), loop.Reuse(spare.Submissions)
	p.input, p.stepInput = p.stepInput, p.input
	if w.now < p.saturatedUntil {
		p.loop.GetStats().BusyNanoseconds.Add(uint64(w.settings.electionTimeout / 10))
	}
	// As in the engine's rounds, frames and writes sometimes wait while further input arrives.
	p.stepInput.Holds, p.stepInput.MaxWritesInFlight = loop.Holds{Frames: p.host.holdsFrames}, w.settings.maxWritesInFlight
	if rate := w.settings.holdRate; rate > 0 {
		p.stepInput.Holds = loop.Holds{Frames: w.drawChance(rate), Write: w.drawChance(rate)}
	}
	if p.stepInput.Holds != (loop.Holds{}) {
		p.schedule(w.drawDuration(w.settings.networkDelay), p.wake)
	}
	wasUninitialized := p.incarnation == 0
	output := p.loop.Step(p.getTime(), &p.stepInput)
	if p.host.disk.crashImage != nil {
		return
	}
	for _, notice := range output.LogRecords {
		w.log("h%d g%d notice: %s: %v", p.host.id, notice.Group, notice.Message, notice.Err)
	}
	for _, g := range p.host.groups {
		p.trackLineage(g)
	}
	p.deletedGroups = nil
	for _, group := range output.Changed {
		group.Driver.HandleView()
	}
	for _, g := range p.host.groups {
		if r := p.replicas[g.id]; r != nil {
			r.checkCommit()
			r.checkLog()
			r.checkLeader()
			r.promoteMembers()
		}
	}
	if summary := output.Observations.Host; summary != nil {
		p.checkIncarnation(summary.Incarnation)
	}
	p.runner.observe(&output.Observations)
	for _, frame := range output.Frames {
		w.send(p, frame.JoinAttachment())
	}
	if output.Write.Batch != nil {
		p.startWrite(output.Write)
	}
	for _, batch := range output.Applies {
		if r, isReplica := batch.Group.Driver.(*replica); isReplica {
			r.enqueueApply(&batch)
		}
	}
	for _, work := range output.Tasks {
		p.StartTask(work)
	}
	resetCount := p.loop.GetStats().IdentityResets.Load()
	if wasUninitialized && w.faults.hasStartedRetiredHost && resetCount > p.excusedResetCount {
		clear(p.host.promises)
		p.excusedResetCount = resetCount
	}
	if resetCount > p.excusedResetCount && !p.host.hasForgotten {
		w.fail("P5", "host %d took new replica ids, but its disk has lost nothing", p.host.id)
	}
	if deadline := p.loop.GetDeadline(); deadline != p.deadline || deadline <= p.getTime() {
		p.deadline = deadline
		p.schedule(max(deadline-p.getTime(), time.Microsecond), func() {
			if p.deadline == deadline {
				p.step()
			}
		})
	}
}

func (r *replica) enqueueApply(batch *task.ApplyBatch) {
	w := r.process.host.world
	if r.items == nil {
		r.scheduleApply()
	}
	if batch.Record == nil {
		r.items = append(r.items, batch.Items...)
		return
	}
	w.count("record applied from its batch")
	isStuck := w.now < r.stuckUntil
	w.report.Counts["call applied from its batch"] += len(batch.Items)
	r.items = append(r.items, apply.ExpandRecord(slices.Clone(batch.Items), new(wire.Decoder), batch.Record, isStuck)...)
	if isStuck {
		r.machine.SetBacklog(true)
		batch.ReleasedCount.Add(1)
	} else {
		r.releases = append(r.releases, batch.ReleasedCount)
	}
}

func (h *host) getApplyTimes() health.ApplyTimes {
	delay := h.world.settings.applyDelay
	return health.ApplyTimes{Median: delay/2 + h.extraApplyDelay, High: delay + h.extraApplyDelay}
}

func (r *replica) scheduleApply() {
	w := r.process.host.world
	r.process.schedule(w.drawDuration(w.settings.applyDelay)+r.process.host.extraApplyDelay, func() {
		if w.now < r.stuckUntil {
			r.process.schedule(min(r.stuckUntil-w.now, w.settings.electionTimeout/4), r.scheduleApply)
			return
		}
		items := r.items
		r.items = nil
		r.machine.SetBacklog(false)
		r.machine.Run(items)
		for _, releasedCount := range r.releases {
			releasedCount.Add(1)
		}
		r.releases = nil
		if slices.ContainsFunc(items, isRestore) {
			w.count("restore")
			w.fireTrigger(triggerRestore, r.process.host)
		}
	})
}
