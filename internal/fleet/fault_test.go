package fleet

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/fleet/report"
	"github.com/lorimer-scheduling/termraft/internal/fleet/scenario"
)

// faultCase is a run, with the evidence that its faults took effect.
type faultCase struct {
	name   string
	fields string
	// positiveExtras must be positive in the report.
	positiveExtras []string
	// minLatencyMs is a lower bound of the slowest write, which the fault enforces.
	minLatencyMs  float64
	changesLeader bool
	checksP5      bool
}

var faultCases = []faultCase{{
	name: "kill and wipe", changesLeader: true, checksP5: true, positiveExtras: []string{"rejoin_ms"},
	fields: `"ballast_bytes": 3000000, "faults": [{"at_s": 0.3, "kind": "kill", "hosts": [0, 1, 2], "duration_s": 0.2},
		{"at_s": 2.5, "kind": "wipe", "hosts": [1]}]`,
}, {
	name: "kill under workers that connect gradually", positiveExtras: []string{"rejoin_ms"},
	fields: `"load": "workers", "connect_gradually": true,
		"faults": [{"at_s": 1, "kind": "kill", "hosts": [0], "duration_s": 0.5}]`,
}, {
	name: "kill under workers that connect before the load", positiveExtras: []string{"connected_ms", "client_connections"},
	fields: `"load": "workers", "connect_before_load": true, "tls": true,
		"faults": [{"at_s": 1, "kind": "kill", "hosts": [0], "duration_s": 0.5}]`,
}, {
	name: "watches across a wipe and step-downs", checksP5: true,
	positiveExtras: []string{"watch_start_p99_ms", "watch_end_p99_ms", "controller_events"},
	fields: `"load": "workers", "connect_before_load": true, "watches": true, "controllers": 2, "task_fraction": 0.3,
		"faults": [{"at_s": 1, "kind": "wipe", "hosts": [0]}, {"at_s": 0, "kind": "step_down", "duration_s": 4, "per_second": 2}]`,
}, {
	name: "power loss", changesLeader: true, positiveExtras: []string{"power_loss_lost_bytes"},
	fields: `"faults": [{"at_s": 0.5, "kind": "slow_disk", "hosts": [0, 1, 2], "duration_s": 2, "delay_ms": 300},
		{"at_s": 1.5, "kind": "power_loss", "hosts": [0, 1, 2], "duration_s": 1}]`,
}, {
	name: "file-level rollback", checksP5: true,
	fields: `"faults": [{"at_s": 1, "kind": "rollback", "hosts": [1], "backup_age_s": 0.8}]`,
}, {
	name: "block-level rollback", checksP5: true,
	fields: `"load": "embedded", "faults": [{"at_s": 1.5, "kind": "rollback", "hosts": [1], "restore": "blocks"}]`,
}, {
	name: "pause", minLatencyMs: 700,
	fields: `"faults": [{"at_s": 0.5, "kind": "pause", "hosts": [0, 1], "duration_s": 1.5}]`,
}, {
	name: "isolate and bridge", minLatencyMs: 700,
	fields: `"load": "embedded", "faults": [{"at_s": 0.2, "kind": "isolate", "hosts": [0], "duration_s": 1.5},
		{"at_s": 2, "kind": "bridge", "hosts": [1, 2], "duration_s": 1.5}]`,
}, {
	name: "partition with TLS", minLatencyMs: 700,
	fields: `"tls": true, "load": "embedded",
		"faults": [{"at_s": 0.5, "kind": "partition", "hosts": [0, 1], "duration_s": 2}]`,
}, {
	name: "one way with TLS", minLatencyMs: 700,
	fields: `"tls": true, "faults": [{"at_s": 0.5, "kind": "one_way", "hosts": [0, 1], "duration_s": 1.5}]`,
}, {
	name: "flaky", minLatencyMs: 200,
	fields: `"faults": [{"at_s": 0.5, "kind": "flaky", "hosts": [0, 1], "duration_s": 2, "delay_ms": 100,
		"loss": 0.05}]`,
}, {
	name: "lossy links without retries", minLatencyMs: 200,
	fields: `"load": "embedded", "disable_retries": true,
		"faults": [{"at_s": 0.5, "kind": "lossy_link", "hosts": [0, 1], "duration_s": 1, "loss": 0.9},
		{"at_s": 0.5, "kind": "lossy_link", "hosts": [0, 2], "duration_s": 1, "loss": 0.9}]`,
}, {
	name: "cpu quota", minLatencyMs: 80,
	fields: `"faults": [{"at_s": 0.5, "kind": "cpu_quota", "hosts": [0, 1], "duration_s": 2, "run_share": 0.1}]`,
}, {
	name: "disk full", minLatencyMs: 500,
	fields: `"faults": [{"at_s": 0.5, "kind": "disk_full", "hosts": [0, 1], "duration_s": 1}]`,
}, {
	name: "disk error", minLatencyMs: 500,
	fields: `"faults": [{"at_s": 0.5, "kind": "disk_error", "hosts": [0, 1], "duration_s": 1}]`,
}, {
	name: "rolling restart", changesLeader: true, positiveExtras: []string{"rejoin_ms"},
	fields: `"faults": [{"at_s": 0.2, "kind": "rolling_restart", "duration_s": 3}]`,
}, {
	name: "step down", changesLeader: true,
	positiveExtras: []string{"step_downs", "job_first_commit_max_ms", "dead_workers_expired", "tasks_finished"},
	fields: `"lease_s": 0.5, "dead_worker_fraction": 0.3,
		"faults": [{"at_s": 0, "kind": "step_down", "duration_s": 4, "per_second": 3, "groups": 2}]`,
}, {
	name: "stuck job and slow apply", minLatencyMs: 300, positiveExtras: []string{"stuck_jobs"},
	fields: `"faults": [{"at_s": 0.2, "kind": "stuck_job", "hosts": [0, 1, 2], "duration_s": 3.5, "groups": 2},
		{"at_s": 1, "kind": "slow_apply", "hosts": [0, 1, 2], "duration_s": 1, "delay_ms": 300, "groups": 1}]`,
}, {
	name:   "replace member",
	fields: `"faults": [{"at_s": 0.5, "kind": "replace_member", "hosts": [0, 2]}]`,
}, {
	name: "add, decommission and lose hosts", positiveExtras: []string{"replicas_added", "repair_ms"},
	fields: `"managed": true, "dead_host_timeout_s": 1, "faults": [{"at_s": 0.1, "kind": "add_hosts", "hosts": [3, 4]},
		{"at_s": 0.5, "kind": "decommission", "hosts": [0]}, {"at_s": 1, "kind": "host_loss", "hosts": [2]}]`,
}, {
	name: "objects across a power loss, a wipe and moves", checksP5: true, positiveExtras: []string{"replicas_added"},
	fields: objectFields + `, "managed": true, "tls": true, "volume": {"sync_ms": 1},
		"faults": [{"at_s": 0.3, "kind": "power_loss", "hosts": [2]}, {"at_s": 1.5, "kind": "wipe", "hosts": [1]},
		{"at_s": 2, "kind": "add_hosts", "hosts": [3]}]`,
}, {
	name: "zone loss", positiveExtras: []string{"rejoin_ms"},
	fields: `"managed": true, "zones": 3, "faults": [{"at_s": 0.5, "kind": "zone_loss", "hosts": [1], "duration_s": 1}]`,
}}

