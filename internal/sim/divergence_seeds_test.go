package sim

import (
	"cmp"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// TestDivergenceSeeds gives replicas wrong states among other faults. No correct replica may halt as diverged, and where
// nothing forces an unconfirmed snapshot, no wrong state may be copied at all.
func TestDivergenceSeeds(t *testing.T) {
	totals := map[string]int{}
	runInParallel(runDivergenceSeed, *firstSeed, cmp.Or(*seedCount, seedsPerCore/2), func(seed uint64, report *Report) bool {
		for name, count := range report.Counts {
			totals[name] += count
		}
		if report.Err != nil {
			t.Errorf("seed %d: %v", seed, report.Err)
		}
		return !t.Failed()
	})
	for _, name := range []string{"divergence verdict", copiedDeviation} {
		if t.Logf("%s: %d", name, totals[name]); totals[name] == 0 && *seedCount == 0 && checksSeedCoverage {
			t.Errorf("no seed reached %q", name)
		}
	}
}

func drawDivergenceSettings(random *rand.Rand, allowsCopies bool) settings {
	s := getSnapshotSettings()
	s.hostCount = pick(random, 3, 3, 4, 5)
	s.voterCount, s.auditRate, s.hasHashes = s.hostCount, 0, true
	s.faultDuration, s.faultInterval = 60*s.electionTimeout, s.electionTimeout*time.Duration(pick(random, 1, 3))
	s.callInterval = s.electionTimeout / pick[time.Duration](random, 1, 4)
	s.limits.SnapshotLogBytes, s.limits.ChunkBytes, s.snapshotPaddingBytes = 100, 1000, pick(random, 0, 300)
	names := []string{"kill", "power loss", "pause", "isolate", "partition", "flaky links", "transfer", "group restart", "stuck apply"}
	s.faultKinds = []faultKind{
		{name: "long outage", inject: func(h *host, duration time.Duration) { h.restart(true, 5*duration) }},
		{name: "deviation", inject: onReplica(func(r *replica, _ time.Duration) {
			if r.state.index > 0 && r.handle.GetView().Err == nil {
				r.injectDeviation()
			}
		})},
	}
	if allowsCopies {
		s.hasDatabases, s.limits.RetainedLogBytes = random.IntN(2) == 0, 1000
		names = append(names, "explicit snapshot")
		s.faultKinds = append(s.faultKinds, faultKind{
			name: "replica rebuild", inject: onReplica(func(r *replica, duration time.Duration) { r.startRebuild(5 * duration) }),
		})
	}
	for _, kind := range faultKinds {
		if slices.Contains(names, kind.name) && random.IntN(2) == 0 {
			s.faultKinds = append(s.faultKinds, kind)
		}
	}
	return s
}

func runDivergenceSeed(seed uint64) Report {
	var trace io.Writer
	if seed == uint64(*traceSeed) {
		trace = os.Stdout
	}
	random, allowsCopies := rand.New(rand.NewPCG(seed, 0)), seed%3 != 0
	w := newWorld(drawDivergenceSettings(random, allowsCopies), random, trace)
	return w.execute(func() {
		w.requireCatalogRecovery()
		w.requireConvergence()
		w.startClients()
		w.startFaults()
		record := verdictRecord{holders: map[uint8]map[wire.HostID]bool{}, wasDiverged: map[*replica]bool{}}
		for end := w.now + w.settings.faultDuration; w.runEvent(end) && record.checkVerdicts(w); {
			if !allowsCopies && w.report.Counts[copiedDeviation] > 0 {
				w.fail("divergence", "a wrong state was copied, although every leader could keep a confirmed snapshot")
			}
		}
	})
}

type verdictRecord struct {
	// holders has the hosts that have ever had each deviation.
	holders     map[uint8]map[wire.HostID]bool
	wasDiverged map[*replica]bool
}

// checkVerdicts reports false once a wrong state has replaced that of every voter.
func (v *verdictRecord) checkVerdicts(w *world) bool {
	for _, h := range w.hosts {
		r := h.getReplica(w.groups[0])
		if r == nil || r.getRaft() == nil {
			continue
		}
		deviation, isDiverged := r.state.deviation, r.getRaft().GetHardState().Diverged
		if wasDiverged, isKnown := v.wasDiverged[r]; isKnown && isDiverged && !wasDiverged {
			if w.count("divergence verdict"); deviation == 0 {
				w.fail("divergence", "the correct replica on host %d has halted as diverged", h.id)
			}
		}
		v.wasDiverged[r] = isDiverged
		if v.holders[deviation] == nil {
			v.holders[deviation] = map[wire.HostID]bool{}
		}
		if v.holders[deviation][h.id] = true; deviation != 0 && len(v.holders[deviation]) == len(w.hosts) {
			return false
		}
	}
	return true
}
