package loop

import (
	"cmp"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/reserve"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// shortage arises if another program takes the free space after commands were admitted. Their replicas then postpone
// their writes, so that the log stays open for the records that free space. See journal/full-disk.md.
type diskFullState struct {
	// postponed lists the replicas of which a write did not fit.
	postponed []*replica
	// reserveBytes is that of the latest SpaceReport.
	reserveBytes int64
	// withdrawnUntil ends the period after a withdrawn batch in which no command is written, whatever the volume
	// reports: a quota is not measured.
	withdrawnUntil time.Duration
}

// writeScope selects the parts of a replica's changes that a batch takes.
type writeScope struct {
	// hasLog covers the deletions, the hard state, the entries and a snapshot that discards the log, which are stored
	// together or not at all. hasSnapshot covers any snapshot.
	hasLog, hasSnapshot bool
	// lastIndex, unless it is zero, leaves the later entries to the next batch.
	lastIndex uint64
}

func (l *Loop) getWritableBytes() int64 {
	return max(l.environment.Space.AvailableBytes+l.disk.diskFullState.reserveBytes, 0)
}

// isShortOfSpace reports whether the changes that wait for the disk may exceed its space.
func (l *Loop) isShortOfSpace() bool {
	e := &l.environment
	return e.Space.IsLimited && e.GetUnwrittenBound()+int64(l.config.Limits.BatchBytes) > l.getWritableBytes()
}

// selectWriteScope returns the parts of r's changes that fit into the open batch. It postpones the others.
func (l *Loop) selectWriteScope(r *replica) writeScope {
	freeBytes := max(l.getWritableBytes()-int64(l.disk.getLastWrite().batch.Len()), 0)
	logBytes := r.raft.CountUnwrittenCommandBytes()
	scope := writeScope{hasLog: logBytes <= freeBytes, hasSnapshot: true}
	if pending := r.stored.pending; pending != nil {
		snapshotBytes := int64(len(pending.inline))
		switch {
		case logBytes+snapshotBytes <= freeBytes || r.id == wire.CatalogGroup:
		case pending.discardsLog:
			scope = writeScope{}
		case snapshotBytes <= freeBytes && pending.snapshot.Position.Index <= r.raft.GetDurableIndex():
			scope.hasLog = false
		default:
			scope.hasSnapshot = false
		}
	}
	r.stored.isLogPostponed = !scope.hasLog
	if (!scope.hasLog || !scope.hasSnapshot) && !r.stored.isPostponed {
		r.stored.isPostponed = true
		l.disk.diskFullState.postponed = append(l.disk.diskFullState.postponed, r)
	}
	return scope
}

// isWaitingForSpace reports whether r has nothing to store but what was postponed.
func (r *replica) isWaitingForSpace() bool {
	s := &r.stored
	return s.isPostponed && (s.isLogPostponed || !r.raft.HasWrite())
}

func (l *Loop) queuePostponedWrites() {
	s := &l.disk.diskFullState
	for _, r := range s.postponed {
		r.stored.isPostponed = false
		l.queueWrite(r)
	}
	s.postponed = slices.Delete(s.postponed, 0, len(s.postponed))
}

// withdrawWrites makes everything in the failed batch, and in the later ones, due again.
func (l *Loop) withdrawWrites() {
	d := &l.disk
	e := &l.environment
	d.withdrawalCount++
	d.diskFullState.withdrawnUntil = e.Now + e.ElectionTimeout
	e.Space.AvailableBytes = min(e.Space.AvailableBytes, -d.diskFullState.reserveBytes)
	l.updateDiskFull()
	e.WithdrawBatchWrite()
	l.peers.WithdrawWrite()
	for ; d.isWriting(); d.writeCount-- {
		w := d.getOldestWrite()
		for _, r := range w.replicas {
			r.raft.WithdrawWrite(w.isPrimary && r.stored.isWritingCommit)
			if w.isPrimary {
				r.stored.withdrawWrite()
			}
			l.markDirty(r)
		}
		w.replicas = w.replicas[:0]
	}
}

func (s *storedState) withdrawWrite() {
	if s.writing != nil {
		s.writing.wasWithdrawn = true
	}
	s.pending = cmp.Or(s.pending, s.writing)
	s.deletions = append(s.writingDeletions, s.deletions...)
	s.hasNewBase = s.hasNewBase || s.isWritingBase && s.deletions == nil
	s.writing = nil
	s.writingDeletions = nil
}

// IsWithdrawnBy reports whether the driver must give w up after err, instead of trying it again.
func (w *Write) IsWithdrawnBy(err error) bool { return w.canWithdraw && reserve.IsVolumeFull(err) }
