package remote

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/testkit/watchcheck"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

type slowReadConn struct {
	net.Conn
	bytesPerSecond int
}

func (c slowReadConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer[:min(len(buffer), c.bytesPerSecond/20)])
	time.Sleep(time.Duration(size) * time.Second / time.Duration(c.bytesPerSecond))
	return size, err
}

// See journal/bugs/slow-link-resets-a-watch.md.
func TestStateOfLargeValuesArrivesOverASlowLink(t *testing.T) {
	runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{HostCount: 1}, func(t *testing.T, c *watchCluster) {
		const keyCount, keyBytes, bytesPerSecond = 3, 3 << 20, 100 << 10
		for index := range keyCount {
			c.incrementKeys(strings.Repeat(string(rune('a'+index)), keyBytes))
		}
		client := newTestClient(t, ClientConfig{
			Seeds: []string{getServerAddress(1)},
			Dial: func(ctx context.Context, _ termraft.HostID, address string) (net.Conn, error) {
				conn, err := c.network.Dial(ctx, clientAddress, address)
				return slowReadConn{conn, bytesPerSecond}, err
			},
		})
		require.NoError(t, waitForSynced(t, client, 2*keyCount*keyBytes/bytesPerSecond*time.Second))
	})
}

// Isolation stands for the listing of another watch, which also delays the replica's barriers.
func TestWorkingIteratorFinishesOnAStaleReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keyCount, keyBytes = 40, 64 << 10
		var readCount atomic.Int64
		readSlowly := func(string) {
			readCount.Add(1)
			time.Sleep(200 * time.Millisecond)
		}
		c := startServedCluster(t, termrafttest.Config[iteratedMachine]{
			NewStateMachine: func() iteratedMachine { return iteratedMachine{watchcheck.NewMachine(), readSlowly} },
		})
		for index := range keyCount {
			c.Propose(testGroup, fmt.Appendf(nil, "%0*d", keyBytes, index))
		}
		client, result := c.newClient(ClientConfig{}, 1), make(chan error, 1)
		go func() { result <- waitForSynced(t, client, time.Minute) }()
		time.Sleep(time.Second)
		for _, host := range testHostIDs {
			if c.GetHost(host).Stats().Watchers > 0 {
				c.IsolateHost(host)
			}
		}
		require.NoError(t, <-result)
		if count := readCount.Load(); count != keyCount {
			t.Errorf("the hosts have read %d keys, expected %d", count, keyCount)
		}
		c.HealNetwork()
	})
}
