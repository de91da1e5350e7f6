//go:build linux

package driver

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/bench/peers/internal/load"
)

// Schedule says where and when the trials of a run on separate machines take place.
type Schedule struct {
	// Machines has the name or IP address of each host's machine.
	Machines  []string
	StartTime time.Time
	// BasePort is the first trial's port. Each trial has its own, so that a late host cannot join the next trial.
	BasePort int
	// SetupTime precedes each trial's warm-up. DrainTime follows its load, and ends when the digests are read.
	SetupTime time.Duration
	DrainTime time.Duration
}

// plan is everything on which the machines of a run must agree. Each derives the same trials and times from it, so they
// exchange no control messages.
type plan struct {
	Schedule        Schedule
	Workloads       []Workload
	RoundCount      int
	Seed            uint64
	HostEnvironment string
}

// listTrials returns the trials of one workload in the order in which they run, and the workload's systems.
func listTrials(options *Options, workload Workload) ([]trial, []candidate, error) {
	candidates, err := workload.prepareCandidates()
	if err != nil {
		return nil, nil, err
	}
	if workload.procedure != runOnce {
		return nil, nil, fmt.Errorf("workload %s requires one machine: each rate depends on the last result",
			workload.Name)
	}
	if workload.Config.ReadsPerWrite > 0 {
		return nil, nil, fmt.Errorf("workload %s requires one machine: its check uses shared memory", workload.Name)
	}
	for _, system := range candidates {
		if system.Name == "termraft-tls" {
			return nil, nil, fmt.Errorf("system %s requires one machine: its hosts share certificates", system.Name)
		}
		if system.err != nil {
			return nil, nil, fmt.Errorf("workload %s: %w", workload.Name, system.err)
		}
	}
	var trials []trial
	for round := range options.RoundCount {
		for _, system := range candidates {
			trials = append(trials, newTrial(options, workload, system, round))
		}
	}
	return trials, candidates, nil
}

func (s Schedule) validateSchedule(trialCount int) error {
	distinctCount := len(slices.Compact(slices.Sorted(slices.Values(s.Machines))))
	maxBasePort := math.MaxUint16 + 1 - trialCount
	switch {
	case len(s.Machines) != load.HostCount || distinctCount != load.HostCount || slices.Contains(s.Machines, ""):
		return fmt.Errorf("machines is %q, expected %d distinct addresses", s.Machines, load.HostCount)
	case s.BasePort < 1 || s.BasePort > maxBasePort:
		return fmt.Errorf("base-port is %d, expected from 1 to %d", s.BasePort, maxBasePort)
	case s.SetupTime <= 0:
		return fmt.Errorf("setup-time is %v, expected a positive value", s.SetupTime)
	case s.DrainTime <= load.DrainTimeout: // a late host still proposes until then, so the digests would differ
		return fmt.Errorf("drain-time is %v, expected more than %v", s.DrainTime, load.DrainTimeout)
	case s.StartTime.IsZero():
		return errors.New("start-at is required")
	case time.Since(s.StartTime) >= s.SetupTime:
		return fmt.Errorf("start-at is %s, expected a time in the future", s.StartTime.Format(time.RFC3339))
	}
	return nil
}
