package termraft_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
)

// applyDuration gives a group a capacity of 500 entries a second.
const applyDuration = 2 * time.Millisecond

func slowDownMachine(m *machine) {
	m.setHook(stepApply, func() error {
		time.Sleep(applyDuration)
		return nil
	})
	m.setHook(stepRestore, func() error {
		time.Sleep(3 * time.Second)
		return nil
	})
}

// restartUnderSaturation offers twice the capacity through proposer, and restarts host 3, which then lags by seconds.
func (c *fixture) restartUnderSaturation(proposer hostID) *load {
	c.t.Helper()
	c.setLeader(1)
	_, err := c.getReplica(3).Snapshot(c.t.Context())
	requireNoError(c.t, err)
	for _, host := range c.GetHostIDs() {
		slowDownMachine(c.GetStateMachine(host, 1))
	}
	l := c.newLoad()
	l.addClient(proposer, 1, applyDuration/2, 0)
	c.StopHost(3)
	time.Sleep(electionTimeout)
	c.startPrepared(3, slowDownMachine)
	time.Sleep(3 * time.Second)
	return l
}

func (c *fixture) countApplied(host hostID) uint64 {
	return c.GetStateMachine(host, 1).getState().EntryCount
}

// requireAppliedRate checks the entries that host 1 applies in each of the next seconds.
func (c *fixture) requireAppliedRate(seconds int, minCount uint64) {
	c.t.Helper()
	for range seconds {
		before := c.countApplied(1)
		time.Sleep(time.Second)
		count := c.countApplied(1) - before
		expectTrue(c.t, count >= minCount, "the group has applied %d entries in a second, expected %d", count, minCount)
	}
}

func TestReplicaCatchesUpWithASaturatedGroup(t *testing.T) {
	runCases(t, options{}, map[string]hostID{"leader": 1, "follower": 2}, func(t *testing.T, c *fixture, proposer hostID) {
		l := c.restartUnderSaturation(proposer)
		defer l.stop()
		c.requireAppliedRate(22, 360)
		lag := c.countApplied(1) - c.countApplied(3)
		expectTrue(t, lag < 250, "host 3 is %d entries behind, expected fewer than 250", lag)
		c.requireAppliedRate(3, 480)
	})
}

func TestBlockedReplicaDoesNotSlowASaturatedGroup(t *testing.T) {
	runCluster(t, options{}, func(_ *testing.T, c *fixture) {
		l := c.restartUnderSaturation(1)
		defer l.stop()
		time.Sleep(4 * time.Second)
		release := c.blockApply(3, 1)
		defer release()
		time.Sleep(2*electionTimeout + electionTimeout/2)
		c.requireAppliedRate(10, 480)
	})
}

// delayApplies makes each Apply of group 1 on hosts take duration.
func (c *fixture) delayApplies(duration time.Duration, hosts ...hostID) {
	for _, host := range hosts {
		c.GetStateMachine(host, 1).setHook(stepApply, func() error {
			time.Sleep(duration)
			return nil
		})
	}
}

func TestLeaderDoesNotOutrunTheStateMachinesOfItsMajority(t *testing.T) {
	const secondCount, capacity = 20, float64(time.Second / applyDuration)
	loadFactors := map[string]float64{"a fifth faster": 1.2, "twice as fast": 2, "five times as fast": 5}
	runCases(t, options{hostCount: 5}, loadFactors, func(t *testing.T, c *fixture, loadFactor float64) {
		leader := c.setLeader(1)
		c.delayApplies(applyDuration, 3, 4, 5)
		l, stream := c.newLoad(), &streamLoad{seconds: make([]streamCounts, secondCount)}
		for startedAt := time.Now(); time.Since(startedAt) < secondCount*time.Second; {
			second, future := int(time.Since(startedAt)/time.Second), leader.ProposeAsync(newPayload(0))
			l.goroutines.Go(func() { stream.recordResult(second, future) })
			time.Sleep(time.Duration(float64(applyDuration) / loadFactor))
		}
		l.stop()
		sum := stream.sumFrom(0)
		expectTrue(t, sum.failedCount == 0 && float64(sum.committedCount) >= 0.95*capacity*secondCount,
			"the calls of each second are %v (committed, refused, failed), expected %.0f commits and refusals", stream.seconds, capacity)
		c.CrashHost(1)
		c.CrashHost(2)
		_, err := c.getReplica(3).Propose(t.Context(), newPayload(0))
		requireNoError(t, err)
	})
}

