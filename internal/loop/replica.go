package loop

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/leadership"
	"github.com/lorimer-scheduling/termraft/internal/proposal"
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/replay"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// replica is one stored group: its protocol state, and the calls and background work that depend on it.
type replica struct {
	// The fields before raft are those that every flush reads.
	id wire.GroupID
	// group is the handle of the current run, or nil while the replica is stopped.
	group *task.Group

	// These flags say that the replica is in the corresponding list of the Loop.
	isDirty, isProposing, isWriteQueued, isNoticeQueued bool
	// isIdle says that the last housekeeping found nothing in progress, and that only traffic has followed. hasTraffic
	// says that it has: commands and reads on the fast path. See traffic.go.
	isIdle, hasTraffic bool
	// omittedTickCount is the number of further ticks at which the replica needs no Tick.
	omittedTickCount uint8
	// isAsleep says that the replica runs, and gets no Tick. isListedAsAwake says that it is in Loop.awake.
	isAsleep, isListedAsAwake bool
	// mayHaveSlot is false only if windows has no slot.
	mayHaveSlot bool
	// hasCalls is set by every submission, and cleared by a housekeeping that finds no call. While it is clear, a flush
	// leaves calls alone, which saves most followers their cache misses.
	hasCalls   bool
	callsSince time.Duration // when hasCalls was set
	// published and publishedCommit are the values that were last stored in group.
	published       urgentState
	publishedCommit uint64
	stored          storedState
	applier         applier

	raft        raft.Replica
	calls       proposal.Tracker
	meter       leadership.Meter
	snapshots   snapshots
	machine     machineState
	replayChunk replay.Chunk
	summary     ReplicaSummary // the last one in an output
	creationErr error          // see SetHint
	leaderLoss  leaderLoss
	// handoverReason is the last one that was logged for the current leadership.
	handoverReason string
	// watchedDeadline is that of the replica's element of timers.elections, or zero.
	watchedDeadline time.Duration
	windows         windowState
}

func (l *Loop) addReplica(stored *wire.StoredGroup) *replica {
	r := &replica{id: stored.ID, raft: *raft.NewReplica(&l.environment, stored)}
	r.snapshots.stream = newStreamRetention(stored)
	l.replicas[r.id] = r
	l.markDirty(r)
	return r
}

func (l *Loop) ensureReplica(id wire.GroupID) *replica {
	if r := l.findReplica(id); r != nil {
		return r
	}
	return l.addReplica(&wire.StoredGroup{ID: id})
}

// findRunning returns the replica of group, or nil before its start and after its stop.
func (l *Loop) findRunning(group *task.Group) *replica {
	r := l.findWithoutAdoption(group)
	if r != nil {
		r.adoptBypassed()
	}
	return r
}

// findWithoutAdoption is findRunning for a caller that reads no index of the replica.
func (l *Loop) findWithoutAdoption(group *task.Group) *replica {
	if index := group.RunningIndex; index < len(l.running) && l.running[index].group == group {
		return l.running[index]
	}
	return nil
}

// StartGroup starts the replica of Group, which must not be running, and creates it if it is not stored.
type StartGroup struct {
	Group *task.Group
	// ReportsDeletion says that the driver tells the program when this run has ended in a deletion.
	ReportsDeletion bool
}

func (event StartGroup) handle(l *Loop) {
	group := event.Group
	r := l.ensureReplica(group.ID)
	if !l.admitRun(r, event) {
		return
	}
	r.group = group
	r.publishedCommit = 0
	r.applier = applier{}
	r.replayChunk = replay.Chunk{}
	r.creationErr = nil
	r.published = urgentState{}
	r.leaderLoss = leaderLoss{lostAt: l.environment.Now}
	r.calls.Start(&l.calls, &r.raft, group)
	r.raft.Start()
	if exclusion := l.cluster.exclusion; exclusion != nil {
		exclusion.haltReplica(r)
	}
	l.cluster.outdatedLineages.haltIfListed(r)
	l.assignSlot(r)
	l.updateWeight(r)
	group.RunningIndex = len(l.running)
	l.running = append(l.running, r)
	l.listAsAwake(r)
	if r.id != wire.CatalogGroup {
		l.environment.GroupCount++
	}
	l.startStateMachine(r)
	l.markDirty(r)
	l.publishView(r, true)
}

// stopReplica ends every call on a running replica. Its handle is detached from here on, so completions of the work
// that it has started are ignored. isRemoved is the Removed of the handle's last view.
func (l *Loop) stopReplica(r *replica, isRemoved bool) {
	l.wakeReplica(r)
	r.raft.Stop()
	r.calls.Stop()
	l.receiver.Abandon(r.id)
	r.closeStreams()
	r.snapshots.attempts, r.snapshots.restoreSpace = streamAttempts{}, restoreSpace{}
	l.setReplayChunkSize(r, 0)
	l.discardCandidate(r)
	r.snapshots.isSaving = false
	r.snapshots.isRequested = false
	group := r.group
	last := l.running[len(l.running)-1]
	l.running[group.RunningIndex] = last
	last.group.RunningIndex = group.RunningIndex
	l.running = l.running[:len(l.running)-1]
	r.group = nil
	l.assignSlot(r)
	if r.id != wire.CatalogGroup {
		l.environment.GroupCount--
	}
	l.publishStop(r, group, isRemoved)
}

func (l *Loop) publishStop(r *replica, group *task.Group, isRemoved bool) {
	group.MarkStopped()
	l.replaceView(group, task.State{
		Term: r.raft.GetTerm(), Membership: r.raft.GetMembership(), Err: request.ErrClosed, Stopped: true, Removed: isRemoved,
	})
	l.markDirty(r)
}

// flushReplica turns everything that the step has done to r into work.
func (l *Loop) flushReplica(r *replica) {
	if r.group == nil {
		r.raft.ReleaseMemory()
		l.queueWrite(r)
		l.summarizeReplica(r)
		l.compactTombstone(r)
		return
	}
	r.adoptBypassed()
	if r.applier.isAwaited || r.hasCalls {
		l.observeApplied(r)
	}
	if r.hasCalls {
		r.calls.Flush(r.applier.isRestoreRequired)
		l.reportWaitingCalls(r)
	} else {
		r.raft.Flush()
	}
	if err := r.raft.GetHaltError(); err != nil {
		l.handleFailedAssertion(r, err)
	}
	r.publishCommit()
	l.dispatchApply(r)
	l.expediteReplay(r)
	l.watchApply(r)
	l.collectRequestedWork(r)
	l.queueWrite(r)
	l.watchTimers(r)
	l.releaseFinishedSlots(r)
	r.enterFastPath()
	l.publishView(r, r.raft.GetLastIndex() == 0) // the creation of a group waits for its replicas' ids
}

// collectRequestedWork takes over what the protocol needs from the disk or from a peer.
func (l *Loop) collectRequestedWork(r *replica) {
	for _, read := range r.raft.TakeLogReads() {
		l.queueRead(&task.ReadEntries{
			Group: r.group, First: read.First, Last: read.Last, MaxBytes: l.config.Limits.AppendBytes,
			ForFollower: read, Priority: r.getCatchUpPriority(),
		})
	}
	if offer, source := r.raft.TakeOffer(); offer != nil {
		l.handleOffer(r, offer, source)
	}
	if r.raft.TakeSnapshotRequest() {
		r.snapshots.isRequested = true
	}
}
