package raft

import "github.com/lorimer-scheduling/termraft/internal/prefetch"

// PrefetchDepth is the number of pointer levels that Prefetch follows.
const PrefetchDepth = 4

// Prefetch loads the memory that replication uses and that is depth+1 pointers away from r. It changes nothing.
func (r *Replica) Prefetch(depth int) {
	l := r.leadership
	if depth == 0 {
		prefetch.LoadNextElement(r.log.buffer)
	}
	switch {
	case l == nil:
	case depth == 0:
		prefetch.LoadValue(l)
		prefetch.LoadValue(r.membership)
	case depth == 1:
		prefetch.LoadSlice(l.followers)
		prefetch.LoadSlice(r.membership.Voters)
	case depth == 2:
		for _, f := range l.followers {
			prefetch.LoadValue(f)
		}
	default:
		for _, f := range l.followers {
			prefetch.LoadSlice(f.inflight[:min(1, cap(f.inflight))])
		}
	}
}
