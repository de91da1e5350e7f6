package loop

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// newEmptyLoop returns a loop without groups, with an election timeout of one second, after its first tick.
func newEmptyLoop() *Loop {
	h := New(Config{
		Host: 1, ElectionTimeout: time.Second, Random: rand.New(rand.NewPCG(1, 1)),
		Limits: GetDefaultLimits(256<<20, 64<<10),
	}, &wire.StoredHost{}, time.Hour)
	h.Step(h.GetDeadline(), &Input{})
	return h
}

// measureDetectionTime runs ticks that are each late by lateness, and returns the time until isDetected.
func measureDetectionTime(h *Loop, lateness time.Duration, isDetected func() bool) time.Duration {
	start := h.environment.Now
	for !isDetected() && h.environment.Now < start+time.Minute {
		for h.GetDeadline() < h.timers.tickAt {
			h.Step(h.GetDeadline(), &Input{})
		}
		h.Step(h.timers.tickAt+lateness, &Input{})
	}
	return h.environment.Now - start
}

// A lateness of 300 ms leaves the host a quarter of the time, and is too short to count as a pause.
var detectionTimes = map[time.Duration]time.Duration{0: time.Second, 300 * time.Millisecond: 4 * time.Second}

func TestStarvationIsNotAStalledDisk(t *testing.T) {
	for lateness, expected := range detectionTimes {
		h := newEmptyLoop() // its first write never completes
		actual := measureDetectionTime(h, lateness, func() bool { return errors.Is(h.disk.err, errDiskStalled) })
		if actual != expected {
			t.Errorf("with ticks %v late, the disk counts as stalled after %v, expected %v", lateness, actual, expected)
		}
	}
}

func TestStarvationIsNotAStuckStateMachine(t *testing.T) {
	for lateness, expected := range detectionTimes {
		h, group := newEmptyLoop(), task.NewGroup(1, []wire.HostID{1, 2, 3})
		h.Step(h.environment.Now, &Input{Events: []Event{StartGroup{Group: group}}})
		r := h.replicas[group.ID]
		h.updateFaults(r)
		r.applier.lagIndex = 1 // never applied
		actual := measureDetectionTime(h, lateness, func() bool { return errors.Is(h.getEligibilityError(r), errApplyStuck) })
		if actual != expected {
			t.Errorf("with ticks %v late, apply counts as stuck after %v, expected %v", lateness, actual, expected)
		}
	}
}
