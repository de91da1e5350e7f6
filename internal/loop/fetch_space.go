package loop

import (
	"fmt"
	"log/slog"
	"math"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/reserve"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// This file admits the snapshots that a host receives into files, and their restores. A database that stages a snapshot
// makes its own reservation.

// fetchSpace is the space of an accepted snapshot, from its admission to the end of its restore.
type fetchSpace struct {
	// file covers a payload of snapshotBytes. It is nil once the transfer has ended.
	file          *reserve.Reservation
	snapshotBytes uint64
	// restoreBytes is the result of estimateRestoreBytes, or zero without a database. The database may be on another volume, so
	// that is no reservation: it only limits the concurrency of restores, and never refuses a sole one.
	restoreBytes int64
	// readCount is the latest sample of Group.RestoreReadCount, and progressAt the time of the first sample with that value.
	readCount  uint32
	progressAt time.Duration
}

// estimateRestoreBytes returns the space that a database needs to restore a snapshot: once for its log, and once for its tables.
func estimateRestoreBytes(snapshotBytes uint64) int64 { return 2 * int64(snapshotBytes) }

// reserveFetch reserves the space for a file of snapshotBytes, or raises the reservation of r's transfer. It reports false
// if they do not fit.
func (l *Loop) reserveFetch(r *replica, snapshotBytes uint64, isUrgent bool) bool {
	snapshotBytes = min(snapshotBytes, math.MaxInt64/8)
	space := &l.environment.Space
	fetch := l.fetches[r.id]
	if fetch == nil {
		fetch = &fetchSpace{} // otherwise it stays, since a newer snapshot is no progress of a stalled restore
	}
	file := fetch.file
	if file == nil {
		file = l.config.Ledger.NewReservation()
	}
	growthBytes := int64(snapshotBytes)
	if !r.applier.hasDatabase { // the reserve has space for the successor of its own snapshot
		growthBytes -= int64(r.raft.GetSnapshot().Size)
	}
	var marginBytes int64
	switch otherBytes := l.countPendingRestoreBytes(r); {
	case r.id == wire.CatalogGroup || !space.IsLimited:
		marginBytes = math.MinInt64 / 2
	case l.mayOverdraw(r, isUrgent):
		marginBytes = -space.HeadroomBytes - space.FollowerOvercommitBytes
		fallthrough
	default:
		if otherBytes > 0 && r.applier.hasDatabase {
			marginBytes += otherBytes + estimateRestoreBytes(snapshotBytes)
		}
	}
	if !file.Extend(growthBytes, marginBytes) {
		return false
	}
	if fetch.file, fetch.snapshotBytes = file, snapshotBytes; r.applier.hasDatabase {
		fetch.restoreBytes = estimateRestoreBytes(snapshotBytes)
	}
	l.fetches[r.id] = fetch
	r.snapshots.space.hasRefusedOffer = false
	return true
}

// mayOverdraw reports whether r's transfer may take the space of commands. Only a voter does, which a majority may need. The
// file for a database stays for as long as that fails to restore it, so it does so only for a quorum, or to free its log.
func (l *Loop) mayOverdraw(r *replica, isUrgent bool) bool {
	return l.hasNoHeadroom() && r.raft.IsVoter() && (!r.applier.hasDatabase || isUrgent) || r.machine.unappliedLog.isRequested
}

// releaseFetch ends the reservation for the file of r's last transfer.
func (l *Loop) releaseFetch(r *replica) {
	if fetch := l.fetches[r.id]; fetch != nil {
		fetch.releaseFile()
	}
}

func (f *fetchSpace) releaseFile() {
	if f.file != nil {
		f.file.Release()
		f.file = nil
	}
}

// releaseEndedFetches frees the space of the transfers and restores that have ended. The retries of a restore that did not
// fit count as ended, since they may never succeed.
func (l *Loop) releaseEndedFetches() {
	for id, fetch := range l.fetches {
		if l.receiver.IsReceiving(id) {
			continue
		}
		fetch.releaseFile()
		r := l.replicas[id]
		isRestoring := r != nil && r.group != nil && fetch.restoreBytes > 0 &&
			(r.stored.hasSnapshot() || r.applier.isWaiting && !reserve.IsVolumeFull(r.applier.err))
		if !isRestoring {
			delete(l.fetches, id)
		}
	}
}

// countPendingRestoreBytes sums the estimates of the restores without that of excluded, and without those that have stalled.
func (l *Loop) countPendingRestoreBytes(excluded *replica) (totalBytes int64) {
	for id, fetch := range l.fetches {
		if r := l.replicas[id]; r != nil && r.group != nil && r != excluded && !l.detectStalledRestore(r, fetch) {
			totalBytes += fetch.restoreBytes
		}
	}
	return totalBytes
}

// detectStalledRestore samples the progress of r's restore, and reports whether it has made none for restoreStallTimeout.
func (l *Loop) detectStalledRestore(r *replica, fetch *fetchSpace) bool {
	e := &l.environment
	if readCount := r.group.RestoreReadCount.Load(); readCount != fetch.readCount {
		fetch.readCount, fetch.progressAt = readCount, e.Now
	}
	return fetch.readCount > 0 && e.Now-fetch.progressAt >= restoreStallTimeout.ToDuration(e.ElectionTimeout)
}

// admitFetch is reserveFetch for a new transfer. It logs the first of consecutive refusals.
func (l *Loop) admitFetch(r *replica, snapshotBytes uint64, isUrgent bool) bool {
	l.releaseEndedFetches()
	l.releaseFetch(r)
	if l.reserveFetch(r, snapshotBytes, isUrgent) {
		return true
	}
	if s := &r.snapshots.space; !s.hasRefusedOffer {
		s.hasRefusedOffer = true
		l.addLogRecord(LogRecord{
			Level: slog.LevelWarn, Message: "not fetching a snapshot", Group: r.id,
			Err: fmt.Errorf("it has %d bytes: %w", snapshotBytes, request.ErrDiskFull),
		})
	}
	return false
}
