package leadership

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/health"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const shortWait, longWait = time.Millisecond, 20 * time.Millisecond

// trackedHost is one of five hosts, which leads 60 idle groups like each of its peers.
type trackedHost struct {
	PriorityTracker
	t      *testing.T
	now    time.Duration
	sample health.Sample
}

func newTrackedHost(t *testing.T) *trackedHost {
	h := &trackedHost{t: t, PriorityTracker: PriorityTracker{ElectionTimeout: time.Second, LeaderCount: 60, Load: 60 * IdleWeight}}
	h.sample = health.Sample{Elapsed: samplePeriod, PeerCount: 4, PeerLoad: h.Load}
	h.runFor(time.Second, shortWait)
	return h
}

// runFor adds periods in which the host's loop has wait, and returns its worst priority in them.
func (h *trackedHost) runFor(duration, wait time.Duration) (worst wire.Priority) {
	h.sample.FrameWait = health.Comparison{Own: wait, Peer: shortWait, Count: 4}
	for end := h.now + duration; h.now < end; h.now += samplePeriod {
		h.Update(h.now, &h.sample)
		h.sample.NewSlowPeerWait = 0
		priority, _ := h.GetPriority(h.now)
		worst = min(worst, priority)
	}
	return worst
}

func (h *trackedHost) expectWorstPriority(duration, wait time.Duration, expected wire.Priority) {
	h.t.Helper()
	if worst := h.runFor(duration, wait); worst != expected {
		h.t.Fatalf("until %v, with a wait of %v, the worst priority is %d, expected %d", h.now, wait, worst, expected)
	}
}

// takeHotGroup gives the host a group from a peer that has become slow with longWait.
func (h *trackedHost) takeHotGroup() {
	h.sample.NewSlowPeerWait = longWait
	h.Load += 200 * IdleWeight
}

func TestHostKeepsAHotGroupOnlyIfItsWaitCameWithIt(t *testing.T) {
	t.Run("first host", func(t *testing.T) {
		h := newTrackedHost(t)
		h.Load += 200 * IdleWeight
		h.expectWorstPriority(2*time.Second, longWait, wire.PrioritySlow)
	})
	t.Run("successor", func(t *testing.T) {
		h := newTrackedHost(t)
		h.takeHotGroup()
		h.expectWorstPriority(time.Minute, longWait, wire.PriorityNormal)
		h.expectWorstPriority(2*time.Second, 3*longWait, wire.PrioritySlow)
	})
	t.Run("successor that becomes slow later", func(t *testing.T) {
		h := newTrackedHost(t)
		h.takeHotGroup()
		h.runFor(5*time.Second, shortWait)
		h.expectWorstPriority(2*time.Second, longWait, wire.PrioritySlow)
	})
	t.Run("host that becomes slow together with a peer", func(t *testing.T) {
		h := newTrackedHost(t)
		h.sample.NewSlowPeerWait = longWait
		h.Load += 15 * IdleWeight
		h.expectWorstPriority(2*time.Second, longWait, wire.PrioritySlow)
	})
	t.Run("successor with many groups", func(t *testing.T) {
		h := newTrackedHost(t)
		h.takeHotGroup()
		h.LeaderCount += 200
		h.expectWorstPriority(2*time.Second, longWait, wire.PrioritySlow)
	})
}

func TestComputingJobMakesNoHostSlow(t *testing.T) {
	waiting, computing := health.CPUUsage{Share: 0.5, HasJobs: true}, health.CPUUsage{Share: 1, HasJobs: true}
	t.Run("bursts", func(t *testing.T) {
		h := newTrackedHost(t)
		for range 10 {
			h.sample.CPU = computing
			h.expectWorstPriority(3*time.Second, longWait, wire.PriorityNormal)
			h.sample.CPU = waiting
			h.expectWorstPriority(20*time.Second, shortWait, wire.PriorityNormal)
		}
	})
	t.Run("one trial without a pause", func(t *testing.T) {
		first, successor := newTrackedHost(t), newTrackedHost(t)
		first.sample.CPU = computing
		first.expectWorstPriority(maxJobBurst+2*time.Second, longWait, wire.PrioritySlow)
		successor.sample.CPU, successor.sample.NewSlowPeerWait = computing, longWait
		successor.expectWorstPriority(time.Minute, longWait, wire.PriorityNormal)
	})
	for name, usage := range map[string]health.CPUUsage{"starved": {Share: 0.2, HasJobs: true}, "saturated without a job": {Share: 1}} {
		t.Run(name, func(t *testing.T) {
			h := newTrackedHost(t)
			h.sample.CPU = usage
			h.expectWorstPriority(2*time.Second, longWait, wire.PrioritySlow)
		})
	}
}

func TestBusyHostKeepsItsGroupsWhileNoMajorityCanTakeThem(t *testing.T) {
	for share, expected := range map[float64]wire.Priority{1: wire.PriorityNormal, 0.2: wire.PrioritySlow} {
		h := newTrackedHost(t)
		h.sample.PenalizedPeerCount, h.sample.CPU.Share = 3, share
		h.expectWorstPriority(time.Minute, 10*longWait, expected)
	}
}

// The job computes only after a delay, so its successor does not connect its wait with the handover.
func TestLongJobWithADelayedStartCausesOnlyOneHandover(t *testing.T) {
	knownissue.ExpectFailure(t, "the worst priority is -2", func(t *testing.T) {
		h := newTrackedHost(t)
		h.sample.NewSlowPeerWait = longWait
		h.runFor(time.Minute, shortWait)
		h.sample.CPU = health.CPUUsage{Share: 1, HasJobs: true}
		h.expectWorstPriority(2*maxJobBurst, longWait, wire.PriorityNormal)
	})
}
