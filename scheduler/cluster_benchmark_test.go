package scheduler

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// benchmarkLease never elapses: a benchmark advances the lease clock itself.
const benchmarkLease = 24 * time.Hour

// benchmarkCluster is three hosts in this process, with all workers in one group.
type benchmarkCluster struct {
	*testCluster
	client  *Client
	workers []string
	// pauseReconciler is held to keep the reconciler from starting in a new term.
	pauseReconciler sync.RWMutex
}

// configureGroup makes the reconciler, which is the second job, wait for pauseReconciler.
func (c *benchmarkCluster) configureGroup(config *termraft.GroupConfig) {
	run := config.Jobs[1].Run
	config.Jobs[1].Run = func(ctx context.Context, term *termraft.Term) error {
		c.pauseReconciler.RLock()
		c.pauseReconciler.RUnlock() //nolint:staticcheck // SA2001: the lock is only a gate.
		return run(ctx, term)
	}
}

// transferLeadership returns the shard of the new leader.
func (c *benchmarkCluster) transferLeadership() *Shard {
	leader := c.waitForLeader()
	successor := testHostIDs[(slices.Index(testHostIDs, leader)+1)%len(testHostIDs)]
	checkError(c.t, c.getShard(leader).Group.TransferLeadership(c.t.Context(), successor))
	return c.getShard(successor)
}

func runForEachWorkerCount(b *testing.B, run func(*testing.B, *benchmarkCluster)) {
	for _, workerCount := range []int{20_000, 200_000} {
		b.Run(fmt.Sprint("workers=", workerCount), func(b *testing.B) {
			c := &benchmarkCluster{}
			c.testCluster = startTestCluster(b, Options{LeaseDuration: benchmarkLease, ConfigureGroup: c.configureGroup})
			c.client = c.newClient(ClientConfig{})
			for index := range workerCount {
				c.workers = append(c.workers, fmt.Sprint("worker-", index))
			}
			c.registerWorkers()
			run(b, c)
		})
	}
}

// getWorker visits the workers in an order that is unrelated to their registration.
func (c *benchmarkCluster) getWorker(sequence int) string {
	return c.workers[sequence*7919%len(c.workers)]
}

// sendCommands keeps 4,096 commands in flight on the pipelined protocol.
func (c *benchmarkCluster) sendCommands(count int, buildCommand func(sequence int) []byte) {
	window := make(chan struct{}, 4096)
	handleResponse := func(response Response) {
		if response.Err != nil || response.Code != CodeOK {
			c.t.Errorf("a command gave code %d and error %v", response.Code, response.Err)
		}
		<-window
	}
	for sequence := 0; sequence < count && !c.t.Failed(); sequence++ {
		window <- struct{}{}
		c.client.Send(Request{Group: testGroup, Command: buildCommand(sequence)}, handleResponse)
	}
	for range cap(window) {
		window <- struct{}{}
	}
}

func (c *benchmarkCluster) registerWorkers() {
	c.sendCommands(len(c.workers), func(index int) []byte { return AppendRegisterWorker(nil, c.workers[index], 1) })
}

// waitForSummary polls more often than waitUntil, because its duration is the measurement.
func (c *benchmarkCluster) waitForSummary(state *StateMachine, condition func(Summary) bool) {
	for deadline := time.Now().Add(testTimeout); !condition(state.GetSummary()); time.Sleep(200 * time.Microsecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("timed out after %v with the summary %+v", testTimeout, state.GetSummary())
		}
	}
}

// expireWorkers advances the lease clock by more than one lease, and waits until the lease job has removed all workers.
func (c *benchmarkCluster) expireWorkers() {
	shard := c.getShard(c.waitForLeader())
	term, isLeader := shard.Group.CurrentTerm()
	if !isLeader {
		c.t.Fatal("the leader has no current term")
	}
	var ticks [][]byte
	for tick := range uint64(ticksPerLease + 1) {
		ticks = append(ticks, AppendAdvanceLeaseClock(nil, term.Number(), shard.State.GetSummary().LeaseClock+tick+1))
	}
	_, err := term.ProposeBatch(c.t.Context(), ticks)
	checkError(c.t, err)
	shard.State.leaseJobSignal.notify()
	c.waitForSummary(shard.State, func(summary Summary) bool { return summary.WorkerCount == 0 })
}

