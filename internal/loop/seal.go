package loop

import "time"

// minFastQuorumTimeout exceeds the usual delay of a thread's wake-up.
const minFastQuorumTimeout = time.Millisecond

// selectSeal decides whether the batch that has just been encoded is sealed. raft/seal.go describes the rule.
func (l *Loop) selectSeal() (isUnsealed bool) {
	d, e := &l.disk, &l.environment
	// The first write after a pause is sealed, which costs less than a later write for its seal alone.
	isDue := d.isSealDue || e.Now-d.sealedAt >= e.GetHeartbeatInterval()
	if !isDue && !l.config.SealsEveryWrite && !e.MustSeal() && d.batch.OmitSeal() {
		return true
	}
	d.isSealDue, d.sealedAt = false, e.Now
	return false
}

// tickSeals bounds the time for which a write stays unsealed, and adapts the wait for a fast quorum to the disk and the load.
func (l *Loop) tickSeals() {
	d, e := &l.disk, &l.environment
	d.isSealDue = d.isUnsealed || !d.isWriting && e.HasUnsealedWrite()
	sample := l.monitor.GetSample()
	// A leader with a slow disk must not wait for its own write.
	timeout := 2*min(sample.WriteTime, sample.Delay.Peer) + sample.HoldTime + l.getQueueDelay()
	e.FastQuorumTimeout = min(max(timeout, minFastQuorumTimeout), e.GetHeartbeatInterval())
}

// needsSeal reports whether storing s, the next snapshot of r, allows more than a compaction, such as a file's deletion.
func (r *replica) needsSeal(s *storedSnapshot) bool {
	return s != r.snapshots.saved || s.repairsDamage || r.applier.hasDatabase || r.raft.GetSnapshot().File != 0
}
