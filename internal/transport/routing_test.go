package transport

import (
	"context"
	"fmt"
	"slices"
	"strings"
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
	shareGroup(source, target, relay)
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
			source.sendText(2, "unacknowledged")
			synctest.Wait()
			source.SetSuspected(2, true)
			time.Sleep(2 * minKeepaliveWait)
			source.sendText(2, "relayed")
			target.expectFrames(t, "first", "first", "unacknowledged", "relayed")
			source.SetSuspected(2, false)
			time.Sleep(testTimeout / 10) // for the tunnels of the other lane and of the target
			network.HealAll()
			time.Sleep(2 * testTimeout)
			expectEqual(t, "a tunnel exists", slices.Contains(relay.ListTunnels(), Tunnel{1, 2}), true)
			time.Sleep(2 * testTimeout)
			expectEqual(t, "tunnel count", len(relay.ListTunnels()), 0)
			source.sendText(2, "direct")
			target.expectFrames(t, "first", "first", "unacknowledged", "relayed", "direct")
			expectEqual(t, "PeerDown count", source.getPeerDownCount(), 0)
		})
	}
}

func TestSilenceTimeoutSelectsRelay(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		source, target, _ := startRelayHosts(t, network)
		network.Cut(formatAddress(1), formatAddress(2))
		source.sendText(2, "unacknowledged")
		time.Sleep(2 * testTimeout)
		source.sendText(2, "relayed")
		target.expectFrames(t, "first", "first", "unacknowledged", "relayed")
	})
}

func TestFalseSuspicionKeepsConnection(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		source, _, relay := startRelayHosts(t, network)
		expected := source.getSender(2, wire.LaneData)
		source.SetSuspected(2, true)
		time.Sleep(testTimeout / 2)
		expectEqual(t, "connection", source.getSender(2, wire.LaneData), expected)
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

func TestSearchFindsARelayWithinAQuarterOfTheSilence(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		source, target, relay := startRelayHosts(t, network)
		network.Cut(formatAddress(2), formatAddress(1))
		source.SetSuspected(3, true)
		relay.SetSuspected(2, true)
		source.SetSuspected(2, true)
		time.Sleep(testTimeout / 10)
		source.SetSuspected(3, false)
		time.Sleep(testTimeout / 10)
		relay.SetSuspected(2, false)
		time.Sleep(testTimeout/5/4 + minKeepaliveWait)
		source.sendText(2, "relayed")
		target.expectFrames(t, "first", "first", "relayed")
		expectEqual(t, "isRelayed", source.isRelayed(2), true)
	})
}

func TestEndOfACutIsNoticedWithinAnEighthOfItsDuration(t *testing.T) {
	for _, duration := range []time.Duration{testTimeout * 13 / 10, testTimeout * 17 / 10, testTimeout * 26 / 10} {
		runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
			source, _, _ := startRelayHosts(t, network, func(config *Config) { config.EnableRelays = false })
			time.Sleep(testTimeout) // for the last keepalive
			network.Cut(formatAddress(1), formatAddress(2))
			source.sendText(2, "lost")
			source.SetSuspected(2, true)
			time.Sleep(duration)
			expectEqual(t, "connection during the cut", source.getSender(2, wire.LaneData), nil)
			network.HealAll()
			time.Sleep(duration / 8)
			expectEqual(t, "a connection exists after the cut", source.getSender(2, wire.LaneData) != nil, true)
		})
	}
}

// startChain connects each of four hosts to the last, and then cuts the links between those that are no neighbours.
func startChain(t *testing.T, network *memnet.Network) (hosts []*testHost) {
	t.Helper()
	for id := range wire.HostID(4) {
		hosts = append(hosts, startHost(t, network, id+1, func(config *Config) { config.EnableRelays = true }))
	}
	shareGroup(hosts...)
	for _, host := range hosts[:3] {
		host.sendText(host.config.HostID+1, "first")
		host.sendText(4, "first")
	}
	synctest.Wait()
	for _, host := range hosts[:2] {
		network.Cut(formatAddress(4), formatAddress(host.config.HostID))
		host.SetSharedGroup(4, []wire.HostID{host.config.HostID + 1, 4})
		host.SetSuspected(4, true)
	}
	for _, host := range []*testHost{hosts[1], hosts[0]} {
		time.Sleep(testTimeout / 5) // the relays are asked in turn
		expectEqual(t, "isRelayed", host.isRelayed(4), true)
		host.SetSuspected(4, false)
	}
	synctest.Wait()
	return hosts
}

func TestTunnelPassesSeveralRelays(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		hosts := startChain(t, network)
		time.Sleep(2 * minKeepaliveWait)
		hosts[0].sendText(4, "relayed")
		hosts[3].expectFrames(t, "first", "first", "first", "first", "relayed")
		for _, relay := range hosts[1:3] {
			expectEqual(t, "the relay lists the two ends", slices.Contains(relay.ListTunnels(), Tunnel{1, 4}), true)
		}
	})
}

func TestTunnelPassesNoHostTwice(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		dialer := addressDialer{
			route: route{peer: 4}, transport: startChain(t, network)[0].Transport, address: formatAddress(2), relay: 2,
			path: []wire.HostID{3},
		}
		err := dialer.dialOnce(t.Context(), t.Context()).err
		expectEqual(t, "the relay refuses", strings.Contains(fmt.Sprint(err), errNoRoute.Error()), true)
	})
}

// checkRelaySearchTime connects host 1 to candidateCount relays. Only host 3, which it asks last, reaches host 2.
func checkRelaySearchTime(t *testing.T, candidateCount int) {
	const maxSearchTime = 5 * time.Second
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		source, _, _ := startRelayHosts(t, network)
		members := []wire.HostID{2}
		for index := range wire.HostID(candidateCount - 1) {
			shareGroup(source, startHost(t, network, 4+index, func(config *Config) { config.EnableRelays = true }))
			members = append(members, 4+index)
		}
		source.SetSharedGroup(2, append(members, 3))
		time.Sleep(testTimeout)
		source.Transport.mutex.Lock()
		source.peers[2].dials.relayCursor = 0
		source.Transport.mutex.Unlock()
		network.Cut(formatAddress(2), formatAddress(1))
		source.SetSuspected(2, true)
		time.Sleep(maxSearchTime)
		source.Transport.mutex.Lock()
		defer source.Transport.mutex.Unlock()
		if !source.peers[2].isRelayed() {
			t.Errorf("no relay was found among %d candidates within %v", candidateCount, maxSearchTime)
		}
	})
}

func TestSearchFindsTheOnlyRelayAmongFifteenCandidates(t *testing.T) { checkRelaySearchTime(t, 15) }

func TestSearchFindsTheOnlyRelayAmongThirtyCandidates(t *testing.T) { checkRelaySearchTime(t, 30) }

func TestInterruptedRelayAttemptIsNotCounted(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		source, _, _ := startRelayHosts(t, network)
		time.Sleep(testTimeout)
		source.Transport.mutex.Lock()
		target := source.peers[2]
		source.Transport.mutex.Unlock()
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		target.dialNextRelay(ctx, wire.LaneData, testTimeout, false)
		source.Transport.mutex.Lock()
		defer source.Transport.mutex.Unlock()
		if target.askedRelayCount != 0 {
			t.Errorf("askedRelayCount is %d after an interrupted attempt, expected 0", target.askedRelayCount)
		}
	})
}
