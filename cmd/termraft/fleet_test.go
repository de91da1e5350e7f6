package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func writeFleetScenario(t *testing.T, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "scenario.json")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

const fleetTestScenario = `{"name": "small", "hosts": 3, "replicas": 3, "groups": 2, "workers": 10,
	"phases": [{"duration_s": 1, "rate": 100, "arrival": "uniform"}]}`

func TestFleetRunWritesTheReport(t *testing.T) {
	directory := t.TempDir()
	command := newTermraftCommand(t, "fleet", "run", writeFleetScenario(t, fleetTestScenario), "--output", directory,
		"--profile")
	if output, err := command.CombinedOutput(); err != nil || !strings.Contains(string(output), "small: PASSED") {
		t.Fatalf("the command returned %v with the output:\n%s", err, output)
	}
	var result struct {
		Passed             bool
		Offered, Committed int
	}
	data, err := os.ReadFile(filepath.Join(directory, "report.json"))
	if err != nil || json.Unmarshal(data, &result) != nil || !result.Passed || result.Offered != 100 ||
		result.Committed != 100 {
		t.Errorf("report.json has %+v (%v), expected 100 committed writes", result, err)
	}
	for pattern, expected := range map[string]int{"report.html": 1, "profiles/host-*.cpu.prof": 3, "termraft-*": 0} {
		if paths, _ := filepath.Glob(filepath.Join(directory, pattern)); len(paths) != expected {
			t.Errorf("%s matches %v, expected %d files", pattern, paths, expected)
		}
	}
}

func TestFleetRefusesInvalidArguments(t *testing.T) {
	path := writeFleetScenario(t, fleetTestScenario)
	for expected, arguments := range map[string][]string{
		`unknown field "rates"`: {"run", writeFleetScenario(t, `{"rates": 1}`)},
		"cores":                 {"run", path, "--cores-per-host", "100000"},
		`"start-at" not set`:    {"machine", path, "--machines", "127.0.0.1", "--index", "0"},
		`--start-at is "noon"`:  {"machine", path, "--machines", "127.0.0.1", "--index", "0", "--start-at", "noon"},
		"summary":               {"report", t.TempDir()},
	} {
		command := newTermraftCommand(t, append(append([]string{"fleet"}, arguments...), "--output", t.TempDir())...)
		if output, err := command.CombinedOutput(); err == nil || !strings.Contains(string(output), expected) {
			t.Errorf("%v returned %v with the output %q, expected it to contain %q", arguments, err, output, expected)
		}
	}
}

func TestParseFleetStartTime(t *testing.T) {
	expected := time.Date(2030, 1, 2, 15, 4, 5, 5e8, time.UTC)
	for _, text := range []string{"1893596645.5", "2030-01-02T15:04:05.5Z", "2030-01-02T16:04:05.5+01:00"} {
		if parsed, err := parseFleetStartTime(text); err != nil || !parsed.Equal(expected) {
			t.Errorf("%s is %v (%v), expected %v", text, parsed, err, expected)
		}
	}
}
