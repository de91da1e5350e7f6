package report

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/history"
)

// Report is the result of a run: the content of report.json.
type Report struct {
	Name string `json:"name"`
	// Passed is true if no promise was broken, no machine is missing, and no check lacks evidence.
	Passed          bool                `json:"passed"`
	Violations      []history.Violation `json:"violations"`
	MachineCount    int                 `json:"machine_count"`
	MissingMachines []int               `json:"missing_machines"`
	Figures
	MaxCallMs  float64 `json:"max_call_ms"`
	RecoveryMs float64 `json:"recovery_ms"`
	// StalledCalls counts the calls that kept the bound of P1 only after their host's measured stalls were subtracted.
	StalledCalls int64 `json:"stalled_calls"`

	// These are sums over the hosts that ran both before and after the load.
	Goroutines  Change `json:"goroutines"`
	Threads     Change `json:"threads"`
	Descriptors Change `json:"descriptors"`
	HeapBytes   Change `json:"heap_bytes"`
	DiskBytes   Change `json:"disk_bytes"`

	MaxRSSBytes int64              `json:"max_rss_bytes"` // of any one host
	Extras      map[string]float64 `json:"extras"`
	Checks      []Check            `json:"checks"`
	Phases      []PhaseFigures     `json:"phases"`
	Faults      []FaultMark        `json:"faults"`
	// TimelineWindowSeconds is the resolution of the latencies and resources in Timeline. Its counts are exact.
	TimelineWindowSeconds int      `json:"timeline_window_s"`
	Timeline              []Second `json:"timeline"`
}

// Figures holds the measurements of the whole run or of one phase. Counts are of writes unless named otherwise.
type Figures struct {
	DurationSeconds float64  `json:"duration_s"`
	Offered         int64    `json:"offered"`
	Committed       int64    `json:"committed"`
	NeverCommitted  int64    `json:"never_committed"`
	Outcomes        Outcomes `json:"outcomes"`
	Latency         Latency  `json:"latency_ms"`
	Reads           int64    `json:"reads"`
	FailedReads     int64    `json:"failed_reads"`
	ReadLatency     Latency  `json:"read_latency_ms"`
	MaxCommitGapMs  float64  `json:"max_commit_gap_ms"`
	LeaderChanges   int64    `json:"leader_changes"`
	HostCPUSeconds  float64  `json:"host_cpu_seconds"`
}

// PhaseFigures holds the measurements of the requests whose intended time is in one phase.
type PhaseFigures struct {
	Name         string  `json:"name"`
	StartSeconds float64 `json:"start_s"`
	Figures
}

// Outcomes counts proposal calls by their result.
type Outcomes struct {
	Committed int64 `json:"committed"`
	NotLeader int64 `json:"not_leader"`
	Unknown   int64 `json:"unknown"`
	NoReply   int64 `json:"no_reply"` // the result did not reach the client
}

func (o *Outcomes) add(other Outcomes) {
	o.Committed += other.Committed
	o.NotLeader += other.NotLeader
	o.Unknown += other.Unknown
	o.NoReply += other.NoReply
}

// Latency holds percentiles in milliseconds, rounded up by less than 1%. A request that never succeeded has the
// latency of the slowest, which is at least the time from its intended start to the end of the run.
type Latency struct {
	P50  float64 `json:"p50"`
	P99  float64 `json:"p99"`
	P999 float64 `json:"p999"`
	Max  float64 `json:"max"`
}

// Change is a resource's use before and after the load.
type Change struct {
	Before int64 `json:"before"`
	After  int64 `json:"after"`
}

// Status is the result of one check.
type Status string

// The statuses of a check.
const (
	StatusPassed       Status = "passed"
	StatusFailed       Status = "failed"
	StatusUnverified   Status = "unverified"    // evidence is missing; the run does not pass
	StatusNotExercised Status = "not_exercised" // the run had no case that the check applies to
)

// Check is the result of one rule of a promise.
type Check struct {
	Promise    string `json:"promise"`
	Rule       string `json:"rule"`
	Status     Status `json:"status"`
	Checked    int64  `json:"checked"`
	Failed     int64  `json:"failed"`
	Unverified int64  `json:"unverified"`
	Reason     string `json:"reason,omitempty"` // why evidence is missing
}

// FaultMark is a fault on the timeline.
type FaultMark struct {
	Kind            string  `json:"kind"`
	Hosts           []int   `json:"hosts,omitempty"`
	AtSeconds       float64 `json:"at_s"`
	DurationSeconds float64 `json:"duration_s"`
}

