package termraft_test

import (
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/netfault"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// limitFollowerBandwidth returns a configuration step under which hosts 2 and 3 each receive bytesPerSecond.
func limitFollowerBandwidth(bytesPerSecond int) func(*termraft.Config) {
	limitSecond, limitThird := limitBandwidth(2, bytesPerSecond), limitBandwidth(3, bytesPerSecond)
	return func(config *termraft.Config) {
		limitSecond(config)
		limitThird(config)
	}
}

// The burst is four election timeouts of work for the links, and fits the default MaxPendingBytes.
func TestOnsetOfOverloadLeavesNoWorkBehind(t *testing.T) {
	const bytesPerSecond, payloadBytes, burstCount = 16 << 20, 64 << 10, 1024
	for name, host := range map[string]hostID{"on the leader": 1, "on a follower": 2} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, options{configure: limitFollowerBandwidth(bytesPerSecond)}, func(t *testing.T, c *fixture) {
				c.setLeader(1)
				replica, l := c.GetGroup(host, 1), c.newLoad()
				for range burstCount {
					l.submit(replica.ProposeAsync, newPayload(payloadBytes))
				}
				for _, finished := range l.stop() {
					isRefused := finished.result.Outcome == termraft.NotLeader && errors.Is(finished.err, termraft.ErrOverloaded)
					if finished.err != nil && !isRefused {
						t.Fatalf("a proposal ended with %v, expected success or a refusal", finished.err)
					}
				}
				startedAt := time.Now()
				_, err := replica.Propose(t.Context(), newPayload(0))
				requireNoError(t, err)
				c.expectWithin("a proposal after the burst", startedAt, electionTimeout/4)
				committedCount := l.finish(host)[termraft.Committed]
				expectTrue(t, committedCount >= bytesPerSecond/payloadBytes*3/4,
					"%d proposals committed, expected the links' capacity for 0.75 s", committedCount)
			})
		})
	}
}

// The backlog is far above the window, and older than the age at which a proposal behind a full window is refused.
func TestBacklogOfAnElectionIsNotRefused(t *testing.T) {
	runCluster(t, options{configure: addLatency}, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		replica, l := c.GetGroup(2, 1), c.newLoad()
		_, err := replica.Propose(t.Context(), newPayload(0))
		requireNoError(t, err)
		c.IsolateHost(1)
		for range 128 {
			l.submit(replica.ProposeAsync, newPayload(64<<10))
		}
		l.stop()
		c.HealNetwork()
		l.finishWithoutErrors(2, callBound)
	})
}

func TestGroupWithAFullWindowDoesNotDelayOthers(t *testing.T) {
	runCluster(t, options{groupCount: 2, configure: addLatency}, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		requireNoError(t, c.GetGroup(1, 2).TransferLeadership(t.Context(), 2))
		c.IsolateHost(1)
		stuck, healthy := c.newLoad(), c.newLoad()
		for range 128 {
			stuck.submit(c.GetGroup(2, 1).ProposeAsync, newPayload(64<<10))
		}
		for range 1000 {
			healthy.submit(c.GetGroup(2, 2).ProposeAsync, newPayload(1<<10))
		}
		healthy.stop()
		c.HealNetwork()
		healthy.finishWithoutErrors(2, electionTimeout/10)
		stuck.finish(2)
	})
}

// Among many groups the equal share is a few entries, and a window that grows from there needs many slow commits.
func TestStuckGroupDoesNotThrottleTheBurstOfAnother(t *testing.T) {
	runCluster(t, options{disablesRelays: true, groupCount: 100}, func(_ *testing.T, c *fixture) {
		const syncLatency = electionTimeout / 10
		c.setLeader(1)
		c.SetLeader(2, 2)
		for _, host := range c.GetHostIDs() {
			c.SetDiskHook(host, func(operation vfs.Operation, _ string) error {
				if operation == vfs.OperationSync {
					time.Sleep(syncLatency)
				}
				return nil
			})
		}
		c.CutLink(1, 2)
		stuck, healthy := c.newLoad(), c.newLoad()
		stuck.submit(c.GetGroup(2, 1).ProposeAsync, newPayload(3<<20))
		time.Sleep(time.Millisecond)
		for range 750 {
			healthy.submit(c.GetGroup(2, 2).ProposeAsync, newPayload(1<<10))
		}
		healthy.stop()
		c.HealNetwork()
		healthy.finishWithoutErrors(2, 7*syncLatency)
		stuck.finish(2)
	})
}

// A connection reset loses a forwarded entry that is larger than the window. The leader and its term stay.
func TestLostForwardDoesNotBlockLaterProposals(t *testing.T) {
	var shouldReset atomic.Bool
	configure := wrapConnections(func(conn net.Conn, _, _ hostID) net.Conn {
		return netfault.HookWrites(conn, func(conn net.Conn, data []byte) (int, error) {
			if len(data) > 16<<10 && shouldReset.CompareAndSwap(true, false) {
				return 0, errors.Join(errInjected, conn.Close())
			}
			return conn.Write(data)
		})
	})
	runCluster(t, options{configure: configure}, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		shouldReset.Store(true)
		lost := c.getReplica(2).ProposeAsync(newPayload(3 << 20))
		time.Sleep(electionTimeout / 50)
		l := c.startLoad(2)
		result, _ := lost.Wait()
		expectEqual(t, "outcome of the lost proposal", result.Outcome, termraft.NotLeader)
		l.finishWithoutErrors(2, electionTimeout/2)
	})
}

// The initial window is several seconds of work for the links, so most of it times out while it is still queued.
func TestOverloadOfSlowLinksKeepsCommitting(t *testing.T) {
	const bytesPerSecond, payloadBytes, seconds = 768 << 10, 16 << 10, 20
	runCluster(t, options{configure: limitFollowerBandwidth(bytesPerSecond)}, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		l := c.newLoad()
		l.addClient(1, 1, time.Millisecond, payloadBytes)
		time.Sleep(seconds * time.Second)
		counts := l.finish(1)
		expectTrue(t, counts[termraft.Committed] > seconds*bytesPerSecond/payloadBytes*3/4,
			"the outcomes are %v, expected commits for three quarters of the links' capacity", counts)
	})
}

func TestCancelledCallsLeaveNoWorkBehind(t *testing.T) {
	const bytesPerSecond, payloadBytes = 8 << 20, 64 << 10
	runCluster(t, options{configure: limitFollowerBandwidth(bytesPerSecond)}, func(t *testing.T, c *fixture) {
		replica := c.setLeader(1)
		for range 5000 {
			go func() { _, _ = replica.Propose(newTimeout(t, 20*time.Millisecond), newPayload(payloadBytes)) }()
			time.Sleep(time.Millisecond)
		}
		startedAt := time.Now()
		time.Sleep(20 * time.Millisecond) // the overload lasts until the last call has been cancelled
		_, err := replica.Propose(t.Context(), newPayload(0))
		requireNoError(t, err)
		c.expectWithin("a proposal after the overload", startedAt, electionTimeout*6/10)
	})
}
