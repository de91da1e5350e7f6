package loop

import (
	"iter"
	"slices"
	"unsafe"

	"github.com/lorimer-scheduling/termraft/internal/prefetch"
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// With thousands of groups, most work concerns a replica that is not in the CPU cache. So each phase of a step takes
// its replicas in chunks, and loads a whole chunk before it handles the first. Nothing here affects behaviour.
const prefetchChunkSize = 64

// iterateLoaded yields replicas in order. It calls load on each chunk of them first.
func iterateLoaded(replicas []*replica, load func([]*replica)) iter.Seq[*replica] {
	return func(yield func(*replica) bool) {
		for chunk := range slices.Chunk(replicas, prefetchChunkSize) {
			load(chunk)
			for _, r := range chunk {
				if !yield(r) {
					return
				}
			}
		}
	}
}

// loadFields loads the fields of r that every flush reads.
func (r *replica) loadFields() {
	prefetch.LoadPrefix(r, unsafe.Offsetof(r.raft))
	r.raft.Prefetch()
}

// loadReplicas loads what a message or a completed write touches.
func (l *Loop) loadReplicas(replicas []*replica) {
	for _, r := range replicas {
		r.loadFields()
	}
	l.leaders = l.leaders[:0]
	for _, r := range replicas {
		if r.raft.IsLeader() {
			l.leaders = append(l.leaders, &r.raft)
		}
	}
	raft.PrefetchLeaders(l.leaders)
}

func (l *Loop) loadForMessages(messages []message) {
	l.loading = l.loading[:0]
	for i := range messages {
		if r := messages[i].replica; r != nil {
			l.loading = append(l.loading, r)
		}
	}
	l.loadReplicas(l.loading)
	for i := range messages {
		if m := &messages[i]; m.replica != nil && m.envelope.Kind == wire.KindAppend {
			m.replica.raft.PrefetchNextEntry()
		}
	}
}

// loadForSubmissions loads the calls, and the replicas that they are for.
func (l *Loop) loadForSubmissions(submissions []Submission) {
	for _, submission := range submissions {
		prefetch.LoadValue(submission.Request)
		prefetch.LoadValue(&submission.Group.replica)
	}
	l.loading = l.loading[:0]
	for _, submission := range submissions {
		prefetch.LoadBytes(submission.Request.Data)
		if r := submission.Group.replica; r != nil && !r.isDirty {
			l.loading = append(l.loading, r)
			prefetch.LoadValue(&r.proposals)
		}
	}
	l.loadReplicas(l.loading)
	for _, r := range l.loading {
		r.proposals.pending.PrefetchEnd()
		r.proposals.attempts.PrefetchEnd()
		r.raft.PrefetchNextEntry()
	}
}

// loadForFlush loads the calls that a flush resolves and the entries that it applies.
func (l *Loop) loadForFlush(replicas []*replica) {
	l.loading = l.loading[:0]
	for _, r := range replicas {
		if r.hasCalls {
			prefetch.LoadValue(&r.proposals)
			prefetch.LoadValue(&r.reads)
			prefetch.LoadValue(&r.operations)
			prefetch.LoadValue(&r.raft.ConfirmedRead)
		}
		mayApply := r.raft.MayCommit() || r.raft.GetCommit() > r.applier.dispatched && !l.canDeferApply(r)
		if mayApply && r.group != nil {
			l.loading = append(l.loading, r)
			prefetch.LoadValue(&r.group.CommitIndex)
			prefetch.LoadSlice(r.raft.GetEntries(r.applier.dispatched + 1))
			prefetch.LoadValue(r.raft.GetMembership())
		}
	}
	for _, r := range l.loading {
		if r.hasCalls {
			prefetch.LoadSlice(r.raft.GetMembership().Voters)
			prefetch.LoadSlice(r.proposals.attempts.GetItems())
			prefetch.LoadSlice(r.proposals.committed.GetItems())
			r.proposals.committed.PrefetchEnd()
		}
	}
	for _, r := range l.loading {
		if r.hasCalls {
			attempts := r.proposals.attempts.GetItems()
			for _, a := range attempts[:min(len(attempts), prefetchChunkSize)] {
				if a.request != nil {
					prefetch.LoadValue(a.request)
				}
			}
		}
	}
}

// loadForWrite loads the entries that the next batch stores.
func loadForWrite(replicas []*replica) {
	for _, r := range replicas {
		r.loadFields()
	}
	for _, r := range replicas {
		prefetch.LoadSlice(r.raft.GetUnwrittenEntries())
	}
	for _, r := range replicas {
		entries := r.raft.GetUnwrittenEntries()
		for i := range entries[:min(len(entries), prefetchChunkSize)] {
			prefetch.LoadBytes(entries[i].Data)
		}
	}
}

// loadForHousekeeping loads the published state, and the entries that are to be applied or evicted.
func (l *Loop) loadForHousekeeping(replicas []*replica) {
	for _, r := range replicas {
		prefetch.LoadValue(r)
	}
	l.loadReplicas(replicas)
	for _, r := range replicas {
		prefetch.LoadSlice(r.raft.GetEntries(r.raft.GetFirstInMemory()))
		prefetch.LoadValue(r.raft.GetMembership())
		prefetch.LoadSlice(r.raft.GetLinks())
		if r.group != nil {
			prefetch.LoadValue(r.group)
		}
	}
	for _, r := range replicas {
		prefetch.LoadSlice(r.raft.GetMembership().Voters)
		if r.group != nil {
			prefetch.LoadValue(r.group.GetView())
		}
	}
	for _, r := range replicas {
		if r.group != nil {
			prefetch.LoadSlice(r.group.GetView().Progress)
		}
	}
}

// loadForTick loads what Tick touches.
func (l *Loop) loadForTick(replicas []*replica) {
	l.loadReplicas(replicas)
	for _, r := range replicas {
		prefetch.LoadSlice(r.raft.GetLinks())
	}
}
