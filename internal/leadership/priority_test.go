package leadership

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/health"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestHostIsSlowOnlyRelativeToItsPeers(t *testing.T) {
	const period, never = 100 * time.Millisecond, 100
	compare := func(ownMs, peerMs int) health.Comparison {
		return health.Comparison{
			Own: time.Duration(ownMs) * time.Millisecond, Peer: time.Duration(peerMs) * time.Millisecond, Count: 20,
		}
	}
	for name, test := range map[string]struct {
		sample              health.Sample
		expectedPeriodCount int
	}{
		"slow disk":          {health.Sample{Delay: compare(100, 1)}, 3},
		"equally slow disks": {health.Sample{Delay: compare(100, 100)}, never},
		"noisy disks":        {health.Sample{Delay: compare(130, 25)}, 19},
		"late loop":          {health.Sample{Delay: compare(100, 1), Lateness: 20 * time.Millisecond}, never},
		"equally long links": {health.Sample{LeastRoundTrip: compare(80, 60)}, never},
		"negligible gain":    {health.Sample{LeastRoundTrip: compare(5, 1)}, never},
		"long wait":          {health.Sample{FrameWait: compare(13, 1)}, 10},
		"busy peers":         {health.Sample{FrameWait: compare(40, 15)}, never},
		"outlier among busy": {health.Sample{FrameWait: compare(55, 7)}, 10},
		"long links among busy hosts": {health.Sample{
			LeastRoundTrip: compare(19, 4), Delay: compare(25, 10), PeerJitter: 5 * time.Millisecond,
			Lateness: 5 * time.Millisecond,
		}, 5},
	} {
		s := PriorityTracker{ElectionTimeout: time.Second}
		test.sample.Elapsed = period
		test.sample.PeerCount = 2
		periodCount := 0
		for priority := wire.PriorityNormal; priority != wire.PrioritySlow && periodCount < never; periodCount++ {
			s.Update(time.Hour, &test.sample)
			priority, _ = s.GetPriority(time.Hour)
		}
		if periodCount != test.expectedPeriodCount {
			t.Errorf("%s: slow after %d periods, expected %d", name, periodCount, test.expectedPeriodCount)
		}
	}
}

func TestPenaltyDoublesWithEachFailure(t *testing.T) {
	s := PriorityTracker{ElectionTimeout: time.Second}
	now := time.Hour
	for _, expected := range []time.Duration{minPenalty, 2 * minPenalty, 4 * minPenalty} {
		s.RecordFailure(now)
		now += expected
		before, _ := s.GetPriority(now - 1)
		after, _ := s.GetPriority(now)
		if before != wire.PriorityRecovering || after != wire.PriorityNormal {
			t.Errorf("the priority goes from %v to %v after %v, expected the penalty to end", before, after, expected)
		}
	}
}

func TestFreezingHostHandsOverOnlyIfItsPeersDoNotFreeze(t *testing.T) {
	for silence, expected := range map[time.Duration]wire.Priority{0: wire.PrioritySlow, time.Second: wire.PriorityNormal} {
		tracker := PriorityTracker{ElectionTimeout: time.Second}
		tracker.Update(time.Hour, &health.Sample{PeerCount: 2, FrozenShare: 0.5, UsualSilence: silence})
		priority, _ := tracker.GetPriority(time.Hour)
		if impairment := tracker.GetImpairment(time.Hour); priority != expected || impairment != ImpairmentFreezing {
			t.Errorf("with silences of %v, the priority is %v and the impairment %q", silence, priority, impairment)
		}
	}
}

func TestLongPenaltyEndsWhileMostHostsHaveOne(t *testing.T) {
	const period = 100 * time.Millisecond
	for penalizedCount, expected := range map[int]wire.Priority{3: wire.PrioritySlow, 4: wire.PriorityNormal} {
		tracker, now := PriorityTracker{ElectionTimeout: time.Second}, time.Hour
		runPeriods := func(duration, applyTime time.Duration, penalizedCount int) {
			for end := now + duration; now < end; now += period {
				tracker.Update(now, &health.Sample{
					Elapsed: period, PeerCount: 8, PenalizedPeerCount: penalizedCount, ApplyTime: health.Comparison{Own: applyTime, Count: 8},
				})
			}
		}
		for range 3 { // each relapse doubles the penalty
			runPeriods(20*time.Second, 0, 0)
			runPeriods(5*time.Second, 10*time.Millisecond, penalizedCount)
			if priority, _ := tracker.GetPriority(now); priority != wire.PrioritySlow {
				t.Fatalf("a host that is slow beside %d penalized peers has the priority %v", penalizedCount, priority)
			}
		}
		runPeriods(minPenalty+time.Second, 0, penalizedCount)
		if priority, _ := tracker.GetPriority(now); priority != expected {
			t.Errorf("a recovered host beside %d penalized peers of 8 has the priority %v, expected %v", penalizedCount, priority, expected)
		}
	}
}
