//go:build linux

package load

import (
	"math"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/histogram"
)

// Histogram counts durations, and reports them in the unit of the result tables. The zero value is empty.
type Histogram struct{ histogram.Histogram }

// RecordDuration adds one sample.
func (h *Histogram) RecordDuration(duration time.Duration) { h.AddRequest(duration, true) }

// GetPercentile returns the percentile in milliseconds: +Inf if that request never completed, NaN without samples.
func (h *Histogram) GetPercentile(percentile float64) float64 {
	if h.CountSuccesses()+h.Failures == 0 {
		return math.NaN()
	}
	value := h.ComputeQuantile(percentile/100, math.MaxInt64)
	if value == math.MaxInt64 {
		return math.Inf(1)
	}
	return float64(value.Microseconds()) / 1000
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
	s.Latency.Merge(&other.Latency.Histogram)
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
