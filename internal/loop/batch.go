package loop

import (
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// handleBatchMessage processes the message in l.envelope and l.decoder, which concerns many groups.
func (l *Loop) handleBatchMessage(from *raft.Link) {
	e := &l.environment
	body := &l.decoder
	l.timers.hasWork = true
	switch l.envelope.Kind {
	case wire.KindBatchDurable:
		wire.Dispatch(body, wire.DecodeBatchDurable, func(m wire.BatchDurable) { e.HandleBatchDurable(from, m) })
	case wire.KindBatchCommitted:
		wire.Dispatch(body, wire.DecodeBatchCommitted, func(m wire.BatchCommitted) { e.HandleBatchCommitted(from, m) })
	case wire.KindBatchOrigins:
		wire.Dispatch(body, wire.DecodeBatchOrigins, func(m wire.BatchOrigins) { e.HandleBatchOrigins(from, m) })
	case wire.KindBatchStored:
		wire.Dispatch(body, wire.DecodeBatchStored, func(m wire.BatchStored) { e.HandleBatchStored(from, m) })
	default:
		if m := wire.DecodeBatch(body); body.Err() == nil && !e.HandleBatch(from, m) {
			body.Fail()
		}
	}
}

func (l *Loop) finishBatches() {
	l.environment.ReportCommits()
	if !l.holds.Frames {
		l.environment.SealBatches()
		l.environment.SealReadQuery()
	}
	if l.environment.HasPostponedMessages() {
		l.scheduleCommitNotices()
	}
}

// slot leads from a record to its replica, and to its handle without a use of the replica.
type slot struct {
	replica *replica
	group   *task.Group
}

// assignSlot makes applyRecord find the handle of r, which has just started or stopped.
func (l *Loop) assignSlot(r *replica) {
	for len(l.slots) <= r.raft.GetSlot() {
		l.slots = append(l.slots, slot{})
	}
	l.slots[r.raft.GetSlot()] = slot{}
	if r.group != nil {
		l.slots[r.raft.GetSlot()] = slot{replica: r, group: r.group}
	}
}

// applyRecord implements raft.Environment.ApplyRecord. Unless a call may wait for the record, it must not touch the
// replica, which is not in the CPU cache.
func (l *Loop) applyRecord(record raft.BypassedRecord) {
	batch := task.ApplyBatch{
		Group: l.slots[record.Slot].group, Record: record.Encoding, ReleasedCount: record.ReleasedCount,
	}
	if len(record.OwnEntries) > 0 {
		start := len(l.applyItems)
		l.applyItems = l.slots[record.Slot].replica.calls.ResolveBypassed(l.applyItems, &record)
		batch.Items = l.applyItems[start:]
	}
	l.output.Applies = append(l.output.Applies, batch)
}

// adoptBypassed counts the entries that applyRecord has dispatched. It must precede every use of applier.dispatched.
func (r *replica) adoptBypassed() {
	if index := r.raft.TakeBypassed(); index != 0 {
		r.applier.dispatched = index
		if r.hasCalls {
			r.calls.SkipEntries(index)
		}
	}
}

// observeBypassed refreshes the applied index for a heartbeat's response. Bypassed entries cause no flush, and the
// housekeeping of an idle replica is too rare for a redundancy check, or to notice a blocked state machine in time.
func (l *Loop) observeBypassed(r *replica) {
	if r.isIdle {
		l.observeApplied(r)
		if r.raft.GetApplied() != r.applier.dispatched {
			l.requestHousekeeping(r)
		}
	}
}

// enterFastPath lets a replica's next entries go from their batch to the disk and, unless something on this host
// waits for them or limits them, to the state machine.
func (r *replica) enterFastPath() {
	if r.group == nil || r.raft.GetLeaderLink() == nil && !r.raft.IsLeader() || r.hasCalls && r.calls.HasDelegatedEntries() {
		return
	}
	a := &r.applier
	isHeld := a.isWaiting || a.isCapturing || a.isRestoreRequired || a.hasReplayChunk || a.haltErr != nil
	isAwaited := r.hasCalls && r.calls.AwaitsOtherEntries()
	switch {
	case isAwaited || isHeld || a.dispatched != r.raft.GetCommit() || r.group.HasApplyBacklog.Load():
		r.raft.EnterFastPath(raft.BypassNone)
	case a.hasDatabase:
		r.raft.EnterFastPath(raft.BypassDurable)
	default:
		r.raft.EnterFastPath(raft.BypassAll)
	}
}
