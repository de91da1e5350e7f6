package leadership

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/health"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const samplePeriod = 100 * time.Millisecond

// A host that replays its log or catches up is the only one that applies entries.
func TestIdlePeersShowNoHostToApplySlowly(t *testing.T) {
	const applyTime = 5 * time.Millisecond
	for peerApplyTime, expected := range map[time.Duration]wire.Priority{
		0: wire.PriorityNormal, applyTime: wire.PriorityNormal, time.Nanosecond: wire.PrioritySlow,
	} {
		own, peer := health.NewMonitor(0, time.Second), health.NewMonitor(0, time.Second)
		peer.RecordApplyTimes(health.ApplyTimes{Median: peerApplyTime, High: peerApplyTime})
		links, tracker := []*health.Link{{}}, PriorityTracker{ElectionTimeout: time.Second}
		var now time.Duration
		for now < 5*time.Second {
			now += samplePeriod
			peer.RecordApplyTimes(health.ApplyTimes{})
			links[0].Service = peer.TakeSample(now, 0, 0, nil).Service
			own.RecordApplyTimes(health.ApplyTimes{Median: applyTime, High: applyTime})
			tracker.Update(now, own.TakeSample(now, 0, 0, links))
		}
		if priority, reason := tracker.GetPriority(now); priority != expected {
			t.Errorf("beside an idle peer that took %v, the priority is %d, expected %d: %s", peerApplyTime, priority, expected, reason)
		}
	}
}

func TestLateHostRecoversOnlyWithItsResidualWait(t *testing.T) {
	tracker := PriorityTracker{ElectionTimeout: time.Second}
	var now time.Duration
	for _, phase := range []struct {
		wait     time.Duration
		expected wire.Priority
	}{
		{4 * time.Millisecond, wire.PriorityNormal},
		{13 * time.Millisecond, wire.PrioritySlow},
		{4 * time.Millisecond, wire.PriorityRecovering},
		{1500 * time.Microsecond, wire.PriorityNormal},
		{4 * time.Millisecond, wire.PriorityNormal},
	} {
		for end := now + 2*time.Minute; now < end; now += samplePeriod {
			tracker.Update(now, &health.Sample{
				Elapsed: samplePeriod, PeerCount: 4, FrameWait: health.Comparison{Own: phase.wait, Peer: time.Millisecond, Count: 4},
			})
		}
		if priority, reason := tracker.GetPriority(now); priority != phase.expected {
			t.Fatalf("at %v, with a wait of %v, the priority is %d, expected %d: %s", now, phase.wait, priority, phase.expected, reason)
		}
	}
}

func TestShortPauseMakesAHostSlowOnlyIfItRecursAndItsPeersHaveNone(t *testing.T) {
	const pause = 25 * time.Millisecond
	for _, test := range []struct {
		periodsPerPause int
		peerPause       time.Duration
		expected        wire.Priority
	}{{1, 0, wire.PrioritySlow}, {3, 0, wire.PriorityNormal}, {1, pause, wire.PriorityNormal}} {
		own, peer := health.NewMonitor(0, time.Second), health.NewMonitor(0, time.Second)
		links, tracker := []*health.Link{{}}, PriorityTracker{ElectionTimeout: time.Second}
		var now time.Duration
		for period := range 20 {
			now += samplePeriod
			peer.RecordStep(now, now-test.peerPause)
			links[0].Service = peer.TakeSample(now, 0, 0, nil).Service
			if period%test.periodsPerPause == 0 {
				own.RecordStep(now, now-pause)
			}
			tracker.Update(now, own.TakeSample(now, 0, 0, links))
		}
		if priority, reason := tracker.GetPriority(now); priority != test.expected {
			t.Errorf("%+v: the priority is %d, because %s", test, priority, reason)
		}
	}
}

// Lost packets lengthen the mean round trip, and cause no wait for the loop.
func TestPenaltyLastsWhileTheMeanRoundTripIsAnOutlier(t *testing.T) {
	tracker := PriorityTracker{ElectionTimeout: time.Second}
	tracker.RecordFailure(0)
	var now time.Duration
	for ; now < time.Minute; now += samplePeriod {
		tracker.Update(now, &health.Sample{
			Elapsed: samplePeriod, PeerCount: 4, RoundTrip: 50 * time.Millisecond, Delay: health.Comparison{Peer: time.Millisecond},
		})
	}
	if priority, reason := tracker.GetPriority(now); priority != wire.PriorityRecovering {
		t.Errorf("the priority is %d, expected %d: %s", priority, wire.PriorityRecovering, reason)
	}
}