func TestSlowMinorityAndBlockedMajorityLimitNoCommands(t *testing.T) {
	faults := map[string]func(*fixture){
		"slow minority": func(c *fixture) { c.delayApplies(applyDuration, 4, 5) },
		"blocked majority": func(c *fixture) {
			for host := hostID(3); host <= 5; host++ {
				time.AfterFunc(5*time.Second, c.blockApply(host, 1))
			}
		},
	}
	runCases(t, options{hostCount: 5}, faults, func(t *testing.T, c *fixture, injectFault func(*fixture)) {
		c.setLeader(1)
		l := c.newLoad()
		l.addClient(1, 1, applyDuration/2, 0)
		time.Sleep(time.Second + electionTimeout/8)
		injectFault(c)
		time.Sleep(7 * time.Second)
		for _, finished := range l.stop() {
			requireNoError(t, finished.err)
		}
	})
}

func TestLeaderThatLimitsAFloodRefusesNoForwardedHighCall(t *testing.T) {
	runCluster(t, options{hostCount: 5}, func(t *testing.T, c *fixture) {
		const secondCount = 8
		c.setLeader(1)
		c.delayApplies(applyDuration, 3, 4, 5)
		l, high := c.newLoad(), &streamLoad{seconds: make([]streamCounts, secondCount)}
		l.addClient(1, 1, applyDuration/2, 0)
		follower := c.getReplica(2).WithOptions(termraft.CallOptions{Priority: termraft.PriorityHigh})
		for index := range secondCount * 20 {
			high.recordResult(index/20, follower.ProposeAsync(newPayload(0)))
			time.Sleep(time.Second / 20)
		}
		isRefused := func(finished call) bool { return errors.Is(finished.err, termraft.ErrOverloaded) }
		expectTrue(t, slices.ContainsFunc(l.stop(), isRefused), "the leader has refused no call of the flood")
		high.expectCommits(t, "high", 0, 100)
	})
}

func TestJobDoesNotOutrunTheStateMachinesOfItsMajority(t *testing.T) {
	const secondCount, slowApplyDuration = 20, 10 * time.Millisecond
	const capacity = float64(time.Second / slowApplyDuration)
	// The loads are multiples of capacity.
	type loadFactors struct{ job, other float64 }
	cases := map[string]loadFactors{"job alone": {2, 0}, "job at the capacity": {1, 1.5}, "job at a fifth": {0.2, 3}}
	runCases(t, options{}, cases, func(t *testing.T, c *fixture, factors loadFactors) {
		c.setLeader(1)
		c.delayApplies(slowApplyDuration, 2, 3)
		l, term := c.newLoad(), c.getTerm(1)
		other := l.addPeriodicCalls(callStream{factors.other * capacity, 0, termraft.PriorityNormal, 1, 1}, secondCount)
		jobCount := 0.0
		for startedAt := time.Now(); time.Since(startedAt) < secondCount*time.Second; jobCount++ {
			_, err := term.Propose(t.Context(), newPayload(0))
			requireNoError(t, err)
			time.Sleep(time.Duration(float64(slowApplyDuration) / factors.job))
		}
		l.stop()
		// Each kind gets its part of the capacity, and together they use all of it.
		otherCount := float64(other.sumFrom(0).committedCount)
		expectTrue(t, jobCount >= 0.95*min(factors.job, 0.25)*capacity*secondCount &&
			otherCount >= 0.9*min(factors.other, 0.5)*capacity*secondCount && jobCount+otherCount >= 0.95*capacity*secondCount,
			"%.0f fenced and %.0f other calls have committed in %d s, at a capacity of %.0f a second", jobCount, otherCount, secondCount, capacity)
		backlog := float64(c.countApplied(1) - c.countApplied(2))
		expectTrue(t, backlog <= 2*capacity, "host 2 is %.0f entries behind, expected at most %.0f", backlog, 2*capacity)
	})
}

