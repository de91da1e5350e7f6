package loop

import (
	"unsafe"

	"github.com/lorimer-scheduling/termraft/internal/prefetch"
	"github.com/lorimer-scheduling/termraft/internal/raft"
)

// Each function here makes one pass for each level of pointers, so that the cache misses of different groups overlap.
// None changes any state.

// prefetchSubmissions precedes handleSubmission.
func (l *Loop) prefetchSubmissions(submissions []Submission) {
	for _, s := range submissions {
		prefetch.LoadValue(&s.Group.RunningIndex)
		prefetch.LoadValue(&s.Group.AppliedIndex)
		prefetch.LoadValue(s.Request)
	}
	for _, s := range submissions {
		prefetch.LoadPrefix(unsafe.SliceData(s.Request.Data), uintptr(min(len(s.Request.Data), 256)))
		if index := s.Group.RunningIndex; index < len(l.running) {
			r := l.running[index]
			prefetch.LoadValue(&r.hasCalls)
			prefetch.LoadValue(&r.applier)
			r.raft.PrefetchFields()
			r.calls.PrefetchFields()
		}
	}
	for _, s := range submissions {
		if r := l.findWithoutAdoption(s.Group); r != nil {
			r.calls.PrefetchQueues()
			r.raft.PrefetchFastPath()
		}
	}
}

// prefetchRecords implements raft.Environment.PrefetchRecords.
func (l *Loop) prefetchRecords(records []raft.CommittedRecord) {
	for _, record := range records {
		prefetch.LoadValue(&l.slots[record.Slot])
	}
	for _, record := range records {
		if r := l.slots[record.Slot].replica; r != nil && record.CallCount > 0 {
			r.calls.PrefetchFields()
		}
	}
	for _, record := range records {
		if r := l.slots[record.Slot].replica; r != nil && record.CallCount > 0 {
			r.calls.PrefetchQueues()
		}
	}
	for _, record := range records {
		if r := l.slots[record.Slot].replica; r != nil && record.CallCount > 0 {
			r.calls.PrefetchRequests(record.CallCount)
		}
	}
}
