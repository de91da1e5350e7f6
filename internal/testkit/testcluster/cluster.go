// Package testcluster runs hosts in the test's process, on loopback sockets and real files. For virtual time and an
// in-memory network and disk, use termrafttest.
package testcluster

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"testing"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

// ListenOnLoopback returns a listener that is closed when the test ends.
func ListenOnLoopback(t testing.TB) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// Cluster is a set of hosts that know each other's addresses. Each start of a host takes a new port.
type Cluster struct {
	// Hosts holds the running hosts.
	Hosts map[termraft.HostID]*termraft.Host

	t         testing.TB
	directory string
	configure func(*termraft.Config)
	addresses sync.Map // of the running hosts
}

// New returns a cluster without hosts. configure may change the configuration of each host before it opens.
func New(t testing.TB, configure func(*termraft.Config)) *Cluster {
	c := &Cluster{Hosts: map[termraft.HostID]*termraft.Host{}, t: t, directory: t.TempDir(), configure: configure}
	t.Cleanup(c.CloseHosts)
	return c
}

// GetDataDir returns the data directory of host id.
func (c *Cluster) GetDataDir(id termraft.HostID) string {
	return filepath.Join(c.directory, fmt.Sprint(id))
}

// OpenHost opens host id, and gives its address to the running hosts.
func (c *Cluster) OpenHost(id termraft.HostID) *termraft.Host {
	c.t.Helper()
	config := termraft.Config{
		RejoinAtNewAddress: true, // each start listens on a new port
		ClusterID:          "test", HostID: id, DataDir: c.GetDataDir(id), Listener: ListenOnLoopback(c.t),
		Peers: map[termraft.HostID]string{}, Dial: c.dialPeer, Logger: slog.New(slog.DiscardHandler),
	}
	address := config.Listener.Addr().String()
	c.addresses.Store(id, address)
	for peer, peerAddress := range c.addresses.Range {
		config.Peers[peer.(termraft.HostID)] = peerAddress.(string)
	}
	c.configure(&config)
	host, err := termraft.Open(config)
	require.NoError(c.t, err)
	c.Hosts[id] = host
	for _, peer := range c.Hosts {
		require.NoError(c.t, peer.SetPeerAddress(id, address))
	}
	return host
}

// dialPeer dials only a running host's current address, since another process may own a port that was released.
func (c *Cluster) dialPeer(ctx context.Context, peer termraft.HostID, address string) (net.Conn, error) {
	if current, _ := c.addresses.Load(peer); current != address {
		return nil, fmt.Errorf("host %d is not running at %s", peer, address)
	}
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

// CloseHost closes host id and keeps its data.
func (c *Cluster) CloseHost(id termraft.HostID) {
	c.t.Helper()
	c.addresses.Delete(id)
	require.NoError(c.t, c.Hosts[id].Close())
	delete(c.Hosts, id)
}

// CloseHosts closes all running hosts.
func (c *Cluster) CloseHosts() {
	for id := range c.Hosts {
		c.CloseHost(id)
	}
}
