package termraft

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/health"
)

// HistogramBucketCount is the number of buckets in a [Histogram].
const HistogramBucketCount = 24

// This fails to compile unless the loop has exactly one more bucket, which has no upper bound.
var _ [health.HistogramBucketCount - 1]HistogramBucket = Histogram{}.Buckets

// Histogram is a distribution of durations.
type Histogram struct {
	Count uint64
	Sum   time.Duration
	// Buckets has bounds that double from one microsecond. Longer durations than the last appear only in Count and Sum.
	Buckets [HistogramBucketCount]HistogramBucket
}

// HistogramBucket counts all durations below UpperBound, including those of lower buckets.
type HistogramBucket struct {
	UpperBound      time.Duration
	CumulativeCount uint64
}

func readHistogram(source *health.Histogram) Histogram {
	histogram := Histogram{Sum: time.Duration(source.SumNanoseconds.Load())}
	for i := range source.Buckets {
		histogram.Count += source.Buckets[i].Load()
		if i < len(histogram.Buckets) {
			histogram.Buckets[i] = HistogramBucket{UpperBound: time.Microsecond << i, CumulativeCount: histogram.Count}
		}
	}
	return histogram
}
