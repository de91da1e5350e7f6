//go:build linux

package driver

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"

	"github.com/lorimer-scheduling/termraft/bench/peers/internal/host"
	"github.com/lorimer-scheduling/termraft/bench/peers/internal/load"
	"github.com/lorimer-scheduling/termraft/bench/peers/internal/systems"
)

// MergeMachines checks the result files that RunMachine wrote, one for each machine, and prints each workload's table.
// A trial that failed on any machine, or fails a check, is named below its table and in the returned error.
func MergeMachines(options Options, paths []string) error {
	records, err := readMachineRecords(paths)
	if err != nil {
		return err
	}
	common := records[0].Plan
	options.RoundCount = common.RoundCount
	options.HostEnvironment = common.HostEnvironment
	var coreCounts []int
	for _, record := range records {
		coreCounts = append(coreCounts, record.CoreCount)
	}
	var failures []error
	firstIndex := 0
	for _, workload := range common.Workloads {
		trials, candidates, err := listTrials(&options, workload)
		if err != nil {
			return err
		}
		for index, next := range trials {
			system := &candidates[index%len(candidates)]
			result, err := next.mergeRecords(records, firstIndex+index)
			if err != nil {
				system.err = fmt.Errorf("%s: %w", next.name, err)
				failures = append(failures, system.err)
				continue
			}
			next.printResult(result, "")
			system.rounds = append(system.rounds, result)
		}
		firstIndex += len(trials)
		printHeading(options, workload, fmt.Sprintf("on separate machines with %v cores", coreCounts))
		printComparison(options.Tables, candidates)
	}
	return errors.Join(failures...)
}

// readMachineRecords returns the records of all machines of one run, ordered by index.
func readMachineRecords(paths []string) ([]machineRecord, error) {
	if len(paths) != load.HostCount {
		return nil, fmt.Errorf("merge has %d result files, expected %d", len(paths), load.HostCount)
	}
	records := make([]machineRecord, len(paths))
	for index, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		if err := gob.NewDecoder(bytes.NewReader(data)).Decode(&records[index]); err != nil {
			return nil, fmt.Errorf("decode result file %s: %w", path, err)
		}
		if !reflect.DeepEqual(records[index].Plan, records[0].Plan) {
			return nil, fmt.Errorf("%s and %s were written with different arguments:\n%+v\n%+v",
				paths[0], path, records[0].Plan, records[index].Plan)
		}
	}
	var ordered []machineRecord
	for machine := range load.HostCount {
		index := slices.IndexFunc(records, func(record machineRecord) bool { return record.Index == machine })
		if index < 0 {
			return nil, fmt.Errorf("no result file is from machine %d", machine)
		}
		ordered = append(ordered, records[index])
	}
	return ordered, nil
}

// mergeRecords checks and merges the machines' results of this trial, which has index trialIndex in the plan.
func (t *trial) mergeRecords(records []machineRecord, trialIndex int) (*measurement, error) {
	var results []host.Result
	var digests [][]load.Digest
	var peakDiskBytes int64
	for _, machine := range records {
		if trialIndex >= len(machine.Trials) {
			return nil, fmt.Errorf("machine %d stopped after %d trials", machine.Index, len(machine.Trials))
		}
		record := machine.Trials[trialIndex]
		if record.Error != "" {
			return nil, fmt.Errorf("machine %d: %s", machine.Index, record.Error)
		}
		results = append(results, record.Results...)
		digests = append(digests, record.Digests...)
		peakDiskBytes += record.PeakDiskBytes
	}
	reports := listReports(results)
	err := checkReports(reports)
	if err == nil && t.candidate.Kind != systems.Harness {
		err = checkDigests(reports, digests)
	}
	if err != nil {
		return nil, err
	}
	merged := mergeResults(t.config, results)
	merged.peakDiskBytes = peakDiskBytes
	for _, result := range results {
		merged.machineSeconds += result.Usage.MachineSeconds
	}
	return merged, nil
}
