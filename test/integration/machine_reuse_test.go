package termraft_test

import (
	"io"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// structMachine is a state machine that is no pointer, and that the operator == cannot compare.
type structMachine struct {
	termraft.StateMachine
	name      string
	options   map[string]int
	tags      []string
	valueType reflect.Type // points to read-only memory, as does callback
	callback  func(time.Duration)
}

// functionMachine is a state machine whose instances differ only in what their closures have captured.
type functionMachine func() *commandList

func (f functionMachine) Apply(entry termraft.Entry) any { return f().Apply(entry) }
func (f functionMachine) Snapshot() (io.WriterTo, error) { return f().Snapshot() }
func (f functionMachine) Restore(reader io.Reader) error { return f().Restore(reader) }

type machineWrapper func(*commandList) termraft.StateMachine

var machineWrappers = map[string]machineWrapper{
	"struct": func(list *commandList) termraft.StateMachine {
		return structMachine{list, "name", map[string]int{}, []string{"tag"}, reflect.TypeFor[int](), time.Sleep}
	},
	"function": func(list *commandList) termraft.StateMachine {
		return functionMachine(func() *commandList { return list })
	},
}

// startMachine starts group 1 on host 3 with machine, whose state is list.
func (c *directoryCluster) startMachine(machine termraft.StateMachine, list *commandList) (*termraft.Group, error) {
	group, err := c.hosts[3].StartGroup(termraft.GroupConfig{ID: 1, StateMachine: machine})
	if err == nil {
		c.machines[group] = list
	}
	return group, err
}

// restartWithCallback restarts host 3, which then starts groups only through callback, if that is not nil.
func (c *directoryCluster) restartWithCallback(callback func(groupID) (termraft.GroupConfig, bool)) {
	c.stopHosts(3)
	clear(c.placement)
	c.configure = func(config *termraft.Config) { config.OnUnknownGroup = callback }
	c.startHosts(3)
}

// restartWithMachine restarts host 3, and waits until its Config.OnUnknownGroup has started group 1 with machine.
func (c *directoryCluster) restartWithMachine(machine termraft.StateMachine, list *commandList) *termraft.Group {
	c.restartWithCallback(func(groupID) (termraft.GroupConfig, bool) {
		return termraft.GroupConfig{StateMachine: machine}, true
	})
	c.waitWithin(recoveryBound, "the command is applied", func() bool { return len(list.getCommands()) == 1 })
	return c.getGroup(3, 1)
}

func TestTakeoverWithAnEqualStateMachineValueAppliesNothingTwice(t *testing.T) {
	runVariants(t, machineWrappers, func(t *testing.T, wrap machineWrapper) {
		runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
			list := &commandList{gate: make(chan struct{}, 1)}
			list.gate <- struct{}{}
			machine := wrap(list)
			c.restartWithMachine(machine, list)
			c.commitCommand(1, 1, "second")
			time.AfterFunc(callBound, func() { close(list.gate) }) // too late for a final snapshot
			time.Sleep(electionTimeout / 2)
			_, err := c.startMachine(machine, list)
			c.checkError(err)
			c.waitForVoters(3)
			c.expectCommands(3, 1, "first", "second")
		})
	})
}

func TestTakeoverWithAnotherStateMachineValueUsesThatValue(t *testing.T) {
	runVariants(t, machineWrappers, func(t *testing.T, wrap machineWrapper) {
		runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
			first, second := newCommandList(), newCommandList()
			c.restartWithMachine(wrap(first), first)
			_, err := c.startMachine(wrap(second), second)
			c.checkError(err)
			c.waitForVoters(3)
			c.expectCommands(3, 1, "first")
		})
	})
}

func TestUsedStateMachineValueIsRefusedWithoutASnapshot(t *testing.T) {
	runVariants(t, machineWrappers, func(t *testing.T, wrap machineWrapper) {
		runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
			list := newCommandList()
			machine := wrap(list)
			_ = c.restartWithMachine(machine, list).Stop(newTimeout(c.T, 0)) // the stop continues in the background
			time.Sleep(electionTimeout)
			_, err := c.startMachine(machine, list)
			c.expectErrorText(err, "GroupConfig.StateMachine has state")
			list = newCommandList()
			_, err = c.startMachine(wrap(list), list)
			c.checkError(err)
			c.expectCommands(3, 1, "first")
		})
	})
}

// failingRestorer reads the snapshot into its state, and then fails.
type failingRestorer struct{ commandList }

func (m *failingRestorer) Restore(reader io.Reader) error {
	_ = m.commandList.Restore(reader)
	return errInjected
}

