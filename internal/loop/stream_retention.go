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
	// recoveredSpans are the log that the previous run had retained, until the first retainDueLog. No appendedBytes counts them.
	recoveredSpans []wire.LogSpan
	// marks divide the log after lastIndex into the next spans.
	marks []logMark
	// skipped is that of the current storedSnapshot.
	skipped *wire.SkippedCommands
}

// spansPerRetention is the number of spans that fill Limits.StreamRetentionBytes. The sizes of the entries within one
// span are taken as equal.
const spansPerRetention = 16

// logMark holds raft.GetAppendedBytes at the entry with index and term.
type logMark struct{ index, term, appendedBytes uint64 }

// retainedSpan is the part of the log whose compaction was due at retainedAt.
type retainedSpan struct {
	lastIndex, bytes uint64
	retainedAt       time.Duration
	// commandIndex is where a reader that has passed the span resumes, since it gets only the positions of commands.
	commandIndex uint64
}

func newStreamRetention(stored *wire.StoredGroup) streamRetention {
	s := streamRetention{skipped: stored.SkippedCommands}
	var appendedBytes uint64
	for _, span := range stored.LogSpans {
		if span.LastIndex <= stored.Snapshot.Position.Index {
			s.recoveredSpans = append(s.recoveredSpans, span)
		} else if stored.HardState.HasReaders {
			appendedBytes += span.Bytes
			s.marks = append(s.marks, logMark{index: span.LastIndex, term: findStoredTerm(stored, span.LastIndex), appendedBytes: appendedBytes})
		}
	}
	return s
}

func findStoredTerm(stored *wire.StoredGroup, index uint64) uint64 {
	for _, start := range slices.Backward(stored.TermStarts) {
		if start.Index <= index {
			return start.Term
		}
	}
	return stored.Base.Term
}

// recordReader takes a reader that a replica of the group had the time age ago.
func (l *Loop) recordReader(r *replica, age time.Duration) {
	s, seenAt := &r.snapshots.stream, l.environment.Now-age
	if r.raft.GetHardState().HasReaders {
		s.readerSeenAt = max(s.readerSeenAt, seenAt)
	} else if age == 0 || age < l.config.Limits.StreamRetention {
		s.readerSeenAt = seenAt
		r.raft.SetHasReaders(true)
		l.markDirty(r)
	}
}

// trackReaders announces a reader once in each election timeout, which is before a new member's first compaction.
func (l *Loop) trackReaders(r *replica) {
	s, e := &r.snapshots.stream, &l.environment
	l.markLog(r)
	if !r.group.Feed.TakeActivity() {
		if e.Now-s.readerSeenAt >= l.config.Limits.StreamRetention {
			r.raft.SetHasReaders(false)
		}
		return
	}
	l.recordReader(r, 0)
	if s.announcedAt == 0 || e.Now-s.announcedAt >= e.ElectionTimeout {
		s.announcedAt = e.Now
		sendToMembers(r, wire.RetentionNotice{Index: wire.ReaderNoticeIndex})
	}
}

func (l *Loop) markLog(r *replica) {
	if !r.raft.GetHardState().HasReaders {
		return
	}
	s := &r.snapshots.stream
	previousBytes := s.appendedBytes
	if count := len(s.marks); count > 0 {
		previousBytes = s.marks[count-1].appendedBytes
	}
	index := max(r.raft.GetCommit(), r.raft.GetFirstInMemory()-1) // the truncation of an entry in memory lowers the appended bytes
	if bytes := r.countAppendedBytesUpTo(index); bytes > previousBytes+uint64(l.config.Limits.StreamRetentionBytes/spansPerRetention) {
		s.marks = append(s.marks, logMark{index: index, term: r.raft.GetTermAt(index), appendedBytes: bytes})
	}
}

// retainDueLog divides the due log into spans.
func (l *Loop) retainDueLog(r *replica) {
	s, due := &r.snapshots.stream, &r.snapshots.compaction
	retainEntries := func(lastIndex, bytes uint64) {
		s.spans = append(s.spans, retainedSpan{lastIndex: lastIndex, bytes: bytes, retainedAt: l.environment.Now, commandIndex: min(due.commandIndex, lastIndex)})
		s.retainedBytes += bytes
	}
	addSpan := func(lastIndex, appendedBytes uint64) {
		retainEntries(lastIndex, appendedBytes-min(s.appendedBytes, appendedBytes))
		s.lastIndex, s.appendedBytes = lastIndex, appendedBytes
	}
	for _, span := range s.recoveredSpans {
		retainEntries(span.LastIndex, span.Bytes)
	}
	s.recoveredSpans = nil
	s.marks = slices.DeleteFunc(s.marks, func(mark logMark) bool {
		switch {
		case mark.appendedBytes > due.appendedBytes:
		case mark.index > r.raft.GetLastIndex() || mark.index >= r.raft.GetBase().Index && r.raft.GetTermAt(mark.index) != mark.term:
			s.appendedBytes = max(s.appendedBytes, mark.appendedBytes) // a leader has overwritten these entries on the disk
			return true
		case s.lastIndex < mark.index && mark.index < due.dueIndex && mark.appendedBytes < due.appendedBytes:
			addSpan(mark.index, mark.appendedBytes)
		}
		return mark.index <= due.dueIndex
	})
	addSpan(due.dueIndex, due.appendedBytes)
	s.lastIndex = min(s.lastIndex, r.raft.GetCommit())
}

// findEndOfRetention returns the last index of the spans that no reader may still ask for.
func (l *Loop) findEndOfRetention(r *replica) uint64 {
	s, limits, baseIndex := &r.snapshots.stream, &l.config.Limits, r.raft.GetBase().Index
	if !r.raft.GetHardState().HasReaders || l.environment.Space.IsScarce {
		return s.spans[len(s.spans)-1].lastIndex
	}
	index := s.findEndOfExcess(baseIndex, uint64(limits.StreamRetentionBytes))
	for _, span := range s.spans {
		if l.environment.Now-span.retainedAt < limits.StreamRetention || r.group.Feed.HasCursorIn(baseIndex, span.lastIndex) {
			break
		}
		index = max(index, span.commandIndex)
	}
	return index
}

// findEndOfExcess returns the index, at least baseIndex, after which at most limitBytes are retained.
func (s *streamRetention) findEndOfExcess(baseIndex, limitBytes uint64) uint64 {
	index, excessBytes := baseIndex, s.retainedBytes-min(s.retainedBytes, limitBytes)
	for _, span := range s.spans {
		entryCount := max(span.lastIndex, index) - index
		switch {
		case excessBytes == 0:
			return index
		case excessBytes < span.bytes:
			return index + (excessBytes*entryCount+span.bytes-1)/span.bytes
		}
		index, excessBytes = index+entryCount, excessBytes-span.bytes
	}
	return index
}

// dropSpans removes the entries after baseIndex, up to lastIndex, from the spans.
func (s *streamRetention) dropSpans(baseIndex, lastIndex uint64) {
	count := 0
	for ; count < len(s.spans) && s.spans[count].lastIndex <= lastIndex; count++ {
		s.retainedBytes -= s.spans[count].bytes
		baseIndex = max(baseIndex, s.spans[count].lastIndex)
	}
	if s.spans = slices.Delete(s.spans, 0, count); len(s.spans) > 0 && lastIndex > baseIndex {
		first := &s.spans[0]
		droppedBytes := first.bytes * (lastIndex - baseIndex) / (first.lastIndex - baseIndex)
		first.bytes -= droppedBytes
		s.retainedBytes -= droppedBytes
	}
}
