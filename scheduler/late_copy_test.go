package scheduler

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/access"
	"github.com/lorimer-scheduling/termraft/internal/memnet"
	"github.com/lorimer-scheduling/termraft/remote"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

const memoryServerAddress = "server:7201"

// lateCopyFixture is a sole host without jobs, and a client whose connection can hold requests, as the socket buffer of
// a paused host does.
type lateCopyFixture struct {
	*termrafttest.Cluster[*StateMachine]
	t         *testing.T
	network   *memnet.Network
	state     *StateMachine
	client    *Client
	handler   http.Handler
	dialCount atomic.Int64
}

func newLateCopyFixture(t *testing.T) *lateCopyFixture { return newFixtureWithLog(t, enableCommand) }

// newFixtureWithLog commits commands before the client's first call.
func newFixtureWithLog(t *testing.T, commands ...[]byte) *lateCopyFixture {
	f := &lateCopyFixture{t: t, network: memnet.New(), Cluster: termrafttest.NewCluster(t,
		termrafttest.Config[*StateMachine]{HostCount: 1, NewStateMachine: NewStateMachine})}
	f.WaitForLeader(testGroup)
	f.state = f.GetStateMachine(1, testGroup)
	for _, command := range commands {
		f.Propose(testGroup, command)
	}
	service, err := NewService(f.GetHost(1), Options{})
	checkError(t, err)
	service.shards[testGroup] = &Shard{Group: f.GetGroup(1, testGroup), State: f.state}
	f.handler = service.NewHTTPHandler()
	listener, err := f.network.Listen(memoryServerAddress)
	checkError(t, err)
	server := service.NewServer(ServerOptions{Authorize: access.AllowConnection})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Shutdown(t.Context()) })
	f.client = newTestClient(t, ClientConfig{
		Seeds: []string{memoryServerAddress}, ElectionTimeout: time.Second,
		Dial: func(ctx context.Context, _ termraft.HostID, address string) (net.Conn, error) {
			return f.network.Dial(ctx, fmt.Sprint("client-", f.dialCount.Add(1)), address)
		},
	})
	checkError(t, f.client.RegisterWorker(t.Context(), testGroup, "other", 0))
	return f
}

// sendWithLateCopy holds the first attempt of command, and returns its code. If isRepeated is set, the first call ends
// as Unknown and the caller repeats it. Otherwise the client retries by itself.
func (f *lateCopyFixture) sendWithLateCopy(command []byte, isRepeated bool) Code {
	f.network.Cut(fmt.Sprint("client-", f.dialCount.Load()), memoryServerAddress)
	request := Request{Group: testGroup, Command: command}
	if isRepeated {
		ctx, cancel := context.WithTimeout(f.t.Context(), time.Second)
		defer cancel()
		if err := f.client.Do(ctx, request).Err; !errors.Is(err, termraft.ErrOutcomeUnknown) {
			f.t.Fatalf("the error is %v, expected ErrOutcomeUnknown", err)
		}
		// The client closes the silent connection meanwhile.
		time.Sleep(5 * time.Second)
	}
	response := f.client.Do(f.t.Context(), request)
	checkError(f.t, response.Err)
	return response.Code
}

// deliverLateCopy ends the test unless the held attempt reaches the log.
func (f *lateCopyFixture) deliverLateCopy() {
	group := f.GetGroup(1, testGroup)
	previousIndex := group.Status().AppliedIndex
	f.network.HealAll()
	f.WaitUntil("the late copy is in the log", func() bool { return group.Status().AppliedIndex > previousIndex })
}

func (f *lateCopyFixture) advanceClock(tickCount int) {
	for range tickCount {
		f.Propose(testGroup, AppendAdvanceLeaseClock(nil, 1, f.state.GetSummary().LeaseClock+1))
	}
}

func (f *lateCopyFixture) assignTask() {
	f.Propose(testGroup, AppendRegisterWorker(nil, "w", 1))
	f.Propose(testGroup, appendField(appendField(appendJobHeader(nil, AssignTasks, 1), "t"), "w"))
}

// expectWorkerStaysExpired expires the worker, and then delivers the late copy.
func (f *lateCopyFixture) expectWorkerStaysExpired() {
	worker, _ := f.state.GetWorker("w")
	f.Propose(testGroup, appendNumbers(appendField(appendJobHeader(nil, ExpireWorkers, 1), "w"), worker.RenewalIndex))
	f.deliverLateCopy()
	if _, exists := f.state.GetWorker("w"); exists {
		f.t.Error("the expired worker is registered again")
	}
}

