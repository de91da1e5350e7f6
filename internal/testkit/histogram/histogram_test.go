package histogram

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestMergedQuantilesBoundTheExactOnes(t *testing.T) {
	for droppedBits := range maxPrecisionBits - minPrecisionBits + 1 {
		random := rand.New(rand.NewPCG(1, uint64(droppedBits)))
		var parts [3]Histogram
		var values []time.Duration
		for i := range 10_000 {
			values = append(values, time.Duration(math.Exp(random.Float64()*18))*time.Microsecond)
			parts[i%len(parts)].AddRequest(values[i], true)
		}
		slices.Sort(values)
		parts[1] = parts[1].ReducePrecision(droppedBits)
		var merged Histogram
		for i := range parts {
			merged.Merge(&parts[i])
		}
		for rank := 10; rank <= len(values); rank += 10 {
			exact, actual := values[rank-1], merged.ComputeQuantile(float64(rank)/float64(len(values)), 0)
			if actual < exact || actual > exact+exact>>(maxPrecisionBits-droppedBits) {
				t.Fatalf("%d dropped bits: rank %d is %v; the exact value is %v", droppedBits, rank, actual, exact)
			}
		}
	}
}

func TestEmptyHistogramHasZeroLatency(t *testing.T) {
	for _, quantile := range []float64{0.5, 1} {
		if latency := new(Histogram).ComputeQuantile(quantile, time.Second); latency != 0 {
			t.Errorf("quantile %v is %v, expected 0", quantile, latency)
		}
	}
}
