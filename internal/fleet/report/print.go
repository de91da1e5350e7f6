package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/lorimer-scheduling/termraft/internal/history"
	"github.com/lorimer-scheduling/termraft/internal/readable"
)

const maxPrintedViolations = 10

// row is one labelled line of the printed summary and of report.html.
type row struct{ Label, Text string }

// Print writes the summary for a terminal.
func (r *Report) Print(w io.Writer) error {
	var text strings.Builder
	fmt.Fprintf(&text, "%s: %s\n", r.Name, r.describeVerdict())
	for _, violation := range r.Violations[:min(len(r.Violations), maxPrintedViolations)] {
		fmt.Fprintf(&text, "  VIOLATION %s: %s\n", violation.Promise, violation.Detail)
	}
	for _, problem := range r.listMissingEvidence() {
		fmt.Fprintf(&text, "  UNVERIFIED %s\n", problem)
	}
	rows := r.listRows()
	if len(r.Phases) > 1 {
		for _, phase := range r.Phases {
			rows = append(rows, row{phase.Name, fmt.Sprintf("%s/s committed, %s never; %v; longest gap %s",
				formatCount(phase.computeRate()), formatCount(phase.NeverCommitted), phase.Latency,
				formatMilliseconds(phase.MaxCommitGapMs))})
			for _, detail := range phase.listDetailRows() {
				rows = append(rows, row{"  " + detail.Label, detail.Text})
			}
		}
	}
	for _, line := range append(rows, row{"promises", r.describePromises()}) {
		fmt.Fprintf(&text, "  %-15s %s\n", line.Label, line.Text)
	}
	_, err := io.WriteString(w, text.String())
	return err
}

func (r *Report) describeVerdict() string {
	switch {
	case r.Passed:
		return "PASSED"
	case slices.ContainsFunc(r.Violations, isLateLoad):
		if slices.ContainsFunc(r.Violations, func(v history.Violation) bool { return !isLateLoad(v) }) {
			return "FAILED: the load was behind its schedule, and other checks failed"
		}
		return "FAILED: the load was behind its schedule"
	case slices.ContainsFunc(r.Violations, func(v history.Violation) bool { return v.Promise != CrashViolation }):
		return "FAILED: a promise was broken"
	case len(r.Violations) > 0:
		return "FAILED: a process exited unexpectedly"
	default:
		return "NOT PASSED: evidence is missing"
	}
}

func (r *Report) listMissingEvidence() []string {
	var problems []string
	if len(r.MissingMachines) > 0 {
		problems = append(problems, fmt.Sprintf("%d of %d machines have no summary: %v",
			len(r.MissingMachines), r.MachineCount, r.MissingMachines))
	}
	for _, check := range r.ListUnverifiedChecks() {
		problems = append(problems, fmt.Sprintf("%s, %s: %s", check.Promise, check.Rule, check.Reason))
	}
	return problems
}

func (r *Report) describePromises() string {
	statuses := r.computePromiseStatuses()
	var parts []string
	for _, promise := range slices.Sorted(maps.Keys(statuses)) {
		parts = append(parts, promise+" "+statuses[promise].describe())
	}
	return strings.Join(parts, ", ")
}

func (s Status) describe() string { return strings.ReplaceAll(string(s), "_", " ") }

func (r *Report) listRows() []row {
	rows := []row{
		{"writes", fmt.Sprintf("%s offered, %s committed (%s/s), %s never committed", formatCount(r.Offered),
			formatCount(r.Committed), formatCount(r.computeRate()), formatCount(r.NeverCommitted))},
		{"latency", r.Latency.String()},
	}
	rows = append(rows, r.listDetailRows()...)
	if r.FaultyHostLatency.Max > 0 && r.HealthyHostLatency.Max > 0 {
		rows = append(rows,
			row{"healthy hosts", fmt.Sprintf("%v; longest gap %s",
				r.HealthyHostLatency, formatMilliseconds(r.MaxHealthyHostGapMs))},
			row{"faulty hosts", r.FaultyHostLatency.String()})
	}
	rows = slices.Concat(rows, r.WriteStages.listRows("write"), r.ReadStages.listRows("read"))
	gaps := "longest " + formatMilliseconds(r.MaxCommitGapMs)
	if len(r.Faults) > 0 || r.RecoveryMs > 0 {
		gaps += "; recovery after the last fault " + formatMilliseconds(r.RecoveryMs)
	}
	if r.StalledCalls > 0 {
		rows = append(rows, row{"late calls", formatCount(r.StalledCalls) + " exceeded 2 ET while their host did not run"})
	}
	rows = append(rows,
		row{"commit gap", gaps},
		row{"calls", fmt.Sprintf("%s Committed, %s NotLeader, %s Unknown, %s without reply; longest %s",
			formatCount(r.Outcomes.Committed), formatCount(r.Outcomes.NotLeader), formatCount(r.Outcomes.Unknown),
			formatCount(r.Outcomes.NoReply), formatMilliseconds(r.MaxCallMs))},
		row{"leader changes", formatCount(r.LeaderChanges)},
		row{"hosts", fmt.Sprintf("%.2f cores in all; largest resident set %d MiB",
			r.HostCPUSeconds/r.DurationSeconds, r.MaxRSSBytes>>20)},
		row{"before, after", fmt.Sprintf("goroutines %d, %d; threads %d, %d; descriptors %d, %d; heap %d, %d MiB",
			r.Goroutines.Before, r.Goroutines.After, r.Threads.Before, r.Threads.After,
			r.Descriptors.Before, r.Descriptors.After, r.HeapBytes.Before>>20, r.HeapBytes.After>>20)})
	return rows
}

// listDetailRows describes the reads, and each class that had requests.
func (f Figures) listDetailRows() (rows []row) {
	addReads := func(label string, requests RequestFigures) {
		if requests.Reads > 0 {
			rows = append(rows, row{label, fmt.Sprintf("%s, %s failed; %v",
				formatCount(requests.Reads), formatCount(requests.FailedReads), requests.ReadLatency)})
		}
	}
	addReads("reads", f.RequestFigures)
	for _, class := range f.Classes {
		if class.Offered+class.Reads > 0 {
			rows = append(rows, row{class.Name, fmt.Sprintf("%s committed, %s never, %s NotLeader; %v", formatCount(class.Committed),
				formatCount(class.NeverCommitted), formatCount(class.Outcomes.NotLeader), class.Latency)})
			addReads("  reads", class.RequestFigures)
		}
	}
	return rows
}

// computeRate returns the committed writes per second of load.
func (f Figures) computeRate() int64 { return int64(float64(f.Committed)/f.DurationSeconds + 0.5) }

// computeClassRate is computeRate for one of f.Classes.
func (f Figures) computeClassRate(class ClassFigures) int64 {
	f.RequestFigures = class.RequestFigures
	return f.computeRate()
}

// String formats the percentiles for people.
func (l Latency) String() string {
	return fmt.Sprintf("p50 %s, p99 %s, p99.9 %s, max %s",
		formatMilliseconds(l.P50), formatMilliseconds(l.P99), formatMilliseconds(l.P999), formatMilliseconds(l.Max))
}

func formatMilliseconds(milliseconds float64) string {
	if milliseconds >= 100 {
		return formatCount(int64(milliseconds+0.5)) + " ms"
	}
	return fmt.Sprintf("%.2f ms", milliseconds)
}

var formatCount = readable.FormatCount