// Second is one second of the timeline. A write counts in its intended second, except in Completed.
type Second struct {
	Second        int     `json:"second"`
	Offered       int64   `json:"offered"`
	Committed     int64   `json:"committed"`
	Completed     int64   `json:"completed"` // writes acknowledged in this second
	P50Ms         float64 `json:"p50_ms"`
	P99Ms         float64 `json:"p99_ms"`
	LeaderChanges int64   `json:"leader_changes"`
	Usage
	Leaders map[int]int64 `json:"leaders,omitempty"` // the groups that each host leads, in a small fleet
}

// Merge combines the summaries of one run, at most one for each machine, and compares the machines' replicas.
func Merge(summaries []*Summary) (*Report, error) {
	if len(summaries) == 0 {
		return nil, errors.New("report: there is no machine summary to merge")
	}
	first := summaries[0]
	merged := Summary{
		Name: first.Name, MachineCount: first.MachineCount, Phases: first.Phases,
		Totals: make([]totals, len(first.Phases)), Series: newSeries(countSeconds(first.Phases)),
	}
	present := make(map[int]bool)
	var groups [][]history.GroupSummary
	for _, summary := range summaries {
		if err := merged.addMachine(summary); err != nil {
			return nil, err
		}
		if present[summary.Machine] {
			return nil, fmt.Errorf("report: machine %d has two summaries", summary.Machine)
		}
		present[summary.Machine], groups = true, append(groups, summary.Groups)
	}
	history.CompareMachines(groups, &merged.Findings)
	report := merged.buildReport()
	for machine := range merged.MachineCount {
		if !present[machine] {
			report.MissingMachines, report.Passed = append(report.MissingMachines, machine), false
		}
	}
	return report, nil
}

func (s *Summary) addMachine(other *Summary) error {
	if other.Name != s.Name || other.MachineCount != s.MachineCount || !slices.Equal(other.Phases, s.Phases) {
		return fmt.Errorf("report: machine %d ran %q on %d machines with phases %v; another ran %q on %d with %v",
			other.Machine, other.Name, other.MachineCount, other.Phases, s.Name, s.MachineCount, s.Phases)
	}
	if len(other.Totals) != len(s.Totals) || !other.Series.hasLength(len(s.Series.Offered)) {
		return fmt.Errorf("report: the measurements of machine %d do not match its phases %v", other.Machine,
			other.Phases)
	}
	if other.GroupsDetached {
		s.Findings.AddUnverified(history.RuleMachineAgreement, 1, "machine %d: %s is missing", other.Machine,
			groupsFile)
	}
	s.Findings.Merge(&other.Findings)
	s.Violations = append(s.Violations, other.Violations...)
	s.Faults, s.Extras = append(s.Faults, other.Faults...), append(s.Extras, other.Extras...)
	for phase := range s.Totals {
		s.Totals[phase].merge(&other.Totals[phase])
	}
	s.Series.merge(other.Series)
	s.MaxCall, s.Recovery = max(s.MaxCall, other.MaxCall), max(s.Recovery, other.Recovery)
	s.MaxRSSBytes = max(s.MaxRSSBytes, other.MaxRSSBytes)
	s.Before.add(other.Before)
	s.After.add(other.After)
	return nil
}

// listViolations returns the described violations of the rules, then those of the run.
func (s *Summary) listViolations() []history.Violation {
	violations := []history.Violation{}
	for _, tally := range s.Findings {
		violations = append(violations, tally.Violations...)
	}
	return append(violations, s.Violations[:min(len(s.Violations), maxRunViolations)]...)
}

