package scheduler

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/access"
	"github.com/lorimer-scheduling/termraft/remote"
)

func newLifecycleReplica(t *testing.T) *testReplica {
	r := newTestReplica(t)
	r.expectCode(appendJobHeader(nil, EnablePreconditions, 1), CodeOK)
	r.expectCode(AppendRegisterWorker(nil, "w", 1), CodeOK)
	return r
}

func (r *testReplica) assignTask(id string) (attempt uint64) {
	r.t.Helper()
	r.expectCode(r.planAssignments(1), CodeOK)
	r.expectTask(id, TaskAssigned, "w")
	return r.index
}

func TestTaskFailsAtItsLimitOfAttempts(t *testing.T) {
	for limit, submit := range map[int][]byte{DefaultAttemptLimit: AppendSubmitTask(nil, "t", nil), 1: AppendSubmitLimitedTask(nil, "t", 1, nil)} {
		r := newLifecycleReplica(t)
		r.expectCode(submit, CodeOK)
		for range limit - 1 {
			failure := AppendFailAttempt(nil, "t", "w", r.assignTask("t"))
			r.expectCode(failure, CodeOK)
			r.expectCode(failure, CodeTaskNotAssigned)
		}
		attempt := r.assignTask("t")
		r.expectCode(AppendFailAttempt(nil, "t", "w", attempt-1), CodeTaskNotAssigned)
		r.expectCode(AppendFailAttempt(nil, "t", "w", attempt), CodeOK)
		r.expectCode(AppendFailAttempt(nil, "t", "w", attempt), CodeOK)
		r.expectCode(AppendFinishAttempt(nil, "t", "w", attempt), CodeTaskNotAssigned)
		r.expectCode(AppendCancelTask(nil, "t"), CodeTaskEnded)
		r.expectTask("t", TaskFailed, "w")
	}
}

func TestCanceledTaskIsNeitherAssignedNorFinished(t *testing.T) {
	r := newLifecycleReplica(t)
	for _, task := range []string{"assigned", "pending", "next"} {
		r.expectCode(AppendSubmitTask(nil, task, []byte("spec")), CodeOK)
	}
	attempt := r.assignTask("assigned")
	for _, task := range []string{"assigned", "pending", "pending"} {
		r.expectCode(AppendCancelTask(nil, task), CodeOK)
	}
	r.expectCode(AppendFinishAttempt(nil, "assigned", "w", attempt), CodeTaskNotAssigned)
	r.expectCode(AppendCancelTask(nil, "unknown"), CodeTaskNotFound)
	r.assignTask("next")
	if r.expectTask("pending", TaskCanceled, ""); r.GetSummary().SpecBytes != 4 {
		t.Errorf("the summary is %+v, expected only the spec of one task", r.GetSummary())
	}
}

func TestLateDeregistrationKeepsALaterRegistration(t *testing.T) {
	r := newLifecycleReplica(t)
	deregistration := AppendDeregisterWorker(nil, "w", r.index)
	r.expectCode(AppendSubmitTask(nil, "t", nil), CodeOK)
	r.assignTask("t")
	r.expectCode(deregistration, CodeOK)
	r.expectCode(deregistration, CodeOK)
	r.expectTask("t", TaskPending, "")
	r.expectCode(AppendRegisterWorker(nil, "w", 1), CodeOK)
	r.expectCode(deregistration, CodeWorkerConflict)
}

// An earlier release finds these commands malformed.
func TestLifecycleCommandsChangeNothingBeforePreconditions(t *testing.T) {
	r := newTestReplica(t)
	r.expectCode(AppendRegisterWorker(nil, "w", 1), CodeOK)
	r.expectCode(AppendSubmitTask(nil, "t", nil), CodeOK)
	r.assignTask("t")
	hash := r.HashState()
	for _, command := range [][]byte{
		AppendCancelTask(nil, "t"), AppendDeregisterWorker(nil, "w", 1), AppendFailAttempt(nil, "t", "w", 0), AppendSubmitLimitedTask(nil, "u", 1, nil),
	} {
		if r.expectCode(command, CodeStaleLeaseClock); r.HashState() != hash {
			t.Fatalf("command %q has changed the state", command)
		}
	}
}

func TestNamedWorkerMayNeitherCancelNorList(t *testing.T) {
	for _, request := range []remote.Request{
		{Data: AppendCancelTask(nil, "t")}, {Data: AppendDeregisterWorker(nil, "other", 1)}, {Data: AppendFailAttempt(nil, "t", "other", 1)},
		{Operation: remote.OperationRead, Data: []byte{byte(operationListTasks)}},
	} {
		if err := authorizeRequest(&remote.Caller{WorkerID: "w"}, request); !errors.Is(err, access.ErrForbidden) {
			t.Errorf("request %q has the error %v, expected ErrForbidden", request.Data, err)
		}
	}
}

