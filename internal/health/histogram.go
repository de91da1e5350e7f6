package health

import (
	"math/bits"
	"sync/atomic"
	"time"
)

// HistogramBucketCount is the number of buckets in a Histogram.
const HistogramBucketCount = 25

// Histogram counts durations. Bucket i holds those below 2^i microseconds that no lower bucket holds, and the last
// bucket also holds all longer ones.
type Histogram struct {
	Buckets        [HistogramBucketCount]atomic.Uint64
	SumNanoseconds atomic.Uint64
}

// FindBucket returns the index of the bucket of a duration that is not negative.
func FindBucket(duration time.Duration) int {
	return min(bits.Len64(uint64(duration/time.Microsecond)), HistogramBucketCount-1)
}

// Record counts duration. Any goroutine may call it.
func (h *Histogram) Record(duration time.Duration) {
	duration = max(duration, 0)
	h.Buckets[FindBucket(duration)].Add(1)
	h.SumNanoseconds.Add(uint64(duration))
}
