package fleet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lorimer-scheduling/termraft/internal/fleet/node"
	"github.com/lorimer-scheduling/termraft/internal/fleet/report"
	"github.com/lorimer-scheduling/termraft/internal/fleet/scenario"
	"github.com/lorimer-scheduling/termraft/internal/history"
	"github.com/lorimer-scheduling/termraft/internal/testkit/loopback"
)

const (
	// localStepTimeout bounds the setup and the catching up of a run whose times are not fixed in advance.
	localStepTimeout = 2 * time.Minute
	// minCreationRate, in bytes of objects a second, extends the setup's timeout.
	minCreationRate = 10 << 20
	// localStartDelay lets every process learn time 0 before it comes.
	localStartDelay = 100 * time.Millisecond
	// The times before a fixed time 0 at which a machine has renewed the leases, and takes its idle samples.
	renewalLead, sampleLead = 2 * time.Second, time.Second
)

// setupExtraNames names the time from the start of a machine's processes to the end of each step of the setup.
var setupExtraNames = map[node.Step]string{
	node.StepInitialize: "initialized_ms", node.StepForm: "formed_ms", node.StepPrepare: "prepared_ms",
	node.StepCreateObjects: "objects_created_ms", node.StepConnect: "connected_ms",
}

// machine runs one machine's share of a scenario.
type machine struct {
	Options
	index, count        int
	placement           *scenario.Placement
	hosts, drivenGroups []int
	corePools           [][]int

	clusterID, dataDirectory, historyDirectory string
	getAddresses, getListenAddresses           func(host int) node.Addresses
	isOffLoopback                              bool
	// relayAddress is empty unless the machine has hosts, and the scenario a delay between zones.
	relayAddress string
	// These are empty unless the scenario needs them; see findHostExecutables.
	hostExecutable, previousExecutable string
	// livenessPipe, if not nil, is inherited by every child process.
	livenessPipe *os.File

	journal     *journal
	supervisors []*supervisor
	// start is time 0.
	start         history.Time
	hasBegun      atomic.Bool
	isResumed     bool
	progressMutex sync.Mutex
}

func newMachine(options Options, index, count int) (*machine, error) {
	placement, err := scenario.NewPlacement(options.Scenario, count)
	if err != nil {
		return nil, err
	}
	m := &machine{
		Options: options, index: index, count: count, placement: placement,
		hosts: placement.ListHosts(index), drivenGroups: placement.ListDrivenGroups(index),
	}
	m.corePools, err = m.listCorePools()
	return m, errors.Join(err, m.findHostExecutables())
}

// run runs the scenario, unless an earlier process has finished it. If startAt is zero, time 0 is the end of the setup.
func (m *machine) run(ctx context.Context, startAt time.Time) (err error) {
	directories := []string{
		m.dataDirectory, filepath.Join(m.historyDirectory, "records"), filepath.Join(m.historyDirectory, "logs"),
		filepath.Join(m.OutputDirectory, "logs"),
	}
	if m.Profile {
		directories = append(directories, filepath.Join(m.OutputDirectory, "profiles"))
	}
	for _, directory := range directories {
		if err := os.MkdirAll(directory, 0o750); err != nil {
			return err
		}
	}
	if m.journal, err = openJournal(filepath.Join(m.historyDirectory, "journal.jsonl")); err != nil {
		return err
	}
	if m.journal.isFinished {
		m.start = m.journal.start
		return m.journal.close()
	}
	if m.Scenario.ZoneRoundTrip > 0 && len(m.hosts) > 0 {
		var releasePort func()
		if m.relayAddress, releasePort, err = loopback.ReserveAddress(); err != nil {
			return errors.Join(fmt.Errorf("reserve the relay's port: %w", err), m.journal.close())
		}
		defer releasePort()
	}
	m.createSupervisors()
	err = m.runProcesses(ctx, startAt)
	for _, supervisor := range m.supervisors {
		if supervisor.process != nil {
			supervisor.process.Kill()
		}
	}
	if ctx.Err() != nil {
		err = fmt.Errorf("the run was interrupted: %w", context.Cause(ctx))
	}
	m.journal.appendRecord(record{IsFinished: err == nil})
	return errors.Join(err, m.saveLogs(), m.journal.close())
}

// checkHistory checks and summarizes the finished run.
func (m *machine) checkHistory(ctx context.Context) (*report.Summary, error) {
	m.printProgress("checking the history")
	summary, err := report.Summarize(ctx, m.describeRun())
	if err == nil {
		m.explainRecoveryFailure(summary)
	}
	return summary, err
}