func TestUsedStateMachineIsRefusedAfterARunThatAppliedNothing(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
		c.checkError(c.getGroup(3, 1).Stop(c.Context()))
		machine := &failingRestorer{}
		_, err := c.startMachine(machine, &machine.commandList)
		c.checkError(err)
		c.waitWithin(recoveryBound, "Restore has changed the state", func() bool { return len(machine.getCommands()) == 1 })
		c.checkError(c.hosts[3].DeleteGroup(c.Context(), 1))
		_, err = c.startMachine(machine, &machine.commandList)
		c.expectErrorText(err, "GroupConfig.StateMachine has state")
	})
}

func TestUsedStateMachineIsRefusedAfterAShortRunAndADeletion(t *testing.T) {
	var isFailing atomic.Bool
	runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
		c.failReads(3, &isFailing)
		c.restartHosts(3)
		c.commitCommand(3, 1, fileSizedCommand)
		list := c.machines[c.getGroup(3, 1)]
		_, err := c.getGroup(3, 1).Snapshot(c.Context())
		c.checkError(err)
		c.checkError(c.getGroup(3, 1).Stop(c.Context()))
		isFailing.Store(true) // so that the next run never reaches Restore
		_, err = c.startMachine(list, list)
		c.checkError(err)
		c.checkError(c.hosts[3].DeleteGroup(c.Context(), 1))
		_, err = c.startMachine(list, list)
		c.expectErrorText(err, "GroupConfig.StateMachine has state")
	})
}

// failReads makes the reads of snapshot files fail while isFailing is set, from the next start of host.
func (c *directoryCluster) failReads(host hostID, isFailing *atomic.Bool) {
	c.disks[host] = vfs.WithFaults(c.disks[host], func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationRead && strings.Contains(path, "snapshots") && isFailing.Load() {
			return errInjected
		}
		return nil
	})
}

func TestStartGroupDoesNotAdoptAStoppingReplica(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
		list := &commandList{gate: make(chan struct{}, 1)}
		list.gate <- struct{}{}
		group := c.restartWithMachine(list, list)
		open := sync.OnceFunc(func() { close(list.gate) })
		defer open()
		c.commitCommand(1, 1, "second")
		time.Sleep(electionTimeout)
		_ = group.Stop(newTimeout(c.T, electionTimeout/10)) // the stop continues in the background
		_, err := c.startMachine(list, list)
		expectError(c.T, err, termraft.ErrGroupRunning)
	})
}

func TestSlowOnUnknownGroupDoesNotRestartAStoppedGroup(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
		wait, open := newGate(c.T)
		var isCalled atomic.Bool
		c.restartWithCallback(func(groupID) (termraft.GroupConfig, bool) {
			isCalled.Store(true)
			wait()
			return termraft.GroupConfig{StateMachine: newCommandList()}, true
		})
		c.waitWithin(recoveryBound, "OnUnknownGroup is called", isCalled.Load)
		c.startGroup(3, 1, nil)
		c.checkError(c.getGroup(3, 1).Stop(c.Context()))
		open()
		time.Sleep(recoveryBound)
		expectTrue(c.T, c.getGroup(3, 1) == nil, "group 1 runs after Stop has returned")
	})
}

func TestNextRunReportsADeleteGroupThatPrecededTheFirstRun(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
		c.restartWithCallback(nil)
		c.checkError(c.hosts[3].DeleteGroup(c.Context(), 1))
		var deletionCount atomic.Int64
		config := termraft.GroupConfig{ID: 1, StateMachine: newCommandList(), OnDeleted: func() { deletionCount.Add(1) }}
		_, err := c.hosts[3].StartGroup(config)
		c.checkError(err)
		time.Sleep(electionTimeout)
		expectEqual(c.T, "the calls of OnDeleted", deletionCount.Load(), 1)
		c.startGroup(3, 1, nil)
		c.waitForVoters(3)
		c.expectCommands(3, 1, "first")
	})
}

func TestStateMachineValueRunsAgainAfterOnDeletedHasResetIt(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
		list := newCommandList()
		config := termraft.GroupConfig{
			ID: 1, StateMachine: machineWrappers["struct"](list), OnDeleted: func() { list.commands = nil },
		}
		c.restartWithCallback(nil)
		for range 2 {
			group, err := c.hosts[3].StartGroup(config)
			c.checkError(err)
			c.machines[group] = list
			c.waitForVoters(3)
			c.expectCommands(3, 1, "first")
			c.checkError(c.hosts[3].DeleteGroup(c.Context(), 1))
		}
	})
}
