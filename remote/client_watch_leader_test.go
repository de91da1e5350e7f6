package remote

import (
	"context"
	"maps"
	"net"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/testkit/watchcheck"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

func (c *watchCluster) expectWatchers(expected map[termraft.HostID]int64) {
	c.t.Helper()
	if counts := c.countWatchers(); !maps.Equal(counts, expected) {
		c.t.Errorf("the hosts have the watchers %v, expected %v", counts, expected)
	}
}

func TestWorkerClosesTheConnectionOnWhichItsWatchHasReadTheState(t *testing.T) {
	runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{}, func(t *testing.T, c *watchCluster) {
		c.incrementKeys("a b")
		c.SetLeader(testGroup, 3)
		client := c.newClient(ClientConfig{}, 1)
		counter := countConnections(client)
		require.NoError(t, client.Do(t.Context(), mockRequest).Err)
		time.Sleep(workerInterval)
		// The dial of the leader ends while the caller still reads the state.
		mirror := c.startMirror(client, testGroup, allKeys, func() { time.Sleep(time.Second) })
		time.Sleep(10 * time.Second)
		c.expectWatchers(map[termraft.HostID]int64{3: 1})
		if counter.openCount.Load() != 1 || counter.dialCount.Load() != 2 {
			t.Errorf("%d connections after %d dials, expected 1 after 2", counter.openCount.Load(), counter.dialCount.Load())
		}
		c.waitForMirror(mirror, 1)
	})
}

func TestWatchReturnsToALeaderThatHasFailedOnce(t *testing.T) {
	runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{}, func(t *testing.T, c *watchCluster) {
		c.SetLeader(testGroup, 1)
		client := c.newClient(ClientConfig{}, 1)
		counter := countConnections(client)
		mirror := c.startMirror(client, testGroup, allKeys, nil)
		counter.runWorker(t, client, 3)
		c.restartServer(1)
		counter.runWorker(t, client, int(2*leaderAvoidanceTime.ToDuration(time.Second)/workerInterval))
		c.expectWatchers(map[termraft.HostID]int64{1: 1})
		if counter.openCount.Load() != 1 {
			t.Errorf("the client has %d connections, expected 1", counter.openCount.Load())
		}
		c.waitForMirror(mirror, 1)
	})
}

func TestNewWatchesOfManyGroupsMoveToTheirLeaders(t *testing.T) {
	const groupCount = 6
	runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{GroupCount: groupCount}, func(t *testing.T, c *watchCluster) {
		addresses := map[termraft.HostID]string{}
		for _, host := range testHostIDs {
			addresses[host] = getServerAddress(host)
		}
		client := newTestClient(t, ClientConfig{
			Addresses: addresses, Placement: func(termraft.GroupID) []termraft.HostID { return testHostIDs },
			Dial: func(ctx context.Context, _ termraft.HostID, address string) (net.Conn, error) {
				return c.network.Dial(ctx, clientAddress, address)
			},
		})
		for group := termraft.GroupID(1); group <= groupCount; group++ {
			c.SetLeader(group, termraft.HostID(1+group%3))
		}
		// The requests to the first three groups make the client connect to every host.
		for index := range termraft.GroupID(9) {
			require.NoError(t, client.Do(t.Context(), Request{Group: 1 + index%3, Operation: OperationProposeIdempotent}).Err)
			time.Sleep(workerInterval)
		}
		for group := termraft.GroupID(4); group <= groupCount; group++ {
			c.startMirror(client, group, allKeys, nil)
		}
		time.Sleep(time.Second)
		c.expectWatchers(map[termraft.HostID]int64{1: 1, 2: 1, 3: 1})
	})
}