// The job's calls exceed the capacity by far, so most cannot be appended before their deadline.
func TestAsynchronousCallsOfAJobThatWaitsForItsMajorityKeepTheirOrder(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		const callCount = 10_000
		c.setLeader(1)
		c.delayApplies(applyDuration, 2, 3)
		for _, host := range c.GetHostIDs() {
			c.delaySyncs(host, time.Millisecond) // a window with a latency of zero refuses no late call
		}
		term, futures := c.getTerm(1), make([]*termraft.Future, callCount)
		for index := range futures {
			futures[index] = term.ProposeAsync(newPayload(0))
			time.Sleep(applyDuration / 4)
		}
		var lastIndex uint64
		refusedCount := 0
		for _, future := range futures {
			result, err := future.Wait()
			if err != nil {
				expectOutcome(t, result, err, termraft.NotLeader, termraft.ErrOverloaded)
				refusedCount++
				continue
			}
			expectTrue(t, result.Index > lastIndex, "a call has index %d, and an earlier one has %d", result.Index, lastIndex)
			lastIndex = result.Index
		}
		c.delayApplies(0, 2, 3)
		expectTrue(t, refusedCount >= callCount/4, "%d of %d calls were refused, expected at least a quarter", refusedCount, callCount)
	})
}

// See journal/bugs/job-backlog-stalls-failover.md. The blocking calls stand for the ticks of a timer.
func TestJobThatWaitsForItsMajorityDelaysNoOtherJob(t *testing.T) {
	knownissue.ExpectFailure(t, "expected a commit within ET/2", func(t *testing.T) {
		runCluster(t, options{}, func(t *testing.T, c *fixture) {
			const slowApplyDuration, callCount = 10 * time.Millisecond, 1500
			c.setLeader(1)
			c.delayApplies(slowApplyDuration, 2, 3)
			term := c.getTerm(1)
			for range callCount {
				term.ProposeAsync(newPayload(0))
				time.Sleep(slowApplyDuration / 2)
			}
			startedAt := time.Now()
			_, err := term.Propose(t.Context(), newPayload(0))
			latency := time.Since(startedAt)
			c.delayApplies(0, 2, 3)
			expectTrue(t, err == nil && latency <= electionTimeout/2, "the call has ended after %v with error %v, expected a commit within ET/2", latency, err)
		})
	})
}

// See journal/bugs/job-backlog-stalls-failover.md. Each batch is a second of work for the followers.
func TestJobWithLargeBatchesDoesNotOutrunItsMajority(t *testing.T) {
	knownissue.ExpectFailure(t, "entries behind, expected at most", func(t *testing.T) {
		runCluster(t, options{}, func(t *testing.T, c *fixture) {
			const slowApplyDuration, batchSize, maxBacklog = 10 * time.Millisecond, 100, 400
			c.setLeader(1)
			c.delayApplies(slowApplyDuration, 2, 3)
			term, batch := c.getTerm(1), make([][]byte, batchSize)
			for startedAt := time.Now(); time.Since(startedAt) < 10*time.Second; time.Sleep(electionTimeout / 4) {
				for index := range batch {
					batch[index] = newPayload(0)
				}
				_, err := term.ProposeBatch(t.Context(), batch)
				requireNoError(t, err)
			}
			backlog := c.countApplied(1) - c.countApplied(2)
			c.delayApplies(0, 2, 3)
			expectTrue(t, backlog <= maxBacklog, "host 2 is %d entries behind, expected at most %d", backlog, maxBacklog)
		})
	})
}

// See journal/bugs/majority-apply-lag.md. The followers apply 100 entries a second.
func TestBacklogOfTheMajorityIsBoundedFromTheStartOfEachTerm(t *testing.T) {
	const slowApplyDuration, maxBacklog = 10 * time.Millisecond, 400
	for name, test := range map[string]struct {
		callsPerSecond             float64
		secondCount, stepDownCount int
	}{"fast leader": {2000, 1, 0}, "short terms": {200, 20, 40}} {
		t.Run(name, func(t *testing.T) {
			knownissue.ExpectFailure(t, "entries behind, expected at most", func(t *testing.T) {
				runCluster(t, options{}, func(t *testing.T, c *fixture) {
					c.setLeader(1)
					c.delayApplies(slowApplyDuration, 2, 3)
					l := c.newLoad()
					l.addPeriodicCalls(callStream{test.callsPerSecond, 0, termraft.PriorityNormal, 1, 1}, test.secondCount)
					for range test.stepDownCount {
						time.Sleep(electionTimeout / 2)
						for _, host := range c.GetHostIDs() {
							if replica := c.getReplica(host); replica.Status().Role == termraft.Leader {
								l.goroutines.Go(func() { _ = replica.StepDown(t.Context()) }) // it may find no successor
							}
						}
					}
					l.stop()
					backlog := c.countApplied(1) - c.countApplied(2)
					c.delayApplies(0, 2, 3)
					expectTrue(t, backlog <= maxBacklog, "host 2 is %d entries behind, expected at most %d", backlog, maxBacklog)
				})
			})
		})
	}
}
