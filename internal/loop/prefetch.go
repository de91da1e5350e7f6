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

// prefetchChunkLength is the number of replicas that prefetchMaintenance loads at once. Together they fit the first-level cache.
const prefetchChunkLength = 8

// prefetchMaintenance precedes the housekeeping of items.
func prefetchMaintenance(items []housekeepingItem) {
	for _, item := range items {
		if item.isDue {
			prefetch.LoadValue(item.replica)
		} else {
			prefetch.LoadPrefix(item.replica, unsafe.Offsetof(item.replica.meter))
		}
	}
	for _, item := range items {
		prefetch.LoadValue(item.replica.group)
		item.replica.raft.PrefetchReferences()
	}
	for _, item := range items {
		if group := item.replica.group; group != nil {
			prefetch.LoadValue(group.GetView())
		}
		item.replica.raft.PrefetchMembers()
	}
	for _, item := range items {
		if group := item.replica.group; group != nil {
			prefetch.LoadSlice(group.GetView().Progress)
		}
		item.replica.raft.PrefetchFollowers()
	}
}

// prefetchTicks precedes tickReplica.
func prefetchTicks(replicas []*replica) {
	for _, r := range replicas {
		if r.omittedTickCount == 0 {
			prefetch.LoadPrefix(r, unsafe.Offsetof(r.calls))
		}
	}
	for _, r := range replicas {
		if r.omittedTickCount == 0 && r.group != nil {
			prefetch.LoadValue(&r.group.RunningIndex)
			r.raft.PrefetchReferences()
		}
	}
	for _, r := range replicas {
		if r.omittedTickCount == 0 && r.raft.IsLeader() {
			r.raft.PrefetchMembers()
		}
	}
	for _, r := range replicas {
		if r.omittedTickCount == 0 {
			r.raft.PrefetchFollowers()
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
