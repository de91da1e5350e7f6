//go:build linux

package driver

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/bench/peers/internal/load"
)

func TestSearchFindsCapacityFromEitherSide(t *testing.T) {
	for _, capacity := range []float64{0, 3000, 100_000, 1_234_567} {
		result, err := searchHighestRate(100_000, func(rate float64) (*measurement, error) {
			latency := time.Millisecond
			if rate > capacity {
				latency = time.Second
			}
			result := &measurement{total: load.NewInterval()}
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
