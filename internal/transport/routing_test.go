package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/memnet"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// startRelayHosts starts hosts 1, 2 and 3, of which the last can relay from the first to the second.
func startRelayHosts(
	t *testing.T, network *memnet.Network, options ...func(*Config),
) (source, target, relay *testHost) {
	t.Helper()
	options = append([]func(*Config){func(config *Config) { config.EnableRelays = true }}, options...)
	source = startHost(t, network, 1, options...)
	target = startHost(t, network, 2, options...)
	relay = startHost(t, network, 3, options...)
	source.sendText(2, "first")
	source.sendText(3, "first")
	relay.sendText(2, "first")
	target.expectFrames(t, "first", "first")
	return source, target, relay
}

func TestRelayCarriesFramesUntilDirectRouteIsStable(t *testing.T) {
	for _, cut := range [][2]string{{formatAddress(1), formatAddress(2)}, {formatAddress(2), formatAddress(1)}} {
		runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
			source, target, relay := startRelayHosts(t, network)
			network.Cut(cut[0], cut[1])
			if cut[0] == formatAddress(1) {
				source.sendText(2, "lost")
				synctest.Wait()
			}
			source.SetSuspected(2, true)
			time.Sleep(2 * minKeepaliveWait)
			source.sendText(2, "relayed")
			target.expectFrames(t, "first", "first", "relayed")
			source.SetSuspected(2, false)
			network.HealAll()
			time.Sleep(2 * testTimeout)
			expectEqual(t, "tunnel count", len(relay.ListTunnels()), 1)
			time.Sleep(2 * testTimeout)
			expectEqual(t, "tunnel count", len(relay.ListTunnels()), 0)
			source.sendText(2, "direct")
			target.expectFrames(t, "first", "first", "relayed", "direct")
			expectEqual(t, "PeerDown count", source.getPeerDownCount(), 0)
		})
	}
}

func TestSilenceTimeoutSelectsRelay(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		source, target, _ := startRelayHosts(t, network)
		network.Cut(formatAddress(1), formatAddress(2))
		source.sendText(2, "lost")
		time.Sleep(2 * testTimeout)
		source.sendText(2, "relayed")
		target.expectFrames(t, "first", "first", "relayed")
	})
}

func TestFalseSuspicionKeepsConnection(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		source, _, relay := startRelayHosts(t, network)
		dataSender := source.senders[route{2, wire.LaneData}]
		expected := dataSender.connection.Load()
		source.SetSuspected(2, true)
		time.Sleep(testTimeout / 2)
		expectEqual(t, "connection", dataSender.connection.Load(), expected)
		expectEqual(t, "tunnel count", len(relay.ListTunnels()), 0)
	})
}

func TestSilentRelayDoesNotHideDeadPeer(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		source, target, _ := startRelayHosts(t, network)
		network.Cut(formatAddress(1), formatAddress(3))
		target.Close()
		time.Sleep(50 * time.Millisecond)
		expectEqual(t, "PeerDown was called", source.getPeerDownCount() > 0, true)
	})
}
