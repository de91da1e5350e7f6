// Package arrival selects the targets of generated requests, and waits for their arrival times.
package arrival

import "math"

// guideSlotsPerIndex sizes Distribution.guide so that a draw rarely examines a second index.
const guideSlotsPerIndex = 8

// Distribution is a discrete distribution that selects an index in constant expected time.
type Distribution struct {
	// TotalWeight is the sum of the weights.
	TotalWeight float64
	// cumulativeWeights ends with the last positive weight.
	cumulativeWeights []float64
	// guide[i] is the first index whose cumulative weight exceeds i/(len(guide)-1) of TotalWeight.
	guide []int32
}

// NewDistribution returns the distribution in which the probability of index i is proportional to weights[i].
func NewDistribution(weights []float64) Distribution {
	var d Distribution
	for len(weights) > 0 && weights[len(weights)-1] == 0 {
		weights = weights[:len(weights)-1]
	}
	for _, weight := range weights {
		d.TotalWeight += weight
		d.cumulativeWeights = append(d.cumulativeWeights, d.TotalWeight)
	}
	d.guide = make([]int32, len(weights)*guideSlotsPerIndex+1)
	for slot := 1; slot < len(d.guide); slot++ {
		d.guide[slot] = d.searchFrom(d.guide[slot-1], float64(slot)/float64(len(d.guide)-1))
	}
	return d
}

// FindIndex returns the index at fraction, from 0 to 1, of TotalWeight, which must be positive.
func (d *Distribution) FindIndex(fraction float64) int {
	return int(d.searchFrom(d.guide[int(fraction*float64(len(d.guide)-1))], fraction))
}

func (d *Distribution) searchFrom(index int32, fraction float64) int32 {
	for int(index) < len(d.cumulativeWeights)-1 && d.cumulativeWeights[index] <= fraction*d.TotalWeight {
		index++
	}
	return index
}

// ComputeZipfShares returns the share of each of count ranks, in descending order. The shares sum to 1.
func ComputeZipfShares(count int, exponent float64) []float64 {
	shares := make([]float64, count)
	var total float64
	for rank := range shares {
		shares[rank] = math.Pow(float64(rank+1), -exponent)
		total += shares[rank]
	}
	for rank := range shares {
		shares[rank] /= total
	}
	return shares
}