func TestLifecycleThroughBothInterfaces(t *testing.T) {
	cluster := startTestCluster(t, Options{LeaseDuration: time.Hour})
	client, handler := cluster.newClient(ClientConfig{}), cluster.services[1].NewHTTPHandler()
	ctx, cancel := context.WithTimeout(t.Context(), 2*testTimeout)
	defer cancel()
	expectResponse := func(method, path, body string, expectedStatus int, expectedPart string) {
		t.Helper()
		waitUntil(t, "the request has no timeout", func() bool {
			response := callHandler(handler, method, "1/"+path, strings.NewReader(body))
			isAnswered := response.Code != http.StatusServiceUnavailable
			if isAnswered && (response.Code != expectedStatus || !strings.Contains(response.Body.String(), expectedPart)) {
				t.Errorf("%s %s has the response %d %.200s, expected %d with %q", method, path, response.Code, response.Body, expectedStatus, expectedPart)
			}
			return isAnswered
		})
	}
	next, stop := iter.Pull2(client.WatchAssignments(ctx, testGroup, "w"))
	defer stop()
	expectAssignment := func(task string, isEnded bool) uint64 {
		t.Helper()
		assignment, err, _ := next()
		if err != nil || assignment.Task != task || assignment.IsEnded != isEnded {
			t.Fatalf("the watch has yielded %+v with error %v, expected task %q with IsEnded %t", assignment, err, task, isEnded)
		}
		return assignment.Attempt
	}
	waitUntil(t, "all hosts know the finalization", func() bool {
		return !slices.ContainsFunc(testHostIDs, func(id termraft.HostID) bool { return !cluster.services[id].host.IsUpgradeFinalized() })
	})
	waitUntil(t, "the group has preconditions", cluster.getShard(1).State.hasPreconditions)
	checkError(t, client.SubmitLimitedTask(ctx, testGroup, "a", 2, nil))
	checkError(t, client.RegisterWorker(ctx, testGroup, "w", 1))
	checkError(t, client.FailAttempt(ctx, testGroup, "a", "w", expectAssignment("a", false)))
	expectAssignment("a", true)
	expectResponse("POST", fmt.Sprint("tasks/a/fail?lease_clock=0&attempt=", expectAssignment("a", false)), `{"worker":"w"}`, 200, "committed")
	expectAssignment("a", true)
	expectResponse("DELETE", "tasks/a?lease_clock=0", "", 409, "task_ended")
	expectResponse("PUT", "tasks/b?lease_clock=0&attempt_limit=0", "", 400, "attempt_limit")
	expectResponse("PUT", "tasks/b?lease_clock=0&attempt_limit=1;x=y", "", 400, "semicolon")
	expectResponse("PUT", "tasks/b?lease_clock=0&attempt_limit=5&attempt_limit=1", "", 400, "attempt_limit is given 2 times")
	expectResponse("GET", "tasks?after=t1%", "", 400, "invalid URL escape")
	expectResponse("PUT", "tasks/b?lease_clock=0&attempt_limit=1", "", 200, "committed")
	expectAssignment("b", false)
	checkError(t, client.CancelTask(ctx, testGroup, "b"))
	expectAssignment("b", true)
	expectResponse("GET", "tasks", "", 200, `"failures":2},{"id":"b","state":"canceled"`)
	expectResponse("GET", "workers", "", 200, `"workers":["w"]`)
	expectResponse("DELETE", "workers/w?lease_clock=0&renewal_index=1", "", 409, "worker_conflict")
	checkError(t, client.DeregisterWorker(ctx, testGroup, "w"))
	for worker, err := range client.ListWorkers(ctx, testGroup) {
		t.Errorf("ListWorkers has yielded %q with error %v, expected nothing", worker, err)
	}

	expected, errs := []string{"a", "b"}, make(chan error, 3*ListPageLength)
	for i := range cap(errs) {
		expected = append(expected, fmt.Sprintf("t%04d", i))
		client.Send(Request{Group: testGroup, Command: AppendSubmitTask(nil, expected[i+2], nil)}, func(r Response) { errs <- r.getError() })
	}
	for range cap(errs) {
		checkError(t, <-errs)
	}
	var actual []string
	for task, err := range client.ListTasks(ctx, testGroup) {
		checkError(t, err)
		actual = append(actual, task.ID)
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("ListTasks has yielded %d tasks, expected %d in ascending order", len(actual), len(expected))
	}
}

// The lease job of this cluster has checked for the finalization just before it, and its next check is not due.
func TestLifecycleCommandSucceedsRightAfterFinalization(t *testing.T) {
	delayFirstCheck := func(config *termraft.GroupConfig) {
		state, _ := config.StateMachine.(*StateMachine)
		runJob := config.Jobs[0].Run
		config.Jobs[0].Run = func(ctx context.Context, term *termraft.Term) error {
			waitForWork(ctx, state.leaseJobSignal, 0)
			return runJob(ctx, term)
		}
	}
	command := AppendSubmitLimitedTask(nil, "t", 1, nil)
	for name, submitTask := range map[string]func(*testing.T, *testCluster){
		"Do": func(t *testing.T, cluster *testCluster) {
			checkError(t, cluster.newClient(ClientConfig{}).proposeCommand(t.Context(), testGroup, command))
		},
		"Send": func(t *testing.T, cluster *testCluster) {
			result := make(chan error, 1)
			cluster.newClient(ClientConfig{}).Send(Request{Group: testGroup, Command: command}, func(r Response) { result <- r.getError() })
			checkError(t, <-result)
		},
		"HTTP": func(t *testing.T, cluster *testCluster) {
			waitUntil(t, "the request has no timeout", func() bool {
				response := callHandler(cluster.services[1].NewHTTPHandler(), "PUT", "1/tasks/t?lease_clock=0&attempt_limit=1", strings.NewReader(""))
				if response.Code != http.StatusOK && response.Code != http.StatusServiceUnavailable {
					t.Fatalf("the response is %d %s, expected 200", response.Code, response.Body)
				}
				return response.Code == http.StatusOK
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startTestCluster(t, Options{LeaseDuration: time.Hour, ConfigureGroup: delayFirstCheck})
			waitUntil(t, "all hosts know the finalization", func() bool {
				return !slices.ContainsFunc(testHostIDs, func(id termraft.HostID) bool { return !cluster.services[id].host.IsUpgradeFinalized() })
			})
			submitTask(t, cluster)
		})
	}
}
