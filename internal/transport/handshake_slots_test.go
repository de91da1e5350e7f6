package transport

import (
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/listen"
	"github.com/lorimer-scheduling/termraft/internal/memnet"
)

// countingListener counts the connections that it has accepted.
type countingListener struct {
	net.Listener
	acceptCount *atomic.Int64
}

func (l countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	l.acceptCount.Add(1)
	return conn, err
}

func TestSilentConnectionsTakeFewDescriptorsAndDelayNoPeerForLong(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		var acceptCount atomic.Int64
		dialer, acceptor := startHost(t, network, 1), startHost(t, network, 2, func(config *Config) {
			config.Listener = countingListener{config.Listener, &acceptCount}
		})
		limit := listen.GetPeerHandshakeLimit()
		for range limit + 20 {
			conn := requireValue(network.Dial(t.Context(), formatAddress(9), formatAddress(2)))
			defer func() { _ = conn.Close() }()
			synctest.Wait()
		}
		expectEqual(t, "accepted connection count", int(acceptCount.Load()), limit+1)
		dialer.sendText(2, "first")
		time.Sleep(testTimeout / 2)
		acceptor.expectFrames(t, "first")
		expectEqual(t, "PeerDown count", dialer.getPeerDownCount(), 0)
	})
}

func TestEstablishedConnectionsHoldNoHandshakeSlot(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		var acceptCount atomic.Int64
		dialer, acceptor := startHost(t, network, 1), startHost(t, network, 2, func(config *Config) {
			config.Listener = countingListener{config.Listener, &acceptCount}
		})
		dialer.sendText(2, "first")
		acceptor.expectFrames(t, "first")
		acceptCount.Store(0)
		limit := listen.GetPeerHandshakeLimit()
		for range limit + 2 {
			conn := requireValue(network.Dial(t.Context(), formatAddress(9), formatAddress(2)))
			defer func() { _ = conn.Close() }()
			synctest.Wait()
		}
		expectEqual(t, "accepted connection count", int(acceptCount.Load()), limit+1)
	})
}

func TestUnfinishedHandshakesDelayOnlyNewConnectionsUntilTheirTimeout(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		dialer, acceptor, connected := startHost(t, network, 1), startHost(t, network, 2), startHost(t, network, 3)
		connected.sendText(2, "before")
		acceptor.expectFrames(t, "before")
		for range listen.GetPeerHandshakeLimit() {
			conn := requireValue(network.Dial(t.Context(), formatAddress(9), formatAddress(2)))
			defer func() { _ = conn.Close() }()
			requireValue(conn.Write([]byte{0}))
			synctest.Wait()
		}
		connected.sendText(2, "during")
		acceptor.expectFrames(t, "before", "during")
		time.Sleep(testTimeout)
		dialer.sendText(2, "first")
		time.Sleep(acceptor.config.getHandshakeTimeout())
		acceptor.expectFrames(t, "before", "during", "first")
	})
}
