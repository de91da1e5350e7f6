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
	// maxDiskBytes aborts a trial. It does not include one snapshot of each replica.
	maxDiskBytes     = 12 << 30
	diskPollInterval = time.Second
)

// trial is one run of one system on a new cluster.
type trial struct {
	options   *Options
	candidate candidate
	config    load.Config
	// name is the prefix of the trial's profiles and logs.
	name string
	// localHosts has the indexes of the hosts that run on this machine.
	localHosts []int
	// cores is indexed by host, and is nil if the hosts are not pinned.
	cores   [][]int
	cluster cluster
}

// newTrial returns a trial whose hosts all run on this machine, unpinned. round starts at 0.
func newTrial(options *Options, workload Workload, system candidate, round int) trial {
	config := workload.Config
	config.Seed = options.Seed + uint64(round)
	config.Forward = config.Forward || system.UsesAnyReplica
	config.ChurnGroupCount = min(config.ChurnGroupCount, config.GroupCount)
	var hosts []int
	for index := range load.HostCount {
		hosts = append(hosts, index)
	}
	return trial{
		options: options, candidate: system, config: config, localHosts: hosts,
		name: fmt.Sprintf("%s-%s-round%d", workload.Name, system.label, round+1),
	}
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
	// machineSeconds is the CPU time of all processes on the hosts' machines.
	machineSeconds float64
}

// runTrial starts all hosts on loopback, runs the load, and checks the results.
func (t *trial) runTrial(ctx context.Context) (*measurement, error) {
	var results []host.Result
	peakDiskBytes, err := t.runWithCleanup(ctx, func(ctx context.Context) (err error) {
		if err := t.startLoopbackCluster(ctx); err != nil {
			return err
		}
		if results, err = t.runLoad(ctx, time.Now().Add(startDelay+t.config.WarmUp)); err != nil {
			return err
		}
		return t.checkResults(ctx, results)
	})
	if err != nil {
		return nil, err
	}
	merged := mergeResults(t.config, results)
	merged.peakDiskBytes = peakDiskBytes
	merged.machineSeconds = results[0].Usage.MachineSeconds
	return merged, nil
}

// runWithCleanup creates the cluster's directory, calls run while it monitors the directory's size, and then removes
// the processes and their data.
func (t *trial) runWithCleanup(ctx context.Context, run func(context.Context) error) (peakDiskBytes int64, err error) {
	if t.cluster.directory, err = os.MkdirTemp(t.options.DataDirectory, "termraft-bench-"); err != nil {
		return 0, err
	}
	t.cluster.processes = map[int]hostProcess{}
	ctx, cancel := context.WithCancelCause(ctx)
	var monitoredBytes int64
	var monitor sync.WaitGroup
	monitor.Go(func() { monitoredBytes = t.monitorDisk(ctx, cancel) })
	err = run(ctx)
	cancel(nil)
	monitor.Wait()
	t.cluster.stopProcesses()
	peakDiskBytes = max(monitoredBytes, t.cluster.measureDiskBytes())
	return peakDiskBytes, errors.Join(err, t.saveLogs(), t.cluster.removeDirectory())
}

