package scheduler

import (
	"context"
	"errors"
	"net"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/netfault"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/testkit/testcluster"
)

const (
	testElectionTimeout = 300 * time.Millisecond
	testTimeout         = 30 * time.Second
	testGroup           = termraft.GroupID(1)
)

var testHostIDs = []termraft.HostID{1, 2, 3}

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func checkError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	require.WaitUntil(t, testTimeout, description, condition)
}

// connectionCutter dials connections that can be closed or silenced.
type connectionCutter struct {
	mutex    sync.Mutex
	isSilent map[termraft.HostID]bool
	conns    map[termraft.HostID][]net.Conn
}

func newConnectionCutter() *connectionCutter {
	return &connectionCutter{isSilent: map[termraft.HostID]bool{}, conns: map[termraft.HostID][]net.Conn{}}
}

func (c *connectionCutter) dialHost(ctx context.Context, host termraft.HostID, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.conns[host] = append(c.conns[host], conn)
	return netfault.DropWrites(conn, func([]byte) bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return c.isSilent[host]
	}), nil
}

// setSilent starts discarding writes to host, or ends that by closing the connections that lost data.
func (c *connectionCutter) setSilent(host termraft.HostID, isSilent bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isSilent[host] = isSilent; !isSilent {
		for _, conn := range c.conns[host] {
			_ = conn.Close()
		}
	}
}

// testCluster runs testGroup on three hosts in this process, with real sockets and files.
type testCluster struct {
	t         testing.TB
	services  map[termraft.HostID]*Service
	servers   map[termraft.HostID]*Server
	addresses map[termraft.HostID]string
	peerLinks map[termraft.HostID]*connectionCutter // by dialling host
}

func startTestCluster(t testing.TB, options Options) *testCluster {
	cluster := &testCluster{
		t: t, services: map[termraft.HostID]*Service{}, servers: map[termraft.HostID]*Server{},
		addresses: map[termraft.HostID]string{}, peerLinks: map[termraft.HostID]*connectionCutter{},
	}
	hosts := testcluster.New(t, func(config *termraft.Config) {
		config.ElectionTimeout = testElectionTimeout
		config.Dial = cluster.peerLinks[config.HostID].dialHost
	})
	for _, id := range testHostIDs {
		cluster.peerLinks[id] = newConnectionCutter()
		hosts.OpenHost(id)
	}
	for id, host := range hosts.Hosts {
		var err error
		cluster.services[id], err = NewService(host, options)
		checkError(t, err)
		_, err = cluster.services[id].StartGroup(testGroup, testHostIDs)
		checkError(t, err)
		cluster.servers[id], cluster.addresses[id] = startTestServer(t, cluster.services[id], ServerOptions{})
	}
	checkError(t, cluster.services[1].host.InitCluster(t.Context()))
	cluster.waitForLeader()
	return cluster
}

func startTestServer(t testing.TB, service *Service, options ServerOptions) (*Server, string) {
	server, listener, result := service.NewServer(options), testcluster.ListenOnLoopback(t), make(chan error, 1)
	go func() { result <- server.Serve(listener) }()
	t.Cleanup(func() {
		// t.Context is done by now, so Shutdown closes the remaining connections.
		if err := errors.Join(server.Shutdown(t.Context()), <-result); err != nil && !errors.Is(err, context.Canceled) {
			t.Error(err)
		}
	})
	return server, listener.Addr().String()
}

func (c *testCluster) getShard(host termraft.HostID) *Shard {
	shard, _ := c.services[host].GetShard(testGroup)
	return shard
}

func (c *testCluster) waitForLeader() (leader termraft.HostID) {
	waitUntil(c.t, "the group has a leader", func() bool {
		for _, leader = range testHostIDs {
			if c.getShard(leader).Group.Status().Role == termraft.Leader {
				return true
			}
		}
		return false
	})
	return leader
}

// setIsolated cuts host from its peers, or reconnects it. Clients still reach it.
func (c *testCluster) setIsolated(host termraft.HostID, isIsolated bool) {
	for _, peer := range testHostIDs {
		c.peerLinks[host].setSilent(peer, isIsolated)
		c.peerLinks[peer].setSilent(host, isIsolated)
	}
}

func (c *testCluster) newClient(config ClientConfig) *Client {
	config.Addresses = c.addresses
	return newTestClient(c.t, config)
}

func newTestClient(t testing.TB, config ClientConfig) *Client {
	if config.ElectionTimeout == 0 {
		config.ElectionTimeout = testElectionTimeout
	}
	client, err := NewClient(config)
	checkError(t, err)
	t.Cleanup(func() { checkError(t, client.Close()) })
	return client
}

// attemptLog collects the attempts that a client observes.
type attemptLog struct {
	mutex    sync.Mutex
	attempts []Attempt
}

func (l *attemptLog) addAttempt(attempt Attempt) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.attempts = append(l.attempts, attempt)
}

func (l *attemptLog) countAttempts(matches func(Attempt) bool) (count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, attempt := range l.attempts {
		if matches(attempt) {
			count++
		}
	}
	return count
}
