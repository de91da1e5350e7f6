package termraft_test

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/netfault"
)

const (
	largeEntryBytes = 8<<20 - 1<<10
	bytesPerMegabit = 125_000
)

// limitUplinks returns a configuration step under which all connections of each host share bytesPerSecond.
func limitUplinks(bytesPerSecond int) func(*termraft.Config) {
	return func(config *termraft.Config) {
		link := netfault.Bottleneck{BytesPerSecond: bytesPerSecond, Delay: time.Millisecond}
		wrapConnections(func(conn net.Conn, _, _ hostID) net.Conn { return link.LimitWrites(conn) })(config)
	}
}

// countDials returns a configuration step that counts the dials of a host.
func countDials(count *atomic.Int64) func(*termraft.Config) {
	return func(config *termraft.Config) {
		dial := config.Dial
		config.Dial = func(ctx context.Context, to hostID, address string) (net.Conn, error) {
			count.Add(1)
			return dial(ctx, to, address)
		}
	}
}

func (c *fixture) countSuspicions() (count uint64) {
	for _, host := range c.GetHostIDs() {
		count += c.GetHost(host).Stats().Suspicions
	}
	return count
}

// waitForPayloads waits until the payload of each of calls has been applied.
func (c *fixture) waitForPayloads(calls []call) {
	c.t.Helper()
	for _, finished := range calls {
		deadline := time.Now().Add(time.Minute)
		for _, isApplied := c.ledger.find(finished.key); !isApplied; _, isApplied = c.ledger.find(finished.key) {
			if time.Sleep(electionTimeout / 10); time.Now().After(deadline) {
				c.t.Fatalf("payload %s got %v, and was never applied", finished.key, finished.err)
			}
		}
	}
}

func TestLargeEntriesOnSlowLinksDelayNoOtherGroup(t *testing.T) {
	t.Parallel()
	for megabits, maxLatency := range map[int]time.Duration{25: 400 * time.Millisecond, 200: 150 * time.Millisecond} {
		for _, proposer := range []hostID{1, 2} {
			t.Run(fmt.Sprintf("%d Mbit/s, through host %d", megabits, proposer), func(t *testing.T) {
				checkLargeEntries(t, megabits*bytesPerMegabit, proposer, maxLatency)
			})
		}
	}
}

func checkLargeEntries(t *testing.T, bytesPerSecond int, proposer hostID, maxLatency time.Duration) {
	o := options{hostCount: 5, groupCount: 4, configure: limitUplinks(bytesPerSecond)}
	runCluster(t, o, func(t *testing.T, c *fixture) {
		for group := range groupID(4) {
			c.SetLeader(group+1, 1)
		}
		time.Sleep(electionTimeout)
		electionCount, suspicionCount := c.countElections(), c.countSuspicions()
		small, large := c.newLoad(), c.newLoad()
		small.addClient(1, 1, 20*time.Millisecond, 128)
		small.addClient(2, 1, 20*time.Millisecond, 128)
		for group := range groupID(3) { // together they exceed the window of a link
			large.submit(c.GetGroup(proposer, group+2).ProposeAsync, newPayload(largeEntryBytes))
		}
		c.waitForPayloads(large.stop())
		large.finish(1)
		small.finishWithoutErrors(1, maxLatency)
		expectEqual(t, "elections", c.countElections(), electionCount)
		expectEqual(t, "suspicions", c.countSuspicions(), suspicionCount)
	})
}

func TestSmallAndLargeEntriesOfOneGroupKeepTheirOrderAndAreSentOnce(t *testing.T) {
	const entryCount, largeBytes = 40, 300 << 10
	o := options{configure: limitUplinks(200 * bytesPerMegabit)}
	runCases(t, o, map[string]hostID{"leader": 1, "follower": 2}, func(t *testing.T, c *fixture, proposer hostID) {
		c.setLeader(1)
		receivedBytes := c.GetHost(3).Stats().BytesReceived
		var futures []*termraft.Future
		for i := range entryCount {
			futures = append(futures, c.getReplica(proposer).ProposeAsync(newPayload(largeBytes*(i%4/3))))
			time.Sleep(time.Duration(i%7) * 3 * time.Millisecond)
		}
		var lastIndex uint64
		for _, future := range futures {
			result, err := future.Wait()
			requireNoError(t, err)
			expectTrue(t, result.Index > lastIndex, "index %d follows index %d", result.Index, lastIndex)
			lastIndex = result.Index
		}
		c.WaitForReplicas(1)
		receivedBytes = c.GetHost(3).Stats().BytesReceived - receivedBytes
		expectTrue(t, receivedBytes < (entryCount/4+1)*largeBytes, "host 3 has received %d bytes", receivedBytes)
	})
}

// The entries are below the size of a large one, so probes wait behind them.
func TestBacklogOnSlowConnectionsCausesNoSuspicionAndNoDial(t *testing.T) {
	for name, entryBytes := range map[string]int{"4 KiB": 4 << 10, "200 KiB": 200 << 10} {
		t.Run(name, func(t *testing.T) {
			var dialCount atomic.Int64
			configure := func(config *termraft.Config) {
				countDials(&dialCount)(config)
				limitBandwidth(3, 1<<20)(config)
			}
			runCluster(t, options{configure: configure}, func(t *testing.T, c *fixture) {
				c.setLeader(1)
				time.Sleep(electionTimeout)
				dialCount.Store(0)
				suspicionCount := c.countSuspicions()
				l := c.newLoad()
				l.addClient(1, 1, time.Duration(entryBytes)*time.Second/(3<<19), entryBytes)
				l.addClient(3, 1, 50*time.Millisecond, 0)
				time.Sleep(4 * electionTimeout)
				l.finish(1)
				expectEqual(t, "suspicions", c.countSuspicions(), suspicionCount)
				expectTrue(t, dialCount.Load() <= 4, "%d dials", dialCount.Load())
			})
		})
	}
}

func TestLeaderWhoseLargeEntriesDoNotPassIsReplaced(t *testing.T) {
	var isActive atomic.Bool
	configure := wrapConnections(func(conn net.Conn, from, _ hostID) net.Conn { // a path with too small an MTU
		return netfault.DropWrites(conn, func(data []byte) bool { return from == 1 && isActive.Load() && len(data) > 1400 })
	})
	runCluster(t, options{configure: configure}, func(_ *testing.T, c *fixture) {
		replica := c.setLeader(1)
		isActive.Store(true)
		replica.ProposeAsync(newPayload(1 << 20))
		c.waitWithin(recoveryBound, "another host leads", func() bool { return c.getStatus(2).Leader > 1 })
		isActive.Store(false)
	})
}
