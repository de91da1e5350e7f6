package scenario

import (
	"cmp"
	"slices"
)

// DivideWeights divides the indexes of weights into partCount sorted parts whose lengths differ by at most 1. In the
// order of descending weight, each index goes to the lightest part that is not full.
func DivideWeights(weights []float64, partCount int) [][]int {
	indexes := selectIndexes(len(weights), func(int) bool { return true })
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(weights[b], weights[a]) })
	parts, sums := make([][]int, partCount), make([]float64, partCount)
	for _, index := range indexes {
		lightest := -1
		for part := range parts {
			if len(parts[part]) < (len(weights)+part)/partCount && (lightest < 0 || sums[part] < sums[lightest]) {
				lightest = part
			}
		}
		parts[lightest], sums[lightest] = append(parts[lightest], index), sums[lightest]+weights[index]
	}
	for _, part := range parts {
		slices.Sort(part)
	}
	return parts
}

// assignDrivers returns the machine of each group, such that machines have equal loads at the peaks of all classes.
func (s *Scenario) assignDrivers(machines []int) []int {
	rates := make([]float64, s.Groups)
	for _, class := range s.ListLoadClasses() {
		load := s.SelectLoad(class)
		peakRate := load.GetPeakRate()
		for group, weight := range load.WeighGroupsAtPeak() {
			rates[group] += weight * peakRate
		}
	}
	drivers := make([]int, s.Groups)
	for part, groups := range DivideWeights(rates, len(machines)) {
		for _, group := range groups {
			drivers[group] = machines[part]
		}
	}
	return drivers
}
