package history

import (
	"math"
	"slices"
)

// jobStart is the start of one run of a job, with the index that its replica had applied.
type jobStart struct {
	name               string
	host               int
	term, appliedIndex uint64
}

func (g *groupChecker) checkJobAction(host int, entry Entry) {
	if entry.JobTerm == 0 {
		return
	}
	g.findings[RuleJobTerm].Checked++
	if entry.JobTerm != entry.Term {
		g.addViolation(RuleJobTerm, entry.Index, "host %d applied an action of a term %d job at index %d in term %d",
			host, entry.JobTerm, entry.Index, entry.Term)
	}
}

func (r *streamReader) startJob(name string, term uint64) {
	g := r.group
	g.findings[RuleJobOverlap].Checked++
	if running := r.runningJobs[name]; len(running) > 0 {
		g.addViolation(RuleJobOverlap, 0, "host %d started job %q in term %d before its run of term %d returned",
			r.host, name, term, running[0])
	}
	if r.runningJobs == nil {
		r.runningJobs, r.lastJobTerms = make(map[string][]uint64), make(map[string]uint64)
	}
	if term < r.lastJobTerms[name] {
		g.addViolation(RuleJobStart, 0, "host %d started job %q in term %d after term %d",
			r.host, name, term, r.lastJobTerms[name])
	}
	r.runningJobs[name], r.lastJobTerms[name] = append(r.runningJobs[name], term), term
	g.jobStarts = append(g.jobStarts, jobStart{name, r.host, term, r.state.Index})
}

func (r *streamReader) endJob(name string, term uint64) {
	if i := slices.Index(r.runningJobs[name], term); i >= 0 {
		r.runningJobs[name] = slices.Delete(r.runningJobs[name], i, i+1)
	}
}

func (g *groupChecker) checkTermOrder() {
	var previousIndex, previousTerm uint64
	for index, entry := range g.log.iterateAll() {
		g.findings[RuleTermOrder].Checked++
		if entry.term < previousTerm {
			g.addViolation(RuleTermOrder, index, "index %d has term %d, but index %d has term %d",
				index, entry.term, previousIndex, previousTerm)
		}
		previousIndex, previousTerm = index, entry.term
	}
}

// checkJobStarts verifies that each term has jobs on one host only, and that the first entry that a job's replica had
// not applied at its start is not of an earlier term.
func (g *groupChecker) checkJobStarts() {
	hostByTerm := make(map[uint64]int)
	for _, start := range g.jobStarts {
		g.findings[RuleJobStart].Checked++
		if host, found := hostByTerm[start.term]; found && host != start.host {
			g.addViolation(RuleJobStart, 0, "hosts %d and %d both ran jobs in term %d", host, start.host, start.term)
		}
		hostByTerm[start.term] = start.host
		for index, entry := range g.log.iterateRange(start.appliedIndex, math.MaxUint64) {
			if entry.term < start.term {
				g.addViolation(RuleJobStart, index,
					"host %d started job %q in term %d before it applied index %d of term %d",
					start.host, start.name, start.term, index, entry.term)
			}
			break
		}
	}
}
