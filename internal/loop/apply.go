package loop

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// applier tracks what a replica's state machine has been given.
type applier struct {
	dispatched  uint64 // the last index that it has been given
	isAwaited   bool   // the value of Group.IsApplyAwaited
	hasDatabase bool   // the value of Group.HasDatabase
	// isWaiting says that a restore or a disk read is outstanding. Nothing is dispatched before retryAt either.
	isWaiting bool
	retryAt   time.Duration
	// isQueued says that the replica waits in Loop.replays, and isExpedited that it does so in both queues.
	isQueued, isExpedited bool
	// isRestoreRequired says that a restore has started and none has succeeded since, so the state may be partial.
	isRestoreRequired bool
	// isCapturing says that StateMachine.Snapshot has yet to return. Entries wait in the log, which can evict them.
	isCapturing    bool
	hasReplayChunk bool   // replica.replayChunk counts against the replay budget
	replayChunkEnd uint64 // the last index of the latest chunk of entries

	// lagIndex was the commit index at lagSince, a value of Loop.getRunningTime, and has not been applied yet.
	lagIndex uint64
	lagSince time.Duration

	haltErr error // permanent for this run
	err     error // of the last restore or disk read
	// assertionErr is permanent too. The state machine still gets the committed entries, so a backup can save them.
	assertionErr error
}

// observeApplied releases what waited for the state machine.
func (l *Loop) observeApplied(r *replica) {
	r.adoptBypassed()
	if r.raft.GetApplied() >= r.applier.dispatched {
		return
	}
	applied := r.group.AppliedIndex.Load()
	if applied == r.raft.GetApplied() {
		return
	}
	r.raft.SetApplied(applied)
	if r.applier.hasReplayChunk && applied >= r.applier.dispatched {
		l.setReplayChunkSize(r, 0)
	}
	r.calls.HandleApplied(r.applier.isRestoreRequired, !r.applier.isAwaited && applied == r.applier.dispatched)
	if r.raft.ExceedsEvictionThreshold() {
		r.raft.Evict(applied)
	}
}

// watchApply makes the apply worker report back if anything waits for it.
func (l *Loop) watchApply(r *replica) {
	a := &r.applier
	// The entries that a read waits for may yet bypass the replica, which causes no flush.
	isAwaited := r.raft.GetApplied() < a.dispatched && r.needsApplyProgress() || r.hasCalls && r.calls.AwaitsIndex()
	if isAwaited != a.isAwaited {
		a.isAwaited = isAwaited
		r.group.IsApplyAwaited.Store(isAwaited)
		if isAwaited && r.group.AppliedIndex.Load() != r.raft.GetApplied() {
			l.markDirtyByTraffic(r) // the worker finished before it could see the flag
		}
	}
}

// needsApplyProgress reports whether a call, the next disk read, the term's jobs, an eviction or a promotion waits for
// an apply.
func (r *replica) needsApplyProgress() bool {
	return r.hasCalls && r.calls.NeedsApplyProgress() ||
		r.applier.dispatched+1 < r.raft.GetFirstInMemory() || r.applier.hasReplayChunk ||
		r.raft.IsLeader() && !r.raft.IsServingLeader() || r.raft.ExceedsEvictionThreshold() || r.raft.IsReplaying()
}

// dispatchApply hands the state machine the next committed entries from memory, or asks for a replay chunk.
func (l *Loop) dispatchApply(r *replica) {
	a := &r.applier
	if a.dispatched == 0 {
		l.labelDatabase(r)
	}
	commit := r.prepareDispatch()
	if a.dispatched >= commit || a.isWaiting || a.isCapturing || a.haltErr != nil || l.environment.Now < a.retryAt {
		return
	}
	r.publishCommit() // before the applied index can pass it
	if entries := r.raft.GetEntries(a.dispatched + 1); entries != nil && !a.isRestoreRequired && !r.needsReplayChunks() {
		l.dispatchEntries(r, entries[:commit-a.dispatched])
		// Evicting now keeps the tail short: it stays in the CPU cache, and the garbage collector has little to mark.
		l.observeApplied(r)
		r.evictEntries()
		return
	}
	if r.stored.hasSnapshot() || r.raft.GetApplied() < a.dispatched {
		return
	}
	a.isWaiting, a.isQueued = true, true
	l.replays.RequestChunk(r.group)
}

// dispatchEntries queues entries for the state machine, each with the call that waits for its result, if any.
func (l *Loop) dispatchEntries(r *replica, entries []wire.Entry) {
	start := len(l.applyItems)
	for i := range entries {
		l.applyItems = append(l.applyItems, task.ApplyItem{Entry: entries[i]})
	}
	if r.hasCalls {
		r.calls.AttachRequests(l.applyItems[start:])
	}
	r.applier.dispatched += uint64(len(entries))
	l.output.Applies = append(l.output.Applies, task.ApplyBatch{Group: r.group, Items: l.applyItems[start:]})
}

