//go:build linux

package driver

import (
	"io"
	"log"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/bench/peers/internal/host"
	"github.com/lorimer-scheduling/termraft/bench/peers/internal/load"
)

// mergeModifiedRecords merges a one-second trial in which machine i acknowledged one proposal after i+1 ms and used one
// CPU second. modify changes the last machine's record.
func mergeModifiedRecords(t *testing.T, modify func(*machineRecord)) (progress string, err error) {
	t.Helper()
	workload, err := FindWorkload("calm")
	if err != nil {
		t.Fatal(err)
	}
	workload.Systems = []string{"floor"}
	workload.Config.Duration = time.Second
	var paths []string
	for index := range load.HostCount {
		second := load.Interval{}
		second.Acknowledged = 1
		second.Writes.Latency.RecordDuration(time.Duration(index+1) * time.Millisecond)
		report := load.Report{
			Seconds: []load.Interval{second},
			Groups:  []load.GroupTotals{{Acknowledged: 1, IDSum: 1, Attempts: 1}},
		}
		record := machineRecord{Plan: plan{Workloads: []Workload{workload}, RoundCount: 1}, Index: index}
		record.Trials = []trialRecord{{
			Results: []host.Result{{Report: report, Usage: host.Usage{MachineSeconds: 1}}},
			Digests: [][]load.Digest{{{Count: load.HostCount, IDSum: load.HostCount}}},
		}}
		if index == load.HostCount-1 {
			modify(&record)
		}
		directory := t.TempDir()
		if err := record.writeFile(directory); err != nil {
			t.Fatal(err)
		}
		written, _ := filepath.Glob(filepath.Join(directory, "*"))
		paths = append(paths, written...)
	}
	var output strings.Builder
	err = MergeMachines(Options{Tables: log.New(io.Discard, "", 0), Progress: log.New(&output, "", 0)}, paths)
	return output.String(), err
}

func TestMergeCombinesAllMachines(t *testing.T) {
	progress, err := mergeModifiedRecords(t, func(*machineRecord) {})
	for _, expected := range []string{" 5/s", "p50 3.0", "p99 5 ms", "others 5.0"} {
		if err != nil || !strings.Contains(progress, expected) {
			t.Errorf("output is %q (error %v), expected it to contain %q", progress, err, expected)
		}
	}
}

func TestMergeRejectsInconsistentRecords(t *testing.T) {
	for expected, modify := range map[string]func(*machineRecord){
		"different arguments":              func(r *machineRecord) { r.Plan.Schedule.StartTime = time.Unix(1, 0) },
		"no result file is from machine 4": func(r *machineRecord) { r.Index = 0 },
		"machine 4 stopped after 0 trials": func(r *machineRecord) { r.Trials = nil },
		"machine 4: disk full":             func(r *machineRecord) { r.Trials[0].Error = "disk full" },
		"replicas of group 0 differ":       func(r *machineRecord) { r.Trials[0].Digests[0][0].Hash++ },
		"before their host applied them":   func(r *machineRecord) { r.Trials[0].Results[0].Report.UnappliedCount++ },
	} {
		progress, err := mergeModifiedRecords(t, modify)
		if err == nil || !strings.Contains(err.Error(), expected) || progress != "" {
			t.Errorf("error is %v with output %q, expected %q and no output", err, progress, expected)
		}
	}
}
