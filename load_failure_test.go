package termraft_test

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/vfs"
)

func measureHeapBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// A host loses and regains leadership 1,000 times, while its job keeps asking for the membership and for barriers and a
// status watcher never reads. Nothing may block the host: calls of ended terms return, the late watcher sees the new
// term although the role is the same, and no goroutine is left behind.
func TestF01LeadershipFlapsWhileAJobCallsTheLibrary(t *testing.T) {
	for name, isRealTime := range clocks {
		t.Run(name, func(t *testing.T) {
			var runCount, runningCount atomic.Int64
			o := withJob(func(ctx context.Context, term *termraft.Term) error {
				runCount.Add(1)
				runningCount.Add(1)
				defer runningCount.Add(-1)
				for {
					expectEqual(t, "member count", len(term.Status().Members), 3)
					// The context of these calls is never done: the end of the term alone must end them.
					if err := term.Barrier(context.WithoutCancel(ctx)); err != nil {
						return err
					}
					_ = term.Group().ReadBarrier(ctx) // either result is valid during a flap
					time.Sleep(500 * time.Microsecond)
				}
			})
			o.isRealTime = isRealTime
			runClusterAlone(t, o, func(t *testing.T, c *fixture) { flapLeadership(t, c, &runCount, &runningCount) })
		})
	}
}

func flapLeadership(t *testing.T, c *fixture, runCount, runningCount *atomic.Int64) {
	const flapCount = 1000
	replica := c.setLeader(1)
	wait, open := newGate(t)
	statuses := make(chan termraft.Status, 2)
	go func() {
		for status := range replica.Watch(t.Context()) {
			if statuses <- status; len(statuses) == 2 {
				return
			}
			wait()
		}
	}()
	c.WaitUntil("the watcher has started", func() bool { return len(statuses) == 1 })
	goroutineCount := runtime.NumGoroutine()
	for range flapCount {
		startedAt := time.Now()
		c.FlapLeader(1)
		c.expectWithin("a flap", startedAt, 300*time.Millisecond)
	}
	c.WaitUntil("one job runs, and the goroutine count is back", func() bool {
		return runningCount.Load() == 1 && runtime.NumGoroutine() <= goroutineCount+12 // each host keeps 4 idle workers
	})
	expectTrue(t, runCount.Load() >= flapCount, "the job ran %d times, expected at least %d", runCount.Load(), flapCount)
	open()
	c.WaitUntil("the watcher has read again", func() bool { return len(statuses) == 2 })
	first, late := <-statuses, <-statuses
	expectEqual(t, "late role", late.Role, termraft.Leader)
	expectTrue(t, late.Term >= first.Term+2*flapCount, "terms are %d and %d", first.Term, late.Term)
	c.expectRecovery(1)
}

// 1,000 flaps must leave nothing on the heap. The disks are real, since an in-memory one would be part of the heap.
func TestF01HeapStaysFlatOverFlaps(t *testing.T) {
	o := withJob(func(ctx context.Context, _ *termraft.Term) error {
		<-ctx.Done()
		return nil
	})
	directory := t.TempDir()
	o.configure = func(config *termraft.Config) { useRealDisk(config, directory) }
	runClusterAlone(t, o, func(t *testing.T, c *fixture) {
		measureAfterFlaps := func(count int) int64 {
			for range count {
				c.FlapLeader(1)
			}
			c.leaders.Clear()
			time.Sleep(5 * electionTimeout)
			return measureHeapBytes()
		}
		before := measureAfterFlaps(100)
		growth := measureAfterFlaps(1000) - before
		expectTrue(t, growth < 512<<10, "the heap grew by %d bytes over 1,000 flaps", growth)
	})
}