func (l *Loop) dispatchItem(r *replica, item task.ApplyItem) {
	r.raft.StopBypass()
	l.output.Applies = append(l.output.Applies, task.ApplyBatch{Group: r.group, Items: []task.ApplyItem{item}})
}

// handleApplyRead continues with entries that were read from disk.
func (l *Loop) handleApplyRead(r *replica, work *task.ReadEntries) {
	r.applier.isWaiting = false
	if work.Err == nil {
		r.applier.err = nil
		r.raft.SetRepairIndex(0)
		if r.raft.ObserveEntries(work.Entries) {
			l.dispatchReplayChunk(r, work.Entries)
		} else {
			// Entries of the other leader may already follow these, so no state can be built from the log.
			r.applier.haltErr = newHaltError(r.raft.GetHaltError())
		}
	} else if work.First > r.raft.GetSnapshot().Position.Index && !r.stored.hasSnapshot() {
		l.handleApplyError(r, fmt.Errorf("read entries %d to %d: %w", work.First, work.Last, work.Err), work.Last)
	}
}

// handleApplyError schedules a retry. If data is damaged, the leader is also asked for a snapshot that covers index.
func (l *Loop) handleApplyError(r *replica, err error, index uint64) {
	r.applier.err = err
	r.applier.retryAt = l.environment.Now + l.environment.ElectionTimeout
	r.raft.SetApplyFault()
	if isDamage(err) {
		r.raft.SetRepairIndex(index)
		if r.raft.IsRemoved() { // no snapshot will come
			r.calls.AbortRequests(request.ErrRemoved)
		}
	}
	l.publishView(r, true)
}

func (l *Loop) handleRestored(work *task.Restore) {
	r := l.findRunning(work.Group)
	index := work.Snapshot.Position.Index
	if r == nil {
		return
	}
	a := &r.applier
	a.isWaiting = false
	l.setReplayChunkSize(r, 0)
	l.markDirty(r)
	switch {
	case work.Err == nil:
		a.dispatched = index
		a.isRestoreRequired = false
		a.err = nil
		r.raft.SetRepairIndex(0)
		l.observeApplied(r)
		r.finishRestore(work)
		l.publishView(r, true)
	case r.isCurrentSnapshot(&work.Snapshot):
		l.recordRestoreFailure(r, work)
		if errors.Is(work.Err, task.ErrStagedMissing) {
			r.forgetStaged(work.Snapshot.StagedID)
			r.recordDatabaseLoss()
		}
		l.handleApplyError(r, fmt.Errorf("restore snapshot at index %d: %w", index, work.Err), index)
	}
}

func (l *Loop) handleHalted(event task.Halted) {
	if r := l.findRunning(event.Group); r != nil {
		r.applier.haltErr = newHaltError(event.Err)
		if r.applier.hasDatabase && !r.machine.database.isLoaded {
			r.recordDatabaseLoss()
			l.markDirty(r)
		}
		l.reportHalt(r, "state machine halted", event.Err)
	}
}

// handleFailedAssertion stops serving a replica whose protocol state has halted with cause.
func (l *Loop) handleFailedAssertion(r *replica, cause error) {
	if r.applier.assertionErr != nil {
		return
	}
	// A snapshot of the conflicting log must not replace this replica's data.
	l.receiver.Abandon(r.id)
	if pending := r.stored.pending; pending != nil && !pending.discardsLog {
		if !pending.wasWithdrawn { // otherwise the next start deletes the file, unless the log names it
			l.discardSnapshot(r, &pending.snapshot)
		}
		r.stored.pending = nil
	}
	r.applier.assertionErr = newHaltError(cause)
	message := "replica halted by a failed assertion"
	if errors.Is(cause, raft.ErrHostDecommissioned) || errors.Is(cause, wire.ErrHostLost) || errors.Is(cause, ErrSecondCluster) {
		message = "replica halted because the cluster has excluded this host"
	}
	l.reportHalt(r, message, cause)
}

func newHaltError(cause error) error { return fmt.Errorf("%w: %w", request.ErrHalted, cause) }

// reportHalt logs message and cause, publishes the status, and ends the waiting calls.
func (l *Loop) reportHalt(r *replica, message string, cause error) {
	r.raft.StopBypass()
	r.raft.SetApplyFault()
	l.addLogRecord(LogRecord{Level: slog.LevelError, Message: message, Group: r.id, Err: cause})
	l.publishView(r, true)
	r.calls.AbortRequests(r.getCallError(newHaltError(cause)))
}