func TestFaultCasesCoverEveryKind(t *testing.T) {
	remaining := slices.Clone(scenario.Kinds)
	for _, test := range faultCases {
		for _, fault := range parseScenario(t, formatScenario(4, test.fields)).Faults {
			remaining = slices.DeleteFunc(remaining, func(kind scenario.Kind) bool { return kind == fault.Kind })
		}
	}
	if len(remaining) > 0 {
		t.Errorf("no case injects %v", remaining)
	}
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	t.Parallel()
	// The runs mostly wait, so more of them overlap than -parallel allows on a small machine.
	var runs sync.WaitGroup
	slots := make(chan struct{}, 5)
	for _, test := range faultCases {
		runs.Go(func() {
			slots <- struct{}{}
			defer func() { <-slots }()
			t.Run(test.name, test.runAndCheck)
		})
	}
	runs.Wait()
}

func (c faultCase) runAndCheck(t *testing.T) {
	directory := t.TempDir()
	options := newOptions(parseScenario(t, formatScenario(4, c.fields)), directory, t.Output())
	options.Scenario.MeasureStalls = true
	summary, err := RunLocal(t.Context(), options)
	defer printLogsOnFailure(t, directory)
	if err != nil {
		t.Fatal(err)
	}
	result := mergeSummaries(t, summary)
	if !result.Passed || result.Committed == 0 || result.Reads == 0 || result.Extras["live_workers_expired"] > 0 {
		t.Error("expected a passed run with writes and reads, in which no live worker expired")
	}
	for _, name := range c.positiveExtras {
		if result.Extras[name] <= 0 {
			t.Errorf("extras[%s] is %v, expected a positive value", name, result.Extras[name])
		}
	}
	if result.Latency.Max < c.minLatencyMs {
		t.Errorf("the slowest write took %v ms, expected at least %v ms", result.Latency.Max, c.minLatencyMs)
	}
	if c.changesLeader && result.LeaderChanges == 0 {
		t.Error("expected a leader change")
	}
	isP5Checked := func(check report.Check) bool { return check.Promise == "P5" && check.Checked > 0 }
	if c.checksP5 != slices.ContainsFunc(result.Checks, isP5Checked) {
		t.Errorf("P5 was checked: %v, expected %v", !c.checksP5, c.checksP5)
	}
	if remaining := listRunDirectories(t, directory); len(remaining) > 0 {
		t.Errorf("the run left %v behind", remaining)
	}
}

func listRunDirectories(t *testing.T, directory string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, "termraft-*"))
	if err != nil {
		t.Fatal(err)
	}
	return paths
}

func printLogsOnFailure(t *testing.T, directory string) {
	if !t.Failed() {
		return
	}
	paths, _ := filepath.Glob(filepath.Join(directory, "logs", "*"))
	for _, path := range paths {
		log, _ := os.ReadFile(path)
		t.Logf("%s:\n%s", filepath.Base(path), strings.TrimSpace(string(log[max(len(log)-4000, 0):])))
	}
}
