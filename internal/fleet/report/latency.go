package report

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/histogram"
)

func computeLatency(h *histogram.Histogram, slowest time.Duration) Latency {
	return Latency{
		P50:  ToMilliseconds(h.ComputeQuantile(0.5, slowest)),
		P99:  ToMilliseconds(h.ComputeQuantile(0.99, slowest)),
		P999: ToMilliseconds(h.ComputeQuantile(0.999, slowest)),
		Max:  ToMilliseconds(h.ComputeQuantile(1, slowest)),
	}
}

// ToMilliseconds converts duration to the unit of a report, truncated to whole microseconds.
func ToMilliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }
