// Package check compares the record of one run with termraft's promises. It knows nothing of the library's internals.
package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

// Violation is a broken rule with the events that prove it.
type Violation struct{ Rule, Evidence string }

// Report is the result of Check.
type Report struct {
	Violations []Violation
	// Counts says how many operations, outcomes, faults and other facts were checked.
	Counts map[string]int
	// Maxima holds the worst measurements.
	Maxima map[string]float64
}

// NewReport returns an empty report.
func NewReport() *Report { return &Report{Counts: map[string]int{}, Maxima: map[string]float64{}} }

// AddReport merges other into r.
func (r *Report) AddReport(other *Report) {
	r.Violations = append(r.Violations, other.Violations...)
	for name, count := range other.Counts {
		r.Counts[name] += count
	}
	for name, value := range other.Maxima {
		r.raiseMaximum(name, value)
	}
}

func (r *Report) raiseMaximum(name string, value float64) {
	r.Maxima[name] = max(r.Maxima[name], value)
}

func (r *Report) addViolation(rule, text string, events ...*record.Event) {
	lines := []string{text}
	for _, event := range events {
		if event != nil {
			lines = append(lines, event.String())
		}
	}
	r.Violations = append(r.Violations, Violation{Rule: rule, Evidence: strings.Join(lines, "\n    ")})
}

type checker struct {
	*Report
	electionTimeout time.Duration
	// byKind holds the events in ascending order of time.
	byKind map[record.Kind][]*record.Event
}

// Check verifies the events of one cluster.
func Check(events []*record.Event, electionTimeout time.Duration) *Report {
	c := &checker{Report: NewReport(), electionTimeout: electionTimeout, byKind: map[record.Kind][]*record.Event{}}
	events = slices.Clone(events)
	slices.SortStableFunc(events, func(a, b *record.Event) int { return cmp.Compare(a.Time, b.Time) })
	byGroup := map[uint64][]*record.Event{}
	for _, event := range events {
		c.byKind[event.Kind] = append(c.byKind[event.Kind], event)
		byGroup[event.Group] = append(byGroup[event.Group], event)
		c.countEvent(event)
	}
	for _, defect := range c.byKind[record.Defect] {
		c.addViolation(defect.Rule, "observed during the run", defect)
	}
	c.checkDurations()
	c.checkErrors()
	c.checkQuorumWindows()
	c.checkIdentityResets()
	c.checkGrowth()
	c.checkQuietPeriods()
	c.checkIdleElections()
	c.checkIdleLeaders()
	c.checkSafeToStop()
	c.checkAppVersions()
	delete(byGroup, 0)
	for _, id := range slices.Sorted(maps.Keys(byGroup)) {
		var earlier []*group
		for _, logEvents := range splitAtForks(byGroup[id]) {
			g := c.buildGroup(logEvents, earlier)
			g.checkStates()
			g.checkOutcomes()
			g.checkRealTimeOrder()
			g.checkFences()
			g.checkJobs()
			g.checkChildren()
			g.checkWatchedLeaders()
			g.checkAppliedIndexes()
			g.checkChangeStreams()
			g.checkDivergence()
			g.checkRequiredVersions()
			g.checkUnsyncedEntries()
			g.checkNonVoters()
			g.checkVoterCounts()
			g.checkRecovery()
			g.checkLostMajority()
			g.checkTermsAfterFork(earlier)
			earlier = append(earlier, g)
		}
	}
	return c.Report
}

func (c *checker) countEvent(event *record.Event) {
	switch event.Kind {
	case record.End:
		c.Counts["calls"]++
		c.Counts[fmt.Sprintf("calls: %s", event.Operation)]++
		if event.Entry != 0 {
			c.Counts["proposal outcomes: "+event.Outcome]++
		}
		if isRemoteCall(event) && event.Text == "" {
			c.Counts["successful remote calls"]++
		}
		if event.Class&record.ClassOverloaded != 0 {
			c.Counts["calls refused with ErrOverloaded"]++
		}
		if event.Class&(record.ClassClientEvicted|record.ClassSequenceReused) != 0 {
			c.Counts["calls refused for their client or sequence"]++
		}
		if event.Fence != 0 && event.IsExpired {
			c.Counts["calls through an ended Term"]++
		}
	case record.Fault:
		c.Counts["faults"]++
		c.Counts["faults: "+event.Text]++
	case record.Fork:
		c.Counts["logs begun by "+event.Text]++
	case record.Apply, record.Restore, record.JobStart, record.IdentityReset, record.NoQuorum, record.Growth,
		record.Quiet, record.Undisturbed, record.IdleElection, record.MajorityLost, record.StaleHost,
		record.ChildEnd, record.Watched, record.Awaited, record.MinAppVersion, record.Load, record.Streamed,
		record.Corrupted, record.VersionRequired, record.Downgraded, record.NonVoter, record.Unsynced, record.Notified:
		c.Counts[fmt.Sprintf("events: %s", event.Kind)]++
	}
}

// isSuccessful reports whether event is a call without an error, or a committed proposal.
func isSuccessful(event *record.Event) bool {
	return event.Kind == record.End && (event.Text == "" || event.Outcome == record.Committed)
}

func isRemoteCall(event *record.Event) bool {
	return event.Operation == record.RemotePropose || event.Operation == record.RemoteRead
}

// replicaKey identifies one state machine.
type replicaKey struct{ boot, replica uint64 }

func getReplicaKey(event *record.Event) replicaKey { return replicaKey{event.Boot, event.Replica} }

func isSuccessfulRead(event *record.Event) bool {
	operations := []record.Operation{
		record.ReadBarrier, record.ReadBarrierAsync, record.TermBarrier, record.WaitReady, record.RemoteRead,
	}
	return isSuccessful(event) && slices.Contains(operations, event.Operation)
}
