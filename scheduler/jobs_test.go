package scheduler

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

// termChecker verifies that each job command is in the log at the term of the job that issued it.
type termChecker struct {
	termraft.StateMachine
	t               *testing.T
	jobCommandCount *atomic.Int64
}

func (c termChecker) Apply(entry termraft.Entry) any {
	if command, _ := DecodeCommand(entry.Data); command.Kind.IsJobCommand() {
		c.jobCommandCount.Add(1)
		if command.JobTerm != entry.Term {
			c.t.Errorf("entry %d has term %d, but its job had term %d", entry.Index, entry.Term, command.JobTerm)
		}
	}
	return c.StateMachine.Apply(entry)
}

// repeatInBackground calls action every interval until the test ends.
func repeatInBackground(t *testing.T, interval time.Duration, action func(ctx context.Context)) {
	var goroutine sync.WaitGroup
	t.Cleanup(goroutine.Wait)
	goroutine.Go(func() {
		for ctx := t.Context(); ctx.Err() == nil; waitForWork(ctx, nil, interval) {
			action(ctx)
		}
	})
}

func renewInBackground(t *testing.T, client *Client, worker string) {
	repeatInBackground(t, 50*time.Millisecond, func(ctx context.Context) {
		if err := client.RenewLease(ctx, testGroup, worker); err != nil && ctx.Err() == nil {
			t.Errorf("renewal of live worker %s failed: %v", worker, err)
		}
	})
}

func TestJobsProgressWhenTermsAreShorterThanTicks(t *testing.T) {
	t.Parallel()
	const leaseDuration, taskCount = 3 * time.Second, 20
	var jobCommandCount atomic.Int64
	cluster := startTestCluster(
		t,
		Options{LeaseDuration: leaseDuration, ConfigureGroup: func(config *termraft.GroupConfig) {
			config.StateMachine = termChecker{config.StateMachine, t, &jobCommandCount}
		}},
	)
	client, ctx := cluster.newClient(ClientConfig{}), t.Context()
	for _, host := range testHostIDs {
		repeatInBackground(t, 10*time.Millisecond, func(ctx context.Context) {
			if group := cluster.getShard(host).Group; group.Status().Role == termraft.Leader {
				time.Sleep(80 * time.Millisecond)
				_ = group.StepDown(ctx) // The term count below shows that enough calls succeeded.
			}
		})
	}
	checkError(t, client.RegisterWorker(ctx, testGroup, "live", taskCount))
	renewInBackground(t, client, "live")
	registeredAt := time.Now()
	checkError(t, client.RegisterWorker(ctx, testGroup, "dead", taskCount))
	for index := range taskCount {
		checkError(t, client.SubmitTask(ctx, testGroup, fmt.Sprint("task-", index), nil))
	}
	hadTasks := false
	waitUntil(t, "the dead worker expires", func() bool {
		worker, err := client.GetWorker(ctx, testGroup, "dead")
		hadTasks = hadTasks || len(worker.Tasks) > 0
		return errors.Is(err, ErrWorkerNotFound)
	})
	lifetime := time.Since(registeredAt)
	waitUntil(t, "the live worker has every task", func() bool {
		worker, err := client.GetWorker(ctx, testGroup, "live")
		checkError(t, err)
		return len(worker.Tasks) == taskCount
	})
	term := cluster.getShard(1).Group.Status().Term
	t.Logf("the dead worker expired after %v, at term %d", lifetime, term)
	if lifetime < leaseDuration || !hadTasks || term <= ticksPerLease || jobCommandCount.Load() == 0 {
		t.Fatalf(
			"lifetime %v, had tasks %v, term %d, %d job commands; expected at least %v, tasks, more terms than ticks",
			lifetime,
			hadTasks,
			term,
			jobCommandCount.Load(),
			leaseDuration,
		)
	}
}

func TestLeaseSurvivesLossOfQuorum(t *testing.T) {
	t.Parallel()
	const leaseDuration = 3 * time.Second
	cluster := startTestCluster(t, Options{LeaseDuration: leaseDuration})
	client, ctx := cluster.newClient(ClientConfig{}), t.Context()
	checkError(t, client.RegisterWorker(ctx, testGroup, "dead", 1))
	checkError(t, client.RegisterWorker(ctx, testGroup, "live", 1))
	for _, isIsolated := range []bool{true, false} {
		cluster.setIsolated(1, isIsolated)
		cluster.setIsolated(2, isIsolated)
		if isIsolated {
			time.Sleep(leaseDuration * 3 / 2)
		}
	}
	// The lease job runs for two ticks before the first renewal, so the renewal does not win by arriving first.
	state := cluster.getShard(3).State
	startClock := state.GetSummary().LeaseClock
	waitUntil(t, "the lease clock advances", func() bool { return state.GetSummary().LeaseClock >= startClock+2 })
	checkError(t, client.RenewLease(ctx, testGroup, "live"))
	renewInBackground(t, client, "live")
	waitUntil(t, "only the dead worker expires", func() bool {
		_, isPresent := state.GetWorker("dead")
		return !isPresent && state.GetSummary().WorkerCount == 1
	})
}