func reportRate(b *testing.B) { b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "requests/s") }

func BenchmarkPipelinedRenewal(b *testing.B) {
	runForEachWorkerCount(b, func(b *testing.B, c *benchmarkCluster) {
		b.ResetTimer()
		c.sendCommands(b.N, func(sequence int) []byte { return AppendRenewLease(nil, c.getWorker(sequence), nil) })
		reportRate(b)
	})
}

// BenchmarkHTTPRenewal uses 256 connections to the leader.
func BenchmarkHTTPRenewal(b *testing.B) {
	const connectionCount = 256
	runForEachWorkerCount(b, func(b *testing.B, c *benchmarkCluster) {
		server := httptest.NewServer(c.services[c.waitForLeader()].NewHTTPHandler())
		defer server.Close()
		client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: connectionCount}}
		defer client.CloseIdleConnections()
		var sequence atomic.Int64
		var callers sync.WaitGroup
		b.ResetTimer()
		for range connectionCount {
			callers.Go(func() {
				for next := int(sequence.Add(1)); next <= b.N && !b.Failed(); next = int(sequence.Add(1)) {
					if err := postRenewal(b, client, server.URL+"/v1/groups/1/workers/"+c.getWorker(next)); err != nil {
						b.Error(err)
					}
				}
			})
		}
		callers.Wait()
		b.StopTimer()
		reportRate(b)
	})
}

func postRenewal(b *testing.B, client *http.Client, workerURL string) error {
	request, err := http.NewRequestWithContext(b.Context(), http.MethodPost, workerURL+"/renew", nil)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	if _, err = io.Copy(io.Discard, response.Body); err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("the status is %d, expected 200", response.StatusCode)
	}
	return err
}

// BenchmarkLeaseExpiryJob measures the expiry of all workers at once.
func BenchmarkLeaseExpiryJob(b *testing.B) {
	runForEachWorkerCount(b, func(b *testing.B, c *benchmarkCluster) {
		for b.Loop() {
			c.expireWorkers()
			b.StopTimer()
			c.registerWorkers()
			b.StartTimer()
		}
	})
}

// BenchmarkReconcilerJob measures the assignment of a backlog of one task for each worker.
func BenchmarkReconcilerJob(b *testing.B) {
	runForEachWorkerCount(b, func(b *testing.B, c *benchmarkCluster) {
		c.expireWorkers()
		c.sendCommands(len(c.workers), func(index int) []byte {
			return AppendSubmitTask(nil, fmt.Sprint("task-", index), nil)
		})
		for b.Loop() {
			b.StopTimer()
			c.pauseReconciler.Lock()
			shard := c.transferLeadership()
			c.registerWorkers()
			b.StartTimer()
			c.pauseReconciler.Unlock()
			c.waitForSummary(shard.State, func(summary Summary) bool { return summary.PendingTaskCount == 0 })
			b.StopTimer()
			c.expireWorkers()
			b.StartTimer()
		}
	})
}

// BenchmarkJobStart runs from TransferLeadership until the new leader has committed a task and assigned it.
func BenchmarkJobStart(b *testing.B) {
	runForEachWorkerCount(b, func(b *testing.B, c *benchmarkCluster) {
		for count := 1; b.Loop(); count++ {
			shard := c.transferLeadership()
			_, err := shard.Group.Propose(b.Context(), AppendSubmitTask(nil, fmt.Sprint("task-", count), nil))
			checkError(b, err)
			c.waitForSummary(shard.State, func(summary Summary) bool { return summary.AssignedTaskCount == count })
		}
	})
}
