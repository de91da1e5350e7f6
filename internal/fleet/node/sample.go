package node

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"runtime/metrics"
	"runtime/pprof"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/fleet/load"
	"github.com/lorimer-scheduling/termraft/internal/fleet/report"
	"github.com/lorimer-scheduling/termraft/internal/history"
)

// measurements collects a host's figures for the report's extras.
type measurements struct {
	mutex     sync.Mutex
	extras    map[string]report.Extra
	jobStarts load.Histogram
}

func (m *measurements) updateExtra(name string, rule report.MergeRule, update func(previous float64) float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.extras == nil {
		m.extras = map[string]report.Extra{}
	}
	m.extras[name] = report.Extra{Name: name, Value: update(m.extras[name].Value), Merge: rule}
}

func (m *measurements) addCount(name string, count float64) {
	m.updateExtra(name, report.MergeSum, func(previous float64) float64 { return previous + count })
}

// recordDuration keeps the longest duration of the given name.
func (m *measurements) recordDuration(name string, duration time.Duration) {
	milliseconds := float64(duration.Microseconds()) / 1000
	m.updateExtra(name, report.MergeMax, func(previous float64) float64 { return max(previous, milliseconds) })
}

func (m *measurements) recordJobStart(duration time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.jobStarts.RecordDuration(duration)
}

func (m *measurements) listExtras() []report.Extra {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return appendPercentiles(slices.Collect(maps.Values(m.extras)), "job_first_commit", &m.jobStarts)
}

// appendPercentiles reports a histogram; the merged report has the figures of the worst process.
func appendPercentiles(extras []report.Extra, name string, histogram *load.Histogram) []report.Extra {
	if histogram.Count == 0 {
		return extras
	}
	for suffix, percentile := range map[string]float64{"_p50_ms": 50, "_p99_ms": 99, "_max_ms": 100} {
		milliseconds := float64(histogram.GetPercentile(percentile).Microseconds()) / 1000
		extras = append(extras, report.Extra{Name: name + suffix, Value: milliseconds, Merge: report.MergeMax})
	}
	return extras
}

func (n *node) sampleEverySecond(ctx context.Context) {
	// Samples fall on the whole seconds of the run, where the timeline has its boundaries.
	for sleepFor(ctx, time.Second-(n.readClock()%time.Second+time.Second)%time.Second) {
		n.sendSample(report.StageRunning)
	}
}

func (n *node) sendSample(stage report.Stage) {
	message := Message{Progress: &Progress{Incarnation: n.Incarnation}}
	if n.driver != nil {
		n.addDriverProgress(message.Progress)
	}
	if n.host != nil {
		message.Progress.Extras = append(message.Progress.Extras, n.host.measurements.listExtras()...)
		message.Sample = n.host.takeSample(stage)
	}
	n.sendMessage(message)
}

func (n *node) addDriverProgress(progress *Progress) {
	statistics := n.driver.GetStatistics()
	progress.Offered, progress.Committed = statistics.Offered, statistics.Committed
	for name, count := range map[string]int64{
		"tasks_finished":       statistics.FinishedTasks,
		"dead_workers":         statistics.DeadWorkers,
		"dead_workers_expired": statistics.DeadWorkersExpired,
		"live_workers_expired": statistics.LiveWorkersExpired,
		"late_workers_expired": statistics.LateWorkersExpired,
	} {
		extra := report.Extra{Name: name, Value: float64(count), Merge: report.MergeSum}
		progress.Extras = append(progress.Extras, extra)
	}
	progress.Extras = appendPercentiles(progress.Extras, "generator_lateness", &statistics.Lateness)
}

func (h *host) takeSample(stage report.Stage) *report.Sample {
	if stage != report.StageRunning {
		// The second collection frees what the first moved to the victim caches of sync.Pool.
		runtime.GC()
		runtime.GC()
	}
	values := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/sched/threads/total:threads"}}
	metrics.Read(values)
	usage := readUsage()
	descriptorCount, socketCount := countDescriptors()
	sample := &report.Sample{
		Host: h.Host, Incarnation: h.Incarnation, Time: history.Now(), Stage: stage,
		Goroutines: int64(runtime.NumGoroutine()), Descriptors: descriptorCount,
		HeapBytes: int64(values[0].Value.Uint64()), Threads: int64(values[1].Value.Uint64()),
		DiskBytes: measureDiskUse(h.DataDirectory), RSSBytes: readPeakRSS(usage),
		CPU: getCPUTime(usage), LeaderChanges: int64(h.raft.Stats().LeaderChanges),
		PlannedSockets: min(socketCount, h.countPlannedSockets()),
	}
	for _, group := range h.raft.Groups() {
		if group.Status().Role == termraft.Leader {
			sample.Leaders++
		}
	}
	return sample
}

// countPlannedSockets counts the control and data lanes to and from each peer, the listeners, and one connection from
// each machine that sends load to the host's groups.
func (h *host) countPlannedSockets() int64 {
	count := 4*(len(h.AddressBook)-1) + 1
	if h.server != nil {
		drivers := map[int]bool{}
		for _, group := range h.groups {
			drivers[h.placement.GetDriver(group)] = true
		}
		count += 1 + len(drivers)
	}
	return int64(count)
}

func countDescriptors() (descriptorCount, socketCount int64) {
	directory, err := os.Open("/dev/fd")
	if err != nil {
		return 0, 0
	}
	defer func() { _ = directory.Close() }()
	names, _ := directory.Readdirnames(0)
	for _, name := range names {
		if info, err := os.Stat("/dev/fd/" + name); err == nil && info.Mode()&fs.ModeSocket != 0 {
			socketCount++
		}
	}
	return int64(len(names)), socketCount
}

// measureDiskUse returns the allocated bytes of the files under directory. It skips those that are deleted meanwhile.
func measureDiskUse(directory string) (total int64) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			total += info.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return nil
	})
	return total
}

// profile writes a CPU profile from start to stop, and a heap profile at stop.
type profile struct {
	prefix  string
	cpuFile *os.File
}

func (p *profile) start(prefix string) (err error) {
	if prefix == "" {
		return nil
	}
	p.prefix = prefix
	if p.cpuFile, err = os.Create(prefix + ".cpu.prof"); err != nil {
		return err
	}
	return pprof.StartCPUProfile(p.cpuFile)
}

func (p *profile) stop() error {
	if p.cpuFile == nil {
		return nil
	}
	pprof.StopCPUProfile()
	closeError := p.cpuFile.Close()
	p.cpuFile = nil
	heapFile, err := os.Create(p.prefix + ".heap.prof")
	if err != nil {
		return err
	}
	return errors.Join(closeError, pprof.WriteHeapProfile(heapFile), heapFile.Close())
}
