package scheduler

import (
	"errors"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
)

// The caller reuses the Request of a finish for its reads, which do not send Command.
func TestReadWithAnUnusedCommandEndsNoAssignment(t *testing.T) {
	knownissue.ExpectFailure(t, "the finish of the first assignment returns <nil>", func(t *testing.T) {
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
	})
}
