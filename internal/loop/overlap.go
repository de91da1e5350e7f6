package loop

import "slices"

// On a slow disk, a write starts before the previous ones have ended, so that an entry does not wait for the rest of another
// sync. Only unsealed writes of a healthy log overlap. See journal/overlapping-writes.md.

func (d *disk) hasPrimaryWrite() bool {
	for age := range d.writeCount {
		if d.getWrite(age).isPrimary {
			return true
		}
	}
	return false
}

// canOverlapWrite is canStartWrite while a write is in flight.
func (l *Loop) canOverlapWrite() bool {
	d := &l.disk
	if d.writeCount >= min(d.maxWriteCount, len(d.writes)) || !d.getLastWrite().isUnsealed || l.isSealRequired() ||
		d.err != nil || d.staging.replica != nil || l.peers.HasIdentityChange() || l.isShortOfSpace() {
		return false
	}
	if !d.hasPrimaryWrite() {
		return l.hasRecordsDue()
	}
	return l.environment.HasBatchWrite() || slices.ContainsFunc(d.waiting.GetItems(), l.hasOnlyEntriesToWrite)
}

// hasOnlyEntriesToWrite reports whether r needs no primary write.
func (l *Loop) hasOnlyEntriesToWrite(r *replica) bool {
	s := &r.stored
	return s.pending == nil && !s.hasNewBase && s.deletions == nil && s.heldDeletions == nil && !s.isPostponed &&
		r.raft.HasOnlyEntriesToWrite() && r.raft.FindUnwrittenEntry(2*l.getPieceBytes()) == nil
}

// encodeEntries fills a write that is not primary. The other replicas keep their turn.
func (l *Loop) encodeEntries(w *pendingWrite) {
	l.disk.waiting.Filter(func(element **replica) bool {
		r := *element
		if w.batch.Len() >= l.config.Limits.BatchBytes || !l.hasOnlyEntriesToWrite(r) {
			return true
		}
		r.isWriteQueued = false
		w.replicas = append(w.replicas, r)
		if write := r.raft.TakeWrite(); len(write.Entries) > 0 {
			w.batch.AppendEntries(r.id, write.Entries, write.Commit)
		}
		r.enterFastPath()
		return false
	})
	l.environment.TakeBatchWrite(l.config.Limits.BatchBytes, w.batch.AppendRecord)
	w.sequence = l.peers.AssignSequence(&w.batch)
}
