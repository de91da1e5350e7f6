package main

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/fleet/node"
	"github.com/lorimer-scheduling/termraft/internal/fleet/report"
	"github.com/lorimer-scheduling/termraft/internal/testkit/volume"
)

// The hottest group passes a checkpoint of the scheduler before the first restart.
const scenarioFields = `"name": "test", "hosts": 3, "replicas": 3, "groups": 4, "workers": 40, "task_fraction": 0.1, "tls": true,
	"measure_stalls": true, "volume": {"sync_ms": 1}, "state": {"store": "pebble", "objects": 4000, "object_bytes": 3200},
	"phases": [{"duration_s": 1, "rate": 2500, "zipf_s": 2}, {"duration_s": 5, "rate": 200, "read_fraction": 0.5}],
	"classes": [{"name": "objects", "phases": [{"duration_s": 6, "rate": 200, "read_fraction": 0.5}]}]`

func runProgram(t *testing.T, name string, arguments ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), name, arguments...)
	command.Stdout, command.Stderr = t.Output(), t.Output()
	if err := command.Run(); err != nil {
		t.Fatalf("%s %v: %v", name, arguments, err)
	}
}

// runScenario fails the test unless the run passes.
func runScenario(t *testing.T, buildDirectory, faults string) (result report.Report) {
	t.Helper()
	directory := t.TempDir()
	path := filepath.Join(directory, "scenario.json")
	if err := os.WriteFile(path, []byte("{"+scenarioFields+`, "faults": `+faults+"}"), 0o600); err != nil {
		t.Fatal(err)
	}
	runProgram(t, filepath.Join(buildDirectory, "termraft"), "fleet", "run", path, "--output", directory)
	encoded, err := os.ReadFile(filepath.Join(directory, "report.json"))
	if err == nil {
		err = json.Unmarshal(encoded, &result)
	}
	if err != nil {
		t.Fatal(err)
	}
	return result
}

// The build needs the git history, for the previous release.
func TestStateInPebbleSurvivesFaults(t *testing.T) {
	buildDirectory := t.TempDir()
	runProgram(t, "../../scenarios/cell/build", buildDirectory)
	for _, test := range []struct{ name, faults, positiveExtra string }{
		{"kill and wipe", `[{"at_s": 1.5, "kind": "kill", "hosts": [0, 1, 2]}, {"at_s": 4, "kind": "wipe", "hosts": [1]}]`, "rejoin_ms"},
		{"upgrade", `[{"at_s": 1.5, "kind": "rolling_restart", "upgrade": true, "duration_s": 3}]`, "finalize_upgrade_ms"},
	} {
		t.Run(test.name, func(t *testing.T) {
			result := runScenario(t, buildDirectory, test.faults)
			if class := result.Classes[2]; class.Committed == 0 || class.Reads == 0 || result.Extras[test.positiveExtra] <= 0 {
				t.Errorf("the class is %+v and the extras are %v, expected writes, reads and %s", class, result.Extras, test.positiveExtra)
			}
		})
	}
}

func TestDatabaseWritesToTheVolume(t *testing.T) {
	device := volume.New(volume.Config{})
	opened, err := openDatabase(node.DatabaseOptions{Directory: t.TempDir(), Volume: device, DelaySync: func() {}})
	if err != nil {
		t.Fatal(err)
	}
	store, initialBytes := opened.(database).NewStore(1), device.GetStatistics().WrittenBytes
	const valueBytes = 1 << 20
	value := make([]byte, valueBytes)
	_, _ = rand.Read(value) // Pebble compresses its tables
	store.Apply(termraft.Entry{Index: 1, Data: append(encodeKey(slotPrefix, 1), value...)})
	err = store.StoreLabel("label") // so that SyncState waits for a flush
	_, syncErr := store.SyncState()
	addedBytes := device.GetStatistics().WrittenBytes - initialBytes
	if err := errors.Join(err, syncErr, opened.Close()); err != nil || addedBytes < valueBytes {
		t.Errorf("the volume got %d bytes and the error is %v, expected at least %d bytes", addedBytes, err, valueBytes)
	}
}
