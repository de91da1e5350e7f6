//go:build linux

package driver

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft/bench/peers/internal/host"
	"github.com/lorimer-scheduling/termraft/bench/peers/internal/load"
	"github.com/lorimer-scheduling/termraft/bench/peers/internal/systems"
)

const (
	// startDelay lets the start command reach all hosts before the warm-up begins.
	startDelay = 50 * time.Millisecond
	// finishTimeout bounds the wait for the hosts' reports after the load, and then for equal replicas.
	finishTimeout = 20 * time.Second
	pollInterval  = 100 * time.Millisecond
	// maxDiskBytes aborts a trial. It leaves room below 15 GiB for what is written during one diskPollInterval.
	maxDiskBytes     = 12 << 30
	diskPollInterval = time.Second
)

// trial is one run of one system on a new cluster.
type trial struct {
	options   *Options
	candidate candidate
	config    load.Config
	// name is the prefix of the trial's profiles and logs.
	name    string
	cores   []int
	cluster cluster
}

// measurement is the merged result of a trial's hosts, except a killed one.
type measurement struct {
	config   load.Config
	hosts    []host.Result
	seconds  []load.Interval
	total    load.Interval
	lateness load.Histogram
	// searchRate is the result of the search for the highest rate, if the workload has one.
	searchRate    float64
	peakDiskBytes int64
}

// runTrial starts the cluster, runs the load, checks the results, and removes the processes and their data.
func (t *trial) runTrial(ctx context.Context) (result *measurement, err error) {
	if t.cluster.directory, err = os.MkdirTemp(t.options.DataDirectory, "termraft-bench-"); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	var peakDiskBytes int64
	var monitor sync.WaitGroup
	monitor.Go(func() { peakDiskBytes = t.monitorDisk(ctx, cancel) })
	defer func() {
		cancel(nil)
		monitor.Wait()
		t.cluster.stopProcesses()
		if result != nil {
			result.peakDiskBytes = max(peakDiskBytes, t.cluster.measureDiskBytes())
		}
		err = errors.Join(err, t.saveLogs(), t.cluster.removeDirectory())
	}()
	if err := t.startHosts(ctx); err != nil {
		return nil, err
	}
	results, err := t.runLoad(ctx)
	if err != nil {
		return nil, err
	}
	if err := t.checkResults(ctx, results); err != nil {
		return nil, err
	}
	return mergeResults(t.config, results), nil
}

func (t *trial) monitorDisk(ctx context.Context, cancel context.CancelCauseFunc) (peakBytes int64) {
	for sleepUnlessDone(ctx, diskPollInterval) == nil {
		if peakBytes = max(peakBytes, t.cluster.measureDiskBytes()); peakBytes > maxDiskBytes {
			cancel(fmt.Errorf("the hosts' data occupies %d MiB, limit %d MiB", peakBytes>>20, maxDiskBytes>>20))
		}
	}
	return peakBytes
}

