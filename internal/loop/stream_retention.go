package loop

import (
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// streamRetention keeps log that a snapshot has replaced, for readers of the change stream that are away. Only a group
// that has had a reader within Limits.StreamRetention does so, on all its replicas. See journal/change-stream.md.
type streamRetention struct {
	// readerSeenAt is the last time that any replica had a reader, and announcedAt that of this one's last notice.
	readerSeenAt, announcedAt time.Duration
	spans                     []retainedSpan
	retainedBytes             uint64
	// lastIndex and appendedBytes describe the end of the last span that was ever added.
	lastIndex, appendedBytes uint64
}

// retainedSpan is the part of the log whose compaction was due at retainedAt.
type retainedSpan struct {
	lastIndex, bytes uint64
	retainedAt       time.Duration
}

func (l *Loop) recordReader(r *replica) {
	r.snapshots.stream.readerSeenAt = l.environment.Now
	r.raft.SetHasReaders(true)
}

// trackReaders announces a reader once in each election timeout, which is before a new member's first compaction.
func (l *Loop) trackReaders(r *replica) {
	s, e := &r.snapshots.stream, &l.environment
	if !r.group.Feed.TakeActivity() {
		if e.Now-s.readerSeenAt >= l.config.Limits.StreamRetention {
			r.raft.SetHasReaders(false)
		}
		return
	}
	l.recordReader(r)
	if e.IsUpgradeFinalized && (s.announcedAt == 0 || e.Now-s.announcedAt >= e.ElectionTimeout) {
		s.announcedAt = e.Now
		sendToMembers(r, wire.RetentionNotice{Index: wire.ReaderNoticeIndex})
	}
}

// releaseLog hands the compaction that is due to the retention.
func (l *Loop) releaseLog(r *replica) {
	s, due := &r.snapshots.stream, &r.snapshots
	bytes := due.compactAppendedBytes - min(s.appendedBytes, due.compactAppendedBytes)
	s.spans = append(s.spans, retainedSpan{lastIndex: due.compactIndex, bytes: bytes, retainedAt: l.environment.Now})
	s.retainedBytes += bytes
	s.lastIndex, s.appendedBytes = min(due.compactIndex, r.raft.GetCommit()), due.compactAppendedBytes
	due.compactIndex = 0
}

// compactReleasedLog drops the spans that no reader may still ask for.
func (l *Loop) compactReleasedLog(r *replica) {
	s, limits := &r.snapshots.stream, &l.config.Limits
	isRetaining := r.raft.GetHardState().HasReaders && !l.environment.Space.IsScarce
	count := 0
	for ; count < len(s.spans); count++ {
		span := &s.spans[count]
		isNeeded := l.environment.Now-span.retainedAt < limits.StreamRetention ||
			r.group.Feed.HasCursorIn(r.raft.GetBase().Index, span.lastIndex)
		if isRetaining && isNeeded && s.retainedBytes <= uint64(limits.StreamRetentionBytes) {
			break
		}
		s.retainedBytes -= span.bytes
	}
	if count > 0 {
		r.compactLog(s.spans[count-1].lastIndex)
		r.group.Feed.ForgetEntries(r.raft.GetBase().Index)
		s.spans = slices.Delete(s.spans, 0, count)
	}
}