func TestGroupBecomesIdleAfterCollection(t *testing.T) {
	t.Parallel()
	const leaseDuration = 40 * time.Millisecond
	cluster := startTestCluster(t, Options{LeaseDuration: leaseDuration})
	client, ctx := cluster.newClient(ClientConfig{}), t.Context()
	checkError(t, client.SubmitTask(ctx, testGroup, "task", []byte("spec")))
	waitUntil(t, "the task finishes", func() bool {
		checkError(t, client.RegisterWorker(ctx, testGroup, "worker", 1))
		task, err := client.GetTask(ctx, testGroup, "task")
		checkError(t, err)
		return client.FinishAttempt(ctx, testGroup, "task", "worker", task.Attempt) == nil
	})
	shard := cluster.getShard(cluster.waitForLeader())
	checkError(t, shard.Group.ReadBarrier(ctx))
	var summary Summary
	waitUntil(t, "the state is empty", func() bool {
		summary = shard.State.GetSummary()
		return summary == Summary{LeaseClock: summary.LeaseClock}
	})
	time.Sleep(10 * leaseDuration)
	// The clock ticks until its last value before the collection is stale.
	if clock := shard.State.GetSummary().LeaseClock; clock > summary.LeaseClock+ticksPerLease+1 {
		t.Fatalf("the lease clock of an empty group advanced from %d to %d", summary.LeaseClock, clock)
	}
}

// See journal/bugs/timer-never-fires.md.
func TestWorkerExpiresWhileHostsRestartInTurn(t *testing.T) {
	checkExpiryDuringRestarts(t, func(_ *testing.T, c *termrafttest.Cluster[*StateMachine], index termraft.HostID) {
		c.RestartHost(index%3 + 1)
		time.Sleep(time.Second)
	})
}

// Each snapshot covers the records of progress.
func TestWorkerExpiresWhileAllHostsRestartFromSnapshots(t *testing.T) {
	checkExpiryDuringRestarts(t, func(t *testing.T, c *termrafttest.Cluster[*StateMachine], _ termraft.HostID) {
		time.Sleep(1500 * time.Millisecond)
		for _, host := range c.GetHostIDs() {
			_, err := c.GetGroup(host, testGroup).Snapshot(t.Context())
			checkError(t, err)
		}
		for _, host := range c.GetHostIDs() {
			c.RestartHost(host)
		}
	})
}

// checkExpiryDuringRestarts calls restartHosts until a worker has expired. A tick takes 4 s.
func checkExpiryDuringRestarts(t *testing.T, restartHosts func(*testing.T, *termrafttest.Cluster[*StateMachine], termraft.HostID)) {
	synctest.Test(t, func(t *testing.T) {
		const leaseDuration = ticksPerLease * 4 * time.Second
		c := termrafttest.NewCluster(t, termrafttest.Config[*StateMachine]{
			NewStateMachine: NewStateMachine,
			NewJobs:         func(m *StateMachine) []termraft.Job { return m.NewJobs(leaseDuration) },
		})
		c.Propose(testGroup, enableProtocol7Command)
		registeredAt := time.Now()
		c.Propose(testGroup, AppendRegisterWorker(nil, "dead", 1))
		for index := termraft.HostID(0); time.Since(registeredAt) < 3*leaseDuration; index++ {
			c.WaitForReplicas(testGroup)
			if _, exists := c.GetStateMachine(c.WaitForLeader(testGroup), testGroup).GetWorker("dead"); !exists {
				if lifetime := time.Since(registeredAt); lifetime < leaseDuration {
					t.Errorf("the worker has expired after %v, expected at least %v", lifetime, leaseDuration)
				}
				return
			}
			restartHosts(t, c, index)
		}
		t.Errorf("the worker has not expired after %v, with a lease of %v", time.Since(registeredAt), leaseDuration)
	})
}
