//go:build !race

package scale_test

var defaultHostCounts = []int{300, 1000}
