package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/fleet/report"
	"github.com/lorimer-scheduling/termraft/internal/fleet/scenario"
	"github.com/lorimer-scheduling/termraft/internal/fleet/workload"
	"github.com/lorimer-scheduling/termraft/internal/history"
	"github.com/lorimer-scheduling/termraft/remote"
	"github.com/lorimer-scheduling/termraft/scheduler"
)

// node is the state of a child process.
type node struct {
	Config
	conditions
	openDatabase OpenDatabaseFunc
	placement    *scenario.Placement
	recorder     *history.Recorder
	host         *host            // nil in a client
	driver       *workload.Driver // nil in a host without load
	dialer       *clientDialer    // nil in a host

	start          atomic.Int64 // history.Time of time 0, or 0
	generator      sync.WaitGroup
	loadResult     chan error
	stopLoad       context.CancelFunc
	profile        profile
	violationCount atomic.Int64

	outputMutex sync.Mutex
	output      *json.Encoder
}

// Run runs a child process until ctx is done. It exits the process when input ends.
func Run(ctx context.Context, input io.Reader, output io.Writer) error {
	return RunWithDatabase(ctx, input, output, nil)
}

// RunWithDatabase is Run for an executable that has the store "pebble".
func RunWithDatabase(ctx context.Context, input io.Reader, output io.Writer, openDatabase OpenDatabaseFunc) error {
	n := &node{output: json.NewEncoder(output), openDatabase: openDatabase}
	decoder := json.NewDecoder(input)
	if err := decoder.Decode(&n.Config); err != nil {
		return fmt.Errorf("read the configuration from the parent process: %w", err)
	}
	commands := make(chan Command, 16)
	go readCommands(decoder, commands)
	if err := n.open(ctx); err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	var sampler sync.WaitGroup
	sampler.Go(func() { n.sampleEverySecond(ctx) })
	if n.host != nil && n.Scenario.MeasureStalls {
		sampler.Go(func() { n.monitorStalls(ctx) })
	}
	var err error
	if n.Start != 0 {
		err = n.beginLoad(ctx, n.Start)
	}
	for err == nil && ctx.Err() == nil {
		select {
		case command := <-commands:
			n.answerCommand(ctx, command)
		case <-ctx.Done():
			sampler.Wait()
		}
	}
	return errors.Join(err, n.close())
}

func readCommands(decoder *json.Decoder, commands chan<- Command) {
	for {
		var command Command
		if err := decoder.Decode(&command); err != nil {
			fmt.Fprintln(os.Stderr, "the parent process has ended:", err)
			os.Exit(1)
		}
		commands <- command
	}
}

func (n *node) open(ctx context.Context) (err error) {
	n.start.Store(int64(n.Start))
	if n.placement, err = scenario.NewPlacement(n.Scenario, n.MachineCount); err != nil {
		return err
	}
	if n.recorder, err = history.NewRecorder(n.HistoryDirectory, n.Host, history.Now()); err != nil {
		return err
	}
	if n.conditions, err = newConditions(&n.Config); err != nil {
		return err
	}
	if n.IsRelay {
		return n.startRelay()
	}
	driverConfig := workload.Config{
		Scenario: n.Scenario, Assignments: n.Assignments, Source: uint64(n.Incarnation), Recorder: n.recorder, Class: n.Class,
	}
	if n.Host == history.NoHost {
		return n.openClient(driverConfig)
	}
	if n.host, err = openHost(ctx, n); err == nil && len(n.Assignments) > 0 {
		n.driver = workload.NewEmbeddedDriver(driverConfig, n.Host, n.host.initialShards)
	}
	return err
}

func (n *node) openClient(driverConfig workload.Config) error {
	tlsConfig, err := newTLSConfig(n.Config)
	if err != nil {
		return err
	}
	n.dialer = newClientDialer(&n.conditions)
	listMembers := func(id termraft.GroupID) []termraft.HostID {
		return workload.GetHostIDs(n.placement.ListMembers(workload.GetGroupIndex(id)))
	}
	schedulerAddresses, objectAddresses := map[termraft.HostID]string{}, map[termraft.HostID]string{}
	for host, addresses := range n.AddressBook {
		id := workload.GetHostID(host)
		schedulerAddresses[id], objectAddresses[id] = addresses.Client, addresses.Objects
	}
	if n.Class >= scenario.FirstObjectClass {
		config := remote.ClientConfig{Addresses: objectAddresses, Placement: listMembers, TLS: tlsConfig, Dial: n.dialer.dialHost}
		n.driver, err = workload.NewObjectDriver(driverConfig, config, n.sendViolation)
	} else {
		config := scheduler.ClientConfig{Addresses: schedulerAddresses, Placement: listMembers, TLS: tlsConfig, Dial: n.dialer.dialHost}
		n.driver, err = workload.NewClientDriver(driverConfig, config, n.sendViolation)
	}
	return err
}

