package loop

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wal"
)

// minFastQuorumTimeout exceeds the usual delay of a thread's wake-up, for each of the two voters of five that follow the majority.
const minFastQuorumTimeout = 2 * time.Millisecond

// maxCopiedBatchBytes keeps copies from saturating a cloud volume while a zone is down: as they do, batches grow beyond it.
// A burst of up to maxLargeCopyCount such batches is still copied, since a second sync would only delay it.
const maxCopiedBatchBytes, maxLargeCopyCount = 256 << 10, 2

// isSealRequired reports whether the next write is sealed, whatever it holds. raft/seal.go describes the rule.
func (l *Loop) isSealRequired() bool {
	d, e := &l.disk, &l.environment
	// The first write after a pause is sealed, which costs less than a later write for its seal alone.
	followsPause := e.Now-d.sealedAt >= e.GetHeartbeatInterval()*3/2
	// A sealed write would overlap no other, and so delay a few percent of the calls. The progress marker replaces it.
	isOverlapping := d.maxWriteCount > 1 && l.hasRecordsDue()
	return d.isSealDue && !isOverlapping || followsPause || l.config.SealsEveryWrite || e.MustSeal()
}

// selectSeal decides whether the batch that has just been encoded is sealed. isRequired is the earlier isSealRequired.
func (l *Loop) selectSeal(batch *wal.Batch, isRequired bool) (isUnsealed bool) {
	d, e := &l.disk, &l.environment
	if l.config.SealsEveryWrite {
		batch.RequireCopy()
	}
	isUnsealed = !isRequired && batch.OmitSeal()
	if d.largeSealCount++; isUnsealed || batch.Len() <= maxCopiedBatchBytes {
		d.largeSealCount = 0
	}
	if d.largeSealCount > maxLargeCopyCount && !e.NeedsCopies() {
		batch.OmitCopy()
	}
	if isUnsealed && d.isSealDue {
		batch.RequestMarker()
	}
	if !isUnsealed || d.isSealDue {
		d.isSealDue, d.sealedAt = false, e.Now
	}
	return isUnsealed
}

// tickSeals bounds the time for which a write stays unsealed, and adapts the wait for a fast quorum to the disk and the load.
func (l *Loop) tickSeals() {
	d, e := &l.disk, &l.environment
	d.isSealDue = d.isWriting() && d.getLastWrite().isUnsealed || !d.isWriting() && e.HasUnsealedWrite()
	sample := l.monitor.GetSample()
	// A leader with a slow disk must not wait for its own write.
	timeout := 2*min(sample.WriteTime, sample.Delay.Peer) + sample.HoldTime + l.getQueueDelay()
	e.FastQuorumTimeout = min(max(timeout, minFastQuorumTimeout), e.GetHeartbeatInterval())
}

// needsSeal reports whether storing s, the next snapshot of r, allows more than a compaction, such as a file's deletion.
func (r *replica) needsSeal(s *storedSnapshot) bool {
	return s != r.snapshots.saved || s.repairsDamage || r.applier.hasDatabase || r.raft.GetSnapshot().File != 0
}
