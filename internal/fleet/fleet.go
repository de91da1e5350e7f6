// Package fleet runs one machine's share of a scenario: it starts the host and client processes, applies the faults
// that act on processes, and checks the recorded history. A local run is a fleet of one machine.
package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fleet/report"
	"github.com/lorimer-scheduling/termraft/internal/fleet/scenario"
)

// Options are the settings that RunLocal and RunMachine share.
type Options struct {
	Scenario *scenario.Scenario
	// OutputDirectory receives the logs and the profiles.
	OutputDirectory string
	// DataDirectory is the parent of the run's data directory.
	DataDirectory string
	// HistoryDirectory is the parent of the run's history directory. If empty, it is shared memory when the history
	// fits there, and otherwise DataDirectory.
	HistoryDirectory string
	// CoresPerHost, if positive, pins each host to its own cores, and the clients to the remaining ones.
	CoresPerHost int
	// Profile makes every process write a CPU and a heap profile.
	Profile bool
	// Progress receives lines of text during the run.
	Progress io.Writer
}

// Membership is a machine's position in a fleet. Every machine has the same values, except for Index.
type Membership struct {
	// Machines has the name or address of every machine.
	Machines []string
	Index    int
	// BasePort is the lowest TCP port that a machine listens on.
	BasePort int
	// StartAt is time 0.
	StartAt time.Time
	// DefersCheck keeps the history unchecked, so that a later call can give FaultTimes.
	DefersCheck bool
	// FaultTimes replaces the declared times of external faults.
	FaultTimes []FaultTime
}

// RunLocal runs the whole scenario on loopback. Time 0 is when the workers are registered. The data and the history are
// deleted afterwards, even if this process is killed.
func RunLocal(ctx context.Context, options Options) (_ *report.Summary, err error) {
	m, err := newMachine(options, 0, 1)
	if err != nil {
		return nil, err
	}
	release, err := m.reserveLoopbackAddresses()
	defer release()
	if err != nil {
		return nil, err
	}
	m.nameRun(fmt.Sprintf("%d-%d", os.Getpid(), time.Now().UnixNano()))
	cleanup, err := startCleanupProcess(m.dataDirectory, m.historyDirectory)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, cleanup.finish()) }()
	m.livenessPipe = cleanup.pipe
	if err := m.run(ctx, time.Time{}); err != nil {
		return nil, err
	}
	return m.checkHistory(ctx)
}

// RunMachine runs one machine's share of the scenario. If it is interrupted it keeps the data and the history, and a
// second call with the same arguments resumes the run. With DefersCheck, the summary is nil.
func RunMachine(ctx context.Context, options Options, membership Membership) (*report.Summary, error) {
	if membership.Index < 0 || membership.Index >= len(membership.Machines) {
		return nil, fmt.Errorf("index is %d: must be from 0 to %d, for %d machines",
			membership.Index, len(membership.Machines)-1, len(membership.Machines))
	}
	m, err := newMachine(options, membership.Index, len(membership.Machines))
	if err != nil {
		return nil, err
	}
	if err := m.assignAddresses(membership); err != nil {
		return nil, err
	}
	m.nameRun(fmt.Sprintf("%d-%d", membership.BasePort, membership.StartAt.UnixMilli()))
	if err := m.run(ctx, membership.StartAt); err != nil {
		if ctx.Err() != nil {
			err = fmt.Errorf("%w; repeat the command to resume, or delete %s and %s", err, m.dataDirectory,
				m.historyDirectory)
		}
		return nil, err
	}
	if membership.DefersCheck {
		return nil, nil
	}
	if err := applyFaultTimes(m.Scenario, membership.FaultTimes, membership.StartAt); err != nil {
		return nil, err
	}
	summary, err := m.checkHistory(ctx)
	if err != nil {
		return nil, err
	}
	// The history is the only source of the summary, so it is deleted after the summary is stored.
	if err := summary.Write(options.OutputDirectory); err != nil {
		return nil, err
	}
	return summary, removeDirectories(m.dataDirectory, m.historyDirectory)
}

// nameRun derives the cluster id and the directories from a name that all machines of the run share.
func (m *machine) nameRun(name string) {
	m.clusterID = "fleet-" + name
	prefix := fmt.Sprintf("termraft-%s-%d", m.clusterID, m.index)
	m.dataDirectory = filepath.Join(m.DataDirectory, prefix+"-data")
	// A history is valid for one boot: a reboot resets the monotonic clock, and loses the unsynced records.
	historyName := prefix + "-history" + readBootID()
	m.historyDirectory = filepath.Join(m.selectHistoryParent(), historyName)
}

func (m *machine) selectHistoryParent() string {
	if m.HistoryDirectory != "" {
		return m.HistoryDirectory
	}
	// The hottest machine of a fleet has several times the average load.
	const requestBytes, applyBytes, skew = 30, 10, 8
	var totalBytes float64
	for _, class := range m.Scenario.ListLoadClasses() {
		for _, phase := range m.Scenario.SelectLoad(class).Phases {
			totalBytes += float64(phase.Duration) *
				(phase.GetOperationRate()*requestBytes + phase.Rate*applyBytes*float64(m.Scenario.Replicas))
		}
	}
	if totalBytes*min(1, skew/float64(m.count)) < float64(measureSharedMemory())/4 {
		return sharedMemoryDirectory
	}
	return m.DataDirectory
}

func removeDirectories(directories ...string) (err error) {
	for _, directory := range directories {
		err = errors.Join(err, os.RemoveAll(directory))
	}
	return err
}
