//go:build linux

package driver

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/lorimer-scheduling/termraft/bench/peers/internal/load"
	"github.com/lorimer-scheduling/termraft/bench/peers/internal/systems"
)

// procedure is the sequence of trials that makes one round of one system.
type procedure uint8

const (
	// runOnce is one trial.
	runOnce procedure = iota
	// searchRate searches for the highest rate whose p99 is at most maxSearchP99.
	searchRate
	// exceedRate is searchRate, followed by a trial at overloadFactor times the result, without retries.
	exceedRate
	// sustainRate is searchRate in the first round only, followed by long trials at decreasing rates until one passes.
	sustainRate
)

// steadyWarmUp lasts until termraft's log reuses its files at the default rate. Until then, each block is also written
// with zeros, and needs a new page of memory.
const steadyWarmUp = 20 * time.Second

// Workload is a named load, with the systems that run it by default.
type Workload struct {
	Name        string
	Description string
	Systems     []string
	// Config.Rate is, for a search, the first rate; 0 selects the system's own.
	Config    load.Config
	procedure procedure
}

// ListWorkloads returns all workloads.
func ListWorkloads() []Workload {
	all := []string{"termraft", "etcd", "dragonboat", "hashicorp", "floor"}
	// hashicorp/raft, with its own files and connections for each group, is not run with 3,000 groups by default.
	scalable := []string{"termraft", "etcd", "dragonboat", "floor"}
	forwarding := []string{"termraft", "etcd", "dragonboat"}
	define := func(name, description string, names []string, steps procedure, modify func(*load.Config)) Workload {
		config := load.Config{
			GroupCount: 300, PayloadBytes: 128, Rate: 60_000, ZipfExponent: 0.99, KilledHost: load.NoHost,
			MinimumSleep: 100 * time.Microsecond, WarmUp: steadyWarmUp, Duration: 5 * time.Second,
		}
		if steps == searchRate {
			config.Rate, config.WarmUp, config.Duration = 0, searchWarmUp, searchDuration
		}
		if modify != nil {
			modify(&config)
		}
		return Workload{Name: name, Description: description, Systems: names, Config: config, procedure: steps}
	}
	return []Workload{
		define("calm", "open loop without faults", all, runOnce, nil),
		define("max-rate", "highest rate with p99 at most 20 ms", all, searchRate, nil),
		define("sustained-rate", "highest rate with p99 at most 20 ms in long trials; the worst round counts",
			[]string{"termraft", "termraft-blocking-any", "etcd", "etcd-any", "dragonboat"}, sustainRate,
			func(c *load.Config) {
				c.Rate = 0
				c.Duration = 30 * time.Second
			}),
		define("tenfold", "ten times the groups and the rate", scalable, runOnce,
			func(c *load.Config) { c.GroupCount, c.Rate = 3000, 600_000 }),
		define("heap", "beside an application heap of 1 GiB of pointers, with a forced collection", []string{"termraft"}, runOnce,
			func(c *load.Config) {
				c.Rate = 400_000
				c.HeapBytes = 1 << 30
				c.ForcesCollection = true
				c.Duration = time.Minute
			}),
		define("large-entries", "beside one entry of 8 MiB per second, in another group", []string{"termraft"}, runOnce,
			func(c *load.Config) {
				c.LargePayloadBytes = 8 << 20
				c.Duration = 15 * time.Second
			}),
		define("large-state", "with snapshots of 10 MiB for each group", []string{"termraft"}, runOnce,
			func(c *load.Config) {
				c.StateBytes = 10 << 20
				c.Duration = 15 * time.Second
			}),
		define("one-group", "closed loop on one group", all, runOnce,
			func(c *load.Config) { c.GroupCount, c.Rate, c.Window, c.WarmUp = 1, 0, 65536, time.Second }),
		define("one-leader", "closed loop on a host that leads every group", []string{"termraft-blocking", "etcd"}, runOnce,
			func(c *load.Config) { c.HasOneLeader, c.Rate, c.Window, c.WarmUp = true, 0, 4096, time.Second }),
		define("idle-300", "no requests", all, runOnce, func(c *load.Config) { c.Rate, c.WarmUp = 0, time.Second }),
		define("idle-3000", "no requests, ten times the groups", scalable, runOnce,
			func(c *load.Config) { c.GroupCount, c.Rate, c.WarmUp = 3000, 0, time.Second }),
		define("kill", "SIGKILL of the host that leads the hottest group", forwarding, runOnce,
			func(c *load.Config) { c.KilledHost = c.GetHomeHost(0) }),
		define("churn-hot", "the 30 hottest groups change leader three times per second", forwarding, runOnce,
			func(c *load.Config) { c.ChurnGroupCount = 30 }),
		define("churn-all", "all groups change leader three times per second", forwarding, runOnce,
			func(c *load.Config) { c.ChurnGroupCount = math.MaxInt }),
		define("tls", "highest rate with and without mutual TLS", []string{"termraft", "termraft-tls"}, searchRate, nil),
		define("reads", "nine linearizable reads per write, on all replicas", []string{"termraft"}, runOnce,
			func(c *load.Config) { c.ReadsPerWrite = 9 }),
		define("overload", "four times the highest rate, without retries", []string{"termraft"}, exceedRate,
			// The warm-up lets the queues fill, and the first deadlines expire.
			func(c *load.Config) { c.Rate, c.WarmUp = 0, 3*load.ElectionTimeout }),
		define("blocking", "Group.Propose from 4,096 goroutines per host, on the leader and on any replica",
			[]string{"termraft", "termraft-blocking", "termraft-blocking-any", "etcd", "etcd-any"}, runOnce, nil),
		define("batch", "Term.ProposeBatch", []string{"termraft", "termraft-batch"}, runOnce, nil),
	}
}

