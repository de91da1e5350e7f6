package loop

import (
	"iter"
	"slices"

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

func loadReplicas(replicas []*replica) {
	for _, r := range replicas {
		prefetch.LoadValue(r)
	}
}

// loadForInput loads what a message, a call or a completed write touches.
func loadForInput(replicas []*replica) {
	loadReplicas(replicas)
	for _, r := range replicas {
		if r.group != nil {
			prefetch.LoadValue(&r.group.CommitIndex)
		}
		r.raft.Prefetch(0)
	}
	for depth := 1; depth < raft.PrefetchDepth; depth++ {
		for _, r := range replicas {
			r.raft.Prefetch(depth)
		}
	}
}

// loadForFlush loads the calls and entries that a flush resolves, for replicas that loadForInput has covered.
func loadForFlush(replicas []*replica) {
	for _, r := range replicas {
		p := &r.proposals
		if p.attempts.getLength() > 0 || p.pending.getLength() > 0 {
			prefetch.LoadSlice(p.attempts.getItems())
			prefetch.LoadNextElement(p.attempts.buffer)
			prefetch.LoadSlice(p.committed.getItems())
			prefetch.LoadNextElement(p.committed.buffer)
			prefetch.LoadSlice(r.raft.GetEntries(r.applier.dispatched + 1))
		}
	}
	for _, r := range replicas {
		if r.raft.MayCommit() || r.raft.GetCommit() > r.proposals.examined {
			attempts := r.proposals.attempts.getItems()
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
	loadReplicas(replicas)
	for _, r := range replicas {
		prefetch.LoadSlice(r.raft.GetUnwrittenEntries())
	}
	for _, r := range replicas {
		loadPayloads(r.raft.GetUnwrittenEntries())
	}
}

func loadPayloads(entries []wire.Entry) {
	for i := range entries[:min(len(entries), prefetchChunkSize)] {
		prefetch.LoadBytes(entries[i].Data)
	}
}

// loadForHousekeeping loads the published state, and the entries that are to be applied or evicted.
func loadForHousekeeping(replicas []*replica) {
	loadForInput(replicas)
	for _, r := range replicas {
		prefetch.LoadSlice(r.raft.GetEntries(r.raft.GetFirstInMemory()))
		prefetch.LoadValue(r.raft.GetMembership())
		prefetch.LoadSlice(r.raft.GetLinks())
		if r.group != nil {
			prefetch.LoadValue(r.group.GetView())
		}
	}
	for _, r := range replicas {
		prefetch.LoadSlice(r.raft.GetMembership().Voters)
		if r.group != nil {
			prefetch.LoadSlice(r.group.GetView().Progress)
		}
	}
}

// loadForTick loads what Tick touches.
func loadForTick(replicas []*replica) {
	loadForInput(replicas)
	for _, r := range replicas {
		prefetch.LoadSlice(r.raft.GetLinks())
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
		l.selectForLoading(submission.Group.replica)
	}
	loadForInput(l.loading)
	for _, r := range l.loading {
		prefetch.LoadNextElement(r.proposals.pending.buffer)
	}
}

// selectForLoading adds r, which may be nil, to l.loading, unless the current step has loaded it already.
func (l *Loop) selectForLoading(r *replica) {
	if r != nil && r.loadedStep != l.stepCount {
		r.loadedStep, l.loading = l.stepCount, append(l.loading, r)
	}
}
