package check

import (
	"sort"

	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

// checkFences verifies the term and the order of the entries that were proposed through a Term.
func (g *group) checkFences() {
	for entry, p := range g.proposals {
		call, applied := p.first, g.byEntry[entry]
		if applied != nil && call.Fence != 0 && applied.Term != call.Fence {
			g.addViolation("P3 fence", "the entry was appended in another term than that of its Term", call, applied)
		}
		predecessor, previous := g.proposals[call.Predecessor], g.byEntry[call.Predecessor]
		if call.Operation != record.TermProposeBatch {
			if applied != nil && previous != nil && applied.Index < previous.Index {
				g.addViolation("P3 call order", "the entries are not in the order of their calls", previous, applied)
			}
			continue
		}
		if applied != nil && predecessor != nil && (previous == nil || applied.Index != previous.Index+1) {
			g.addViolation("P3 batch", "the entry does not directly follow its predecessor", call, previous, applied)
		}
		if predecessor != nil && p.latest.Kind == record.End && p.possibleAppends != predecessor.possibleAppends {
			g.addViolation("P3 batch", "only a part of the batch is NotLeader", predecessor.latest, p.latest)
		}
	}
}

// checkJobs verifies that a term has one leader, whose job starts from a current state and does not overlap itself.
func (g *group) checkJobs() {
	byTerm, running := map[uint64]*record.Event{}, map[uint64]*record.Event{}
	for _, event := range g.events {
		if event.Kind == record.JobEnd {
			delete(running, event.Boot)
		}
		if event.Kind != record.JobStart {
			continue
		}
		if other := byTerm[event.Term]; other != nil && other.Boot != event.Boot {
			g.addViolation("P3 one leader", "two processes ran the job of one term", other, event)
		}
		if other := running[event.Boot]; other != nil {
			g.addViolation("P3 overlap", "the job overlaps its earlier run", other, event)
		}
		byTerm[event.Term], running[event.Boot] = event, event
		earlierCount := sort.Search(len(g.log), func(i int) bool { return g.log[i].Term >= event.Term })
		if event.Count < uint64(earlierCount) {
			g.addViolation("P3 job start", "the job started before an entry of an earlier term was applied",
				event, g.log[earlierCount-1])
		}
	}
	g.Counts["terms with a job"] += len(byTerm)
}

// checkChildren verifies that the children of a job's run return before its next run starts.
func (g *group) checkChildren() {
	latestRuns := map[uint64]*record.Event{} // by boot
	for _, event := range g.events {
		if event.Kind == record.JobStart {
			latestRuns[event.Boot] = event
		}
		if run := latestRuns[event.Boot]; event.Kind == record.ChildEnd && run != nil && run.Call != event.Call {
			g.addViolation("P3 child", "the job started while a child of its earlier run was running", run, event)
		}
	}
}
