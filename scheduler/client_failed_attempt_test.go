package scheduler

import (
	"context"
	"iter"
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
