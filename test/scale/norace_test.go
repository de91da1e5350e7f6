//go:build !race

package scale_test

var comparedHostCounts = []int{300, 1000}

const hasRaceDetector = false
