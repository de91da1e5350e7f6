// Package report turns the history of a fleet run into its results. Each machine checks and condenses its own history
// with [Summarize]; [Merge] combines the machines' summaries into a [Report].
package report

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/history"
	"github.com/lorimer-scheduling/termraft/internal/testkit/histogram"
)

// Run describes one machine's part of a finished run.
type Run struct {
	history.Options
	Name                  string
	Machine, MachineCount int
	ReplicaCount          int      // of each group at the end, on all machines
	Phases                []Phase  // consecutive, from Options.Start
	Classes               []string // the names, indexed by history.Request.Class
	Faults                []Fault  // for the charts; Merge removes duplicates
	Samples               []Sample
	Extras                []Extra
	Lateness              []PhaseLateness
	SetupSteps            []MachineStep
	PhaseUsage            map[int]MachinePhase // by the index of the phase
	Violations            []history.Violation  // found by the caller, such as a host that crashed by itself
}

// Phase is one phase of the load.
type Phase struct {
	Name     string        `json:"name"`
	Duration time.Duration `json:"duration"`
}

// Fault is one injected fault. At counts from time 0.
type Fault struct {
	Kind     string        `json:"kind"`
	Hosts    []int         `json:"hosts,omitempty"`
	At       time.Duration `json:"at"`
	Duration time.Duration `json:"duration"`
	// IsPermanent says that the fault changes the set of hosts. Its Duration then reaches the end of the load.
	IsPermanent bool `json:"permanent,omitempty"`
}

// MergeRule says how the values of extras with the same name combine.
type MergeRule uint8

// The merge rules.
const (
	MergeSum MergeRule = iota
	MergeMax
	MergeMin
)

// Extra is a named figure for the "extras" of report.json.
type Extra struct {
	Name  string    `json:"name"`
	Value float64   `json:"value"`
	Merge MergeRule `json:"merge"`
}

const (
	summaryVersion       = 1
	maxRunViolations     = 20
	maxViolationLength   = 1000
	maxLeaderChartSeries = 10
)

// Summary is the checked and condensed history of one machine.
type Summary struct {
	Version      int    `json:"version"`
	Name         string `json:"name"`
	Machine      int    `json:"machine"`
	MachineCount int    `json:"machine_count"`
	ReplicaCount int    `json:"replica_count"`

	Findings   history.Findings       `json:"findings"`
	Violations []history.Violation    `json:"violations,omitempty"`
	Groups     []history.GroupSummary `json:"groups,omitempty"`
	// GroupsDetached says that Groups is in a file of its own.
	GroupsDetached bool `json:"groups_detached,omitempty"`

	Phases     []Phase       `json:"phases"`
	Classes    []string      `json:"classes,omitempty"`
	Faults     []Fault       `json:"faults,omitempty"`
	Extras     []Extra       `json:"extras,omitempty"`
	Totals     []totals      `json:"totals"` // by phase
	Series     series        `json:"series"`
	SetupSteps []MachineStep `json:"setup_steps,omitempty"`

	MaxCall     time.Duration `json:"max_call"`
	Recovery    time.Duration `json:"recovery"`
	MaxRSSBytes int64         `json:"max_rss_bytes"`
	Before      Usage         `json:"before"`
	After       Usage         `json:"after"`
}

// totals holds the measurements of one phase. A request belongs to the phase of its intended time, a commit gap to the
// phase of its start.
type totals struct {
	requestTotals
	MaxCommitGap  time.Duration `json:"max_commit_gap"`
	CPU           time.Duration `json:"cpu"`
	LeaderChanges int64         `json:"leader_changes"`
	// These hold the successful reads and writes, by whether a fault names the host that answered.
	HealthyHosts      histogram.Histogram `json:"healthy_hosts"`
	FaultyHosts       histogram.Histogram `json:"faulty_hosts"`
	MaxHealthyHostGap time.Duration       `json:"max_healthy_host_gap"`
	// Classes is empty unless the run has classes.
	Classes []requestTotals `json:"classes,omitempty"`

	WriteStages    stageTotals         `json:"write_stages,omitempty"`
	ReadStages     stageTotals         `json:"read_stages,omitempty"`
	ProposalStages stageTotals         `json:"proposal_stages,omitempty"`
	Hosts          map[int]*hostTotals `json:"hosts,omitempty"`
	Lateness       Lateness            `json:"lateness,omitempty"`
	Machines       []MachinePhase      `json:"machines,omitempty"`
	// lastEnd is the latest end of a request on this machine.
	lastEnd history.Time
}

func (t *totals) merge(other *totals) {
	t.requestTotals.merge(&other.requestTotals)
	t.HealthyHosts.Merge(&other.HealthyHosts)
	t.FaultyHosts.Merge(&other.FaultyHosts)
	t.MaxCommitGap = max(t.MaxCommitGap, other.MaxCommitGap)
	t.MaxHealthyHostGap = max(t.MaxHealthyHostGap, other.MaxHealthyHostGap)
	for class := range other.Classes {
		t.getClass(class).merge(&other.Classes[class])
	}
	t.WriteStages.merge(other.WriteStages)
	t.ReadStages.merge(other.ReadStages)
	t.ProposalStages.merge(other.ProposalStages)
	t.mergeHosts(other)
	t.Lateness.merge(other.Lateness)
	t.Machines = append(t.Machines, other.Machines...)
	t.CPU += other.CPU
	t.LeaderChanges += other.LeaderChanges
}

// summarizer accumulates a Summary.
type summarizer struct {
	*Summary
	run          *Run
	phases       []history.Interval
	isFaultyHost map[int]bool
}

