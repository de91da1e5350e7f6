//go:build linux

package driver

import (
	"testing"
	"time"
)

func TestSearchFindsCapacityFromEitherSide(t *testing.T) {
	for _, capacity := range []float64{0, 3000, 100_000, 1_234_567} {
		result, err := searchHighestRate(100_000, func(rate float64) (*measurement, error) {
			latency := time.Millisecond
			if rate > capacity {
				latency = time.Second
			}
			result := &measurement{}
			result.total.Writes.Latency.RecordDuration(latency)
			return result, nil
		})
		if (err != nil) != (capacity == 0) {
			t.Fatalf("capacity %v: error is %v", capacity, err)
		}
		if err == nil && (result.searchRate > capacity || result.searchRate*searchPrecision < capacity) {
			t.Errorf("capacity %v: the search returned %v", capacity, result.searchRate)
		}
	}
}

func TestConfirmationLowersRateUntilTrialPasses(t *testing.T) {
	for limit, expected := range map[float64]float64{5000: 1000, 1000: 1000, 999: 900, 850: 810, minRate - 1: 0} {
		result, err := confirmRate(1000, func(rate float64) (*measurement, error) {
			result := &measurement{}
			latency := time.Millisecond
			if rate > limit {
				latency = time.Second
			}
			result.total.Writes.Latency.RecordDuration(latency)
			return result, nil
		})
		var confirmed float64
		if err == nil {
			confirmed = result.searchRate
		}
		if confirmed != expected {
			t.Errorf("limit %v: confirmed rate is %v (error %v), expected %v", limit, confirmed, err, expected)
		}
	}
}