func sleepUnlessDone(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// listHosts returns the indexes of all hosts but excludedHost.
func listHosts(excludedHost int) []int {
	var hosts []int
	for index := range load.HostCount {
		if index != excludedHost {
			hosts = append(hosts, index)
		}
	}
	return hosts
}

func (t *trial) getOutputPrefix(index int) string {
	return filepath.Join(t.options.OutputDirectory, fmt.Sprintf("%s-host%d.", t.name, index))
}

func (t *trial) saveLogs() error {
	if t.options.OutputDirectory == "" {
		return nil
	}
	for index := range t.cluster.processes {
		data, err := os.ReadFile(t.cluster.getLogPath(index))
		if err == nil && len(data) > 0 {
			err = os.WriteFile(t.getOutputPrefix(index)+"log", data, 0o600)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// startHosts returns when every group is led by its home host.
func (t *trial) startHosts(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, t.options.StartTimeout,
		fmt.Errorf("the groups did not have their leaders within the start timeout of %v", t.options.StartTimeout))
	defer cancel()
	addresses, err := allocateAddresses()
	if err != nil {
		return err
	}
	if prepare := t.candidate.Prepare; prepare != nil {
		if err := prepare(t.cluster.directory, t.config); err != nil {
			return err
		}
	}
	counters, err := load.CreateSharedCounters(t.config.GroupCount)
	if err != nil {
		return err
	}
	defer func() { _ = counters.Close() }()
	environment := getHostEnvironment(strings.Fields(t.options.HostEnvironment))
	for index := range load.HostCount {
		coreCount := len(t.cores) / load.HostCount
		cores := t.cores[index*coreCount:][:coreCount]
		if err := t.cluster.startProcess(t.candidate.executable, environment, cores, counters); err != nil {
			return err
		}
	}
	hosts := listHosts(load.NoHost)
	_, err = callHosts[host.Settings, struct{}](ctx, &t.cluster, hosts, "Open", func(index int) host.Settings {
		return host.Settings{
			Load: t.config, System: t.candidate.Name, Host: index, Addresses: addresses,
			Profiles: t.options.Profiles, ProfilePrefix: t.getOutputPrefix(index),
		}
	})
	// Two consecutive polls must agree, because a transfer requested before the first can still be in progress.
	for stableCount := 0; err == nil && stableCount < 2; {
		time.Sleep(pollInterval)
		var displacedCounts []int
		displacedCounts, err = callHosts[struct{}, int](ctx, &t.cluster, hosts, "AssignLeaders", getNoArgument)
		if stableCount++; err == nil && slices.Max(displacedCounts) > 0 {
			stableCount = 0
		}
	}
	return err
}

// runLoad runs the load on the hosts that survive, and kills the other after a quarter of the duration.
func (t *trial) runLoad(ctx context.Context) ([]host.Result, error) {
	origin := time.Now().Add(startDelay + t.config.WarmUp)
	ctx, cancel := context.WithDeadline(ctx, origin.Add(t.config.Duration+finishTimeout))
	defer cancel()
	if t.config.KilledHost != load.NoHost {
		process := t.cluster.processes[t.config.KilledHost].command.Process
		// Kill fails only if the process has already ended.
		defer time.AfterFunc(time.Until(origin)+t.config.Duration/4, func() { _ = process.Kill() }).Stop()
	}
	return callHosts[time.Time, host.Result](
		ctx, &t.cluster, listHosts(t.config.KilledHost), "Run", func(int) time.Time { return origin })
}

// checkResults waits until the replicas pass checkDigests, or returns its error after finishTimeout.
func (t *trial) checkResults(ctx context.Context, results []host.Result) error {
	var reports []load.Report
	for _, result := range results {
		reports = append(reports, result.Report)
	}
	if err := checkReports(reports); err != nil || t.candidate.Kind == systems.Harness {
		return err
	}
	deadline := time.Now().Add(finishTimeout)
	ctx, cancel := context.WithDeadline(ctx, deadline.Add(finishTimeout))
	defer cancel()
	for {
		digests, err := callHosts[struct{}, []load.Digest](
			ctx, &t.cluster, listHosts(t.config.KilledHost), "GetDigests", getNoArgument)
		if err != nil {
			return err
		}
		if err := checkDigests(reports, digests); err == nil || time.Now().After(deadline) {
			return err
		}
		time.Sleep(pollInterval)
	}
}

func mergeResults(config load.Config, results []host.Result) *measurement {
	merged := &measurement{config: config, hosts: results, total: load.NewInterval(), lateness: load.NewHistogram()}
	for second := range results[0].Report.Seconds {
		interval := load.NewInterval()
		for _, result := range results {
			interval.MergeInterval(result.Report.Seconds[second])
		}
		merged.seconds = append(merged.seconds, interval)
		merged.total.MergeInterval(interval)
	}
	for _, result := range results {
		merged.lateness.MergeHistogram(result.Report.Lateness)
	}
	return merged
}