func (n *node) close() error {
	err := n.profile.stop()
	n.generator.Wait()
	if n.host != nil {
		n.host.close()
	}
	if n.driver != nil {
		n.driver.Close()
	}
	n.drainNetwork()
	n.sendSample(report.StageRunning)
	return errors.Join(err, n.recorder.Close())
}

// readClock returns the time relative to time 0. It is negative until time 0 is known.
func (n *node) readClock() time.Duration {
	start := history.Time(n.start.Load())
	if start == 0 {
		return -time.Hour
	}
	return history.Now().Sub(start)
}

// getOrigin returns time 0, which must be known.
func (n *node) getOrigin() time.Time { return convertTime(history.Time(n.start.Load())) }

func convertTime(t history.Time) time.Time {
	now := time.Now()
	return now.Add(t.Sub(history.TimeOf(now)))
}

func (n *node) sendMessage(message Message) {
	n.outputMutex.Lock()
	defer n.outputMutex.Unlock()
	// A write fails only if the parent has ended, which readCommands handles.
	_ = n.output.Encode(message)
}

// maxViolationCount bounds the violations that one process reports. A damaged object can cause one for each request.
const maxViolationCount = 100

func (n *node) sendViolation(promise, detail string) {
	if n.violationCount.Add(1) <= maxViolationCount {
		n.sendMessage(Message{Violation: &history.Violation{Promise: promise, Detail: detail}})
	}
}

func (n *node) answerCommand(ctx context.Context, command Command) {
	message := Message{CompletedStep: command.Step}
	if err := n.runStep(ctx, command); err != nil {
		message.Error = err.Error()
	}
	n.sendMessage(message)
}

func (n *node) runStep(processCtx context.Context, command Command) error {
	ctx, cancel := context.WithDeadline(processCtx, convertTime(command.Deadline))
	defer cancel()
	switch step := command.Step; {
	case step == StepInitialize && n.Host == 0:
		// An interrupted parent process may have completed this step without recording it.
		if err := n.host.raft.InitCluster(ctx); !errors.Is(err, termraft.ErrClusterExists) {
			return err
		}
	case step == StepForm && n.host != nil:
		return n.host.waitForGroups(ctx)
	case step == StepCreateObjects && n.Class == scenario.FirstObjectClass:
		return n.driver.CreateObjects(ctx)
	case step == StepPrepare && n.driver != nil:
		return n.driver.Prepare(ctx)
	case step == StepSampleBefore && (n.host == nil || !n.host.isSpare()):
		// A spare host has no replicas yet, so its sample would not be comparable with the one after the load.
		n.sendSample(report.StageBefore)
	case step == StepConnect && n.driver != nil:
		return n.driver.ConnectWorkers(ctx)
	case step == StepRenewLeases && n.driver != nil:
		n.driver.RenewAllLeases()
	case step == StepBegin:
		return n.beginLoad(processCtx, command.Start)
	case step == StepFinish:
		return n.finishLoad(ctx)
	case step == StepAwaitMoves && n.host != nil && n.host.isOperator():
		return n.host.waitForMoves(ctx)
	case step == StepSettle && n.host != nil:
		return n.host.settle(ctx)
	case step == StepSampleAfter:
		if n.host != nil {
			n.host.waitForIdleSockets(ctx)
		}
		n.sendSample(report.StageAfter)
	}
	return nil
}

func (n *node) beginLoad(ctx context.Context, start history.Time) error {
	n.start.Store(int64(start))
	go n.reportLateness(ctx)
	if n.host != nil {
		n.host.startFaults(ctx)
	}
	if n.driver != nil {
		n.loadResult = make(chan error, 1)
		ctx, n.stopLoad = context.WithCancel(ctx)
		n.generator.Go(func() {
			if n.host != nil && n.Start != 0 {
				// Like a service behind a readiness probe, a restarted host takes load once it has caught up.
				select {
				case <-n.host.hasRejoined:
				case <-time.After(n.Scenario.GetDuration() - n.readClock()):
				case <-ctx.Done():
				}
			}
			n.loadResult <- n.driver.RunLoad(ctx, n.getOrigin())
		})
	}
	return n.profile.start(n.ProfilePrefix)
}

func (n *node) finishLoad(ctx context.Context) error {
	if err := n.profile.stop(); err != nil || n.driver == nil {
		return err
	}
	select {
	case err := <-n.loadResult:
		if err != nil {
			return err
		}
	case <-ctx.Done():
		n.stopLoad()
		return fmt.Errorf("the load generator is behind its schedule: %w", ctx.Err())
	}
	return n.driver.Finish(ctx, n.getOrigin())
}

// sleepUntil waits until the given time relative to time 0, and reports whether ctx is still not done.
func (n *node) sleepUntil(ctx context.Context, wakeTime time.Duration) bool {
	return sleepFor(ctx, wakeTime-n.readClock())
}

func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
