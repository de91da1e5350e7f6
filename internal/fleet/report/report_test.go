package report

import (
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/history"
)

func TestLatencyIncludesQueueingAndRetries(t *testing.T) {
	m := newMachine(t, 0, 1, 2*time.Second, 2*time.Second)
	m.commitRequest(m.beginRequest(-1, history.Request{Unmeasured: true}), -1, -0.9)
	ticket := m.beginRequest(1.5, history.Request{})
	for i, outcome := range []history.Outcome{history.NotLeader, history.Unknown, history.NoReply} {
		start := 1.6 + float64(i)/10
		ticket.RecordAttempt(history.Attempt{Outcome: outcome, Start: toTime(start), End: toTime(start + 0.1)})
	}
	m.commitRequest(ticket, 2, 2.25)
	m.commitWrite(3, 3.002)
	m.beginRequest(3.5, history.Request{Read: true}).RecordAttempt(
		history.Attempt{Outcome: history.Committed, Start: toTime(3.501), End: toTime(3.504), Value: m.index})
	report := m.buildReport()
	expectEqual(t, "passed", report.Passed, true)
	expectEqual(t, "offered", report.Offered, 2)
	expectEqual(t, "outcomes", report.Outcomes, Outcomes{Committed: 2, NotLeader: 1, Unknown: 1, NoReply: 1})
	expectEqual(t, "p99", report.Latency.P99, 750)
	expectEqual(t, "read latency", report.ReadLatency, Latency{4, 4, 4, 4})
	expectEqual(t, "max_call_ms", report.MaxCallMs, 250)
	expectEqual(t, "latency of phase 1", report.Phases[0].Latency.P50, 750)
	expectEqual(t, "latency of phase 2", report.Phases[1].Latency.P50, 2)
	expectEqual(t, "timeline length", len(report.Timeline), 4)
	expectEqual(t, "committed in second 1", report.Timeline[1].Committed, 1)
	expectEqual(t, "p99 in second 1", report.Timeline[1].P99Ms, 750)
	expectEqual(t, "completed in second 1", report.Timeline[1].Completed, 0)
	expectEqual(t, "completed in second 2", report.Timeline[2].Completed, 1)
}

func TestNeverCommittedCountsAsSlowest(t *testing.T) {
	m := newMachine(t, 0, 1, 4*time.Second)
	m.commitWrite(0, 1.5)
	for i := range 97 {
		m.commitWrite(2+float64(i)/100, 2.001+float64(i)/100)
	}
	for range 2 {
		m.beginRequest(3.9, history.Request{}).Abandon(toTime(3.9))
	}
	report := m.buildReport()
	expectEqual(t, "counts", [3]int64{report.Offered, report.Committed, report.NeverCommitted}, [3]int64{100, 98, 2})
	expectEqual(t, "latency", report.Latency, Latency{1.003, 1500, 1500, 1500})
	expectEqual(t, "p50 in second 3", report.Timeline[3].P50Ms, 1500)
}

func TestCommitGapAndRecovery(t *testing.T) {
	m := newMachine(t, 0, 1, 10*time.Second, 10*time.Second)
	m.run.LastFaultEnd = toTime(12)
	m.commitWrite(0, 0.1)
	// A slow request is no gap while others commit, and neither is a period without requests.
	m.commitWrite(5, 6.5)
	m.commitWrite(5.4, 5.5)
	m.commitWrite(5.9, 6)
	// A gap continues from an abandoned request to the next, and beyond the fault's end.
	m.beginRequest(10, history.Request{}).Abandon(toTime(11.5))
	m.commitWrite(11, 12.75)
	report := m.buildReport()
	expectEqual(t, "max_commit_gap_ms", report.MaxCommitGapMs, 2750)
	expectEqual(t, "gap of phase 1", report.Phases[0].MaxCommitGapMs, 500)
	expectEqual(t, "recovery_ms", report.RecoveryMs, 750)
}

func TestRequestStopsWaitingWhenItsHostIsKilled(t *testing.T) {
	m := newMachine(t, 0, 1, 20*time.Second)
	m.run.Outages = []history.Outage{{Host: 0, Start: toTime(1.25), End: toTime(5), Kind: history.OutageDown}}
	m.beginRequest(1, history.Request{})
	m.commitWrite(19, 19.1)
	report := m.buildReport()
	expectEqual(t, "max_commit_gap_ms", report.MaxCommitGapMs, 250)
	expectEqual(t, "never_committed", report.NeverCommitted, 1)
}

func TestCountersSpanRestarts(t *testing.T) {
	m := newMachine(t, 0, 1, 2*time.Second, 2*time.Second)
	m.commitWrite(0, 0.1)
	m.run.Samples[0].CPU, m.run.Samples[0].LeaderChanges = time.Second, 60
	m.run.Samples[1].Incarnation, m.run.Samples[1].CPU, m.run.Samples[1].LeaderChanges = 1, 9*time.Second, 99
	m.run.Samples = append(m.run.Samples,
		Sample{Time: toTime(1), CPU: 2 * time.Second, LeaderChanges: 62, RSSBytes: 500, Leaders: 62},
		Sample{Time: toTime(3), Incarnation: 1, CPU: 500 * time.Millisecond, LeaderChanges: 3},
		Sample{Time: toTime(4), Incarnation: 1, CPU: 750 * time.Millisecond, LeaderChanges: 7})
	m.run.Extras = []Extra{{"sum", 1, MergeSum}, {"max", 5, MergeMax}, {"sum", 2, MergeSum}, {"max", 3, MergeMax}}
	report := m.buildReport()
	expectEqual(t, "host_cpu_seconds", report.HostCPUSeconds, 1.75)
	expectEqual(t, "leader_changes", report.LeaderChanges, 9)
	expectEqual(t, "leader changes of phase 2", report.Phases[1].LeaderChanges, 7)
	expectEqual(t, "leader changes in second 3", report.Timeline[3].LeaderChanges, 4)
	expectEqual(t, "leaders in second 0", report.Timeline[0].Leaders[0], 62)
	expectEqual(t, "max_rss_bytes", report.MaxRSSBytes, 500)
	expectEqual(t, "extras", [2]float64{report.Extras["sum"], report.Extras["max"]}, [2]float64{3, 5})
}

