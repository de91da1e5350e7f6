//go:build linux

package driver

import (
	"fmt"
	"math"
	"time"
)

const (
	// maxSearchP99 is in milliseconds.
	maxSearchP99   = 20
	overloadFactor = 4
	minRate        = 200
	maxRate        = 100_000_000
	// searchWarmUp and searchDuration are the default length of a search's trials.
	searchWarmUp   = 500 * time.Millisecond
	searchDuration = 2 * time.Second
	// searchStep is the factor between rates until one has passed and one has failed.
	searchStep = 1.5
	// searchPrecision is the ratio of the lowest failing rate to the highest passing rate that ends a search.
	searchPrecision = 1.11
)

// searchHighestRate returns the measurement at the highest rate with a p99 of at most maxSearchP99, to within
// searchPrecision. It brackets that rate from startRate, and then bisects.
func searchHighestRate(startRate float64, measure func(rate float64) (*measurement, error)) (*measurement, error) {
	var best *measurement
	passingRate, failingRate := 0.0, math.Inf(1)
	rate := max(startRate, minRate)
	for rate >= minRate && rate <= maxRate && failingRate > passingRate*searchPrecision {
		result, err := measure(rate)
		if err != nil {
			return nil, err
		}
		if result.meetsLatencyLimit() {
			best, passingRate = result, rate
		} else {
			failingRate = rate
		}
		switch {
		case best == nil:
			rate = math.Floor(rate / searchStep)
		case math.IsInf(failingRate, 1):
			rate = math.Ceil(rate * searchStep)
		default:
			rate = math.Sqrt(passingRate * failingRate)
		}
	}
	if best == nil {
		return nil, fmt.Errorf("p99 exceeds %d ms at every rate down to %.0f/s", maxSearchP99, failingRate)
	}
	best.searchRate = passingRate
	return best, nil
}

// confirmRate returns the first measurement with a p99 of at most maxSearchP99. It starts at startRate, and divides the
// rate by searchPrecision after each failure, so no rate is tried twice.
func confirmRate(startRate float64, measure func(rate float64) (*measurement, error)) (*measurement, error) {
	for rate := startRate; rate >= minRate; rate = math.Floor(rate / searchPrecision) {
		result, err := measure(rate)
		if err != nil {
			return nil, err
		}
		if result.meetsLatencyLimit() {
			result.searchRate = rate
			return result, nil
		}
	}
	return nil, fmt.Errorf("no rate from %.0f/s down to %d/s has a p99 within %d ms", startRate, minRate, maxSearchP99)
}

func (m *measurement) meetsLatencyLimit() bool {
	return m.total.Writes.Latency.GetPercentile(99) <= maxSearchP99
}
