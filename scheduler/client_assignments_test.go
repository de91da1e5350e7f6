package scheduler

import (
	"bytes"
	"errors"
	"strconv"
	"testing"
	"time"
)

func TestFinishTaskDoesNotFinishALaterAssignment(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, Options{LeaseDuration: 2 * time.Second})
	client, ctx := cluster.newClient(ClientConfig{}), t.Context()
	waitUntil(t, "attempts are enabled", cluster.getShard(1).State.hasPreconditions)
	checkError(t, client.SubmitTask(ctx, testGroup, "task", nil))
	checkError(t, client.RegisterWorker(ctx, testGroup, "worker", 1))
	waitForReadState(t, client, TaskAssigned)
	waitForReadState(t, client, TaskPending)
	checkError(t, client.RegisterWorker(ctx, testGroup, "worker", 1))
	renewInBackground(t, client, "worker")
	waitForReadState(t, client, TaskAssigned)
	for range 2 {
		if err := client.FinishTask(ctx, testGroup, "task", "worker"); !errors.Is(err, ErrTaskNotAssigned) {
			t.Fatalf("the finish of the first assignment returns %v, expected ErrTaskNotAssigned", err)
		}
	}
	_, err := client.GetWorker(ctx, testGroup, "worker")
	checkError(t, err)
	for range 2 {
		checkError(t, client.FinishTask(ctx, testGroup, "task", "worker"))
	}
}

func TestAssignmentCacheIsBounded(t *testing.T) {
	var cache assignmentCache
	const readCount = 3*minRememberedAssignments + 1
	for i := range readCount {
		cache.recordRead(assignmentKey{task: strconv.Itoa(i)}, 1)
	}
	_, isKnown := cache.findAttempt(assignmentKey{task: strconv.Itoa(readCount - minRememberedAssignments)})
	if count := len(cache.current) + len(cache.previous); !isKnown || count > 2*minRememberedAssignments {
		t.Fatalf("the cache has %d assignments, and isKnown is %t for a recent one", count, isKnown)
	}
}

// The worker runs three assignments of one task, and polls between their finishes.
func TestFinishTaskRefusesEachEarlierAssignment(t *testing.T) {
	t.Parallel()
	const assignmentCount = 3
	cluster := startTestCluster(t, Options{LeaseDuration: 2 * time.Second})
	client, ctx := cluster.newClient(ClientConfig{}), t.Context()
	waitUntil(t, "attempts are enabled", cluster.getShard(1).State.hasPreconditions)
	checkError(t, client.SubmitTask(ctx, testGroup, "task", nil))
	for range assignmentCount {
		waitForReadState(t, client, TaskPending)
		checkError(t, client.RegisterWorker(ctx, testGroup, "worker", 1))
		waitForReadState(t, client, TaskAssigned)
	}
	renewInBackground(t, client, "worker")
	for i := 1; i < assignmentCount; i++ {
		if err := client.FinishTask(ctx, testGroup, "task", "worker"); !errors.Is(err, ErrTaskNotAssigned) {
			t.Fatalf("the finish of assignment %d returns %v, expected ErrTaskNotAssigned", i, err)
		}
		waitForReadState(t, client, TaskAssigned)
	}
	checkError(t, client.FinishTask(ctx, testGroup, "task", "worker"))
}

func waitForReadState(t *testing.T, client *Client, expected TaskState) {
	t.Helper()
	waitUntil(t, "the task is "+expected.String(), func() bool {
		task, err := client.GetTask(t.Context(), testGroup, "task")
		return err == nil && task.State == expected
	})
}

func TestRequestsOfDoAndSendDoNotFinishALaterAssignment(t *testing.T) {
	t.Parallel()
	senders := map[string]func(*Client, Request) Response{
		"Do": func(client *Client, request Request) Response { return client.Do(t.Context(), request) },
		"Send": func(client *Client, request Request) Response {
			responses := make(chan Response, 1)
			client.Send(request, func(response Response) { responses <- response })
			return <-responses
		},
	}
	for name, send := range senders {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startTestCluster(t, Options{LeaseDuration: 2 * time.Second})
			client, observer := cluster.newClient(ClientConfig{}), cluster.newClient(ClientConfig{})
			waitUntil(t, "attempts are enabled", cluster.getShard(1).State.hasPreconditions)
			checkError(t, client.SubmitTask(t.Context(), testGroup, "task", nil))
			checkError(t, client.RegisterWorker(t.Context(), testGroup, "worker", 1))
			waitUntil(t, "the worker has read its task", func() bool {
				return len(send(client, Request{Group: testGroup, Operation: OperationGetWorker, ID: "worker"}).Worker.Tasks) == 1
			})
			waitForReadState(t, observer, TaskPending)
			checkError(t, client.RegisterWorker(t.Context(), testGroup, "worker", 1))
			renewInBackground(t, client, "worker")
			waitForReadState(t, observer, TaskAssigned)

			finish := Request{Group: testGroup, Command: AppendFinishTask(nil, "task", "worker")}
			response := send(client, finish)
			if err := response.getError(); !errors.Is(err, ErrTaskNotAssigned) || !bytes.Equal(response.Request.Command, finish.Command) {
				t.Fatalf("the finish of the first assignment returns %v for the command %q, expected ErrTaskNotAssigned for %q",
					err, response.Request.Command, finish.Command)
			}
			response = send(client, Request{Group: testGroup, Operation: OperationGetTask, ID: "task"})
			checkError(t, response.getError())
			response = send(client, finish)
			checkError(t, response.getError())
		})
	}
}

// The caller reuses the Request of a finish for its reads, which do not send Command.
func TestReadWithAnUnusedCommandEndsNoAssignment(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, Options{LeaseDuration: 2 * time.Second})
	client, ctx := cluster.newClient(ClientConfig{}), t.Context()
	waitUntil(t, "attempts are enabled", cluster.getShard(1).State.hasPreconditions)
	checkError(t, client.SubmitTask(ctx, testGroup, "task", nil))
	for range 2 {
		waitForReadState(t, client, TaskPending)
		checkError(t, client.RegisterWorker(ctx, testGroup, "worker", 1))
		waitForReadState(t, client, TaskAssigned)
	}
	renewInBackground(t, client, "worker")
	read := Request{Group: testGroup, Operation: OperationGetWorker, ID: "worker", Command: AppendFinishTask(nil, "task", "worker")}
	for range 2 {
		checkError(t, client.Do(ctx, read).Err)
	}
	if err := client.FinishTask(ctx, testGroup, "task", "worker"); !errors.Is(err, ErrTaskNotAssigned) {
		t.Fatalf("the finish of the first assignment returns %v, expected ErrTaskNotAssigned", err)
	}
}
