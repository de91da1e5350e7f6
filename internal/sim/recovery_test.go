package sim

import (
	"cmp"
	"flag"
	"os"
	"testing"
	"time"
)

var tracesRecovery = flag.Bool("trace-recovery", false, "make TestRecoverySeeds print the trace of its first seed")

func TestRecoverySeeds(t *testing.T) {
	if *tracesRecovery {
		runRecovery(*firstSeed, os.Stdout)
	}
	totals := map[string]int{}
	run := func(seed uint64) Report { return runRecovery(seed, nil) }
	runInParallel(run, *firstSeed, cmp.Or(*seedCount, 400), func(seed uint64, report *Report) bool {
		for name, value := range report.Counts {
			totals[name] += value
		}
		if report.Err != nil {
			t.Errorf("seed %d: %v", seed, report.Err)
		}
		return *seedCount != 0 || !t.Failed()
	})
	for _, name := range []string{
		"retained log", "retained log promoted", "refused group", "accepted loss", "interrupted recovery", "lost hosts returned",
	} {
		if totals[name] == 0 && !t.Failed() && *seedCount == 0 {
			t.Errorf("no seed reached %q", name)
		}
	}
}

func TestRecoveryRegressionSeeds(t *testing.T) {
	for _, seed := range []uint64{
		788, 1685, // an accepted loss left the state machine marked as stuck
		2808, 4897, // a given-up copy of the catalog outdated the recovered one
		809,      // a repeated recovery kept a source without its snapshot
		485, 524, // a former member kept its retained log
		2414,  // a repeated recovery deleted a retained log
		275,   // the catalog rejects the recovery, because the group had moved to a lost host
		11168, // a promoted catalog without its snapshot is deleted at once
		// The checker counted a call once in each lineage.
		90, 757, 995, 1061, 1098, 1783, 1802, 2257, 2285, 3298, 3608, 3892, 4058, 4080, 4187, 4482, 4492, 4617, 4706, 4799,
	} {
		if err := runRecovery(seed, nil).Err; err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// Host 2 has the longest log, but not the snapshot that precedes it. The operator accepts the loss of its entries.
func TestLongerRetainedLogIsReleasedAfterAnAcceptedLoss(t *testing.T) {
	settings := getScriptSettings(5)
	settings.inlineBytes = 1
	runScript(t, settings, 3, func(s *script) {
		s.getHost(3).isolate(time.Hour)
		s.compactLog(2)
		s.getHost(2).crash(false)
		for range listFiles(s.getHost(2).disk.memory, dataDirectory+"/snapshots") {
			s.getHost(2).removeSnapshotFile()
		}
		lostHosts := []*host{s.getHost(1), s.getHost(4), s.getHost(5)}
		s.recoverHosts(s.hosts[1:3], lostHosts, firstUsedTerm)
		s.require(s.report.Counts["accepted loss"] > 0 && s.report.Counts["retained log"] > 0, "the counts are %v", s.report.Counts)
		s.replaceLostHosts(lostHosts)
		s.requireRecoveredGroups(s.findUnsettledMember)
		s.requireRetainedLogsReleased()
	})
}
