package transport

import (
	"bytes"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/memnet"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// dialTunnel connects to peer through host 3.
func (h *testHost) dialTunnel(t *testing.T, peer wire.HostID) dialResult {
	dialer := addressDialer{route: route{peer, wire.LaneData}, transport: h.Transport, address: formatAddress(3), relay: 3}
	result := dialer.dialOnce(t.Context(), t.Context())
	t.Cleanup(result.connection.discardConnection)
	return result
}

func (h *testHost) expectTunnelError(t *testing.T, peer wire.HostID, expected string) {
	t.Helper()
	if err := h.dialTunnel(t, peer).err; !strings.Contains(fmt.Sprint(err), expected) {
		t.Fatalf("the tunnel to host %d returned %v, expected an error that contains %q", peer, err, expected)
	}
}

func TestTunnelEncryptsAndAuthenticatesEndToEnd(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		authority := makeAuthority(testClusterID)
		enableTLS := func(config *Config) { withTLS(authority, config.HostID)(config) }
		rejectPlaintext := withWriteHook(func(conn net.Conn, data []byte) (int, error) {
			if bytes.Contains(data, []byte("secret")) {
				t.Error("a frame was sent in plaintext")
			}
			return conn.Write(data)
		})
		source, target, relay := startRelayHosts(t, network, enableTLS, rejectPlaintext)
		network.Cut(formatAddress(2), formatAddress(1))
		source.SetSuspected(2, true)
		time.Sleep(2 * minKeepaliveWait)
		large := strings.Repeat("secret", 100<<10)
		source.sendText(2, large)
		target.expectFrames(t, "first", "first", large)
		expectEqual(t, "isRelayed", source.isRelayed(2), true)
		time.Sleep(testTimeout)
		tunnelCount := len(relay.ListTunnels())

		startHost(t, network, 4).expectTunnelError(t, 2, "requires TLS")
		misnamed := startHost(t, network, 5, enableTLS, withCertificateHooks(issueHost(authority, 6)))
		misnamed.expectTunnelError(t, 2, "expected termraft://host/test/5")
		expectEqual(t, "tunnel count", len(relay.ListTunnels()), tunnelCount)
	})
}

func TestRelayRefusesTunnelsAboveItsLimit(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		source, _, relay := startRelayHosts(t, network)
		dialer := addressDialer{route: route{peer: 2}, transport: source.Transport, address: formatAddress(3), relay: 3}
		var tunnels []net.Conn
		for range maxTunnelCount {
			tunnels = append(tunnels, requireValue(dialer.openConnection(t.Context())))
		}
		source.expectTunnelError(t, 2, "limit of 256 tunnels")
		for _, tunnel := range tunnels {
			expectEqual(t, "error of Close", tunnel.Close(), nil)
		}
		synctest.Wait()
		expectEqual(t, "tunnel count", len(relay.ListTunnels()), 0)
		expectEqual(t, "dial error", source.dialTunnel(t, 2).err, nil)
	})
}

func TestRelayRefusesTargetWithoutRoute(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		source, _, relay := startRelayHosts(t, network)
		startHost(t, network, 4)
		synctest.Wait()
		dialCount := relay.getDialCount()
		for _, target := range []wire.HostID{3, 4} { // the relay itself, and never connected
			source.expectTunnelError(t, target, fmt.Sprint("no route to host ", target))
		}
		expectEqual(t, "dial count of the relay", relay.getDialCount(), dialCount)
		relay.SetSuspected(2, true)
		source.expectTunnelError(t, 2, "no route to host 2")
		expectEqual(t, "tunnel count", len(relay.ListTunnels()), 0)
	})
}

func TestHostWithRelaysDisabledRefusesTunnels(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		source, _, _ := startRelayHosts(t, network, func(config *Config) { config.EnableRelays = config.HostID != 3 })
		source.expectTunnelError(t, 2, "does not relay")
	})
}

// A paused process accepts connections in the kernel, and answers on all routes at once when it resumes.
func TestPausedPeerKeepsItsDirectConnection(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		var resumeAt atomic.Int64
		source, target, relay := startRelayHosts(t, network, func(config *Config) {
			if config.HostID == 2 {
				withWriteHook(func(conn net.Conn, data []byte) (int, error) {
					time.Sleep(time.Until(time.Unix(0, resumeAt.Load())))
					return conn.Write(data)
				})(config)
			}
		})
		expected := source.getSender(2, wire.LaneData)
		resumeAt.Store(time.Now().Add(testTimeout / 2).UnixNano())
		source.sendText(2, "paused")
		source.SetSuspected(2, true)
		time.Sleep(testTimeout / 4)
		expectEqual(t, "tunnel request count during the pause", relay.tunnelRequestCount.Load(), 1)
		expectEqual(t, "tunnel count during the pause", len(relay.ListTunnels()), 0)
		time.Sleep(testTimeout / 2)
		source.SetSuspected(2, false)
		time.Sleep(testTimeout)
		source.sendText(2, "resumed")
		target.expectFrames(t, "first", "first", "paused", "resumed")
		expectEqual(t, "connection", source.getSender(2, wire.LaneData), expected)
		expectEqual(t, "tunnel count", len(relay.ListTunnels()), 0)
		expectEqual(t, "PeerDown count", source.getPeerDownCount(), 0)
	})
}
