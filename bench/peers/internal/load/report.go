//go:build linux

package load

import (
	"math"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// neverMicroseconds is the latency recorded for a request that did not complete.
const neverMicroseconds = int64(10 * time.Minute / time.Microsecond)

// Histogram counts durations with a resolution of 1 µs or 1%, whichever is larger.
type Histogram struct{ counts *hdrhistogram.Histogram }

// NewHistogram returns an empty histogram.
func NewHistogram() Histogram { return Histogram{hdrhistogram.New(1, neverMicroseconds, 2)} }

func (h Histogram) recordMicroseconds(value, count int64) {
	// The only error is a value out of range, which clamping excludes.
	_ = h.counts.RecordValues(min(max(value, 0), neverMicroseconds), count)
}

// RecordDuration adds one sample.
func (h Histogram) RecordDuration(duration time.Duration) {
	h.recordMicroseconds(duration.Microseconds(), 1)
}

// MergeHistogram adds the samples of other.
func (h Histogram) MergeHistogram(other Histogram) { h.counts.Merge(other.counts) }

// GetPercentile returns the percentile in milliseconds: +Inf if that request never completed, NaN without samples.
func (h Histogram) GetPercentile(percentile float64) float64 {
	if h.counts.TotalCount() == 0 {
		return math.NaN()
	}
	value := h.counts.ValueAtQuantile(percentile)
	if value >= neverMicroseconds {
		return math.Inf(1)
	}
	return float64(value) / 1000
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (h Histogram) MarshalBinary() ([]byte, error) {
	return h.counts.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (h *Histogram) UnmarshalBinary(data []byte) (err error) {
	h.counts, err = hdrhistogram.Decode(data)
	return err
}

// Series describes the requests of one kind whose intended time is in one interval.
type Series struct {
	Offered   int64
	Completed int64
	// Latency has one sample for each offered request; those that never completed are the slowest.
	Latency Histogram
}

func (s *Series) mergeSeries(other Series) {
	s.Offered += other.Offered
	s.Completed += other.Completed
	s.Latency.MergeHistogram(other.Latency)
}

// Interval describes one second of a run, or the union of several.
type Interval struct {
	Writes Series
	Reads  Series
	// Acknowledged counts the proposals that were acknowledged during the interval, whatever their intended time.
	Acknowledged int64
	// Refused counts failed attempts that cannot commit; Uncertain counts those that may.
	Refused   int64
	Uncertain int64
	// LongestGap is the longest commit gap that ended in the interval.
	LongestGap time.Duration
}

// NewInterval returns an interval without requests.
func NewInterval() Interval {
	return Interval{Writes: Series{Latency: NewHistogram()}, Reads: Series{Latency: NewHistogram()}}
}

// MergeInterval adds other to the interval.
func (i *Interval) MergeInterval(other Interval) {
	i.Writes.mergeSeries(other.Writes)
	i.Reads.mergeSeries(other.Reads)
	i.Acknowledged += other.Acknowledged
	i.Refused += other.Refused
	i.Uncertain += other.Uncertain
	i.LongestGap = max(i.LongestGap, other.LongestGap)
}

func (i *Interval) getSeries(request Request) *Series {
	if request.IsRead {
		return &i.Reads
	}
	return &i.Writes
}

// GroupTotals is what one host submitted to one group, including the warm-up.
type GroupTotals struct {
	// Acknowledged counts the acknowledged proposals, and IDSum is their contribution to Digest.IDSum.
	Acknowledged uint64
	IDSum        uint64
	// Attempts counts the attempts that were not refused, and thus bounds the number of applied proposals.
	Attempts uint64
}

// Report is one host's record of a run.
type Report struct {
	// Seconds has one element for each second after the warm-up.
	Seconds []Interval
	Groups  []GroupTotals
	// Lateness is the time from a request's intended time to its first submission, sampled.
	Lateness Histogram
	// UnappliedCount counts proposals that were acknowledged before this host applied them.
	UnappliedCount int64
	// StaleReadCount counts reads that missed a proposal acknowledged before they began.
	StaleReadCount int64
	// FirstError is the error of the first failed attempt.
	FirstError string
}
