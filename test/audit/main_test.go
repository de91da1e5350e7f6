//go:build linux

package main

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"
)

func TestMain(m *testing.M) {
	runHostIfRequested()
	os.Exit(m.Run())
}

// runNewSeed uses a new seed in every call, and expects each of expectedCounts to be positive. A failed seed keeps its
// record, and the error names it.
func runNewSeed(t *testing.T, o options, expectedCounts ...string) {
	o.firstSeed = rand.Uint64N(1e9)
	o.seedCount = 1
	o.parallel = 1
	o.callInterval = cmp.Or(o.callInterval, 100*time.Millisecond)
	o.outputDirectory = os.TempDir()
	report, err := runAudit(o, t.Output())
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range expectedCounts {
		if report.Counts[name] == 0 {
			t.Errorf("Counts[%q] is 0", name)
		}
	}
}

func TestAuditFindsNoViolation(t *testing.T) {
	runNewSeed(t, options{
		duration: 12 * time.Second, electionTimeout: 300 * time.Millisecond,
		stageNames: []string{"rounds", "quiet", "formation", "initialization"},
	},
		"proposal outcomes: committed", "successful reads", "terms with a job", "recoveries of a group",
		"faults: power loss", "calls: ProposeOnce", "events: quiet", "faults: group creation",
		"events: watched", "events: awaited", "events: min app version", "faults: loss of all initial voters",
		"faults: concurrent initializations", "faults: initialization of a wiped host", "events: streamed",
		"events: notified", "states of watches",
	)
}

// TestOperationsFindNoViolation runs one round of each of its stages.
func TestOperationsFindNoViolation(t *testing.T) {
	runNewSeed(t, options{
		electionTimeout: 200 * time.Millisecond,
		stageNames:      []string{"large-book", "safe-to-stop", "overload", "disaster", "reconfiguration"},
	},
		"faults: group creation without the catalog", "calls: CheckSafeToStop", "logs begun by RestoreDataDir",
		"terms compared with those before a fork", "faults: damaged backup", "faults: new address",
		"faults: start through OnUnknownGroup", "calls refused for their client or sequence",
		"faults: host of another incarnation",
	)
}

func TestForwardedCallsFindNoViolation(t *testing.T) {
	runNewSeed(t, options{electionTimeout: 300 * time.Millisecond, stageNames: []string{"forwarding"}},
		"faults: uneven latencies", "faults: power loss", "successful reads")
}

func TestLargeEntriesAndDefaultIOFindNoViolation(t *testing.T) {
	runNewSeed(t, options{electionTimeout: 500 * time.Millisecond, stageNames: []string{"large-entries", "default-io"}},
		"faults: power loss", "faults: silent connections", "proposal outcomes: committed")
}

// TestReplicaChangesFindNoViolation runs one round of one of the remaining stages, since all would take half a minute.
func TestReplicaChangesFindNoViolation(t *testing.T) {
	expectedCounts := map[string][]string{
		"replicas":    {"successful remote calls", "events: corrupted", "events: version required", "events: non-voter"},
		"many-groups": {"faults: many blocked state machines", "commits expected beside an overloaded group"},
		"placement":   {"faults: new host", "faults: decommission", "faults: dead host", "logs begun by RestoreGroup"},
	}
	name := slices.Sorted(maps.Keys(expectedCounts))[rand.IntN(len(expectedCounts))]
	runNewSeed(t, options{
		electionTimeout: 200 * time.Millisecond, callInterval: 250 * time.Millisecond, stageNames: []string{name},
	}, expectedCounts[name]...)
}
