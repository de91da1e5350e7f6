package sim

import (
	"cmp"
	"io"
	"math/rand/v2"
	"os"
	"testing"
	"time"
)

// drawBatchSettings is drawSettings for many groups, whose calls coincide and whose leaders gather on one host.
func drawBatchSettings(random *rand.Rand) settings {
	s := pick(random, drawSettings, drawSettings, drawExtensionSettings)(random)
	s.groupCount = 12
	s.burstRate = 0.3
	s.callInterval = max(s.callInterval, s.electionTimeout/8)
	s.auditRate /= 8
	s.limits.Limits = getDefaultSettings().limits.Limits
	s.limits.SnapshotLogBytes = max(s.limits.SnapshotLogBytes, 1000)
	for range 1 + len(s.faultKinds)/4 {
		s.faultKinds = append(s.faultKinds, faultKind{name: "transfer of all groups", inject: transferAllGroups})
	}
	return s
}

func transferAllGroups(h *host, _ time.Duration) {
	for _, g := range h.world.groups {
		if r := h.getReplica(g); r != nil {
			r.transferTo(h.id)
		}
	}
}

// TestSeedsWithSharedBatches is TestSeeds for batches that hold the records of many groups.
func TestSeedsWithSharedBatches(t *testing.T) {
	runSeed := func(seed uint64) Report {
		var trace io.Writer
		if seed == uint64(*traceSeed) {
			trace = os.Stdout
		}
		return runWithSettings(drawBatchSettings, seed, trace)
	}
	totals := map[string]int{}
	runInParallel(runSeed, *firstSeed, cmp.Or(*seedCount, 50), func(seed uint64, report *Report) bool {
		for name, value := range report.Counts {
			totals[name] += value
		}
		if report.Err != nil {
			t.Errorf("seed %d: %v", seed, report.Err)
		}
		return !t.Failed()
	})
	for _, name := range []string{"batch of more than eight groups", "record excluded after the first byte"} {
		if totals[name] == 0 && *seedCount == 0 {
			t.Errorf("no seed reached %q", name)
		}
	}
}
