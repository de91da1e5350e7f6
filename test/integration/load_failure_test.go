package termraft_test

import (
	"context"
	"fmt"
	"iter"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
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

// limitProcessors is for a test that runs alone and measures the heap. The runtime caches up to 10 KB of ended goroutines
// for each processor.
func limitProcessors(t *testing.T) {
	previousCount := runtime.GOMAXPROCS(min(2, runtime.GOMAXPROCS(0)))
	t.Cleanup(func() { runtime.GOMAXPROCS(previousCount) })
}

// flappingJob keeps asking for the membership and for barriers.
type flappingJob struct {
	t                      *testing.T
	runCount, runningCount atomic.Int64
}

func (j *flappingJob) run(ctx context.Context, term *termraft.Term) error {
	j.runCount.Add(1)
	j.runningCount.Add(1)
	defer j.runningCount.Add(-1)
	for {
		expectEqual(j.t, "member count", len(term.Status().Members), 3)
		// The context of this call is never done: the end of the term alone must end it.
		if err := term.Barrier(context.WithoutCancel(ctx)); err != nil {
			return err
		}
		_ = term.Group().ReadBarrier(ctx) // either result is valid during a flap
		time.Sleep(5 * time.Millisecond)
	}
}

// A host loses and regains leadership 1,000 times, while its job keeps calling the library and a status watcher never
// reads. Nothing may block the host: calls of ended terms return, and the late watcher sees the new term although the
// role is the same.
func TestF01LeadershipFlapsWhileAJobCallsTheLibrary(t *testing.T) {
	job := &flappingJob{t: t}
	o := withJob(job.run)
	o.isRealTime = true
	runCluster(t, o, func(_ *testing.T, c *fixture) { c.flapLeadership(job, 1000) })
}

// The same flaps take under 300 ms each, and leave no goroutine and no memory behind. The test measures the whole
// process, so it runs alone, and on real disks.
func TestF01FlapsLeaveNothingBehind(t *testing.T) {
	limitProcessors(t)
	job, directory := &flappingJob{t: t}, t.TempDir()
	o := withJob(job.run)
	o.configure = func(config *termraft.Config) { useRealDisk(config, directory) }
	runClusterAlone(t, o, func(t *testing.T, c *fixture) {
		// Buffers of bounded size grow by up to 130 KB, and rarely by 250 KB more. The limit is 230 bytes for each flap.
		const flapsPerRound, roundCount, maxGrowthBytes = 500, 4, 448 << 10
		measureAfterRounds := func(count int) (heapBytes int64, goroutineCount int) {
			for range count {
				c.flapLeadership(job, flapsPerRound)
				for _, host := range c.GetHostIDs() { // the log has 290 bytes for each flap until it is compacted
					c.Propose(1, nil)
					_, err := c.getReplica(host).Snapshot(t.Context())
					requireNoError(t, err)
				}
			}
			c.leaders.Clear()
			time.Sleep(electionTimeout)
			return measureHeapBytes(), runtime.NumGoroutine()
		}
		heapBefore, goroutinesBefore := measureAfterRounds(1)
		heapAfter, goroutinesAfter := measureAfterRounds(roundCount)
		t.Logf("the heap grew by %d bytes", heapAfter-heapBefore)
		expectTrue(t, heapAfter-heapBefore < maxGrowthBytes, "the heap grew from %d to %d bytes", heapBefore, heapAfter)
		const idleWorkerCount = 3 * 4
		expectTrue(t, goroutinesAfter <= goroutinesBefore+idleWorkerCount,
			"the goroutine count grew from %d to %d", goroutinesBefore, goroutinesAfter)
	})
}

func (c *fixture) flapLeadership(job *flappingJob, flapCount int) {
	t, replica := c.t, c.setLeader(1)
	readStatus, stopWatching := iter.Pull(replica.Watch(t.Context()))
	defer stopWatching()
	first, _ := readStatus()
	runsBefore := job.runCount.Load()
	for range flapCount {
		startedAt := time.Now()
		c.FlapLeader(1)
		c.expectWithin("a flap", startedAt, 300*time.Millisecond)
	}
	c.WaitUntil("one job runs", func() bool { return job.runningCount.Load() == 1 })
	runCount := job.runCount.Load() - runsBefore
	expectTrue(t, runCount >= int64(flapCount), "the job ran %d times in %d flaps", runCount, flapCount)
	c.SetLeader(1, 1)
	late, _ := readStatus()
	expectEqual(t, "late role", late.Role, termraft.Leader)
	expectTrue(t, late.Term >= first.Term+2*uint64(flapCount), "terms are %d and %d", first.Term, late.Term)
	c.expectRecovery(1)
}

// The leader steps down again and again while eight goroutines propose, fenced and not, and 10,000 entries wait behind
// a blocked Apply. Half of the callers never collect a result. Every call must get one true result, the backlog must be
// applied, and no call may stay registered.
//
// Only its own subtests overlap: parallel tests in virtual time never sleep, and would starve the real-time cluster.
func TestF02StepDownRacesProposalsBehindABacklog(t *testing.T) {
	for name, isRealTime := range clocks {
		t.Run(name, func(t *testing.T) {
			o := options{isRealTime: isRealTime}
			if isRealTime {
				// A call ends after two election timeouts. With the default, this case would require 10,000 commits a second
				// of a busy machine with the race detector. The case in virtual time checks the time bounds.
				o.electionTimeout = 5 * electionTimeout
			}
			runCluster(t, o, func(t *testing.T, c *fixture) {
				const backlogCount = 10_000
				replica, l := c.setLeader(1), c.newLoad()
				release, queue := c.blockApply(1, 1), termraft.NewCompletionQueue[[]byte]()
				startedAt, firstIndex := time.Now(), replica.Status().CommitIndex
				for range backlogCount {
					payload := newPayload(0)
					queue.Add(replica.ProposeAsync(payload), payload)
					// The leader appends few of its own while its state machine is blocked, so a follower fills its log.
					payload = newPayload(0)
					queue.Add(c.getReplica(2).ProposeAsync(payload), payload)
				}
				c.WaitUntil("the backlog is committed", func() bool {
					return replica.Status().CommitIndex >= firstIndex+backlogCount
				})
				for i := range 8 {
					l.goroutines.Go(func() { l.raceProposals(replica, i%2 == 0) })
				}
				c.WaitUntil("host 1 has stepped down", func() bool {
					return replica.StepDown(t.Context()) == nil || replica.Status().Role != termraft.Leader
				})
				release()
				for range 30 {
					c.SetLeader(1, 1)
					c.ForceStepDown(1)
				}
				l.stop()
				for receivedCount := 0; receivedCount < 2*backlogCount; {
					completions, err := queue.Receive(t.Context(), nil)
					requireNoError(t, err)
					for _, completion := range completions {
						receivedCount++
						expectEqual(t, fmt.Sprint("outcome in the backlog, with error ", completion.Err),
							completion.Result.Outcome, termraft.Committed)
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
//
// As in F02, only its own subtests overlap.
func TestF03WriteFailsWithAppendsInFlight(t *testing.T) {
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
	c.openWindow(1000)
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
		if !c.options.isRealTime {
			synctest.Wait() // 64 polls would outlast the 60 ms after which the leader suspects host 2, and sends it nothing
		}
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
