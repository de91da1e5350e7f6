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
