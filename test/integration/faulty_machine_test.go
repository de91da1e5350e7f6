package termraft_test

import (
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// faultyList is a commandList that calls injectFault after each command.
type faultyList struct {
	commandList
	injectFault func(data []byte)
}

func (l *faultyList) Apply(entry termraft.Entry) any {
	defer l.injectFault(entry.Data)
	return l.commandList.Apply(entry)
}

func newPanickingList() *faultyList {
	return &faultyList{injectFault: func(data []byte) {
		if string(data) == "panic" {
			panic(errInjected)
		}
	}}
}

func (c *directoryCluster) replaceMachine(
	host termraft.HostID, id termraft.GroupID, machine termraft.StateMachine,
) *termraft.Group {
	c.checkError(c.getGroup(host, id).Stop(c.Context()))
	group, err := c.hosts[host].StartGroup(termraft.GroupConfig{ID: id, StateMachine: machine})
	c.checkError(err)
	c.waitForVoters(host)
	return group
}

// The followers commit the entries, so the leader applies them before it has encoded them for its own log.
func TestApplyThatModifiesDataDoesNotAffectLog(t *testing.T) {
	runRecoveryTest(t, 3, 1, func(c *directoryCluster) {
		c.stopHosts(1)
		c.disks[1] = vfs.WithFaults(vfs.OS(), func(operation vfs.Operation, _ string) error {
			if operation == vfs.OperationSync {
				time.Sleep(20 * time.Millisecond)
			}
			return nil
		})
		c.startHosts(1)
		leader := c.replaceMachine(1, 1, &faultyList{injectFault: func(data []byte) { clear(data) }})
		c.checkError(leader.TransferLeadership(c.Context(), 1))
		client, err := leader.RegisterClient(c.Context(), 1)
		c.checkError(err)
		_, err = leader.ProposeOnce(c.Context(), client, 1, []byte("once"))
		c.checkError(err)
		c.proposeToGroups(1, "plain")
		c.stopHosts(1)
		c.startHosts(1)
		c.waitForVoters(1)
		c.expectCommandsEverywhere("first", "once", "plain")
	})
}

func (c *directoryCluster) expectStackOnlyInLog(err error) {
	c.Helper()
	c.expectErrorText(err, "panic: "+errInjected.Error())
	time.Sleep(time.Millisecond)
	const frame = "faulty_machine_test.go"
	expectTrue(c.T, !strings.Contains(err.Error(), frame), "the error has a stack: %v", err)
	expectTrue(c.T, strings.Contains(c.logs.String(), frame), "the log has no stack: %s", c.logs.String())
}

func TestApplyPanicIsReportedWithoutStackOrTimeout(t *testing.T) {
	runRecoveryTest(t, 1, 1, func(c *directoryCluster) {
		group := c.replaceMachine(1, 1, newPanickingList())
		_, err := group.Propose(c.Context(), []byte("panic"))
		expectTrue(c.T, errors.Is(err, termraft.ErrHalted) && !errors.Is(err, termraft.ErrTimeout),
			"the error is %v, expected a halt", err)
		for _, err := range []error{err, group.ReadBarrier(c.Context()), group.Status().Err} {
			c.expectStackOnlyInLog(err)
		}
	})
}

// panickingView is a state machine, and its own view, that panics in the named method.
type panickingView struct {
	commandList
	method string
}

func (v *panickingView) enterMethod(method string) error {
	if method == v.method {
		panic(errInjected)
	}
	return nil
}

func (v *panickingView) Snapshot() (io.WriterTo, error)   { return v, v.enterMethod("Snapshot") }
func (v *panickingView) WriteTo(io.Writer) (int64, error) { return 0, v.enterMethod("WriteTo") }
func (v *panickingView) Close() error                     { return v.enterMethod("Close") }

func TestSnapshotPanicIsReportedWithoutStack(t *testing.T) {
	for _, method := range []string{"Snapshot", "WriteTo", "Close"} {
		t.Run(method, func(t *testing.T) {
			runRecoveryTest(t, 1, 1, func(c *directoryCluster) {
				_, err := c.replaceMachine(1, 1, &panickingView{method: method}).Snapshot(c.Context())
				c.expectStackOnlyInLog(err)
			})
		})
	}
}
