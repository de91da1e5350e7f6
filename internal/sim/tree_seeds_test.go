package sim

import (
	"cmp"
	"io"
	"math/rand/v2"
	"os"
	"testing"
)

// drawTreeSettings is drawSettings for a tree of three levels, so that most requests to the catalog are forwarded.
func drawTreeSettings(random *rand.Rand) settings {
	s := drawSettings(random)
	s.hostCount = pick(random, 9, 12)
	s.fanout = 2
	return s
}

// TestSeedsWithForwarders is TestSeeds for hosts that reach the catalog through each other.
func TestSeedsWithForwarders(t *testing.T) {
	runSeed := func(seed uint64) Report {
		var trace io.Writer
		if seed == uint64(*traceSeed) {
			trace = os.Stdout
		}
		return runWithSettings(drawTreeSettings, seed, trace)
	}
	runInParallel(runSeed, *firstSeed, cmp.Or(*seedCount, 100), func(seed uint64, report *Report) bool {
		if report.Err != nil {
			t.Errorf("seed %d: %v", seed, report.Err)
		}
		return !t.Failed()
	})
}