// Summarize checks the history of run and computes its figures. Every recording process must have ended.
func Summarize(ctx context.Context, run Run) (*Summary, error) {
	if run.Machine < 0 || run.Machine >= run.MachineCount {
		return nil, fmt.Errorf("report: Machine is %d; it must be from 0 to below MachineCount (%d)",
			run.Machine, run.MachineCount)
	}
	if len(run.Phases) == 0 {
		return nil, errors.New("report: Phases is empty")
	}
	s := summarizer{run: &run, Summary: &Summary{
		Version: summaryVersion, Name: run.Name, Machine: run.Machine, MachineCount: run.MachineCount,
		ReplicaCount: run.ReplicaCount, Phases: run.Phases, Faults: run.Faults, Extras: mergeExtras(run.Extras),
		Totals: make([]totals, len(run.Phases)), Series: newSeries(countSeconds(run.Phases)), Classes: run.Classes,
		SetupSteps: run.SetupSteps,
	}}
	s.isFaultyHost = map[int]bool{}
	for _, fault := range run.Faults {
		for _, host := range fault.Hosts {
			s.isFaultyHost[host] = true
		}
	}
	start := run.Start
	for _, phase := range run.Phases {
		s.phases = append(s.phases, history.Interval{Start: start, End: start.Add(phase.Duration)})
		start = start.Add(phase.Duration)
	}
	for _, violation := range run.Violations[:min(len(run.Violations), maxRunViolations)] {
		violation.Detail = fmt.Sprintf("%.*s", maxViolationLength, violation.Detail)
		s.Violations = append(s.Violations, violation)
	}
	result, err := history.Check(ctx, run.Options, s.addOperations)
	if err != nil {
		return nil, err
	}
	s.Findings, s.Groups, s.MaxCall, s.Recovery = result.Findings, result.Groups, result.MaxCall, result.Recovery
	s.addSamples()
	for _, process := range run.Lateness {
		s.Totals[process.Phase].Lateness.merge(process.Lateness)
	}
	for phase, usage := range run.PhaseUsage {
		if lastEnd := s.Totals[phase].lastEnd; lastEnd != 0 {
			usage.FinishSeconds = ToMilliseconds(lastEnd.Sub(run.Start).Round(time.Millisecond)) / 1000
		}
		s.Totals[phase].Machines = []MachinePhase{usage}
	}
	return s.Summary, nil
}

func countSeconds(phases []Phase) int {
	var duration time.Duration
	for _, phase := range phases {
		duration += phase.Duration
	}
	return max(1, int((duration+time.Second-1)/time.Second))
}

// findTotals returns the totals of the phase that holds t, or of the nearest phase.
func (s *summarizer) findTotals(t history.Time) *totals {
	phase := 0
	for phase+1 < len(s.phases) && t >= s.phases[phase].End {
		phase++
	}
	return &s.Totals[phase]
}

// findSecond returns the second of the timeline that holds t, or the nearest one.
func (s *summarizer) findSecond(t history.Time) int {
	return min(max(0, int(t.Sub(s.run.Start)/time.Second)), len(s.Series.Offered)-1)
}

func (s *summarizer) getTimelineEnd() history.Time {
	return s.run.Start.Add(time.Duration(len(s.Series.Offered)) * time.Second)
}

func (s *summarizer) addOperations(operations *history.Operations) {
	s.addStages(operations)
	for operation := range operations.IterateMeasured() {
		if !operation.Committed {
			operation.End = max(operation.End, s.run.End) // giving up early must not look fast
		}
		latency, phase := operation.End.Sub(operation.Intended), s.findTotals(operation.Intended)
		phase.addOperation(&operation, latency)
		phase.lastEnd = max(phase.lastEnd, operation.End)
		if len(s.Classes) > 0 {
			phase.getClass(int(operation.Class)).addOperation(&operation, latency)
		}
		if operation.Read {
			continue
		}
		second := s.findSecond(operation.Intended)
		s.Series.Windows[second].Latency.AddRequest(latency, operation.Committed)
		s.Series.Offered[second]++
		if operation.Committed {
			s.Series.Committed[second]++
			if operation.End < s.getTimelineEnd() {
				s.Series.Completed[s.findSecond(operation.End)]++
			}
		}
	}
	for host, wait := range operations.IterateSuccesses() {
		if phase := s.findTotals(wait.Start); s.isFaultyHost[host] {
			phase.FaultyHosts.AddRequest(wait.Duration(), true)
		} else {
			phase.HealthyHosts.AddRequest(wait.Duration(), true)
		}
	}
	for gap := range operations.IterateCommitGaps() {
		gap.Start = max(gap.Start, s.run.Start)
		phase := s.findTotals(gap.Start)
		phase.MaxCommitGap = max(phase.MaxCommitGap, gap.Duration())
	}
	for gap := range operations.ExcludeHosts(s.isFaultyHost).IterateCommitGaps() {
		gap.Start = max(gap.Start, s.run.Start)
		phase := s.findTotals(gap.Start)
		phase.MaxHealthyHostGap = max(phase.MaxHealthyHostGap, gap.Duration())
	}
}

// mergeExtras combines the extras that have the same name, and keeps the order of first occurrence.
func mergeExtras(extras []Extra) []Extra {
	var merged []Extra
	positions := make(map[string]int)
	for _, extra := range extras {
		position, found := positions[extra.Name]
		if !found {
			positions[extra.Name], merged = len(merged), append(merged, extra)
			continue
		}
		switch value := &merged[position].Value; extra.Merge {
		case MergeSum:
			*value += extra.Value
		case MergeMax:
			*value = max(*value, extra.Value)
		case MergeMin:
			*value = min(*value, extra.Value)
		}
	}
	return merged
}
