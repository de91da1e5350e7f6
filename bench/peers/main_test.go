//go:build linux

package main

import (
	"io"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/lorimer-scheduling/termraft/bench/peers/internal/host"
	"github.com/lorimer-scheduling/termraft/bench/peers/internal/systems"
)

func TestMain(m *testing.M) {
	host.ServeIfRequested()
	os.Exit(m.Run())
}

// runTinyLoad runs one short round of one system, and returns the first column of its table by row name.
func runTinyLoad(t *testing.T, system, workload string, flags ...string) map[string]float64 {
	t.Helper()
	directory := t.TempDir()
	commandLine := append(strings.Fields("-groups 5 -rate 200 -duration 600ms -warm-up 100ms -rounds 1"),
		"-systems", system, "-workload", workload, "-data", directory)
	commandLine = append(commandLine, flags...)
	var tables strings.Builder
	if err := runCommand(t.Context(), commandLine, &tables, t.Output()); err != nil {
		t.Fatal(err)
	}
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Errorf("data directory has entries %v (error %v), expected none", entries, err)
	}
	return parseCompletedTable(t, tables.String())
}

// parseCompletedTable returns the first column of table by row name, and checks that all requests completed.
func parseCompletedTable(t *testing.T, table string) map[string]float64 {
	t.Helper()
	values := map[string]float64{}
	for line := range strings.Lines(table) {
		if cells := strings.Split(line, "|"); len(cells) > 2 {
			if value, err := strconv.ParseFloat(strings.NewReplacer(" ", "", ",", "").Replace(cells[2]), 64); err == nil {
				values[strings.TrimSpace(cells[1])] = value
			}
		}
	}
	if count, isPresent := values["Requests never completed"]; !isPresent || count != 0 || values["p50, ms"] <= 0 {
		t.Errorf("expected all requests to complete:\n%s", table)
	}
	return values
}

func TestEachSystemCommitsAllRequests(t *testing.T) {
	for _, system := range systems.ListNames() {
		t.Run(system, func(t *testing.T) {
			t.Parallel()
			runTinyLoad(t, system, "calm")
		})
	}
}

func TestEachSystemWaitsForTheEmulatedVolume(t *testing.T) {
	for _, system := range []string{"termraft", "etcd", "dragonboat", "hashicorp", "floor"} {
		t.Run(system, func(t *testing.T) {
			t.Parallel()
			values := runTinyLoad(t, system, "calm", "-volume", "cloud")
			// A sync of that volume takes at least 1 ms.
			for _, row := range []string{"p50, ms", "Device bytes per payload byte, mean host"} {
				if values[row] < 1 {
					t.Errorf("%s is %v, expected at least 1", row, values[row])
				}
			}
			if loopTime := values["Loop time per commit, all hosts, ns"]; (loopTime > 0) != (system == "termraft") {
				t.Errorf("loop time is %v ns, expected a positive value for termraft only", loopTime)
			}
		})
	}
}

func TestKillShowsAsCommitGap(t *testing.T) {
	t.Parallel()
	// etcd/raft elects no leader within one election timeout of the last heartbeat. Each split vote adds one to two
	// seconds, and requests must complete by the end of the load and its drain.
	if gap := runTinyLoad(t, "etcd", "kill", "-duration", "10s")["Longest commit gap, ms"]; gap < 500 {
		t.Errorf("longest commit gap is %v ms, expected at least 500", gap)
	}
}

func TestInvalidArgumentsAreNamed(t *testing.T) {
	checkCommandErrors(t, map[string]string{
		"-workload unknown": `unknown workload "unknown"`,
		"-systems unknown":  `unknown system "unknown"`,
		"-payload 15":       "payload is 15",
		"-groups 0":         "groups is 0",
		"-rounds 0":         "rounds is 0",
		"-volume tape":      `unknown volume "tape"`,
		"-cores 2,2":        "cores is [2 2]",
		"-cores 0":          "cores is [0]",
		"-cores 9999":       "are available from first-core 0",
		"-rate -1":          "rate is -1",
		"-profile cpu":      "requires an output directory",
		"calm":              `unexpected argument "calm"`,
	})
}

func checkCommandErrors(t *testing.T, expectedErrors map[string]string) {
	t.Helper()
	for commandLine, expected := range expectedErrors {
		err := runCommand(t.Context(), strings.Fields(commandLine), io.Discard, io.Discard)
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error is %v, expected it to contain %q", commandLine, err, expected)
		}
	}
}