// The leader steps down again and again while eight goroutines propose, fenced and not, and 10,000 entries wait behind
// a blocked Apply. Half of the callers never collect a result. Every call must get one true result, the backlog must be
// applied, and no call may stay registered.
func TestF02StepDownRacesProposalsBehindABacklog(t *testing.T) {
	t.Parallel()
	for name, isRealTime := range clocks {
		t.Run(name, func(t *testing.T) {
			runCluster(t, options{isRealTime: isRealTime}, func(t *testing.T, c *fixture) {
				const backlogCount = 10_000
				replica, l := c.setLeader(1), c.newLoad()
				release, queue := c.blockApply(1, 1), termraft.NewCompletionQueue[[]byte]()
				startedAt, firstIndex := time.Now(), replica.Status().CommitIndex
				for range backlogCount {
					payload := newPayload(0)
					queue.Add(replica.ProposeAsync(payload), payload)
				}
				c.WaitUntil("the backlog is committed", func() bool {
					return replica.Status().CommitIndex >= firstIndex+backlogCount
				})
				for i := range 8 {
					l.goroutines.Go(func() { l.raceProposals(replica, i%2 == 0) })
				}
				c.ForceStepDown(1)
				release()
				for range 30 {
					c.SetLeader(1, 1)
					c.ForceStepDown(1)
				}
				l.stop()
				for receivedCount := 0; receivedCount < backlogCount; {
					completions, err := queue.Receive(t.Context(), nil)
					requireNoError(t, err)
					for _, completion := range completions {
						receivedCount++
						expectEqual(t, "outcome in the backlog", completion.Result.Outcome, termraft.Committed)
						l.record(call{key: completion.Tag, result: completion.Result, err: completion.Err})
					}
				}
				c.expectWithin("the race", startedAt, callBound)
				l.finish(1)
				c.WaitUntil("no call is pending", func() bool { return c.GetHost(1).Stats().PendingBytes == 0 })
				c.expectSameState(1, 2, 3)
			})
		})
	}
}

// raceProposals proposes back to back until the load stops, and abandons one more proposal each time.
func (l *load) raceProposals(replica *termraft.Group, isFenced bool) {
	for ; l.context.Err() == nil; time.Sleep(time.Millisecond) {
		propose := replica.ProposeAsync
		if term, isLeader := replica.CurrentTerm(); isLeader && isFenced {
			propose = term.ProposeAsync
		}
		propose(newPayload(0))
		l.submit(propose, newPayload(0))
	}
}

// The leader's write hangs while it sends 64 appends to each follower, which the network holds. Then the write fails,
// and the next leader sends either other entries or the same ones for those indexes. The held sends must arrive with
// their original bytes and change nothing, and the old leader's log must end up equal to the new one's.
func TestF03WriteFailsWithAppendsInFlight(t *testing.T) {
	t.Parallel()
	for name, isRealTime := range clocks {
		for variant, isKept := range map[string]bool{"other entries": false, "same entries": true} {
			t.Run(name+", "+variant, func(t *testing.T) {
				runCluster(t, options{isRealTime: isRealTime}, func(t *testing.T, c *fixture) { failWriteInFlight(t, c, isKept) })
			})
		}
	}
}

func failWriteInFlight(t *testing.T, c *fixture, isKept bool) {
	const appendCount = 64
	c.setLeader(1)
	term, host, l := c.getTerm(1), c.GetHost(1), c.newLoad()
	firstIndex := term.Status().CommitIndex + 1
	wait, failWrite := newGate(t)
	c.SetDiskHook(1, func(operation vfs.Operation, _ string) error {
		if operation != vfs.OperationWrite {
			return nil
		}
		wait()
		return syscall.EIO
	})
	c.CutOneWay(1, 3)
	if isKept {
		c.CutOneWay(2, 1) // host 2 stores the entries, and the leader never learns of it
	} else {
		c.CutOneWay(1, 2)
	}
	var payloads [][]byte
	for range appendCount {
		// Two further steps of the loop put each entry into an append of its own. Together they exceed the sockets'
		// buffers, so the senders still hold some.
		payload, stepCount := newPayload(8<<10), host.Stats().LoopSteps
		payloads = append(payloads, append([]byte(nil), payload...))
		l.submit(term.ProposeAsync, payload)
		clear(payload)
		c.WaitUntil("the loop has run", func() bool { return host.Stats().LoopSteps > stepCount })
	}
	failWrite()
	c.WaitUntil("the term has ended", func() bool { return term.Context().Err() != nil })
	if isKept {
		c.WaitForLeader(1)
	} else {
		c.commit(2*appendCount, 8<<10)
	}
	var repair sync.WaitGroup
	repair.Go(func() { c.RepairDisk(1) })
	repair.Go(c.HealNetwork)
	repair.Wait()
	l.finish(1)
	for i, payload := range payloads {
		applied, isApplied := c.ledger.find(payload)
		switch {
		case !isKept:
			c.ledger.expectAbsent(payload)
		case isApplied || !c.options.isRealTime: // a slow machine can end the term before the last append
			expectEqual(t, "position", applied, position{firstIndex + uint64(i), term.Number()})
		}
	}
	c.expectSameState(1, 2, 3)
	c.RestartHost(1)
	c.expectSameState(1)
}
