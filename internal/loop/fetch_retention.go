package loop

import (
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// fetchHold keeps the log after the snapshot that another replica is fetching. Every member has one, so that a transfer
// is of use whoever leads at its end.
type fetchHold struct {
	host wire.HostID
	wire.FetchNotice
	// appendedBytes is raft.GetAppendedBytes at the first notice, and noticeAt the time of the last.
	appendedBytes uint64
	noticeAt      time.Duration
}

func (l *Loop) handleFetchNotice(r *replica, from wire.HostID, m wire.FetchNotice) {
	holds := &r.snapshots.holds
	index := slices.IndexFunc(*holds, func(hold fetchHold) bool { return hold.host == from })
	if index < 0 {
		index, *holds = len(*holds), append(*holds, fetchHold{host: from})
	}
	hold := &(*holds)[index]
	if hold.Index != m.Index {
		hold.appendedBytes = r.raft.GetAppendedBytes()
	}
	hold.FetchNotice, hold.noticeAt = m, l.environment.Now
}

func (l *Loop) expireFetchHolds(r *replica) {
	e := &l.environment
	r.snapshots.holds = slices.DeleteFunc(r.snapshots.holds, func(hold fetchHold) bool {
		return e.Now-hold.noticeAt >= snapshotFetchTimeout.ToDuration(e.ElectionTimeout)
	})
}

// isLogHeldForFetch reports whether a compaction up to index must wait for a transfer.
func (l *Loop) isLogHeldForFetch(r *replica, index uint64) bool {
	return !l.environment.Space.IsScarce && slices.ContainsFunc(r.snapshots.holds, func(hold fetchHold) bool {
		return r.raft.GetBase().Index <= hold.Index && hold.Index < index &&
			r.raft.GetAppendedBytes() <= hold.appendedBytes+l.getOverdueLogBytes(hold.ByteCount)
	})
}
