package node

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"runtime/metrics"
	"slices"
	"syscall"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/fleet/release"
	"github.com/lorimer-scheduling/termraft/internal/fleet/report"
	"github.com/lorimer-scheduling/termraft/internal/fleet/scenario"
	"github.com/lorimer-scheduling/termraft/internal/fleet/workload"
	"github.com/lorimer-scheduling/termraft/internal/history"
)

func (n *node) sampleEverySecond(ctx context.Context) {
	// Samples fall on the whole seconds of the run, where the timeline has its boundaries.
	for sleepFor(ctx, time.Second-(n.readClock()%time.Second+time.Second)%time.Second) {
		n.sendSample(report.StageRunning)
	}
}

func (n *node) sendSample(stage report.Stage) {
	message := Message{Progress: &Progress{Incarnation: n.Incarnation, Extras: n.listExtras()}}
	if n.driver != nil {
		n.addDriverProgress(message.Progress)
	}
	if n.dialer != nil {
		message.Progress.Extras = append(message.Progress.Extras, n.dialer.listExtras()...)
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
	if watches := &statistics.Watches; n.Scenario.HasWatches {
		events := report.Extra{Name: "controller_events", Value: float64(watches.ControllerEvents), Merge: report.MergeSum}
		progress.Extras = appendPercentiles(append(progress.Extras, events), "watch_start", &watches.StartDelay)
		progress.Extras = appendPercentiles(progress.Extras, "watch_end", &watches.EndDelay)
	}
	progress.Extras = appendPercentiles(progress.Extras, GeneratorLatenessName, &statistics.Lateness)
}

func (h *host) takeSample(stage report.Stage) *report.Sample {
	heapBytes := readLiveHeap()
	if stage != report.StageRunning {
		heapBytes = measureLiveHeap()
	}
	values := []metrics.Sample{{Name: "/sched/threads/total:threads"}}
	metrics.Read(values)
	usage, stats := readUsage(), h.raft.Stats()
	sample := &report.Sample{
		Host: h.Host, Incarnation: h.Incarnation, Time: history.Now(), Stage: stage,
		Goroutines: int64(runtime.NumGoroutine()), Descriptors: countDescriptors(),
		HeapBytes: heapBytes, Threads: int64(values[0].Value.Uint64()),
		DiskBytes: measureDiskUse(h.DataDirectory) + measureDiskUse(h.GetDatabaseDirectory()), RSSBytes: readPeakRSS(usage),
		CPU: getCPUTime(usage), LeaderChanges: int64(stats.LeaderChanges), Leaders: int64(stats.Leaders),
	}
	// Counting the sockets takes a processor for milliseconds, which would show in the latencies. Only the growth checks need it.
	isLongPhase := func(phase scenario.Phase) bool { return phase.Duration.Duration() >= report.MinGrowthPhase }
	if stage != report.StageRunning || slices.ContainsFunc(h.Scenario.Phases, isLongPhase) {
		sample.PlannedSockets = countSockets(h.countPlannedSockets())
	}
	if h.database != nil {
		sample.Caches = h.database.MeasureCaches()
	}
	eventBytes, err := release.GetEventBytes(h.raft)
	if sample.Caches.HeapBytes += eventBytes; err != nil {
		h.sendViolation("P4", fmt.Sprintf("host %d: %v", h.Host, err))
	}
	if stage != report.StageRunning {
		if sample.StateBytes, err = measureStateBytes(h.listSchedulerStates()); err != nil {
			h.sendViolation("scheduler", fmt.Sprintf("host %d cannot copy its state: %v", h.Host, err))
		}
	}
	return sample
}

// waitForIdleSockets lets the tunnels of a fault that has just ended close, and the connections that the other hosts' WaitReady
// has opened to this one. That takes up to three election timeouts, so any socket that remains afterwards counts as a leak.
func (h *host) waitForIdleSockets(ctx context.Context) {
	electionTimeout := h.Scenario.ElectionTimeout.Duration()
	ctx, cancel := context.WithTimeout(ctx, 3*electionTimeout)
	defer cancel()
	for {
		plannedCount := h.countPlannedSockets()
		if countSockets(plannedCount+1) <= plannedCount || !sleepFor(ctx, electionTimeout/10) {
			return
		}
	}
}

// countPlannedSockets counts the listeners, the control and data lanes of each host that shares a group, and
// one connection from each machine that sends load to the host's groups.
func (h *host) countPlannedSockets() int64 {
	peers, drivers := map[termraft.HostID]bool{}, map[int]bool{}
	addPeers := func(members []termraft.Member) {
		for _, member := range members {
			peers[member.HostID] = true
		}
	}
	for _, group := range h.raft.Groups() {
		addPeers(group.Status().Members)
		drivers[h.placement.GetDriver(workload.GetGroupIndex(group.ID()))] = true
	}
	if catalog := h.raft.GetCatalogStatus().Replica; catalog != nil {
		addPeers(catalog.Members)
	}
	delete(peers, h.raft.ID())
	count := 2*len(peers) + 1
	if len(h.servers) > 0 {
		count += len(h.servers) + len(drivers)
	}
	return int64(count)
}

const descriptorDirectory = "/dev/fd/"

func listDescriptors() []string {
	directory, err := os.Open(descriptorDirectory)
	if err != nil {
		return nil
	}
	defer func() { _ = directory.Close() }()
	names, _ := directory.Readdirnames(0)
	return names
}

func countDescriptors() int64 {
	// From Linux 6.2, the directory's size is the count.
	if info, err := os.Stat(descriptorDirectory); err == nil && runtime.GOOS == "linux" && info.Size() > 0 {
		return info.Size()
	}
	return int64(len(listDescriptors()))
}

// countSockets stops at maxCount, because each of thousands would cost a system call.
func countSockets(maxCount int64) (count int64) {
	for _, name := range listDescriptors() {
		if count == maxCount {
			break
		}
		if info, err := os.Stat(descriptorDirectory + name); err == nil && info.Mode()&fs.ModeSocket != 0 {
			count++
		}
	}
	return count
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
