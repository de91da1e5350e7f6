package history

import "iter"

// IterateSuccesses yields, for each measured request that succeeded, the host that answered it and the client's wait.
func (o *Operations) IterateSuccesses() iter.Seq2[int, Interval] {
	return func(yield func(int, Interval) bool) {
		for i := range o.requests {
			r := &o.requests[i]
			if !r.unmeasured && r.status == statusCommitted && !yield(int(r.host), Interval{r.intended, r.end}) {
				return
			}
		}
	}
}
