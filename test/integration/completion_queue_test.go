package termraft_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

func TestCompletionQueueDeliversEachResultOnce(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		const count = 1000
		queue, replica := termraft.NewCompletionQueue[int](), c.setLeader(1)
		for i := range count {
			go func() {
				future := replica.ProposeAsync(newPayload(0))
				if i%2 == 0 {
					<-future.Done()
				}
				queue.Add(future, i)
			}()
		}
		var completions []termraft.Completion[int]
		tags, indexes := make(map[int]bool), make(map[uint64]bool)
		for receivedCount := 0; receivedCount < count; receivedCount += len(completions) {
			var err error
			completions, err = queue.Receive(t.Context(), completions)
			requireNoError(t, err)
			for _, completion := range completions {
				requireNoError(t, completion.Err)
				tags[completion.Tag], indexes[completion.Result.Index] = true, true
			}
		}
		expectEqual(t, "distinct tags and indexes", [2]int{len(tags), len(indexes)}, [2]int{count, count})
		completions, err := queue.Receive(newTimeout(t, time.Second), completions)
		expectError(t, err, context.DeadlineExceeded)
		expectEqual(t, "completion count", len(completions), 0)
	})
}

func TestCompletionQueueSharesABacklogAmongReceivers(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		const batchCount, maxCount = 20, 4096
		queue, replica := termraft.NewCompletionQueue[int](), c.setLeader(1)
		oversized := make([]byte, termraft.DefaultMaxEntryBytes+1)
		for i := range batchCount * maxCount {
			queue.Add(replica.ProposeAsync(oversized), i)
		}
		firstTags := make(chan int)
		for range batchCount {
			go func() {
				completions, err := queue.Receive(t.Context(), nil)
				if err != nil || len(completions) != maxCount || !errors.Is(completions[0].Err, termraft.ErrTooLarge) {
					t.Errorf("Receive returned %d results and %v, expected %d", len(completions), err, maxCount)
					firstTags <- 0
					return
				}
				firstTags <- completions[0].Tag
			}()
		}
		distinctTags := make(map[int]bool)
		for range batchCount {
			distinctTags[<-firstTags] = true
		}
		expectEqual(t, "distinct batches", len(distinctTags), batchCount)
	})
}

func TestTimeoutDoesNotWaitBehindRefusalsInACompletionQueue(t *testing.T) {
	smallQuota := func(config *termraft.Config) { config.MaxPendingBytes = 64 << 10 }
	runCluster(t, options{configure: smallQuota}, func(t *testing.T, c *fixture) {
		queue := termraft.NewCompletionQueue[int]()
		c.setLeader(1)
		c.IsolateHost(2)
		for i := range 50_000 {
			queue.Add(c.getReplica(2).ProposeAsync(newPayload(0)), i)
		}
		time.Sleep(callBound)
		completions, err := queue.Receive(t.Context(), nil)
		requireNoError(t, err)
		expectError(t, completions[0].Err, termraft.ErrTimeout)
		expectError(t, completions[len(completions)-1].Err, termraft.ErrOverloaded)
	})
}
