package scheduler

import (
	"context"
	"errors"
	"iter"
	"strings"
	"testing"
	"time"
)

func TestFinishTaskEndsTheAttemptAfterAFailedOne(t *testing.T) {
	cluster := startTestCluster(t, Options{LeaseDuration: time.Hour})
	client := cluster.newClient(ClientConfig{})
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	waitUntil(t, "all replicas have preconditions", func() bool {
		for _, id := range testHostIDs {
			shard, exists := cluster.services[id].GetShard(testGroup)
			if !exists || !shard.State.hasPreconditions() || !cluster.services[id].host.IsUpgradeFinalized() {
				return false
			}
		}
		return true
	})
	checkError(t, client.RegisterWorker(ctx, testGroup, "w", 1))
	checkError(t, client.SubmitTask(ctx, testGroup, "a", nil))
	next, stop := iter.Pull2(client.WatchAssignments(ctx, testGroup, "w"))
	defer stop()
	first, _, _ := next()
	checkError(t, client.FailAttempt(ctx, testGroup, "a", "w", first.Attempt))
	_, _, _ = next() // the end of the first attempt
	second, _, _ := next()
	for callIndex := range 3 {
		if err := client.FinishTask(ctx, testGroup, "a", "w"); err != nil {
			t.Errorf("call %d of FinishTask has the error %v, expected it to finish attempt %d", callIndex, err, second.Attempt)
		}
	}
}

// A watch can yield the next attempt before the reply to the failure of the previous one arrives.
func TestFinishTaskSkipsTheAttemptsThatTheCallerHasEndedByName(t *testing.T) {
	key := assignmentKey{testGroup, "a", "w"}
	for _, failedAttempts := range [][]uint64{{10, 20}, {20, 10}} {
		var cache assignmentCache
		for _, attempt := range []uint64{10, 20, 30} {
			cache.recordRead(key, attempt)
		}
		for _, attempt := range failedAttempts {
			command := AppendFailAttempt(nil, "a", "w", attempt)
			cache.recordReply(&Request{Group: testGroup, Command: command}, command, &Reply{Code: CodeOK})
		}
		if attempt, _ := cache.findAttempt(key); attempt != 30 {
			t.Errorf("after the failures of %v, a finish names attempt %d, expected 30", failedAttempts, attempt)
		}
	}
}

func TestRefusedFinishTaskNamesTheLaterAttempt(t *testing.T) {
	cluster := startTestCluster(t, Options{LeaseDuration: time.Hour})
	client, ctx := cluster.newClient(ClientConfig{}), t.Context()
	waitUntil(t, "attempts are enabled", cluster.getShard(1).State.hasPreconditions)
	client.assignments.recordRead(assignmentKey{testGroup, "task", "w"}, 1)
	checkError(t, client.RegisterWorker(ctx, testGroup, "w", 1))
	checkError(t, client.SubmitTask(ctx, testGroup, "task", nil))
	waitForReadState(t, client, TaskAssigned)
	if err := client.FinishTask(ctx, testGroup, "task", "w"); !errors.Is(err, ErrTaskNotAssigned) || !strings.Contains(err.Error(), "call FinishAttempt") {
		t.Errorf("the error is %v, expected ErrTaskNotAssigned with the advice to call FinishAttempt", err)
	}
}
