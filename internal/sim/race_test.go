//go:build race

package sim

// The simulator has one goroutine, so the race detector can find only state that concurrent seeds share. The random seeds
// show that. The scripts would take 40 minutes of CPU time, and run only without it.
const (
	checksSeedCoverage    = false // too few seeds reach every rare path
	seedsPerCore          = 10
	maxScriptSeeds        = 0
	defaultFleetHostCount = 100
)