func (s *Summary) buildReport() *Report {
	report := &Report{
		Name: s.Name, Violations: s.listViolations(), MachineCount: s.MachineCount, MissingMachines: []int{},
		MaxCallMs: toMilliseconds(s.MaxCall), RecoveryMs: toMilliseconds(s.Recovery),
		StalledCalls: s.Findings[history.RuleCallDuration].Stalled,
		Goroutines:   Change{s.Before.Goroutines, s.After.Goroutines}, Threads: Change{s.Before.Threads, s.After.Threads},
		Descriptors: Change{s.Before.Descriptors, s.After.Descriptors},
		HeapBytes:   Change{s.Before.HeapBytes, s.After.HeapBytes},
		DiskBytes:   Change{s.Before.DiskBytes, s.After.DiskBytes},
		MaxRSSBytes: s.MaxRSSBytes, Extras: make(map[string]float64), Checks: s.listChecks(), Faults: s.listFaults(),
		TimelineWindowSeconds: s.Series.WindowSeconds,
	}
	report.Passed = len(report.Violations) == 0 && len(report.ListUnverifiedChecks()) == 0
	for _, extra := range mergeExtras(s.Extras) {
		report.Extras[extra.Name] = extra.Value
	}
	var overall totals
	for phase := range s.Totals {
		overall.merge(&s.Totals[phase])
	}
	var elapsed time.Duration
	for i, phase := range s.Phases {
		report.Phases = append(report.Phases, PhaseFigures{
			cmp.Or(phase.Name, fmt.Sprintf("phase %d", i+1)), elapsed.Seconds(),
			s.Totals[i].computeFigures(phase.Duration, &overall),
		})
		elapsed += phase.Duration
	}
	report.Figures = overall.computeFigures(elapsed, &overall)
	for second := range s.Series.Offered {
		current := &s.Series.Windows[second/s.Series.WindowSeconds]
		latency := current.Latency.computeLatency(overall.Writes.Max)
		if len(current.Leaders) > maxLeaderChartSeries {
			current.Leaders = nil
		}
		report.Timeline = append(report.Timeline, Second{
			second, s.Series.Offered[second], s.Series.Committed[second], s.Series.Completed[second],
			latency.P50, latency.P99, s.Series.LeaderChanges[second], current.Usage, current.Leaders,
		})
	}
	return report
}

func (t *totals) computeFigures(duration time.Duration, overall *totals) Figures {
	committed := t.Writes.countSuccesses()
	return Figures{
		DurationSeconds: duration.Seconds(),
		Offered:         committed + t.Writes.Failures, Committed: committed, NeverCommitted: t.Writes.Failures,
		Outcomes: t.Outcomes, Latency: t.Writes.computeLatency(overall.Writes.Max),
		Reads: t.Reads.countSuccesses() + t.Reads.Failures, FailedReads: t.Reads.Failures,
		ReadLatency:    t.Reads.computeLatency(overall.Reads.Max),
		MaxCommitGapMs: toMilliseconds(t.MaxCommitGap), LeaderChanges: t.LeaderChanges,
		HostCPUSeconds: toMilliseconds(t.CPU.Round(time.Millisecond)) / 1000,
	}
}

// isRequired reports whether every run with these phases must have cases for rule.
func isRequired(rule history.Rule, phases []Phase) bool {
	if rule == history.RuleLoadGrowth {
		return slices.ContainsFunc(phases, func(phase Phase) bool { return phase.Duration >= minGrowthPhase })
	}
	return slices.Contains([]history.Rule{
		history.RuleCallDuration, history.RuleCommittedEntry, history.RuleReplicaAgreement,
		history.RuleRecovery, history.RuleIdleGrowth,
	}, rule)
}

func (s *Summary) listChecks() []Check {
	var checks []Check
	for i, tally := range s.Findings {
		rule, status := history.Rule(i), StatusPassed
		switch {
		case tally.Failed > 0:
			status = StatusFailed
		case tally.Unverified > 0:
			status = StatusUnverified
		case tally.Checked == 0 && isRequired(rule, s.Phases):
			status, tally.Reason = StatusUnverified, "the run recorded nothing for this check"
		case tally.Checked == 0:
			status = StatusNotExercised
		}
		checks = append(checks,
			Check{rule.Promise(), rule.String(), status, tally.Checked, tally.Failed, tally.Unverified, tally.Reason})
	}
	return checks
}

// ListUnverifiedChecks returns the checks that found no violation but lack evidence.
func (r *Report) ListUnverifiedChecks() []Check {
	return slices.DeleteFunc(slices.Clone(r.Checks), func(check Check) bool { return check.Status != StatusUnverified })
}

func (s *Summary) listFaults() []FaultMark {
	compare := func(a, b Fault) int {
		return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Duration, b.Duration),
			slices.Compare(a.Hosts, b.Hosts))
	}
	slices.SortFunc(s.Faults, compare)
	marks := []FaultMark{}
	for _, fault := range slices.CompactFunc(s.Faults, func(a, b Fault) bool { return compare(a, b) == 0 }) {
		marks = append(marks, FaultMark{fault.Kind, fault.Hosts, fault.At.Seconds(), fault.Duration.Seconds()})
	}
	return marks
}
