package leadership

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/health"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestHostIsSlowOnlyRelativeToItsPeers(t *testing.T) {
	const delay = 100 * time.Millisecond
	for peerDelay, expected := range map[time.Duration]wire.Priority{
		time.Millisecond: wire.PrioritySlow, delay: wire.PriorityNormal,
	} {
		s := Standing{ElectionTimeout: time.Second}
		sample := health.Sample{Elapsed: delay, Delay: delay, PeerDelay: peerDelay, PeerCount: 2, MeasurementCount: 1}
		for i, expected := range []wire.Priority{wire.PriorityNormal, expected} {
			s.Update(time.Hour, &sample)
			if actual, _ := s.GetPriority(time.Hour); actual != expected {
				t.Errorf("PeerDelay %v, sample %d: the priority is %v, expected %v", peerDelay, i, actual, expected)
			}
		}
	}
}

func TestPenaltyDoublesWithEachFailure(t *testing.T) {
	s := Standing{ElectionTimeout: time.Second}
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
