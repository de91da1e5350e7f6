package report

import (
	"math"
	"math/bits"
	"time"
)

const (
	maxPrecisionBits = 7 // buckets are at most 0.8% wide
	minPrecisionBits = 4 // 6.3%
)

// histogram counts latencies in microseconds, in log-linear buckets: each power of two has 1<<(maxPrecisionBits -
// DroppedBits) buckets. The zero value is empty.
type histogram struct {
	DroppedBits int     `json:"dropped_bits,omitempty"`
	FirstBucket int     `json:"first,omitempty"`
	Counts      []int64 `json:"counts,omitempty"`
	// Failures counts the requests that never succeeded. They rank above every bucket.
	Failures int64         `json:"failures,omitempty"`
	Max      time.Duration `json:"max,omitempty"`
}

func (h *histogram) findBucket(microseconds int64) int {
	precision := maxPrecisionBits - h.DroppedBits
	shift := max(0, bits.Len64(uint64(microseconds))-precision-1)
	return shift<<precision + int(microseconds>>shift)
}

// getUpperBound returns the highest value in bucket.
func (h *histogram) getUpperBound(bucket int) (microseconds int64) {
	precision := maxPrecisionBits - h.DroppedBits
	shift := max(0, bucket>>precision-1)
	return int64(bucket-shift<<precision+1)<<shift - 1
}

func (h *histogram) addCount(microseconds, count int64) {
	bucket := h.findBucket(microseconds)
	if len(h.Counts) == 0 {
		h.FirstBucket = bucket
	}
	if bucket < h.FirstBucket {
		h.Counts, h.FirstBucket = append(make([]int64, h.FirstBucket-bucket), h.Counts...), bucket
	}
	if missing := bucket - h.FirstBucket + 1 - len(h.Counts); missing > 0 {
		h.Counts = append(h.Counts, make([]int64, missing)...)
	}
	h.Counts[bucket-h.FirstBucket] += count
}

// addRequest adds the latency of a request, or for one that never succeeded, its lower bound.
func (h *histogram) addRequest(latency time.Duration, succeeded bool) {
	h.Max = max(h.Max, latency)
	if succeeded {
		h.addCount(max(0, latency.Microseconds()), 1)
	} else {
		h.Failures++
	}
}

// merge adds other to h. The result has the lower of the two precisions.
func (h *histogram) merge(other *histogram) {
	if other.DroppedBits > h.DroppedBits {
		*h = h.reducePrecision(other.DroppedBits)
	}
	for offset, count := range other.Counts {
		if count != 0 {
			h.addCount(other.getUpperBound(other.FirstBucket+offset), count)
		}
	}
	h.Failures, h.Max = h.Failures+other.Failures, max(h.Max, other.Max)
}

func (h *histogram) reducePrecision(droppedBits int) histogram {
	reduced := histogram{DroppedBits: max(h.DroppedBits, droppedBits)}
	reduced.merge(h)
	return reduced
}

func (h *histogram) countSuccesses() (total int64) {
	for _, count := range h.Counts {
		total += count
	}
	return total
}

// computeQuantile returns the nearest-rank quantile, rounded up to its bucket's bound; or slowest, if that rank falls
// on a request that never succeeded.
func (h *histogram) computeQuantile(quantile float64, slowest time.Duration) time.Duration {
	const roundingError = 1e-6
	rank := int64(math.Ceil(quantile*float64(h.countSuccesses()+h.Failures) - roundingError))
	for offset, count := range h.Counts {
		if rank -= count; rank <= 0 {
			return min(h.Max, time.Duration(h.getUpperBound(h.FirstBucket+offset))*time.Microsecond)
		}
	}
	if h.Failures == 0 {
		return 0
	}
	return slowest
}

func (h *histogram) computeLatency(slowest time.Duration) Latency {
	return Latency{
		P50:  ToMilliseconds(h.computeQuantile(0.5, slowest)),
		P99:  ToMilliseconds(h.computeQuantile(0.99, slowest)),
		P999: ToMilliseconds(h.computeQuantile(0.999, slowest)),
		Max:  ToMilliseconds(h.computeQuantile(1, slowest)),
	}
}

// ToMilliseconds converts duration to the unit of a report, truncated to whole microseconds.
func ToMilliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }
