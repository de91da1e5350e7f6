package loop

import (
	"github.com/lorimer-scheduling/termraft/internal/iobudget"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func (l *Loop) setReplayChunkSize(r *replica, size int) {
	l.replays.SetSize(&r.replayChunk, size, l.environment.Now)
	r.applier.hasReplayChunk = size > 0
}

func (l *Loop) expireReplayChunk(r *replica) {
	if e := &l.environment; r.applier.hasReplayChunk && r.replayChunk.IsOverdue(e.Now, e.ElectionTimeout) {
		l.setReplayChunkSize(r, 0)
	}
}

func (l *Loop) startReplays() {
	for group := l.replays.TakeNext(); group != nil; group = l.replays.TakeNext() {
		if r := l.findRunning(group); r != nil && r.applier.isQueued {
			r.applier.isQueued, r.applier.isExpedited = false, false
			l.requestHousekeeping(r)
			l.startReplayChunk(r)
		}
	}
}

// expediteReplay lets r pass the leaderless replicas that wait for a chunk after a restart. Until it has one, it fails its calls,
// and needs heartbeats.
func (l *Loop) expediteReplay(r *replica) {
	if a := &r.applier; a.isQueued && !a.isExpedited && l.hasManyGroups() && (r.hasCalls || r.raft.GetLeader() != 0) {
		a.isExpedited = true
		l.replays.ExpediteChunk(r.group)
	}
}

// startReplayChunk continues r's state machine: from memory, with a snapshot, or from disk.
func (l *Loop) startReplayChunk(r *replica) {
	a := &r.applier
	maxBytes := l.config.Limits.AppendBytes
	next := a.dispatched + 1
	last := r.prepareDispatch()
	switch {
	case a.haltErr != nil || a.isCapturing || r.stored.hasSnapshot() || last < next:
		a.isWaiting = false // dispatchApply asks again
	case next >= r.raft.GetFirstInMemory() && !a.isRestoreRequired:
		a.isWaiting = false
		entries := r.raft.GetCommittedEntries(next, maxBytes)
		l.dispatchReplayChunk(r, entries[:min(uint64(len(entries)), last-a.dispatched)])
		l.watchApply(r)
	case r.raft.GetSnapshot().Position.Index >= next || a.isRestoreRequired:
		l.startRestore(r)
	default:
		maxBytes = l.replays.BeginRead(r.raft.GetAppendedBytes())
		l.startTask(&task.ReadEntries{
			Group: r.group, First: next, Last: min(r.raft.GetCommit(), r.raft.GetFirstInMemory()-1), MaxBytes: maxBytes,
			Priority: iobudget.Urgent, // Apply waits for it
		})
	}
}

func (l *Loop) dispatchReplayChunk(r *replica, entries []wire.Entry) {
	r.publishCommit() // before the applied index can pass it
	l.dispatchEntries(r, entries)
	l.setReplayChunkSize(r, wire.SumSizes(entries))
	r.applier.replayChunkEnd = r.applier.dispatched
}

// needsReplayChunks reports whether even the entries that are in memory must wait for the replay budget.
func (r *replica) needsReplayChunks() bool {
	return r.raft.ExceedsEvictionThreshold() && r.raft.IsCatchingUp()
}

// evictEntries drops the applied entries from memory, and the other committed ones too if they have to wait.
func (r *replica) evictEntries() {
	index := r.raft.GetApplied()
	if r.raft.ExceedsEvictionThreshold() && r.canEvictUnapplied() {
		index = r.raft.GetCommit()
		if r.calls.HasAttempts() {
			index = r.calls.GetExaminedIndex() // ResolveAttempts has yet to see the later entries
		}
	}
	r.raft.Evict(index)
}

func (r *replica) canEvictUnapplied() bool {
	a := &r.applier
	first := r.raft.GetFirstInMemory()
	isDispatchHeld := a.isWaiting || a.isCapturing || a.isRestoreRequired || a.dispatched+1 < first || r.needsReplayChunks()
	// The state machine's queue keeps dispatched entries in memory. Unless they are a chunk, only the log counts
	// them.
	isCountedByLog := a.dispatched >= first && a.dispatched > max(r.raft.GetApplied(), r.applier.replayChunkEnd)
	return isDispatchHeld && !isCountedByLog || a.haltErr != nil
}

func (l *Loop) handleViewCaptured(event task.ViewCaptured) {
	if r := l.findRunning(event.Group); r != nil {
		r.applier.isCapturing = false
		l.markDirty(r)
	}
}
