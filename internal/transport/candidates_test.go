package transport

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/memnet"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// addressBook holds changeable addresses, which are the same for every peer.
type addressBook struct{ addresses atomic.Value }

func (b *addressBook) setAddresses(addresses ...string) { b.addresses.Store(addresses) }

func (b *addressBook) configureHost(c *Config) {
	c.GetAddresses = func(wire.HostID) []string {
		addresses, _ := b.addresses.Load().([]string)
		return addresses
	}
}

func withAddresses(addresses ...string) func(*Config) {
	var book addressBook
	book.setAddresses(addresses...)
	return book.configureHost
}

var (
	peerAddress         = formatAddress(2)
	otherHostAddress    = formatAddress(3)
	otherClusterAddress = formatAddress(4)
	silentAddress       = formatAddress(5)
	refusingAddress     = formatAddress(6)
)

func TestCandidatesAreTriedInOrder(t *testing.T) {
	for name, test := range map[string]struct {
		addresses []string
		delay     time.Duration
		dialCount int
	}{
		"first answers": {[]string{peerAddress, refusingAddress}, 0, 1},
		"first refuses": {[]string{refusingAddress, refusingAddress, peerAddress}, 0, 2},
		"another host":  {[]string{otherHostAddress, peerAddress}, 0, 2},
		"silent":        {[]string{silentAddress, peerAddress}, maxFallbackDelay, 2},
		"invalid":       {[]string{"", "no port", "192.0.2.1:1", peerAddress}, 0, 1},
	} {
		t.Run(name, func(t *testing.T) {
			runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
				source := startHost(t, network, 1, withAddresses(test.addresses...))
				target := startHost(t, network, 2)
				startHost(t, network, 3)
				network.Cut(formatAddress(1), silentAddress)
				source.sendText(2, "frame")
				time.Sleep(test.delay)
				target.expectFrames(t, "frame")
				source.Redial(2) // keeps a connection to any candidate
				time.Sleep(10 * testTimeout)
				source.expectRefusals(t)
				expectEqual(t, "dial count", source.getDialCount(), test.dialCount)
				expectEqual(t, "PeerDown count", source.getPeerDownCount(), 0)
			})
		})
	}
}

func TestPeerIsDownOnlyIfEveryCandidateRefuses(t *testing.T) {
	for name, test := range map[string]struct {
		addresses []string
		downCount int
	}{
		"no address":                   {nil, 0},
		"all refuse":                   {[]string{refusingAddress, peerAddress}, 1},
		"one is silent":                {[]string{refusingAddress, silentAddress}, 0},
		"only other hosts":             {[]string{otherHostAddress, otherClusterAddress}, 0},
		"other hosts beside a refusal": {[]string{otherHostAddress, refusingAddress, otherClusterAddress}, 1},
	} {
		for _, hasTLS := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
					authority := makeAuthority(testClusterID)
					setTLS := func(c *Config) {
						if hasTLS {
							withTLS(authority, c.HostID)(c)
						}
					}
					source := startHost(t, network, 1, withAddresses(test.addresses...), setTLS)
					startHost(t, network, 3, setTLS)
					authority = makeAuthority("other")
					startHost(t, network, 4, func(c *Config) {
						c.ClusterID = "other"
						c.HostID = 2
					}, setTLS)
					network.Cut(formatAddress(1), silentAddress)
					source.sendText(2, "frame")
					time.Sleep(10 * testTimeout)
					source.expectRefusals(t, "")
					expectEqual(t, "PeerDown count", source.getPeerDownCount(), test.downCount)
				})
			})
		}
	}
}

func TestSilentCandidateDoesNotHideRestartedPeer(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		source := startHost(t, network, 1, withAddresses(peerAddress, silentAddress))
		network.Cut(formatAddress(1), silentAddress)
		source.sendText(2, "frame")
		synctest.Wait()
		target := startHost(t, network, 2)
		time.Sleep(maxFallbackDelay)
		target.expectFrames(t, "frame")
	})
}

func TestRedialInterruptsDialToOutdatedAddress(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		var book addressBook
		book.setAddresses(silentAddress)
		source := startHost(t, network, 1, book.configureHost)
		target := startHost(t, network, 2)
		network.Cut(formatAddress(1), silentAddress)
		source.sendText(2, "frame")
		target.expectFrames(t)
		book.setAddresses(peerAddress)
		source.Redial(2)
		target.expectFrames(t, "frame")
	})
}

func TestCallbacksMayCallRedialAndDisconnect(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		var source *testHost
		source = startHost(t, network, 1, func(c *Config) {
			c.PeerDown = func(peer wire.HostID) { source.Disconnect(peer) }
			c.PeerUnreachable = func(peer wire.HostID, _ wire.RefusalError) { source.Redial(peer) }
		})
		source.SetSharedGroup(2, []wire.HostID{2})
		time.Sleep(10 * minRedialDelay)
		synctest.Wait()
		expectEqual(t, "dial count", source.getDialCount(), 11)
	})
}
