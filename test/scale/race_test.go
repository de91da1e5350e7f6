//go:build race

package scale_test

// The race detector multiplies the time and the memory of each host.
var comparedHostCounts = []int{300}

const hasRaceDetector = true
