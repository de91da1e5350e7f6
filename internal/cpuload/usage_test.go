package cpuload

import (
	"testing"
	"time"
)

func TestShareIsThatOfAllCoresSinceThePreviousCall(t *testing.T) {
	var meter UsageMeter
	for _, step := range []struct {
		current  counters
		expected float64
	}{
		{counters{elapsed: time.Hour, used: time.Minute}, 0},
		{counters{elapsed: time.Hour + time.Second, used: time.Minute + 3*time.Second}, 0.75},
		{counters{}, 0},
	} {
		if share := meter.recordCounters(step.current, 4); share != step.expected {
			t.Errorf("with %+v, the share is %v, expected %v", step.current, share, step.expected)
		}
	}
}
