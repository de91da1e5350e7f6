//go:build !race

package sim

const (
	seedsPerCore          = 600
	maxScriptSeeds        = 1000
	defaultFleetHostCount = 1000
)
