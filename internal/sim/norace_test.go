//go:build !race

package sim

const (
	seedsPerCore          = 300
	maxScriptSeeds        = 1000
	defaultFleetHostCount = 1000
)
