//go:build !race

package sim

const (
	checksSeedCoverage    = true
	seedsPerCore          = 600
	maxScriptSeeds        = 1000
	defaultFleetHostCount = 1000
)
