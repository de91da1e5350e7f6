package termraft_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

type proposeFunc func(ctx context.Context, replica *termraft.Group, data []byte) (termraft.Result, error)

// listProposeFuncs returns the ways to make one proposal, for one goroutine.
func listProposeFuncs() []proposeFunc {
	queue := termraft.NewCompletionQueue[int]()
	return []proposeFunc{
		func(ctx context.Context, replica *termraft.Group, data []byte) (termraft.Result, error) {
			return replica.Propose(ctx, data)
		},
		func(_ context.Context, replica *termraft.Group, data []byte) (termraft.Result, error) {
			return replica.ProposeAsync(data).Wait()
		},
		func(_ context.Context, replica *termraft.Group, data []byte) (termraft.Result, error) {
			queue.Propose(replica, data, 0)
			completions, _ := queue.Receive(context.Background(), nil)
			return completions[0].Result, completions[0].Err
		},
	}
}

// A request and its buffer serve many calls. Cancellations, timeouts and leader changes end calls while the loop, the
// log or a state machine still has them.
func TestReusedRequestsGiveEachCallItsOwnResult(t *testing.T) {
	const timeout = 100 * time.Millisecond
	runCluster(t, options{electionTimeout: timeout}, func(t *testing.T, c *fixture) {
		c.WaitForLeader(1)
		running, stop := context.WithCancel(t.Context())
		var callers sync.WaitGroup
		var results sync.Map // from the payload's key to its termraft.Result
		for caller := range 24 {
			callers.Go(func() { proposeUntilStopped(running, c.getReplica(hostID(1+caller%3)), &results) })
		}
		for range 4 {
			time.Sleep(timeout)
			_ = c.getReplica(c.WaitForLeader(1)).StepDown(running) // it may no longer lead
			time.Sleep(timeout)
			c.IsolateHost(c.WaitForLeader(1))
			time.Sleep(2 * timeout)
			c.HealNetwork()
		}
		stop()
		callers.Wait()
		c.WaitForReplicas(1)
		c.expectTrueResults(&results)
	})
}

func proposeUntilStopped(running context.Context, replica *termraft.Group, results *sync.Map) {
	proposeFuncs := listProposeFuncs()
	for running.Err() == nil {
		ctx, cancel := context.WithTimeout(running, time.Duration(1<<rand.IntN(20))*time.Microsecond)
		payload := newPayload(rand.IntN(600))
		key := string(payload[:keyBytes])
		result, err := proposeFuncs[rand.IntN(len(proposeFuncs))](ctx, replica, payload)
		clear(payload)
		results.Store(key, result)
		if !errors.Is(err, termraft.ErrTimeout) && rand.IntN(4) == 0 {
			_ = replica.ReadBarrier(ctx) // reads take requests from the same pool
		}
		cancel()
		time.Sleep(rand.N(2 * time.Millisecond))
	}
}

func (c *fixture) expectTrueResults(results *sync.Map) {
	c.ledger.mutex.Lock()
	defer c.ledger.mutex.Unlock()
	committedCount := 0
	for key, value := range results.Range {
		result := value.(termraft.Result)
		applied, isApplied := c.ledger.positions[key.(string)]
		isCommitted := result.Outcome == termraft.Committed
		if isCommitted && applied != (position{result.Index, result.Term}) || result.Outcome == termraft.NotLeader && isApplied {
			c.t.Errorf("payload %s has the result %+v, but was applied at %+v", key, result, applied)
		}
		if isCommitted {
			committedCount++
		}
	}
	expectTrue(c.t, committedCount > 0, "no call has committed")
	for key := range c.ledger.positions {
		_, isProposed := results.Load(key)
		expectTrue(c.t, isProposed, "a payload that nobody proposed was applied")
	}
}

// The stalled disk keeps the entries in the log's memory, and a reader clears the data that it is given.
func TestChangeStreamSharesNoBufferWithTheLog(t *testing.T) {
	runCases(t, options{}, map[string]int{"small": 0, "large": 300 << 10}, func(t *testing.T, c *fixture, size int) {
		afterIndex := c.setLeader(1).Status().AppliedIndex
		readers := []*entryReader{c.openEntryReader(t.Context(), 1, afterIndex), c.openEntryReader(t.Context(), 1, afterIndex)}
		c.StallDisk(1)
		defer c.RepairDisk(1)
		c.commit(3, size)
		for _, reader := range readers {
			c.expectStateOf(1, reader)
		}
	})
}