// expectGrowth requires a P4 violation that names resource, or a passed run if resource is empty.
func expectGrowth(t *testing.T, report *Report, resource string) {
	t.Helper()
	if resource == "" {
		expectEqual(t, "passed", report.Passed, true)
	} else if v := report.Violations; report.Passed || len(v) != 1 || v[0].Promise != "P4" ||
		!strings.Contains(v[0].Detail, resource) {
		t.Errorf("violations are %+v; expected one of P4 for %s", v, resource)
	}
}

func TestP4IdleGrowth(t *testing.T) {
	for _, c := range []struct {
		resource string
		modify   func(after *Sample)
	}{
		{"", func(s *Sample) { s.Goroutines, s.HeapBytes, s.DiskBytes = 126, 40<<20, 1<<30 }},
		{"", func(s *Sample) { s.Goroutines, s.Leaders = 400, 60 }},
		{"goroutines", func(s *Sample) { s.Goroutines = 127 }},
		{"", func(s *Sample) { s.Goroutines, s.Descriptors, s.PlannedSockets = 142, 24, 8 }},
		{"goroutines", func(s *Sample) { s.Goroutines, s.PlannedSockets = 143, 8 }},
		{"descriptors", func(s *Sample) { s.Descriptors, s.PlannedSockets = 25, 8 }},
		{"threads", func(s *Sample) { s.Threads = 2000 }},
		{"descriptors", func(s *Sample) { s.Descriptors = 17 }},
		{"", func(s *Sample) { s.HeapBytes, s.Caches.HeapBytes = 92<<20, 80<<20 }},
		{"", func(s *Sample) { s.HeapBytes, s.StateBytes = 92<<20, 80<<20 }},
		{"heap", func(s *Sample) { s.HeapBytes, s.StateBytes = 93<<20, 80<<20 }},
		{"heap", func(s *Sample) { s.HeapBytes = 13 << 20 }},
		{"heap", func(s *Sample) { s.HeapBytes, s.DiskBytes = 17<<20, 32<<20 }},
		{"heap", func(s *Sample) { s.HeapBytes, s.DiskBytes = 57<<20, 8<<30 }},
	} {
		m := newMachine(t, 0, 1, time.Second)
		m.commitWrite(0, 0.1)
		c.modify(&m.run.Samples[1])
		expectGrowth(t, m.buildReport(), c.resource)
	}
}

func TestP4LoadGrowth(t *testing.T) {
	for resource, getSample := range map[string]func(second int64) Sample{
		"":           func(s int64) Sample { return Sample{HeapBytes: s % 20 << 26, DiskBytes: min(s, 40) << 26} },
		"goroutines": func(s int64) Sample { return Sample{Goroutines: 100 + s} },
		"heap":       func(s int64) Sample { return Sample{HeapBytes: s << 20} },
		"disk":       func(s int64) Sample { return Sample{DiskBytes: s << 23} },
	} {
		m := newMachine(t, 0, 1, 200*time.Second)
		m.commitWrite(0, 0.1)
		for second := range int64(200) {
			sample := getSample(second)
			sample.Time = toTime(float64(second))
			m.run.Samples = append(m.run.Samples, sample)
		}
		expectGrowth(t, m.buildReport(), resource)
	}
}

func TestMissingEvidenceDoesNotPass(t *testing.T) {
	for name, modify := range map[string]func(*Run){
		"no sample before":           func(r *Run) { r.Samples = r.Samples[1:] },
		"no sample after":            func(r *Run) { r.Samples = r.Samples[:1] },
		"no samples in a long phase": func(r *Run) { r.Phases[0].Duration = time.Minute },
		"no write to a group":        func(r *Run) { r.DrivenGroups = append(r.DrivenGroups, 99) },
		"no final replica":           func(r *Run) { r.FinalReplicas = nil },
		"no history":                 func(r *Run) { r.Directory = t.TempDir() },
	} {
		m := newMachine(t, 0, 1, time.Second)
		m.commitWrite(0, 0.1)
		modify(&m.run)
		report := m.buildReport()
		if report.Passed || len(report.Violations) > 0 || len(report.ListUnverifiedChecks()) == 0 {
			t.Errorf("%s: passed is %v with checks %+v; expected only missing evidence", name, report.Passed,
				report.Checks)
		}
	}
}

func TestMergeRejectsInconsistentSummaries(t *testing.T) {
	summary := newMachine(t, 0, 2, time.Second).summarizeRun()
	for expected, summaries := range map[string][]*Summary{
		"no machine summary":  nil,
		"has two summaries":   {summary, summary},
		"machine 1 ran \"tes": {summary, newMachine(t, 1, 2, time.Minute).summarizeRun()},
	} {
		if _, err := Merge(summaries); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v; expected it to contain %q", err, expected)
		}
	}
}
