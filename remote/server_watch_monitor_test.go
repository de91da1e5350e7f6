package remote

import (
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/testkit/watchcheck"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

func TestHeartbeatsOfIdleConnectionsAreFewAndSpread(t *testing.T) {
	const clientCount, duration = 3 * maxBurstConnections, 6 * time.Second
	runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{}, func(t *testing.T, c *watchCluster) {
		var dialCount atomic.Int64
		var mutex sync.Mutex
		readCounts := map[time.Time]int{}
		dial := func(ctx context.Context, _ termraft.HostID, address string) (net.Conn, error) {
			dialCount.Add(1)
			conn, err := c.network.Dial(ctx, clientAddress, address)
			return observedConn{conn, func() {
				mutex.Lock()
				defer mutex.Unlock()
				readCounts[time.Now()]++
			}}, err
		}
		c.SetLeader(testGroup, 1)
		for range clientCount {
			client := newTestClient(t, ClientConfig{Addresses: map[termraft.HostID]string{1: getServerAddress(1)}, Dial: dial})
			c.startMirror(client, testGroup, allKeys, nil)
		}
		time.Sleep(5 * time.Second)
		mutex.Lock()
		clear(readCounts)
		mutex.Unlock()
		earlierDialCount := dialCount.Load()
		time.Sleep(duration)
		mutex.Lock()
		defer mutex.Unlock()
		counts, totalCount := slices.Collect(maps.Values(readCounts)), 0
		for _, count := range counts {
			totalCount += count
		}
		if rate := float64(totalCount) / clientCount / duration.Seconds(); rate < 1 || rate > 1.85 || dialCount.Load() != earlierDialCount {
			t.Fatalf("a connection gets %.2f heartbeats a second, with %d new dials; expected 1 to 1.85, and none", rate, dialCount.Load()-earlierDialCount)
		}
		if burstLength := slices.Max(counts); burstLength > clientCount/2 {
			t.Errorf("%d of %d connections get their heartbeats at the same time, expected at most half", burstLength, clientCount)
		}
	})
}

func TestOnlyCallsWithABarrierConfirmAWatchedReplica(t *testing.T) {
	runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{}, func(t *testing.T, c *watchCluster) {
		group := c.GetGroup(c.WaitForLeader(testGroup), testGroup)
		server := NewServer(c.GetHost(1), c.options)
		monitor := newWatchMonitor(server)
		monitor.addWatch(&serverWatch{connection: new(serverConnection), group: group})
		watched, checkInterval := monitor.groups[group], watchCheckInterval.ToDuration(time.Second)
		for name, test := range map[string]struct {
			completion           termraft.Completion[*serverCall]
			expectedBarrierCount int
		}{
			"barrier":    {termraft.Completion[*serverCall]{Tag: &serverCall{group: group, hasBarrier: true}}, 0},
			"no barrier": {termraft.Completion[*serverCall]{Tag: &serverCall{group: group}}, 5},
			"slow":       {termraft.Completion[*serverCall]{Tag: &serverCall{group: group, hasBarrier: true}, Duration: time.Second}, 5},
			"failed":     {termraft.Completion[*serverCall]{Tag: &serverCall{group: group, hasBarrier: true}, Err: termraft.ErrTimeout}, 5},
		} {
			time.Sleep(time.Second)
			watched.checkCount = 0
			barrierCount := 0
			for range 20 {
				monitor.recordCompletions([]termraft.Completion[*serverCall]{test.completion})
				time.Sleep(checkInterval)
				require.NoError(t, monitor.checkFreshness(watched, server.getUptime()))
				if watched.checkCount == 0 {
					barrierCount++
				}
			}
			if barrierCount != test.expectedBarrierCount {
				t.Errorf("%s: the replica has made %d barriers, expected %d", name, barrierCount, test.expectedBarrierCount)
			}
		}
	})
}

// queriedMachine answers every read with an empty value.
type queriedMachine struct{}

func (queriedMachine) Query([]byte) (Value, error) { return Value{}, nil }

func TestWatchLeavesAnIsolatedReplicaThatServesReadsAtAnIndex(t *testing.T) {
	runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{}, func(t *testing.T, c *watchCluster) {
		c.SetLeader(testGroup, 1)
		c.options.FindReplica = func(id termraft.GroupID) (Replica, bool) {
			return Replica{Group: c.GetGroup(1, id), Querier: queriedMachine{}}, true
		}
		c.restartServer(1)
		c.incrementKeys("a")
		mirror := c.startMirror(c.newClient(ClientConfig{}, 1), testGroup, allKeys, nil)
		reader := c.newClient(ClientConfig{}, 1)
		written := proposeCommand(t, reader, "")
		if host := c.findWatchedHost(); host != 1 {
			t.Fatalf("the watch is on host %d, expected 1", host)
		}
		c.IsolateHost(1)
		for range 22 {
			request := Request{Group: testGroup, Operation: OperationRead, MinIndex: written.Index, MinTerm: written.Term}
			require.NoError(t, reader.Do(t.Context(), request).Err)
			time.Sleep(50 * time.Millisecond)
		}
		if count := c.countWatchers()[1]; count != 0 {
			t.Errorf("the isolated host has %d watchers, expected 0", count)
		}
		c.incrementKeys("b")
		c.waitForMirror(mirror, 1)
	})
}
