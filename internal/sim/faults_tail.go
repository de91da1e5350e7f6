package sim

import (
	"path"
	"slices"
	"strings"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// unsealedTail tracks the frames that have only one synced record. It observes the files, and not what the loop reports.
type unsealedTail struct {
	frames []frameLocation
	// The current write has synced a segment file, and a frame's copy or the seal file.
	hasFrame, hasSecondRecord bool
	// hasHole says that loseUnsealedTail has erased frames for which precedeAnotherFrame held, and that no start has succeeded since.
	hasHole bool
}

type frameLocation struct {
	path       string
	start, end int64
	durableAt  time.Duration
	// precedesFailedWrite says that a later write has failed, and may have stored its frame.
	precedesFailedWrite bool
}

func (t *unsealedTail) observeOperation(operation vfs.Operation, filePath string) {
	if name := path.Base(filePath); operation == vfs.OperationSync {
		t.hasFrame = t.hasFrame || strings.HasPrefix(name, "segment-")
		t.hasSecondRecord = t.hasSecondRecord || name == "frame-copies" || name == "seal"
	}
}

// recordFrame follows each successful write, and reports whether that is sealed.
func (p *process) recordFrame() (isSealed bool) {
	t := &p.host.disk.tail
	if t.hasSecondRecord {
		t.frames = nil
	}
	if t.hasSecondRecord || !t.hasFrame {
		return len(t.frames) == 0
	}
	frame := frameLocation{durableAt: p.host.world.now}
	frame.path, frame.start, frame.end = p.storage.Log.LocateLastFrame()
	t.frames = append(t.frames, frame)
	p.host.world.count("unsealed write")
	return false
}

func (t *unsealedTail) recordFailedWrite() {
	for i := range t.frames {
		t.frames[i].precedesFailedWrite = true
	}
}

// precedeAnotherFrame reports whether a failed or unfinished write may have left a frame after frames, which end the tail of h.
// Their loss is then damage within the log, after which the host gives up its replica ids and need keep no promise.
func (h *host) precedeAnotherFrame(frames []frameLocation) bool {
	hasUnfinishedWrite := h.process != nil && slices.ContainsFunc(h.process.writer.queue, func(write *queuedWrite) bool { return write.hasRun })
	return len(frames) > 0 && (frames[0].precedesFailedWrite || hasUnfinishedWrite)
}

// eraseFrames overwrites frames with zeros. The host may have deleted a file since, which holds nothing then.
func eraseFrames(memory *vfs.Memory, frames []frameLocation) (err error) {
	memory.SetCapacity(0)
	for _, frame := range frames {
		file, openErr := memory.Open(frame.path)
		if openErr != nil {
			continue
		}
		if _, err = file.WriteAt(make([]byte, frame.end-frame.start), frame.start); err == nil {
			err = file.Sync()
		}
		if _ = file.Close(); err != nil {
			break
		}
	}
	return err
}

// loseUnsealedTail cuts the power of h, whose disk then lacks its unsealed frames from the one at firstIndex on.
func (h *host) loseUnsealedTail(firstIndex int) {
	w, frames := h.world, h.disk.tail.frames[firstIndex:]
	h.disk.tail.hasHole = h.precedeAnotherFrame(frames)
	h.disk.memory.Crash(nil)
	h.crash(true)
	if err := eraseFrames(h.disk.memory, frames); err != nil {
		w.fail("script", "erasing the tail of host %d: %v", h.id, err)
	}
	w.log("h%d loses %d unsealed frames", h.id, len(frames))
	w.count("lost an unsealed tail")
	h.hasForgotten = true // a peer's watermark or the progress marker may reveal the loss
	h.recordReplicaIDLoss()
	h.promises = selectSealedPromises(h.promises)
}

// injectTailLoss lets h lose its tail, and further hosts of a minority. Often all hosts lose power, so that no peer remembers what those have
// acknowledged.
func injectTailLoss(h *host, duration time.Duration) {
	w := h.world
	if !h.tryTailLoss(duration) {
		return
	}
	for _, other := range w.hosts {
		if other != h && w.drawChance(0.8) && !other.tryTailLoss(duration) {
			other.restart(true, w.drawDuration(duration))
		}
	}
}

// injectPowerLoss lets h lose its tail, if the settings and the fault model allow that.
func injectPowerLoss(h *host, downtime time.Duration) {
	if !h.world.settings.losesTails || !h.tryTailLoss(downtime) {
		h.restart(true, downtime)
	}
}

// tryTailLoss restarts h without some of its unsealed frames, and reports false if it has none or must keep them.
func (h *host) tryTailLoss(downtime time.Duration) (isLost bool) {
	w, count := h.world, len(h.disk.tail.frames)
	if count == 0 || h.process == nil || h.disk.crashImage != nil || w.settings.volumeBytes != 0 {
		return false
	}
	if !slices.ContainsFunc(w.hosts, func(other *host) bool { return other.hasTailFrom(w.faults.tailLostAt) }) {
		w.faults.tailLossHosts = nil // the other hosts have sealed whatever those have lost
	}
	hosts := append(slices.Clone(w.faults.tailLossHosts), h.id)
	if w.includesMajority(hosts) {
		return false
	}
	onForgetfulHost(func(h *host, downtime time.Duration) {
		if slices.ContainsFunc(hosts, func(id wire.HostID) bool { return id != h.id }) {
			w.count("two hosts lost their tails")
		}
		isLost, w.faults.tailLossHosts, w.faults.tailLostAt = true, hosts, w.now
		h.loseUnsealedTail(pick(w.random, 0, w.random.IntN(count)))
		w.schedule(pick(w.random, 0, downtime), h.start)
	})(h, downtime)
	return isLost
}

// hasTailFrom reports whether h has an unsealed frame that was durable at instant.
func (h *host) hasTailFrom(instant time.Duration) bool {
	return len(h.disk.tail.frames) > 0 && h.disk.tail.frames[0].durableAt <= instant
}

// includesMajority reports whether hosts are a majority of two or more voters in a membership that is committed or in use.
func (w *world) includesMajority(hosts []wire.HostID) bool {
	isIncluded := func(voter wire.Member) bool { return slices.Contains(hosts, voter.Host) }
	isMajority := func(voters []wire.Member) bool {
		return len(voters) > 1 && hasQuorum(&wire.Membership{Voters: voters}, isIncluded)
	}
	for _, g := range w.groups {
		memberships := []*wire.Membership{g.membership}
		for _, h := range w.hosts {
			if h.process != nil && h.process.loop.GetReplica(g.id) != nil {
				memberships = append(memberships, h.process.loop.GetReplica(g.id).GetMembership())
			}
		}
		if slices.ContainsFunc(memberships, func(m *wire.Membership) bool { return m != nil && (isMajority(m.Voters) || isMajority(m.Outgoing)) }) {
			return true
		}
	}
	return false
}

func selectSealedPromises(promises map[wire.GroupID]*promise) map[wire.GroupID]*promise {
	selected := make(map[wire.GroupID]*promise, len(promises))
	for id, p := range promises {
		sealed := *p
		sealed.acknowledgement = p.sealed
		selected[id] = &sealed
	}
	return selected
}
