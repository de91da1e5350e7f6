package scheduler

import (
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
