package raft

// GetUnwrittenBound returns an upper bound on the size of the entries that are not durable.
func (e *Environment) GetUnwrittenBound() int64 {
	return int64(e.MemoryBytes + e.receiver.retainedBytes)
}

// CountUnwrittenCommandBytes returns the size of those entries of the next TakeWrite that a full disk refuses.
func (r *Replica) CountUnwrittenCommandBytes() (size int64) {
	entries := r.log.getUnwritten()
	for i := range entries {
		if r.NeedsAvailableSpace(entries[i].Kind) {
			size += int64(entries[i].Size())
		}
	}
	return size
}

// WithdrawWrite undoes every TakeWrite whose result has not become durable. hasCommit is their Write.HasCommit.
func (r *Replica) WithdrawWrite(hasCommit bool) {
	r.leaveFastPath()
	r.stateDirty = r.stateDirty || r.stateWriting
	r.stateWriting = false
	r.commitDirty = r.commitDirty || hasCommit
	r.log.limitWritten(r.log.durable)
}

// ExpandUnwrittenRecords hands the deferred records that are not durable to their replicas, which can postpone them.
func (e *Environment) ExpandUnwrittenRecords() {
	x := &e.receiver
	for _, b := range x.unwritten.GetItems() {
		for i := range b.records {
			if record := &b.records[i]; record.batch != nil {
				x.hotStates[record.slot].replica.leaveFastPath()
			}
		}
	}
}

// WithdrawBatchWrite undoes every unfinished TakeBatchWrite. Its records become part of their replicas' next TakeWrite.
func (e *Environment) WithdrawBatchWrite() {
	x := &e.receiver
	e.ExpandUnwrittenRecords()
	for slot, replicas := range x.writingReplicas {
		for _, r := range replicas {
			r.WithdrawWrite(false)
			r.requestFlush()
		}
		x.writingReplicas[slot] = replicas[:0]
	}
	e.oldestSlot = e.encodingSlot
	for _, b := range x.unwritten.GetItems()[:x.writingCount] {
		b.stage = stageQueued
	}
	x.writingCount = 0
}
