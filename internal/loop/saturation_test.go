package loop

import (
	"errors"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// measureDetectionTime runs ticks that are each late by lateness, and returns the time until isDetected.
func (h *loadedHost) measureDetectionTime(lateness time.Duration, isDetected func() bool) time.Duration {
	start := h.environment.Now
	for !isDetected() && h.environment.Now < start+time.Minute {
		h.Step(h.timers.tickAt+lateness, &Input{})
	}
	return h.environment.Now - start
}

// A lateness of 300 ms leaves the host a quarter of the time, and is too short to count as a pause.
var detectionTimes = map[time.Duration]time.Duration{0: time.Second, 300 * time.Millisecond: 4 * time.Second}

func TestStarvationIsNotAStalledDisk(t *testing.T) {
	for lateness, expected := range detectionTimes {
		h := newLoadedHost() // its first write never completes
		actual := h.measureDetectionTime(lateness, func() bool { return errors.Is(h.disk.err, errDiskStalled) })
		if actual != expected {
			t.Errorf("with ticks %v late, the disk counts as stalled after %v, expected %v", lateness, actual, expected)
		}
	}
}

func TestStarvationIsNotAStuckStateMachine(t *testing.T) {
	for lateness, expected := range detectionTimes {
		h, group := newLoadedHost(), NewGroup(1, []wire.HostID{1, 2, 3})
		h.Step(h.environment.Now, &Input{Events: []Event{StartGroup{group}}})
		r := group.replica
		h.updateFitness(r)
		r.applier.lagIndex = 1 // never applied
		actual := h.measureDetectionTime(lateness, func() bool { return errors.Is(h.getFitnessError(r), errApplyStuck) })
		if actual != expected {
			t.Errorf("with ticks %v late, apply counts as stuck after %v, expected %v", lateness, actual, expected)
		}
	}
}
