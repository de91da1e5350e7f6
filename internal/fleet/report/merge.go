package report

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/history"
)

// Merge combines the summaries of one run, at most one for each machine, and compares the machines' replicas.
func Merge(summaries []*Summary) (*Report, error) {
	if len(summaries) == 0 {
		return nil, errors.New("report: there is no machine summary to merge")
	}
	first := summaries[0]
	merged := Summary{
		Name: first.Name, MachineCount: first.MachineCount, Phases: first.Phases, Classes: first.Classes,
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
	history.CompareMachines(groups, first.ReplicaCount, &merged.Findings)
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
	if !slices.Equal(other.Classes, s.Classes) {
		return fmt.Errorf("report: machine %d has the classes %v; another has %v", other.Machine, other.Classes, s.Classes)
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
	s.SetupSteps = append(s.SetupSteps, other.SetupSteps...)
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

// listViolations returns the described violations of the rules, then those of the run. One violation for a late load
// precedes them, because it can be the cause of the others.
func (s *Summary) listViolations() []history.Violation {
	violations, runViolations := []history.Violation{}, slices.Clone(s.Violations)
	if index := slices.IndexFunc(runViolations, isLateLoad); index >= 0 {
		violations = append(violations, runViolations[index])
		runViolations = slices.Delete(runViolations, index, index+1)
	}
	for _, tally := range s.Findings {
		violations = append(violations, tally.Violations...)
	}
	return append(violations, runViolations[:min(len(runViolations), maxRunViolations)]...)
}

func isLateLoad(violation history.Violation) bool { return violation.Promise == LateLoadViolation }

func (s *Summary) buildReport() *Report {
	report := &Report{
		Name: s.Name, Violations: s.listViolations(), MachineCount: s.MachineCount, MissingMachines: []int{},
		MaxCallMs: ToMilliseconds(s.MaxCall), RecoveryMs: ToMilliseconds(s.Recovery),
		StalledCalls: s.Findings[history.RuleCallDuration].Stalled,
		Goroutines:   Change{s.Before.Goroutines, s.After.Goroutines},
		Threads:      Change{s.Before.Threads, s.After.Threads},
		Descriptors:  Change{s.Before.Descriptors, s.After.Descriptors},
		HeapBytes:    Change{s.Before.HeapBytes, s.After.HeapBytes},
		DiskBytes:    Change{s.Before.DiskBytes, s.After.DiskBytes},
		MaxRSSBytes:  s.MaxRSSBytes, Extras: make(map[string]float64), Checks: s.listChecks(), Faults: s.listFaults(),
		TimelineWindowSeconds: s.Series.WindowSeconds, SetupSteps: listSetupSteps(s.SetupSteps),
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
			s.Totals[i].computeFigures(phase.Duration, &overall, s.Classes), compareMachines(s.Totals[i].Machines),
		})
		elapsed += phase.Duration
	}
	report.Figures = overall.computeFigures(elapsed, &overall, s.Classes)
	for second := range s.Series.Offered {
		current := &s.Series.Windows[second/s.Series.WindowSeconds]
		latency := computeLatency(&current.Latency, overall.Writes.Max)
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

func (t *totals) computeFigures(duration time.Duration, overall *totals, classNames []string) Figures {
	var classes []ClassFigures
	for class, name := range classNames {
		classes = append(classes, ClassFigures{name, t.getClass(class).computeRequestFigures(overall.getClass(class))})
	}
	return Figures{
		DurationSeconds: duration.Seconds(),
		RequestFigures:  t.computeRequestFigures(&overall.requestTotals), Classes: classes,
		MaxCommitGapMs: ToMilliseconds(t.MaxCommitGap), LeaderChanges: t.LeaderChanges,
		MaxHealthyHostGapMs: ToMilliseconds(t.MaxHealthyHostGap),
		HealthyHostLatency:  computeLatency(&t.HealthyHosts, overall.HealthyHosts.Max),
		FaultyHostLatency:   computeLatency(&t.FaultyHosts, overall.FaultyHosts.Max),
		HostCPUSeconds:      ToMilliseconds(t.CPU.Round(time.Millisecond)) / 1000,
		WriteStages:         t.WriteStages.computeFigures(), ReadStages: t.ReadStages.computeFigures(),
		ProposalStages: t.ProposalStages.computeFigures(), Hosts: t.listHostFigures(duration),
		Lateness: t.Lateness.computeLatencies(),
	}
}

// isRequired reports whether every run with these phases must have cases for rule.
func isRequired(rule history.Rule, phases []Phase) bool {
	if rule == history.RuleLoadGrowth {
		return slices.ContainsFunc(phases, func(phase Phase) bool { return phase.Duration >= MinGrowthPhase })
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

func (s *Summary) listFaults() []FaultMark {
	compare := func(a, b Fault) int {
		return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Duration, b.Duration),
			slices.Compare(a.Hosts, b.Hosts))
	}
	slices.SortFunc(s.Faults, compare)
	marks := []FaultMark{}
	for _, fault := range slices.CompactFunc(s.Faults, func(a, b Fault) bool { return compare(a, b) == 0 }) {
		marks = append(marks, FaultMark{
			Kind: fault.Kind, Hosts: fault.Hosts, AtSeconds: fault.At.Seconds(), DurationSeconds: fault.Duration.Seconds(),
			IsPermanent: fault.IsPermanent,
		})
	}
	return marks
}
