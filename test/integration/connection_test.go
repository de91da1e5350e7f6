package termraft_test

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

type countedConn struct {
	net.Conn
	decrement func()
}

func (c countedConn) Close() error {
	c.decrement()
	return c.Conn.Close()
}

// countSockets returns a configuration step that counts the open sockets of a host.
func countSockets(count *atomic.Int64) func(*termraft.Config) {
	return wrapConnections(func(conn net.Conn, _, _ hostID) net.Conn {
		count.Add(1)
		return countedConn{conn, sync.OnceFunc(func() { count.Add(-1) })}
	})
}

func TestOnlyHostsThatShareAGroupStayConnected(t *testing.T) {
	var socketCount atomic.Int64
	o := options{hostCount: 9, voterCount: 5, configure: countSockets(&socketCount)}
	runCluster(t, o, func(t *testing.T, c *fixture) {
		for host := hostID(6); host <= 9; host++ { // a replica that waits to be added keeps asking the voters
			requireNoError(t, c.getReplica(host).Stop(t.Context()))
		}
		c.commit(1, 0)
		c.CrashHost(2)
		time.Sleep(4 * electionTimeout)
		c.StartHost(2)
		const expected = 5 * 4 * 2 // each voter has one socket for each peer's control lane and data lane
		c.waitWithin(15*electionTimeout, "all other sockets are closed", func() bool { return socketCount.Load() == expected })
	})
}

func TestDeadHostIsDialedAFewTimesInEachTimeout(t *testing.T) {
	var dialCount atomic.Int64
	runCluster(t, options{configure: countDials(&dialCount)}, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		c.CrashHost(3)
		l := c.startLoad(1, 2)
		time.Sleep(2 * electionTimeout)
		dialCount.Store(0)
		time.Sleep(10 * electionTimeout)
		expectTrue(t, dialCount.Load() <= 2*10*8, "two hosts made %d dials in 10 election timeouts", dialCount.Load())
		l.finish(1)
	})
}
