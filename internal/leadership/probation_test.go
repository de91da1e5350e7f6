package leadership

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const residualWait = 3 * time.Millisecond

// measureProbation runs a host without a wait until it takes its full share, and returns for how long it has taken a part.
func (h *trackedHost) measureProbation() (duration time.Duration) {
	for h.GetLoadOffset() > 0 && h.now < time.Hour {
		if h.runFor(samplePeriod, shortWait) == wire.PriorityNormal {
			duration += samplePeriod
		}
	}
	return duration
}

func TestProbationGrowsWithEachRelapse(t *testing.T) {
	h := newTrackedHost(t)
	for _, expected := range []time.Duration{1500 * time.Millisecond, 4500 * time.Millisecond, 10500 * time.Millisecond} {
		h.expectWorstPriority(2*time.Second, longWait, wire.PrioritySlow)
		if offset := h.GetLoadOffset(); offset != h.sample.PeerLoad {
			t.Fatalf("a slow host has the offset %d, expected %d", offset, h.sample.PeerLoad)
		}
		if duration := h.measureProbation(); (duration - expected).Abs() > 2*samplePeriod {
			t.Fatalf("the probation has lasted %v, expected %v", duration, expected)
		}
	}
}

func TestPenaltiesOfPeersReadmitNoHostThatStillWaits(t *testing.T) {
	h := newTrackedHost(t)
	h.runFor(2*time.Second, longWait)
	h.sample.PenalizedPeerCount = 2
	for range 300 {
		if h.runFor(samplePeriod, residualWait) == wire.PriorityNormal {
			t.Fatalf("the priority is normal at %v", h.now)
		}
	}
	if duration := h.measureProbation(); duration < 25*time.Second {
		t.Errorf("after a residual wait of 30 s, the probation has lasted %v", duration)
	}
}

func TestResidualWaitInterruptsTheProbation(t *testing.T) {
	h := newTrackedHost(t)
	h.runFor(2*time.Second, longWait)
	h.runFor(20*time.Second, residualWait)
	h.runFor(10*time.Second, shortWait)
	h.expectWorstPriority(time.Second, residualWait, wire.PriorityRecovering)
	offset := h.GetLoadOffset()
	h.expectWorstPriority(time.Minute, residualWait, wire.PriorityRecovering)
	if offset == 0 || offset == h.sample.PeerLoad || h.GetLoadOffset() != offset {
		t.Errorf("the offset goes from %d to %d, expected a constant part of %d", offset, h.GetLoadOffset(), h.sample.PeerLoad)
	}
}

func TestPausedHostReturnsEarlyWhileMostHostsHaveAPenalty(t *testing.T) {
	for penalizedCount, expected := range map[int]wire.Priority{1: wire.PriorityRecovering, 2: wire.PriorityNormal} {
		h := newTrackedHost(t)
		h.sample.PenalizedPeerCount = penalizedCount
		for range 2 {
			h.RecordFailure(h.now)
			h.runFor(minPenalty+samplePeriod, shortWait)
		}
		h.expectWorstPriority(time.Second, shortWait, expected)
	}
}
