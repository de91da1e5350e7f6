//go:build linux

package driver

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"time"

	"github.com/lorimer-scheduling/termraft/bench/peers/internal/host"
	"github.com/lorimer-scheduling/termraft/bench/peers/internal/load"
)

// MachineOptions select one machine's share of a run on separate machines.
type MachineOptions struct {
	Schedule
	// Index is this machine's index in Machines, and the index of its host.
	Index int
}

// machineRecord is the content of one machine's result file.
type machineRecord struct {
	Plan      plan
	Index     int
	CoreCount int
	// Trials has one element for each trial that has ended, in the plan's order.
	Trials []trialRecord
}

// trialRecord is one machine's result of one trial.
type trialRecord struct {
	// Results and Digests have one element, or none if the trial killed the machine's host.
	Results       []host.Result
	Digests       [][]load.Digest
	PeakDiskBytes int64
	Error         string
}

// RunMachine runs one host of each trial of the workloads, at times that follow from the arguments alone, and writes
// the result file for MergeMachines. A trial that fails is recorded as failed, and the later ones still run.
func RunMachine(ctx context.Context, options Options, machine MachineOptions, workloads []Workload) error {
	trials, err := machine.prepareTrials(&options, workloads)
	if err != nil {
		return err
	}
	machine.StartTime = machine.StartTime.UTC() // The plans of machines in different time zones must be equal.
	record := machineRecord{
		Plan:      plan{machine.Schedule, workloads, options.RoundCount, options.Seed, options.HostEnvironment},
		Index:     machine.Index,
		CoreCount: runtime.NumCPU(),
	}
	var failures []error
	start := machine.StartTime
	for index, next := range trials {
		options.Progress.Printf("%s: trial %d of %d, at %s",
			next.name, index+1, len(trials), start.Format(time.RFC3339))
		if err := sleepUnlessDone(ctx, time.Until(start)); err != nil {
			return errors.Join(append(failures, err)...)
		}
		result, err := machine.runScheduledTrial(ctx, &next, start, machine.BasePort+index)
		if err != nil {
			result.Error = err.Error()
			failures = append(failures, fmt.Errorf("%s: %w", next.name, err))
			options.Progress.Printf("%s: %s", next.name, summarizeError(err))
		}
		record.Trials = append(record.Trials, result)
		if err := record.writeFile(options.OutputDirectory); err != nil {
			return err
		}
		start = machine.getEndTime(start, next.config)
	}
	return errors.Join(failures...)
}

// prepareTrials validates all arguments, and returns the trials with this machine's host as the only local one.
func (m MachineOptions) prepareTrials(options *Options, workloads []Workload) ([]trial, error) {
	var trials []trial
	for _, workload := range workloads {
		workloadTrials, _, err := listTrials(options, workload)
		if err != nil {
			return nil, err
		}
		trials = append(trials, workloadTrials...)
	}
	if err := m.validateSchedule(len(trials)); err != nil {
		return nil, err
	}
	if m.Index < 0 || m.Index >= load.HostCount {
		return nil, fmt.Errorf("index is %d, expected from 0 to %d", m.Index, load.HostCount-1)
	}
	if options.OutputDirectory == "" {
		return nil, errors.New("output is required: it receives the result file")
	}
	for index := range trials {
		trials[index].localHosts = []int{m.Index}
	}
	return trials, options.prepareOptions()
}

func (m MachineOptions) getEndTime(start time.Time, config load.Config) time.Time {
	return start.Add(m.SetupTime + config.WarmUp + config.Duration + m.DrainTime)
}

func (m MachineOptions) runScheduledTrial(
	ctx context.Context, t *trial, start time.Time, port int,
) (trialRecord, error) {
	var record trialRecord
	peakDiskBytes, err := t.runWithCleanup(ctx, func(ctx context.Context) (err error) {
		loadStart := start.Add(m.SetupTime)
		if err := m.startHost(ctx, t, port, loadStart); err != nil {
			return err
		}
		if record.Results, err = t.runLoad(ctx, loadStart.Add(t.config.WarmUp)); err != nil {
			return err
		}
		if err := sleepUnlessDone(ctx, time.Until(m.getEndTime(start, t.config))); err != nil {
			return err
		}
		record.Digests, err = t.readDigests(ctx)
		return err
	})
	record.PeakDiskBytes = peakDiskBytes
	return record, err
}

// startHost starts this machine's host, and returns an error unless it leads its groups shortly before deadline. It
// polls until then, because it may yet win the election of a group whose home is another host.
func (m MachineOptions) startHost(ctx context.Context, t *trial, port int, deadline time.Time) error {
	timeoutErr := fmt.Errorf("host %d did not lead its groups within the setup-time of %v", m.Index, m.SetupTime)
	ctx, cancel := context.WithDeadlineCause(ctx, deadline.Add(t.config.WarmUp), timeoutErr)
	defer cancel()
	var addresses []string
	for _, machine := range m.Machines {
		addresses = append(addresses, net.JoinHostPort(machine, strconv.Itoa(port)))
	}
	if err := t.openHosts(ctx, addresses); err != nil {
		return err
	}
	isReady := false
	for time.Until(deadline) > pollInterval+startDelay {
		displacedCount, err := t.assignLeaders(ctx)
		if err != nil {
			return err
		}
		isReady = displacedCount == 0
		time.Sleep(pollInterval)
	}
	if !isReady {
		return timeoutErr
	}
	return nil
}

func (r machineRecord) writeFile(directory string) error {
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(r); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, fmt.Sprintf("machine%d.result", r.Index)), encoded.Bytes(), 0o600)
}
