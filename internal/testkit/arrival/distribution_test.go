package arrival

import "testing"

func TestFindIndexFollowsTheWeightsAndSkipsZeros(t *testing.T) {
	distribution := NewDistribution([]float64{0, 1, 0, 3, 0})
	for fraction, expected := range map[float64]int{0: 1, 0.249: 1, 0.25: 3, 1: 3} {
		if index := distribution.FindIndex(fraction); index != expected {
			t.Errorf("FindIndex(%v) is %d, expected %d", fraction, index, expected)
		}
	}
}
