package history

import (
	"cmp"
	"iter"
	"slices"
	"time"
)

// RecoveryLimit is the bound of P4.
const RecoveryLimit = 5 * time.Second

// Operation is a request as its client experienced it.
type Operation struct {
	Intended, End   Time // End is the reply of the Committed attempt, or when the client stopped waiting
	Read, Committed bool
	OutcomeCounts   [NoReply + 1]uint32 // attempts by Outcome
	Class           uint8
}

// Operations holds the client's view of one group.
type Operations struct {
	requests  []requestRecord
	waits     []Interval // the union of the periods in which a write was waiting, in order
	commits   []Time     // sorted
	proposals map[proposalKey]ProposalTrace
}

// IterateMeasured yields the requests that are not Unmeasured.
func (o *Operations) IterateMeasured() iter.Seq[Operation] {
	return func(yield func(Operation) bool) {
		for i := range o.requests {
			r := &o.requests[i]
			if !r.unmeasured && !yield(Operation{r.intended, r.end, r.read, r.status == statusCommitted,
				r.outcomeCounts, r.class}) {
				return
			}
		}
	}
}

// IterateCommitGaps yields, in order, each maximal period in which a write was waiting and none was acknowledged.
func (o *Operations) IterateCommitGaps() iter.Seq[Interval] {
	return func(yield func(Interval) bool) {
		commits := o.commits
		for _, wait := range o.waits {
			for ; len(commits) > 0 && commits[0] <= wait.End; commits = commits[1:] {
				if commits[0] > wait.Start && !yield(Interval{wait.Start, commits[0]}) {
					return
				}
				wait.Start = max(wait.Start, commits[0])
			}
			if wait.Start < wait.End && !yield(wait) {
				return
			}
		}
	}
}

// ExcludeHosts returns the operations without the requests that succeeded on one of hosts.
func (o *Operations) ExcludeHosts(hosts map[int]bool) *Operations {
	if len(hosts) == 0 {
		return o
	}
	requests := slices.DeleteFunc(slices.Clone(o.requests), func(r requestRecord) bool {
		return r.status == statusCommitted && hosts[int(r.host)]
	})
	return new(newOperations(requests))
}

func newOperations(requests []requestRecord) Operations {
	var waits []Interval
	commits := make([]Time, 0, len(requests))
	for i := range requests {
		if request := &requests[i]; !request.read {
			waits = appendToUnion(waits, Interval{request.intended, request.end})
			if request.status == statusCommitted {
				commits = append(commits, request.end)
			}
		}
	}
	slices.Sort(commits)
	slices.SortFunc(waits, func(a, b Interval) int { return cmp.Compare(a.Start, b.Start) })
	union := waits[:0]
	for _, wait := range waits {
		union = appendToUnion(union, wait)
	}
	return Operations{requests: requests, waits: union, commits: commits}
}

// appendToUnion extends the last of intervals if added starts inside it, and otherwise appends added.
func appendToUnion(intervals []Interval, added Interval) []Interval {
	last := len(intervals) - 1
	if last < 0 || added.Start < intervals[last].Start || added.Start > intervals[last].End {
		return append(intervals, added)
	}
	intervals[last].End = max(intervals[last].End, added.End)
	return intervals
}

// checkRecovery checks the commit gaps after the last fault, or in the whole run if it had no fault.
func (g *groupChecker) checkRecovery() {
	g.operations = newOperations(g.requests)
	faultFreeStart := max(g.options.Start, g.options.LastFaultEnd)
	var longest Interval
	for gap := range g.operations.IterateCommitGaps() {
		if gap.Start = max(gap.Start, faultFreeStart); gap.Duration() > longest.Duration() {
			longest = gap
		}
	}
	if g.options.LastFaultEnd != 0 {
		g.recovery = longest.Duration()
	}
	commits := g.operations.commits
	if longest.Duration() > RecoveryLimit {
		g.addViolation(RuleRecovery, 0, "a write was waiting and none committed from %s to %s, with no fault after %s",
			g.formatTime(longest.Start), g.formatTime(longest.End), g.formatTime(faultFreeStart))
	} else if len(commits) == 0 || commits[len(commits)-1] < faultFreeStart {
		g.findings.AddUnverified(RuleRecovery, 1, "group %d: no write committed after %s, and none waited for %v",
			g.summary.Group, g.formatTime(faultFreeStart), RecoveryLimit)
		return
	}
	g.findings[RuleRecovery].Checked++
}
