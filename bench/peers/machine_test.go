//go:build linux

package main

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/bench/peers/internal/load"
)

// runMachines runs the machine command five times concurrently, on loopback addresses. It returns the result files.
func runMachines(t *testing.T, arguments string) ([]string, error) {
	t.Helper()
	network := fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256))
	outputDirectory := t.TempDir()
	dataDirectory := t.TempDir()
	var addresses, paths []string
	for index := range load.HostCount {
		addresses = append(addresses, fmt.Sprint(network, index+1))
		paths = append(paths, filepath.Join(outputDirectory, fmt.Sprintf("machine%d.result", index)))
	}
	common := fmt.Sprintf("machine -machines %s -start-at %s -base-port 17600 -groups 5 -rate 200 -rounds 1 %s",
		strings.Join(addresses, ","), time.Now().Add(2*time.Second).Format(time.RFC3339Nano), arguments)
	failures := make([]error, load.HostCount)
	var machines sync.WaitGroup
	for index := range load.HostCount {
		machines.Go(func() {
			commandLine := append(strings.Fields(common),
				"-index", fmt.Sprint(index), "-output", outputDirectory, "-data", dataDirectory)
			failures[index] = runCommand(t.Context(), commandLine, io.Discard, io.Discard)
		})
	}
	machines.Wait()
	if entries, err := os.ReadDir(dataDirectory); err != nil || len(entries) > 0 {
		t.Errorf("data directory has entries %v (error %v), expected none", entries, err)
	}
	return paths, errors.Join(failures...)
}

func mergeFiles(t *testing.T, paths []string) (string, error) {
	t.Helper()
	var tables strings.Builder
	err := runCommand(t.Context(), append([]string{"merge"}, paths...), &tables, t.Output())
	return tables.String(), err
}

func TestSeparateMachinesCommitAllRequests(t *testing.T) {
	t.Parallel()
	for system, workloads := range map[string]string{"termraft": "kill,calm", "etcd": "calm"} {
		t.Run(system, func(t *testing.T) {
			t.Parallel()
			paths, err := runMachines(t, "-duration 1s -drain-time 5s -systems "+system+" -workload "+workloads)
			if err != nil {
				t.Fatal(err)
			}
			output, err := mergeFiles(t, paths)
			if err != nil {
				t.Fatal(err)
			}
			tables := strings.Split(output, "\n## ")[1:]
			if expected := len(strings.Split(workloads, ",")); len(tables) != expected {
				t.Fatalf("merge printed %d tables, expected %d:\n%s", len(tables), expected, output)
			}
			for _, table := range tables {
				parseCompletedTable(t, table)
			}
		})
	}
}

func TestMissedSetupTimeFailsMachineAndMerge(t *testing.T) {
	t.Parallel()
	paths, machineErr := runMachines(t, "-setup-time 1ms -systems floor")
	_, mergeErr := mergeFiles(t, paths)
	const expected = "within the setup-time of 1ms"
	for _, err := range []error{machineErr, mergeErr} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}

func TestInvalidMachineArgumentsAreNamed(t *testing.T) {
	const machines = "machine -machines 127.9.0.1,127.9.0.2,127.9.0.3,127.9.0.4,127.9.0.5 "
	valid := fmt.Sprintf("%s-index 0 -start-at %d ", machines, time.Now().Add(time.Hour).Unix())
	checkCommandErrors(t, map[string]string{
		valid:                                   "output is required",
		machines:                                "start-at is required",
		valid + "-start-at 1":                   "expected a time in the future",
		valid + "-start-at noon":                `invalid value "noon"`,
		valid + "-index 5":                      "index is 5",
		valid + "-machines 127.9.0.1":           "expected 5 distinct addresses",
		valid + "-base-port 65535":              "base-port is 65535",
		valid + "-setup-time 0s":                "setup-time is 0s",
		valid + "-drain-time 1s":                "drain-time is 1s",
		valid + "-workload max-rate":            "workload max-rate requires one machine",
		valid + "-workload reads":               "workload reads requires one machine",
		valid + "-systems termraft-tls":         "system termraft-tls requires one machine",
		valid + "-workload kill -systems floor": "floor does not forward",
		"merge":                                 "merge has 0 result files",
		"merge" + strings.Repeat(" go.mod", 5):  "decode result file go.mod",
	})
}