func (m *machine) runProcesses(ctx context.Context, startAt time.Time) error {
	if !startAt.IsZero() {
		if err := m.joinRun(startAt); err != nil {
			return err
		}
	}
	clientCount := len(m.supervisors) - len(m.hosts)
	if m.relayAddress != "" {
		clientCount--
	}
	m.printProgress("%s: starting processes (hosts: %d, clients: %d)", m.Scenario.Name, len(m.hosts), clientCount)
	for _, supervisor := range m.supervisors {
		if err := supervisor.startIfDue(); err != nil {
			return err
		}
	}
	if !m.hasBegun.Load() {
		if err := m.prepareLoad(ctx); err != nil {
			return err
		}
	}
	if err := m.runLoad(ctx); err != nil {
		return err
	}
	return m.finishRun(ctx)
}

// joinRun fixes time 0. If that has passed, it prepares to resume the run from the present.
func (m *machine) joinRun(startAt time.Time) error {
	earlier := m.journal.observations
	// The stored monotonic time is not affected by a jump of the wall clock since the first start.
	if m.start = earlier.start; m.start == 0 {
		m.start = history.Now().Add(time.Until(startAt))
		m.journal.appendRecord(record{Start: m.start})
	}
	elapsed := history.Now().Sub(m.start)
	if elapsed < 0 {
		return nil
	}
	if earlier.start == 0 && elapsed > m.getQuietTime() {
		return errors.Join(fmt.Errorf("start time is %v: the scenario ended %v ago", startAt.Format(time.RFC3339),
			(elapsed-m.getQuietTime()).Round(time.Second)), removeDirectories(m.dataDirectory, m.historyDirectory))
	}
	m.printProgress("resuming the run at %.1f s", elapsed.Seconds())
	m.isResumed = true
	m.hasBegun.Store(true)
	if earlier.start == 0 && len(m.drivenGroups) > 0 {
		m.reportViolation("evidence", fmt.Sprintf("machine %d has no history before %.1f s: it started late or was "+
			"rebooted", m.index, elapsed.Seconds()))
	}
	for supervisorIndex, supervisor := range m.supervisors {
		supervisor.skipPastEvents(elapsed)
		if supervisorIndex < len(m.hosts) {
			supervisor.recordOutage(history.OutageDown, max(earlier.lastRecordTime, m.start), m.getStartupMargin())
		}
	}
	return nil
}

// getLoadStart returns time 0 for a process that starts during the load, and 0 for one that starts before.
func (m *machine) getLoadStart() history.Time {
	if m.hasBegun.Load() {
		return m.start
	}
	return 0
}

// getQuietTime returns the scheduled end of the load and the faults.
func (m *machine) getQuietTime() time.Duration {
	return max(m.Scenario.GetDuration(), m.Scenario.GetFaultsEnd())
}

// getStartupMargin returns the time after a restart for which a host may not answer clients yet.
func (m *machine) getStartupMargin() time.Duration {
	return time.Second + m.Scenario.ElectionTimeout.Duration()
}

func (m *machine) listSetupSteps() (steps []node.Step) {
	// Faults begin at time 0, and the setup never runs after that, so no restart or wipe initializes the cluster again.
	if slices.Contains(m.hosts, 0) && !m.journal.hasInitialized() {
		steps = append(steps, node.StepInitialize)
	}
	steps = append(steps, node.StepForm)
	if m.Scenario.State.Objects > 0 {
		steps = append(steps, node.StepCreateObjects)
	}
	steps = append(steps, node.StepPrepare)
	if m.Scenario.ConnectsBeforeLoad {
		// The workers are disconnected in the sample after the load, so their connections would hide a leak.
		steps = append(steps, node.StepSampleBefore, node.StepConnect)
	}
	return steps
}

