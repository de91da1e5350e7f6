package report

import (
	"testing"
	"time"
)

func TestCallsOnFaultyHostsAreReportedApart(t *testing.T) {
	var summaries []*Summary
	for host, latency := range []float64{0.002, 0.5} {
		m := newMachine(t, host, 2, 2*time.Second)
		m.run.Faults = []Fault{{Kind: "flaky", Hosts: []int{1}, Duration: time.Second}}
		m.commitWrite(0, latency)
		summaries = append(summaries, m.summarizeRun())
	}
	report, err := Merge(summaries)
	requireNoError(t, err)
	expectEqual(t, "p99 on the healthy host", report.HealthyHostLatency.P99, 2)
	expectEqual(t, "p50 on the faulty host", report.FaultyHostLatency.P50, 500)
	expectEqual(t, "gap on all hosts", report.MaxCommitGapMs, 500)
	expectEqual(t, "gap on the healthy host", report.MaxHealthyHostGapMs, 2)
}
