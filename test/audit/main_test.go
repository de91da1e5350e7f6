//go:build linux

package main

import (
	"math/rand/v2"
	"os"
	"testing"
	"time"
)

func TestMain(m *testing.M) {
	runHostIfRequested()
	os.Exit(m.Run())
}

// TestAuditFindsNoViolation uses a new seed in every run. A failed seed keeps its record, and the error names it.
func TestAuditFindsNoViolation(t *testing.T) {
	report, err := runAudit(options{
		firstSeed: rand.Uint64N(1e9), seedCount: 1, parallel: 1, duration: 12 * time.Second,
		electionTimeout: 300 * time.Millisecond, callInterval: 100 * time.Millisecond, outputDirectory: os.TempDir(),
		stageNames: []string{"rounds", "quiet", "formation", "initialization"},
	}, t.Output())
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{
		"proposal outcomes: committed", "successful reads", "terms with a job", "recoveries of a group",
		"faults: power loss", "calls: ProposeOnce", "events: quiet", "faults: group creation",
		"events: watched", "events: awaited", "events: min app version", "faults: loss of all initial voters",
		"faults: concurrent initializations", "faults: initialization of a wiped host",
	} {
		if report.Counts[name] == 0 {
			t.Errorf("Counts[%q] is 0", name)
		}
	}
}

// TestOperationsFindNoViolation runs one round of each stage that TestAuditFindsNoViolation omits.
func TestOperationsFindNoViolation(t *testing.T) {
	report, err := runAudit(options{
		firstSeed: rand.Uint64N(1e9), seedCount: 1, parallel: 1,
		electionTimeout: 200 * time.Millisecond, callInterval: 100 * time.Millisecond, outputDirectory: os.TempDir(),
		stageNames: []string{"large-book", "safe-to-stop", "overload", "disaster", "reconfiguration"},
	}, t.Output())
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{
		"faults: group creation without the catalog", "calls: CheckSafeToStop", "logs begun by RestoreDataDir",
		"terms compared with those before a fork", "faults: damaged backup", "faults: new address",
		"faults: start through OnUnknownGroup", "calls refused for their client or sequence",
		"faults: host of another incarnation",
	} {
		if report.Counts[name] == 0 {
			t.Errorf("Counts[%q] is 0", name)
		}
	}
}