func (t *trial) monitorDisk(ctx context.Context, cancel context.CancelCauseFunc) (peakBytes int64) {
	limitBytes := maxDiskBytes + int64(len(t.localHosts)*t.config.GroupCount)*int64(t.config.StateBytes)
	for sleepUnlessDone(ctx, diskPollInterval) == nil {
		if peakBytes = max(peakBytes, t.cluster.measureDiskBytes()); peakBytes > limitBytes {
			cancel(fmt.Errorf("the hosts' data occupies %d MiB, limit %d MiB", peakBytes>>20, limitBytes>>20))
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

// listSurvivors returns the indexes of the local hosts that the trial does not kill.
func (t *trial) listSurvivors() []int {
	return slices.DeleteFunc(slices.Clone(t.localHosts), func(index int) bool { return index == t.config.KilledHost })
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

// startLoopbackCluster returns when every group is led by its home host.
func (t *trial) startLoopbackCluster(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, t.options.StartTimeout,
		fmt.Errorf("the groups did not have their leaders within the start timeout of %v", t.options.StartTimeout))
	defer cancel()
	addresses, err := t.cluster.reserveAddresses()
	if err != nil {
		return err
	}
	err = t.openHosts(ctx, addresses)
	// Two consecutive polls must agree, because a transfer requested before the first can still be in progress.
	for stableCount := 0; err == nil && stableCount < 2; {
		time.Sleep(pollInterval)
		var displacedCount int
		displacedCount, err = t.assignLeaders(ctx)
		if stableCount++; displacedCount > 0 {
			stableCount = 0
		}
	}
	return err
}

// openHosts starts the local hosts. addresses has one element for each host of the cluster.
func (t *trial) openHosts(ctx context.Context, addresses []string) error {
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
	for _, index := range t.localHosts {
		var cores []int
		if t.cores != nil {
			cores = t.cores[index]
		}
		if err := t.cluster.startProcess(index, t.candidate.executable, environment, cores, counters); err != nil {
			return err
		}
	}
	_, err = callHosts[host.Settings, struct{}](ctx, &t.cluster, t.localHosts, "Open", func(index int) host.Settings {
		return host.Settings{
			Load: t.config, System: t.candidate.Name, Host: index, Addresses: addresses,
			Profiles: t.options.Profiles, ProfilePrefix: t.getOutputPrefix(index),
		}
	})
	return err
}

// assignLeaders requests a transfer of each locally led group to its home host. It returns the largest number of groups
// that a local host should lead and does not.
func (t *trial) assignLeaders(ctx context.Context) (displacedCount int, err error) {
	counts, err := callHosts[struct{}, int](ctx, &t.cluster, t.localHosts, "AssignLeaders", getNoArgument)
	if err != nil {
		return 0, err
	}
	return slices.Max(counts), nil
}

// runLoad runs the load on the local hosts that survive, and kills the other after a quarter of the duration. The
// warm-up ends at origin.
func (t *trial) runLoad(ctx context.Context, origin time.Time) ([]host.Result, error) {
	ctx, cancel := context.WithDeadline(ctx, origin.Add(t.config.Duration+finishTimeout))
	defer cancel()
	if victim, isLocal := t.cluster.processes[t.config.KilledHost]; isLocal {
		var killer sync.WaitGroup
		defer killer.Wait()
		killer.Go(func() {
			if sleepUnlessDone(ctx, time.Until(origin)+t.config.Duration/4) == nil {
				victim.Kill()
			}
		})
	}
	return callHosts[time.Time, host.Result](
		ctx, &t.cluster, t.listSurvivors(), "Run", func(int) time.Time { return origin })
}

func (t *trial) readDigests(ctx context.Context) ([][]load.Digest, error) {
	ctx, cancel := context.WithTimeout(ctx, finishTimeout)
	defer cancel()
	return callHosts[struct{}, []load.Digest](ctx, &t.cluster, t.listSurvivors(), "GetDigests", getNoArgument)
}

func listReports(results []host.Result) []load.Report {
	var reports []load.Report
	for _, result := range results {
		reports = append(reports, result.Report)
	}
	return reports
}

// checkResults waits until the replicas pass checkDigests, or returns its error after finishTimeout.
func (t *trial) checkResults(ctx context.Context, results []host.Result) error {
	reports := listReports(results)
	if err := checkReports(reports); err != nil || t.candidate.Kind == systems.Harness {
		return err
	}
	deadline := time.Now().Add(finishTimeout)
	for {
		digests, err := t.readDigests(ctx)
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
	merged := &measurement{config: config, hosts: results}
	for second := range results[0].Report.Seconds {
		interval := load.Interval{}
		for _, result := range results {
			interval.MergeInterval(result.Report.Seconds[second])
		}
		merged.seconds = append(merged.seconds, interval)
		merged.total.MergeInterval(interval)
	}
	for _, result := range results {
		merged.lateness.Merge(&result.Report.Lateness.Histogram)
	}
	return merged
}
