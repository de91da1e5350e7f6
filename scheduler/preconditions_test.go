package scheduler

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/remote"
)

var enableCommand = appendJobHeader(nil, EnablePreconditions, 1)

func TestFinishOfAnEarlierAttemptIsRefused(t *testing.T) {
	r := newTestReplica(t)
	r.expectCode(enableCommand, CodeOK)
	var attempts []uint64
	// The second assignment follows an expiry, and the third the reuse of the task's ID.
	for _, isFinished := range []bool{false, true, true} {
		r.expectCode(AppendRegisterWorker(nil, "w", 1), CodeOK)
		r.expectCode(AppendSubmitTask(nil, "t", nil), CodeOK)
		r.assignTasks()
		hash := r.HashState()
		if checkError(t, r.Restore(bytes.NewReader(encodeView(t, takeSnapshot(t, r.StateMachine))))); r.HashState() != hash {
			t.Fatal("the restore has changed the hash")
		}
		for _, attempt := range attempts {
			r.expectCode(AppendFinishAttempt(nil, "t", "w", attempt), CodeTaskNotAssigned)
		}
		task, _ := r.GetTask("t")
		if attempts = append(attempts, task.Attempt); isFinished {
			for range 2 {
				r.expectCode(AppendFinishAttempt(nil, "t", "w", task.Attempt), CodeOK)
			}
		}
		r.advanceClock(FinishedTaskRetention*ticksPerLease + 1)
		r.expectCode(r.planExpiry(), CodeOK)
	}
}

func TestLeaseClockMustBeAtMostOneLeaseOld(t *testing.T) {
	r := newTestReplica(t)
	r.expectCode(enableCommand, CodeOK)
	r.advanceClock(ticksPerLease + 1)
	for clock, expected := range map[uint64]Code{
		0: CodeStaleLeaseClock, 1: CodeOK, ticksPerLease + 1: CodeOK, ticksPerLease + 2: CodeStaleLeaseClock,
	} {
		r.expectCode(AppendSubmitTask(appendLeaseClock(nil, clock), "t", nil), expected)
	}
}

func TestGroupKeepsTheEarlierRulesUntilPreconditionsAreEnabled(t *testing.T) {
	r := newTestReplica(t)
	r.expectCode(AppendRegisterWorker(appendLeaseClock(nil, 0), "w", 1), CodeMalformed)
	r.expectCode(AppendRegisterWorker(nil, "w", 1), CodeOK)
	r.expectCode(AppendSubmitTask(nil, "t", nil), CodeOK)
	r.assignTasks()
	r.expectCode(AppendFinishAttempt(nil, "t", "w", 1), CodeMalformed)
	r.expectCode(appendNumbers(AppendFinishTask(nil, "t", "w"), 0), CodeMalformed)
	r.expectCode(AppendFinishAttempt(nil, "t", "other", 0), CodeTaskNotAssigned)
	const expected = "\x05\x00\x00\x00\x00\x00\x00\x01\x00" + "\x07\x00\x00\x00\x01w\x00\x01\x02\x00\x01" +
		"\x08\x00\x00\x00\x01t\x01w\x02\x02\x00\x00" + "\x03\x00\x00\x00\x00\x00\x03"
	if snapshot := encodeView(t, takeSnapshot(t, r.StateMachine)); string(snapshot) != expected {
		t.Errorf("the snapshot is %q, expected %q", snapshot, expected)
	}
	r.expectCode(enableCommand, CodeOK)
	r.expectCode(AppendFinishAttempt(nil, "t", "w", 0), CodeOK)
}

func TestClientRepeatsACommandOnlyAfterItsLeaseClockIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLateCopyFixture(t)
		f.advanceClock(ticksPerLease + 1)
		for _, expectedCount := range []int{2, 1} {
			response := f.client.Do(t.Context(), Request{Group: testGroup, Command: AppendSubmitTask(nil, "t", nil)})
			if checkError(t, response.getError()); response.AttemptCount != expectedCount {
				t.Errorf("AttemptCount is %d, expected %d", response.AttemptCount, expectedCount)
			}
		}
	})
}

func TestLateCommandOfAClientThatHasGivenUpRegistersNoExpiredWorker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLateCopyFixture(t)
		f.network.Cut("client-1", memoryServerAddress)
		f.client.Send(Request{Group: testGroup, Command: AppendRegisterWorker(nil, "w", 1)}, func(Response) {})
		time.Sleep(time.Millisecond)
		checkError(t, f.client.Close())
		f.Propose(testGroup, AppendRegisterWorker(nil, "w", 1))
		f.advanceClock(ticksPerLease + 1)
		f.expectWorkerStaysExpired()
	})
}

func TestBothInterfacesCheckTheAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLateCopyFixture(t)
		checkError(t, f.client.SubmitTask(t.Context(), testGroup, "t", nil))
		f.assignTask()
		task, taskErr := f.client.GetTask(t.Context(), testGroup, "t")
		worker, workerErr := f.client.GetWorker(t.Context(), testGroup, "w")
		if checkError(t, errors.Join(taskErr, workerErr)); task.Attempt == 0 || worker.Attempts[0] != task.Attempt {
			t.Fatalf("the task has attempt %d and the worker %v, expected one positive attempt", task.Attempt, worker.Attempts)
		}
		if err := f.client.FinishAttempt(t.Context(), testGroup, "t", "w", task.Attempt-1); !errors.Is(err, ErrTaskNotAssigned) {
			t.Errorf("the error is %v, expected ErrTaskNotAssigned", err)
		}
		for query, expectedStatus := range map[string]int{
			"attempt=1": 428, "lease_clock=0": 428, "lease_clock=-1": 400, "lease_clock=1&attempt=1": 412, "lease_clock=0&attempt=1": 409,
		} {
			response := callHandler(f.handler, http.MethodPost, "1/tasks/t/finish?"+query, strings.NewReader(`{"worker":"w"}`))
			if response.Code != expectedStatus {
				t.Errorf("the query %s gave %d %s, expected %d", query, response.Code, response.Body, expectedStatus)
			}
		}
		body := callHandler(f.handler, http.MethodGet, "1/tasks/t", nil).Body.String()
		if expected := fmt.Sprintf(`"attempt":%d,"lease_clock":0`, task.Attempt); !strings.Contains(body, expected) {
			t.Errorf("the task is %s, expected %s", body, expected)
		}
		checkError(t, f.client.FinishAttempt(t.Context(), testGroup, "t", "w", task.Attempt))
	})
}

func TestCommandWithoutALeaseClockNeedsASession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLateCopyFixture(t)
		for operation, expected := range map[remote.Operation]error{
			remote.OperationPropose: nil, remote.OperationProposeIdempotent: ErrInvalidRequest,
		} {
			request := remote.Request{Group: testGroup, Operation: operation, Data: AppendSubmitTask(nil, "t", nil)}
			if response := f.client.remote.Do(t.Context(), request); !errors.Is(response.Err, expected) || response.Value.Code != 0 {
				t.Errorf("operation %d gave %+v, expected the error %v", operation, response.Reply, expected)
			}
		}
	})
}

// The client's latest reply is from before EnablePreconditions.
func TestFinishOfAttemptZeroIsRefusedAfterAReassignment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixtureWithLog(t, AppendSubmitTask(nil, "t", nil))
		f.assignTask()
		f.Propose(testGroup, enableCommand)
		worker, _ := f.state.GetWorker("w")
		f.Propose(testGroup, appendNumbers(appendField(appendJobHeader(nil, ExpireWorkers, 1), "w"), worker.RenewalIndex))
		f.assignTask()
		if err := f.client.FinishAttempt(t.Context(), testGroup, "t", "w", worker.Attempts[0]); !errors.Is(err, ErrTaskNotAssigned) {
			task, _ := f.state.GetTask("t")
			t.Errorf("the error is %v and the task %+v, expected ErrTaskNotAssigned", err, task)
		}
	})
}

func TestCommandsThatWaitForALeaseClockAreCountedAndLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxInFlight = 3
		client := newTestClient(t, ClientConfig{
			Seeds: []string{memoryServerAddress}, MaxInFlight: maxInFlight,
			Dial: func(context.Context, termraft.HostID, string) (net.Conn, error) { return nil, net.ErrClosed },
		})
		errs := make(chan error, maxInFlight+1)
		for range cap(errs) {
			client.Send(Request{Group: testGroup, Command: AppendSubmitTask(nil, "t", nil)}, func(r Response) { errs <- r.Err })
		}
		if err, count := <-errs, client.GetClockWaiterCount(); !errors.Is(err, termraft.ErrOverloaded) || count != maxInFlight {
			t.Errorf("the error is %v with %d waiters, expected ErrOverloaded with %d", err, count, maxInFlight)
		}
		time.Sleep(2 * defaultRetryTimeout)
		if count := client.GetClockWaiterCount(); count != 0 || len(errs) != maxInFlight {
			t.Errorf("%d commands wait and %d have ended, expected 0 and %d", count, len(errs), maxInFlight)
		}
	})
}
