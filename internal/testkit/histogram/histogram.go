// Package histogram records the latencies of the load generators.
package histogram

import (
	"math"
	"math/bits"
	"time"
)

const (
	maxPrecisionBits = 7 // buckets are at most 0.8% wide
	minPrecisionBits = 4 // 6.3%
)

// MaxDroppedBits is the highest useful value of Histogram.DroppedBits.
const MaxDroppedBits = maxPrecisionBits - minPrecisionBits

// Histogram counts latencies in microseconds, in log-linear buckets: each power of two has 1<<(maxPrecisionBits -
// DroppedBits) buckets. The zero value is empty.
type Histogram struct {
	DroppedBits int     `json:"dropped_bits,omitempty"`
	FirstBucket int     `json:"first,omitempty"`
	Counts      []int64 `json:"counts,omitempty"`
	// Failures counts the requests that never succeeded. They rank above every bucket.
	Failures int64         `json:"failures,omitempty"`
	Max      time.Duration `json:"max,omitempty"`
}

func (h *Histogram) findBucket(microseconds int64) int {
	precision := maxPrecisionBits - h.DroppedBits
	shift := max(0, bits.Len64(uint64(microseconds))-precision-1)
	return shift<<precision + int(microseconds>>shift)
}

// getUpperBound returns the highest value in bucket.
func (h *Histogram) getUpperBound(bucket int) (microseconds int64) {
	precision := maxPrecisionBits - h.DroppedBits
	shift := max(0, bucket>>precision-1)
	return int64(bucket-shift<<precision+1)<<shift - 1
}

func (h *Histogram) addCount(microseconds, count int64) {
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

// AllocateBuckets lets AddRequest add any latency up to maxLatency without allocating.
func (h *Histogram) AllocateBuckets(maxLatency time.Duration) {
	h.addCount(0, 0)
	h.addCount(maxLatency.Microseconds(), 0)
}

// AddRequest adds the latency of a request, or for one that never succeeded, its lower bound.
func (h *Histogram) AddRequest(latency time.Duration, succeeded bool) {
	h.Max = max(h.Max, latency)
	if succeeded {
		h.addCount(max(0, latency.Microseconds()), 1)
	} else {
		h.Failures++
	}
}

// Merge adds other to h. The result has the lower of the two precisions.
func (h *Histogram) Merge(other *Histogram) {
	if other.DroppedBits > h.DroppedBits {
		*h = h.ReducePrecision(other.DroppedBits)
	}
	for offset, count := range other.Counts {
		if count != 0 {
			h.addCount(other.getUpperBound(other.FirstBucket+offset), count)
		}
	}
	h.Failures, h.Max = h.Failures+other.Failures, max(h.Max, other.Max)
}

// Clone returns a copy that shares no memory with h.
func (h *Histogram) Clone() Histogram { return h.ReducePrecision(0) }

// ReducePrecision returns a copy that drops at least droppedBits.
func (h *Histogram) ReducePrecision(droppedBits int) Histogram {
	reduced := Histogram{DroppedBits: max(h.DroppedBits, droppedBits)}
	reduced.Merge(h)
	return reduced
}

// CountSuccesses returns the number of requests that succeeded.
func (h *Histogram) CountSuccesses() (total int64) {
	for _, count := range h.Counts {
		total += count
	}
	return total
}

// ComputeQuantile returns the nearest-rank quantile, rounded up to its bucket's bound; or slowest, if that rank falls
// on a request that never succeeded.
func (h *Histogram) ComputeQuantile(quantile float64, slowest time.Duration) time.Duration {
	const roundingError = 1e-6
	rank := int64(math.Ceil(quantile*float64(h.CountSuccesses()+h.Failures) - roundingError))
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
