package load

import (
	"math/bits"
	"time"
)

// subBucketBits gives each power of two 16 buckets, so a percentile is at most 6.25% too high.
const subBucketBits = 4

// Histogram counts durations in logarithmic buckets. The zero value is empty; it is not safe for concurrent use.
type Histogram struct {
	counts [64 << subBucketBits]int64
	// Count is the number of recorded durations, and Max the longest.
	Count int64
	Max   time.Duration
}

// RecordDuration adds a duration, which must not be negative.
func (h *Histogram) RecordDuration(duration time.Duration) {
	shift := max(bits.Len64(uint64(duration))-subBucketBits-1, 0)
	h.counts[shift<<subBucketBits+int(duration>>shift)]++
	h.Count++
	h.Max = max(h.Max, duration)
}

// GetPercentile returns an upper bound of the given percentile, from 0 to 100.
func (h *Histogram) GetPercentile(percentile float64) time.Duration {
	remaining := float64(h.Count) * percentile / 100
	for bucket, count := range h.counts {
		if remaining -= float64(count); count > 0 && remaining <= 0 {
			shift := max(bucket>>subBucketBits-1, 0)
			return min(time.Duration(bucket-shift<<subBucketBits+1)<<shift-1, h.Max)
		}
	}
	return h.Max
}
