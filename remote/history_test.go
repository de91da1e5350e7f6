package remote

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

// historyRecord is one request as its caller saw it.
type historyRecord struct {
	Response
	// minLength is the greatest length that any caller had seen when the request started.
	minLength int
}

// historyRecorder records the requests to one commandList.
type historyRecorder struct {
	lastCommand atomic.Int64

	mutex     sync.Mutex
	records   []historyRecord
	maxLength int
}

func (h *historyRecorder) recordRequest(ctx context.Context, client *Client, operation Operation) {
	h.mutex.Lock()
	record := historyRecord{minLength: h.maxLength}
	h.mutex.Unlock()
	command := fmt.Append(nil, "command-", h.lastCommand.Add(1))
	record.Response = client.Do(ctx, Request{Group: testGroup, Operation: operation, Data: command})
	record.Request.Data = slices.Clone(command)
	clear(command) // as a caller that reuses its buffer
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.records = append(h.records, record)
	h.maxLength = max(h.maxLength, record.getLength())
}

// getLength returns the length in the reply, or 0 after a failure.
func (r *historyRecord) getLength() int {
	length, _ := strconv.Atoi(string(r.Value.Data))
	return length
}

// runCaller sends requests until ctx is done. Some have a timeout that ends them while they are in flight.
func (h *historyRecorder) runCaller(ctx context.Context, client *Client, random *rand.Rand) {
	operations := []Operation{OperationPropose, OperationPropose, OperationPropose, OperationRead}
	for ctx.Err() == nil {
		timeout := time.Minute
		if random.IntN(20) == 0 {
			timeout = time.Duration(random.IntN(5)) * time.Millisecond
		}
		requestContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
		h.recordRequest(requestContext, client, operations[random.IntN(len(operations))])
		cancel()
		time.Sleep(time.Duration(1+random.IntN(20)) * time.Millisecond)
	}
}

// checkHistory compares the records with the final state, and returns the number of requests of each outcome.
func (h *historyRecorder) checkHistory(t *testing.T, commands []string) map[termraft.Outcome]int {
	positions := map[string]int{}
	for index, command := range commands {
		if positions[command] != 0 {
			t.Errorf("%s was applied at positions %d and %d", command, positions[command], index+1)
		}
		positions[command] = index + 1
	}
	outcomeCounts := map[termraft.Outcome]int{}
	for _, r := range h.records {
		outcomeCounts[r.Outcome]++
		switch position := positions[string(r.Request.Data)]; {
		case errors.Is(r.Err, termraft.ErrNotLeader) != (r.Outcome == termraft.NotLeader),
			errors.Is(r.Err, termraft.ErrOutcomeUnknown) != (r.Outcome == termraft.Unknown):
			t.Errorf("the outcome is %v, but the error is %v", r.Outcome, r.Err)
		case r.Request.Operation == OperationRead:
			if r.Err == nil && (r.getLength() < r.minLength || r.getLength() > len(commands)) {
				t.Errorf("a read gave %d, expected %d to %d", r.getLength(), r.minLength, len(commands))
			}
		case r.Outcome != termraft.Unknown && (position != 0) != (r.Outcome == termraft.Committed),
			position != 0 && position <= r.minLength,
			r.Err == nil && r.getLength() != position:
			t.Errorf("%s has position %d, but its caller saw %+v", r.Request.Data, position, r)
		}
	}
	return outcomeCounts
}

// listFaults returns functions that each disturb the leader of testGroup, and undo that.
func (c *testCluster) listFaults() []func(leader termraft.HostID) {
	loseReplies := func(host termraft.HostID) {
		c.network.Stall(getServerAddress(host), clientAddress)
		time.Sleep(8 * time.Millisecond)
	}
	crashHosts := func(hosts ...termraft.HostID) {
		for _, host := range hosts {
			c.crashProcess(host)
		}
		time.Sleep(1500 * time.Millisecond)
		for _, host := range hosts {
			c.startProcess(host)
		}
	}
	return []func(termraft.HostID){
		loseReplies,
		func(termraft.HostID) { c.ForceStepDown(testGroup) },
		func(termraft.HostID) { crashHosts(c.GetHostIDs()...) },
		func(leader termraft.HostID) { c.network.Reset(getServerAddress(leader)) },
		func(leader termraft.HostID) {
			loseReplies(leader)
			crashHosts(leader)
		},
		func(leader termraft.HostID) {
			for _, host := range c.GetHostIDs() {
				loseReplies(host)
			}
			c.evictSessions()
			c.network.Reset(getServerAddress(leader))
		},
		func(leader termraft.HostID) {
			c.IsolateHost(leader)
			time.Sleep(500 * time.Millisecond)
			c.HealNetwork()
		},
	}
}

func TestCommandsApplyOnceUnderFaults(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		seed := rand.Uint64()
		random := rand.New(rand.NewPCG(seed, 0))
		c := startTestCluster(t, termrafttest.Config[*commandList]{Seed: seed})
		c.delayDisks()
		var history historyRecorder
		var log attemptLog
		var callers sync.WaitGroup
		ctx, stopCallers := context.WithCancel(t.Context())
		for index, retryTimeout := range []time.Duration{time.Second, 10 * time.Second} {
			config := ClientConfig{RetryTimeout: retryTimeout, ObserveAttempt: log.addAttempt, ReadFromAnyReplica: true}
			client := c.newClient(config, testHostIDs[index])
			for range 8 {
				callerRandom := rand.New(rand.NewPCG(seed, random.Uint64()))
				callers.Go(func() { history.runCaller(ctx, client, callerRandom) })
			}
		}
		faults := c.listFaults()
		for _, index := range random.Perm(2 * len(faults)) {
			c.WaitForReplicas(testGroup)
			time.Sleep(time.Duration(300+random.IntN(200)) * time.Millisecond)
			faults[index%len(faults)](c.WaitForLeader(testGroup))
		}
		stopCallers()
		callers.Wait()
		time.Sleep(5 * time.Second) // for the attempts that have outlived their requests
		outcomeCounts := history.checkHistory(t, c.getCommands())
		retryCount := log.countAttempts(func(a Attempt) bool {
			return a.Request.Operation == OperationPropose && a.Number > 1 && a.Err == nil
		})
		t.Logf("seed %d: outcomes %v, %d successful retries", seed, outcomeCounts, retryCount)
		if len(outcomeCounts) != 3 || outcomeCounts[termraft.Committed] < 500 || retryCount < 10 {
			t.Error("expected all 3 outcomes, at least 500 commits and at least 10 successful retries")
		}
	})
}