func (m *machine) prepareLoad(ctx context.Context) error {
	isLocal := m.start == 0
	deadline := m.start
	if isLocal {
		stateBytes := int64(m.Scenario.State.Objects) * int64(m.Scenario.State.ObjectBytes)
		deadline = history.Now().Add(localStepTimeout + time.Duration(stateBytes/minCreationRate)*time.Second)
	}
	launchedAt, meter := history.Now(), newUsageMeter(m.index)
	for _, step := range m.listSetupSteps() {
		err := m.runStep(ctx, step, deadline, "setup")
		m.recordSetupStep(meter, step, history.Now().Sub(launchedAt))
		if name, isTimed := setupExtraNames[step]; isTimed {
			m.journal.appendRecord(record{Extra: &report.Extra{
				Name: name, Value: report.ToMilliseconds(history.Now().Sub(launchedAt)), Merge: report.MergeMax,
			}})
		}
		if err == nil && step == node.StepInitialize {
			m.journal.appendRecord(record{IsInitialized: true})
		}
		// Other machines depend on this one's hosts, so a fleet's machine continues after a failed step.
		if err != nil && isLocal {
			return fmt.Errorf("%w (logs are in %s)", err, filepath.Join(m.OutputDirectory, "logs"))
		}
	}
	renewalStart := m.start.Add(-renewalLead - m.Scenario.GetRenewalTime())
	if !isLocal && history.Now() < renewalStart {
		m.printProgress("ready; time 0 is in %.1f s", m.start.Sub(history.Now()).Seconds())
		if err := sleepUntil(ctx, renewalStart); err != nil {
			return err
		}
		_ = m.runStep(ctx, node.StepRenewLeases, deadline, "setup")
		_ = sleepUntil(ctx, m.start.Add(-sampleLead))
	}
	if !m.Scenario.ConnectsBeforeLoad {
		_ = m.runStep(ctx, node.StepSampleBefore, deadline, "setup")
	}
	if isLocal {
		m.start = history.Now().Add(localStartDelay)
	}
	m.hasBegun.Store(true)
	_ = m.runStep(ctx, node.StepBegin, m.start, "setup")
	m.recordSetupStep(meter, node.StepBegin, history.Now().Sub(launchedAt))
	return ctx.Err()
}

// runLoad applies the process faults until the load and all faults have ended.
func (m *machine) runLoad(ctx context.Context) error {
	group, groupCtx := errgroup.WithContext(ctx)
	for _, supervisor := range m.supervisors {
		group.Go(func() error {
			err := supervisor.runEvents(groupCtx)
			if len(supervisor.events) > 0 {
				m.journal.appendRecord(record{FaultsEnd: history.Now()})
			}
			return err
		})
	}
	group.Go(func() error { return m.recordPhases(groupCtx) })
	group.Go(func() error { return m.showProgress(groupCtx) })
	return group.Wait()
}

// finishRun ends the requests, lets the replicas catch up, and stops the processes. In a fleet, each stage ends at a
// fixed time by which every machine has finished it.
func (m *machine) finishRun(ctx context.Context) error {
	electionTimeout := m.Scenario.ElectionTimeout.Duration()
	requestsEnd := m.start.Add(m.getQuietTime() + m.Scenario.GetRetryTimeout() + 4*electionTimeout)
	settleEnd := requestsEnd.Add(2*time.Second + 6*electionTimeout)
	waitForFleet := func(stageEnd history.Time) {
		if m.count > 1 {
			_ = sleepUntil(ctx, stageEnd)
		}
	}
	m.finishLoad(ctx, requestsEnd)
	m.journal.appendRecord(record{End: history.Now()})
	waitForFleet(requestsEnd)
	if m.count == 1 {
		settleEnd = history.Now().Add(localStepTimeout / 2)
	}
	_ = m.runStep(ctx, node.StepAwaitMoves, settleEnd, "P4")
	_ = m.runStep(ctx, node.StepSettle, settleEnd, "P4")
	_ = m.runStep(ctx, node.StepSampleAfter, settleEnd, "fleet")
	waitForFleet(settleEnd)
	for _, supervisor := range m.supervisors[len(m.hosts):] {
		supervisor.stopProcess(ctx)
	}
	// The caller kills the hosts: a graceful stop would add its elections to the figures.
	return ctx.Err()
}

// runStep runs a step in every running process. Each failure is a violation of promise; it returns the first.
func (m *machine) runStep(ctx context.Context, step node.Step, deadline history.Time, promise string) error {
	group, stepCtx := &errgroup.Group{}, ctx
	if m.start == 0 {
		// Without one process the setup may be unable to complete.
		group, stepCtx = errgroup.WithContext(ctx)
	}
	for _, supervisor := range m.supervisors {
		if p := supervisor.process; p != nil {
			group.Go(func() error { return m.runProcessStep(stepCtx, p, step, deadline, promise) })
		}
	}
	return group.Wait()
}

// runProcessStep runs a step in p. A failure is a violation of promise, unless p has exited or ctx is done.
func (m *machine) runProcessStep(
	ctx context.Context, p *process, step node.Step, deadline history.Time, promise string,
) error {
	err := p.runStep(ctx, node.Command{Step: step, Start: m.start, Deadline: deadline})
	if err == nil {
		return nil
	}
	err = fmt.Errorf("%s: %s: %w", p.name, step, err)
	if !errors.Is(err, errProcessExited) && ctx.Err() == nil {
		m.reportViolation(promise, err.Error())
	}
	return err
}

func (m *machine) reportViolation(promise, detail string) {
	m.printProgress("violation (%s): %s", promise, detail)
	violation := history.Violation{Promise: promise, Detail: detail}
	m.journal.appendRecord(record{Message: node.Message{Violation: &violation}})
}
