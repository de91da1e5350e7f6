package cpuload

import (
	"math"
	"testing"
)

func TestSpareCoresAreIdleAndWithinTheProcessorCount(t *testing.T) {
	const period = samplePeriod
	for name, test := range map[string]struct {
		increment counters
		expected  float64
	}{
		"busy machine":      {counters{elapsed: period, used: period, idle: period / 2, hasIdle: true}, 0.5},
		"container limit":   {counters{elapsed: period, used: period, idle: 30 * period, hasIdle: true}, 3},
		"unknown idle time": {counters{elapsed: period, used: 2 * period}, 2},
		"saturated":         {counters{elapsed: period, used: 5 * period, hasIdle: true}, 0},
		"short period":      {counters{elapsed: period / 10, hasIdle: true}, 1},
		"no counters":       {counters{}, 1},
	} {
		var meter Meter
		total := counters{hasIdle: test.increment.hasIdle}
		for range 20 {
			total.elapsed += test.increment.elapsed
			total.used += test.increment.used
			total.idle += test.increment.idle
			meter.recordCounters(total, 4)
		}
		if actual := meter.loadSpareCores(); math.Abs(actual-test.expected) > 0.02 {
			t.Errorf("%s: %v cores are spare, expected %v", name, actual, test.expected)
		}
	}
}
