package sim

import (
	"flag"
	"runtime"
	"testing"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestSeeds")
	seedCount = flag.Uint64("seeds", 0, "number of seeds for TestSeeds; the default depends on the number of cores")
)

func TestMain(m *testing.M) {
	TuneGarbageCollector()
	m.Run()
}

// TestSeeds runs a fixed range of seeds, and checks that they reach every fault kind and every slow path.
func TestSeeds(t *testing.T) {
	count := *seedCount
	if count == 0 {
		count = uint64(max(200, seedsPerCore*runtime.GOMAXPROCS(0)))
	}
	totals := map[string]int{}
	RunSeeds(*firstSeed, count, func(seed uint64, report *Report) bool {
		for name, value := range report.Counts {
			totals[name] += value
		}
		if report.Err != nil {
			t.Errorf("seed %d: %v", seed, report.Err)
		}
		return !t.Failed()
	})
	expected := []string{
		"committed", "not leader", "unknown", "read", "election", "promotion", "snapshot", "snapshot chunk", "restore",
		"failed write", "withdrawn write",
		"crash at an I/O step", "flipped a bit", "rolled back", "restored file by file", "adopted",
		"duplicate forward", "complete stream", "staged commit",
		"duplicate", "audit", "excluded from the bare majority", "record applied from its batch",
		"record excluded from a batch's acknowledgement", "record excluded from a batch's commit",
		"InitCluster", "interrupted InitCluster", "refused InitCluster", "CreateGroup", "DestroyGroup", "RebuildCatalog",
		"refused RebuildCatalog", "refused clone", "copy with stored addresses",
		"DeclareHostLost", "group id reused", "destroyed replica deleted", "catalog founded", "catalog outage",
		"refused handshake", "restarted without a catalog", "started without any volume", "initial voter has left",
		"move: repair", "move: requested", "move: voter count", "move: zones", "move: balance", "moved replica deleted",
	}
	for _, kind := range faultKinds {
		expected = append(expected, "fault: "+kind.name)
	}
	for _, trigger := range triggers {
		expected = append(expected, "trigger: "+trigger.name)
	}
	for _, name := range expected {
		if totals[name] == 0 && !t.Failed() && *seedCount == 0 && checksSeedCoverage {
			t.Errorf("no seed reached %q", name)
		}
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	digests := map[uint32]bool{}
	for seed := range uint64(12) {
		first, second := Run(seed, nil), Run(seed, nil)
		if first.Digest != second.Digest {
			t.Errorf("seed %d: digests %x and %x differ", seed, first.Digest, second.Digest)
		}
		digests[first.Digest] = true
	}
	if len(digests) != 12 {
		t.Errorf("12 seeds gave %d distinct digests", len(digests))
	}
}