// FindWorkload returns the workload with the given name.
func FindWorkload(name string) (Workload, error) {
	var names []string
	for _, workload := range ListWorkloads() {
		if workload.Name == name {
			return workload, nil
		}
		names = append(names, workload.Name)
	}
	return Workload{}, fmt.Errorf("unknown workload %q: expected one of %v", name, names)
}

// prepareCandidates validates the workload, and returns its systems. One that cannot run it has its error set.
func (w Workload) prepareCandidates() ([]candidate, error) {
	if err := w.validateConfig(); err != nil {
		return nil, err
	}
	var candidates []candidate
	for _, text := range w.Systems {
		next, err := parseCandidate(text)
		if err != nil {
			return nil, err
		}
		next.err = next.CheckSupport(w.Config)
		candidates = append(candidates, next)
	}
	return candidates, nil
}

func (w Workload) validateConfig() error {
	c := w.Config
	switch {
	case c.GroupCount < 1:
		return fmt.Errorf("groups is %d, expected at least 1", c.GroupCount)
	case c.PayloadBytes < load.HeaderBytes:
		return fmt.Errorf("payload is %d, expected at least %d", c.PayloadBytes, load.HeaderBytes)
	case !(c.Rate >= 0 && c.Rate <= maxRate):
		return fmt.Errorf("rate is %v, expected from 0 to %d", c.Rate, maxRate)
	case !(c.ZipfExponent >= 0 && c.ZipfExponent <= 10):
		return fmt.Errorf("zipf is %v, expected from 0 to 10", c.ZipfExponent)
	case c.Window < 0:
		return fmt.Errorf("window is %d, expected at least 0", c.Window)
	case c.Window > 0 && w.procedure != runOnce:
		return fmt.Errorf("window is %d, but workload %s requires an open loop", c.Window, w.Name)
	case c.Duration <= 0:
		return fmt.Errorf("duration is %v, expected a positive value", c.Duration)
	case c.MinimumSleep <= 0:
		return fmt.Errorf("generator-sleep is %v, expected a positive value", c.MinimumSleep)
	case c.WarmUp < 0:
		return fmt.Errorf("warm-up is %v, expected at least 0", c.WarmUp)
	}
	_, err := systems.NewVolume(c.VolumeName)
	return err
}

func (w Workload) describeConfig() string {
	c := w.Config
	parts := []string{fmt.Sprintf("%d groups", c.GroupCount)}
	switch {
	case c.Window > 0:
		parts = append(parts, fmt.Sprintf("%d outstanding proposals per proposing host", c.Window))
	case w.procedure == runOnce:
		parts = append(parts, formatValue(c.Rate)+" proposals/s")
	}
	parts = append(parts, fmt.Sprintf("%d-byte payloads", c.PayloadBytes), fmt.Sprintf("zipf %v", c.ZipfExponent))
	if c.VolumeName != "" {
		parts = append(parts, "emulated "+c.VolumeName+" volumes")
	}
	if c.Forward {
		parts = append(parts, "proposed on random replicas")
	}
	return strings.Join(append(parts, fmt.Sprintf("%v after a warm-up of %v", c.Duration, c.WarmUp)), ", ")
}