func checkLateCopies(t *testing.T, check func(f *lateCopyFixture, isRepeated bool)) {
	for name, isRepeated := range map[string]bool{"retried by the client": false, "repeated by the caller": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { check(newLateCopyFixture(t), isRepeated) })
		})
	}
}

func TestLateCopyFinishesNoTaskAfterARefusal(t *testing.T) {
	checkLateCopies(t, func(f *lateCopyFixture, isRepeated bool) {
		f.Propose(testGroup, AppendSubmitTask(nil, "t", nil))
		if code := f.sendWithLateCopy(AppendFinishTask(nil, "t", "w"), isRepeated); code != CodeTaskNotAssigned {
			f.t.Fatalf("the code is %d, expected CodeTaskNotAssigned", code)
		}
		f.assignTask()
		f.deliverLateCopy()
		if task, _ := f.state.GetTask("t"); task.State != TaskAssigned {
			f.t.Errorf("the task is %v, expected assigned", task.State)
		}
	})
}

func TestLateCopyRegistersNoExpiredWorker(t *testing.T) {
	checkLateCopies(t, func(f *lateCopyFixture, isRepeated bool) {
		checkError(f.t, f.sendWithLateCopy(AppendRegisterWorker(nil, "w", 1), isRepeated).Err())
		f.expectWorkerStaysExpired()
	})
}

func TestLateCopySubmitsNoFinishedTask(t *testing.T) {
	checkLateCopies(t, func(f *lateCopyFixture, isRepeated bool) {
		checkError(f.t, f.sendWithLateCopy(AppendSubmitTask(nil, "t", nil), isRepeated).Err())
		f.assignTask()
		f.Propose(testGroup, AppendFinishTask(nil, "t", "w"))
		f.advanceClock(FinishedTaskRetention*ticksPerLease + 1)
		f.deliverLateCopy()
		if task, exists := f.state.GetTask("t"); exists {
			f.t.Errorf("the task is %v, expected that it is collected", task.State)
		}
	})
}

func TestRenewalsNeedNoSession(t *testing.T) {
	encoded, err := encodeRequest(&Request{Command: AppendRenewLease(nil, "w", nil)})
	if checkError(t, err); encoded.Operation != remote.OperationProposeIdempotent {
		t.Errorf("the operation is %d, expected OperationProposeIdempotent", encoded.Operation)
	}
}

func TestLateCopyHasNoEffectAfterARepetitionBesideAnotherCommand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLateCopyFixture(t)
		f.network.Cut("client-1", memoryServerAddress)
		// This command keeps the session busy until the client has replaced the connection.
		f.client.Send(Request{Group: testGroup, Command: AppendSubmitTask(nil, "t", nil)}, func(Response) {})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := f.client.RegisterWorker(ctx, testGroup, "w", 1); !errors.Is(err, termraft.ErrOutcomeUnknown) {
			t.Fatalf("the error is %v, expected ErrOutcomeUnknown", err)
		}
		checkError(t, f.client.RegisterWorker(t.Context(), testGroup, "w", 1))
		time.Sleep(DefaultLeaseDuration)
		f.expectWorkerStaysExpired()
	})
}

// A proxy can deliver a request on a connection that stays open after the sender has given up.
func TestLateHTTPRequestOnAnOpenConnectionRegistersNoExpiredWorker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const httpAddress = "server:7101"
		f := newLateCopyFixture(t)
		listener, err := f.network.Listen(httpAddress)
		checkError(t, err)
		server := &http.Server{Handler: f.handler, ReadHeaderTimeout: time.Hour}
		go func() { _ = server.Serve(listener) }()
		defer func() { _ = server.Close() }()
		conn, err := f.network.Dial(t.Context(), "proxy", httpAddress)
		checkError(t, err)
		defer func() { _ = conn.Close() }()
		f.network.Cut("proxy", httpAddress)
		_, err = fmt.Fprint(conn, "PUT /v1/groups/1/workers/w?lease_clock=0 HTTP/1.1\r\nHost: localhost\r\n\r\n")
		checkError(t, err)
		if response := callHandler(f.handler, http.MethodPut, "1/workers/w?lease_clock=0", nil); response.Code != http.StatusOK {
			t.Fatalf("the repetition has status %d, expected 200", response.Code)
		}
		f.advanceClock(ticksPerLease + 1)
		f.expectWorkerStaysExpired()
	})
}
