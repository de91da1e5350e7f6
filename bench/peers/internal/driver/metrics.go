//go:build linux

package driver

import (
	"math"

	"github.com/lorimer-scheduling/termraft/bench/peers/internal/host"
)

// metric is one row of the comparison. Its value is NaN if it does not apply to a measurement.
type metric struct {
	name           string
	getValue       func(m *measurement) float64
	isHigherBetter bool
	// hasRatio is false for diagnostics, which are not compared between systems.
	hasRatio bool
}

var metrics = []metric{
	{"Highest rate with p99 ≤ 20 ms, /s", func(m *measurement) float64 {
		return selectIf(m.searchRate > 0, m.searchRate)
	}, true, true},
	{"Committed, /s", (*measurement).getCommitRate, true, true},
	{"Committed / highest rate", func(m *measurement) float64 {
		return selectIf(m.config.DisableRetries, m.getCommitRate()/m.searchRate)
	}, true, false},
	{"p50, ms", func(m *measurement) float64 { return m.total.Writes.Latency.GetPercentile(50) }, false, true},
	{"p99, ms", func(m *measurement) float64 { return m.total.Writes.Latency.GetPercentile(99) }, false, true},
	{"p99.9, ms", func(m *measurement) float64 { return m.total.Writes.Latency.GetPercentile(99.9) }, false, true},
	{"Read p50, ms", func(m *measurement) float64 { return m.total.Reads.Latency.GetPercentile(50) }, false, true},
	{"Read p99, ms", func(m *measurement) float64 { return m.total.Reads.Latency.GetPercentile(99) }, false, true},
	{"Read p99.9, ms", func(m *measurement) float64 { return m.total.Reads.Latency.GetPercentile(99.9) }, false, true},
	{"Longest commit gap, ms", func(m *measurement) float64 {
		return selectIf(!m.config.IsIdle(), m.total.LongestGap.Seconds()*1000)
	}, false, true},
	{"Cores, all hosts", (*measurement).getCores, false, true},
	{"Peak resident memory, largest host, MiB", func(m *measurement) float64 {
		return m.findMaximum(func(r host.Result) float64 { return r.Usage.PeakResidentBytes }) / (1 << 20)
	}, false, true},
	{"Refused attempts", func(m *measurement) float64 {
		return selectIf(!m.config.IsIdle(), float64(m.total.Refused))
	}, false, false},
	{"Attempts with unknown outcome", func(m *measurement) float64 {
		return selectIf(!m.config.IsIdle(), float64(m.total.Uncertain))
	}, false, false},
	{"Requests never completed", func(m *measurement) float64 {
		writes, reads := m.total.Writes, m.total.Reads
		return selectIf(!m.config.IsIdle(), float64(writes.Offered-writes.Completed+reads.Offered-reads.Completed))
	}, false, false},
	{"Scheduled leader changes completed, /s", func(m *measurement) float64 {
		return selectIf(m.config.ChurnGroupCount > 0,
			m.sumPerSecond(func(r host.Result) float64 { return float64(r.TransferCount) }))
	}, true, false},
	{"Groups that lost their leader", func(m *measurement) float64 {
		return selectIf(m.config.ChurnGroupCount == 0,
			m.sumHosts(func(r host.Result) float64 { return float64(r.DisplacedCount) }))
	}, false, false},
	{"Generator lateness p50, ms", func(m *measurement) float64 { return m.lateness.GetPercentile(50) }, false, false},
	{"Generator lateness p99, ms", func(m *measurement) float64 { return m.lateness.GetPercentile(99) }, false, false},
	{"Cores, busiest host", func(m *measurement) float64 {
		return m.findMaximum(getCPUSeconds) / m.config.Duration.Seconds()
	}, false, false},
	{"Cores in the kernel", func(m *measurement) float64 {
		return m.sumPerSecond(func(r host.Result) float64 { return r.Usage.SystemSeconds })
	}, false, false},
	{"Cores used by other processes", (*measurement).getOtherCores, false, false},
	{"Context switches, /s", func(m *measurement) float64 {
		return m.sumPerSecond(func(r host.Result) float64 { return r.Usage.ContextSwitches })
	}, false, false},
	{"Allocations per commit, all hosts", func(m *measurement) float64 {
		return m.sumPerSecond(func(r host.Result) float64 { return r.Usage.Allocations }) / m.getCommitRate()
	}, false, false},
	{"Allocated bytes per commit, all hosts", func(m *measurement) float64 {
		return m.sumPerSecond(func(r host.Result) float64 { return r.Usage.AllocatedBytes }) / m.getCommitRate()
	}, false, false},
	{"Garbage collections, all hosts", func(m *measurement) float64 {
		return m.sumHosts(func(r host.Result) float64 { return r.Usage.CollectionCount })
	}, false, false},
	{"Dirtied or directly written, MiB/s", func(m *measurement) float64 {
		return m.sumPerSecond(func(r host.Result) float64 { return r.Usage.WrittenBytes }) / (1 << 20)
	}, false, false},
	{"Loop time per commit, all hosts, ns", func(m *measurement) float64 {
		share := m.sumPerSecond(getLoopSeconds)
		return selectIf(share > 0, share*1e9/m.getCommitRate())
	}, false, false},
	{"Busiest loop, %", func(m *measurement) float64 {
		seconds := m.findMaximum(getLoopSeconds)
		return selectIf(seconds > 0, 100*seconds/m.config.Duration.Seconds())
	}, false, false},
	{"Device bytes per payload byte, mean host", func(m *measurement) float64 {
		rate := m.sumPerSecond(func(r host.Result) float64 { return r.Usage.DeviceBytes }) / float64(len(m.hosts))
		return selectIf(m.config.VolumeName != "" && m.config.LargePayloadBytes == 0,
			rate/m.getCommitRate()/float64(m.config.PayloadBytes))
	}, false, false},
	{"Device operations, busiest host, /s", func(m *measurement) float64 {
		count := m.findMaximum(func(r host.Result) float64 { return r.Usage.DeviceOperations })
		return selectIf(m.config.VolumeName != "", count/m.config.Duration.Seconds())
	}, false, false},
	{"Peak disk use, MiB", func(m *measurement) float64 { return float64(m.peakDiskBytes) / (1 << 20) }, false, false},
}

