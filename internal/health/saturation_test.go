package health

import (
	"testing"
	"time"
)

func TestSaturationHasHysteresis(t *testing.T) {
	monitor := NewMonitor(0, time.Second)
	var now, busyTime time.Duration
	for i, step := range []struct {
		busyMilliseconds int // of the 100 in a tick
		expected         bool
	}{{44, false}, {46, true}, {21, true}, {19, false}, {44, false}} {
		now += 100 * time.Millisecond
		busyTime += time.Duration(step.busyMilliseconds) * time.Millisecond
		if actual := monitor.TakeSample(now, busyTime, 0, nil).IsSaturated; actual != step.expected {
			t.Fatalf("IsSaturated is %t at tick %d, expected %t", actual, i, step.expected)
		}
	}
}