// selectIf returns value if isApplicable, and otherwise NaN.
func selectIf(isApplicable bool, value float64) float64 {
	if !isApplicable {
		return math.NaN()
	}
	return value
}

func getLoopSeconds(result host.Result) float64 { return result.Usage.LoopSeconds }

func getCPUSeconds(result host.Result) float64 {
	return result.Usage.UserSeconds + result.Usage.SystemSeconds
}

func (m *measurement) getCommitRate() float64 {
	return selectIf(!m.config.IsIdle(), float64(m.total.Acknowledged)/m.config.Duration.Seconds())
}

func (m *measurement) getCores() float64 { return m.sumPerSecond(getCPUSeconds) }

// getOtherCores returns the CPU use of everything but the hosts, including kernel threads. It exposes a busy machine.
func (m *measurement) getOtherCores() float64 {
	return max(0, m.machineSeconds/m.config.Duration.Seconds()-m.getCores())
}

func (m *measurement) sumHosts(getValue func(host.Result) float64) float64 {
	var sum float64
	for _, result := range m.hosts {
		sum += getValue(result)
	}
	return sum
}

func (m *measurement) sumPerSecond(getValue func(host.Result) float64) float64 {
	return m.sumHosts(getValue) / m.config.Duration.Seconds()
}

func (m *measurement) findMaximum(getValue func(host.Result) float64) float64 {
	var maximum float64
	for _, result := range m.hosts {
		maximum = max(maximum, getValue(result))
	}
	return maximum
}
