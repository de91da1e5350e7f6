package transport

import (
	"context"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/memnet"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestEveryFrameArrivesOnceAcrossResets(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		source, target := startHost(t, network, 1), startHost(t, network, 2)
		shareGroup(source, target)
		var expected []string
		for index := range 600 {
			text, attachment := strconv.Itoa(index), Attachment{}
			if index%10 == 1 { // large frames take a number too, but are not repeated
				attachment.Data = []byte(strings.Repeat("a", 2*maxFragmentBytes))
			}
			source.SendWithAttachment(2, wire.LaneData, []byte(text), attachment)
			expected = append(expected, string(attachment.Data)+text)
			switch index % 20 {
			case 3: // loses frames
				network.Cut(formatAddress(1), formatAddress(2))
			case 13: // loses acknowledgements
				network.Cut(formatAddress(2), formatAddress(1))
			case 8, 18:
				network.Reset(formatAddress(2))
				network.HealAll()
			}
			time.Sleep(30 * time.Millisecond)
		}
		time.Sleep(testTimeout)
		target.expectFrames(t, expected...)
		expectEqual(t, "frames were retransmitted", source.Stats().FramesRetransmitted > 0, true)
		expectEqual(t, "unacknowledged bytes", source.Stats().UnacknowledgedBytes, 0)
	})
}

func TestRestartedPeerReceivesNoFrameThatItsPredecessorMayHaveDelivered(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		gate := make(chan struct{}, 2)
		gate <- struct{}{}
		source := startHost(t, network, 1, func(config *Config) {
			dial := config.Dial
			config.Dial = func(ctx context.Context, peer wire.HostID, address string) (net.Conn, error) {
				<-gate // a refused dial would drop the frames
				return dial(ctx, peer, address)
			}
		})
		target := startHost(t, network, 2)
		source.sendText(2, "first")
		target.expectFrames(t, "first")
		network.Cut(formatAddress(2), formatAddress(1))
		source.sendText(2, "unacknowledged")
		target.expectFrames(t, "first", "unacknowledged")
		network.Reset(formatAddress(2))
		target.Close()
		network.HealAll()
		restarted := startHost(t, network, 2)
		close(gate)
		synctest.Wait()
		source.sendText(2, "new")
		restarted.expectFrames(t, "new")
		expectEqual(t, "frames were retransmitted", source.Stats().FramesRetransmitted > 0, true)
	})
}

func TestSendHistoryIsBoundedAndAllocatesNothing(t *testing.T) {
	const maxBytes = 1000
	history := sendHistory{framesDropped: new(atomic.Uint64)}
	var batch frameQueue
	history.startConnection(ProtocolVersion, &batch)
	batch.addFrame(make([]byte, 100-frameHeaderBytes), Attachment{}, maxBytes)
	expectEqual(t, "allocation count", testing.AllocsPerRun(1000, func() { history.addBatch(&batch, maxBytes) }), 0)
	for range maxRetransmissionCount {
		var repeated frameQueue
		history.startConnection(ProtocolVersion, &repeated)
		expectEqual(t, "repeated bytes", len(repeated.data), maxBytes)
	}
	n := history.startConnection(ProtocolVersion, new(frameQueue))
	expectEqual(t, "first number after the last retransmission", n.firstNumber, n.firstNewNumber)
}

func TestLinkThatStallsRepeatedlyIsRelayedUntilItLosesNoSYN(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		var losesSYNs atomic.Bool
		source, target, _ := startRelayHosts(t, network, func(config *Config) {
			dial := config.Dial
			var dialCount atomic.Int64
			config.Dial = func(ctx context.Context, peer wire.HostID, address string) (net.Conn, error) {
				if config.HostID+peer == 3 && losesSYNs.Load() && dialCount.Add(1)%10 == 0 {
					<-ctx.Done()
					return nil, ctx.Err()
				}
				return dial(ctx, peer, address)
			}
		})
		for range 2 {
			expectEqual(t, "the link is relayed", source.isRelayed(2), false)
			network.Stall(formatAddress(1), formatAddress(2))
			source.sendText(2, "stalled")
			synctest.Wait() // the check of the sender covers only the frames that have been written
			source.SetSuspected(2, true)
			time.Sleep(2 * minKeepaliveWait)
			source.SetSuspected(2, false)
			time.Sleep(testTimeout / 2)
		}
		losesSYNs.Store(true)
		time.Sleep(3 * stallMemory)
		target.expectFrames(t, "first", "first", "stalled", "stalled")
		expectEqual(t, "both directions are relayed", source.isRelayed(2) && target.isRelayed(1), true)
		expectEqual(t, "lossy link count", source.Stats().LossyLinks, 1)
		source.expectOneWarning(t, `loses packets or flaps; preferring a relay" peer=2`)
		losesSYNs.Store(false)
		time.Sleep((stableProbeCount + 2) * testTimeout)
		expectEqual(t, "a direction is relayed", source.isRelayed(2) || target.isRelayed(1), false)
	})
}

func TestLossyLinkIsRelayedUnlessTheRelaysLinkIsLossyToo(t *testing.T) {
	for _, isRelayLossy := range []bool{false, true} {
		runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
			source, target, relay := startRelayHosts(t, network)
			reportSegments := func(host *testHost, counts segmentCounts) {
				sender := host.getSender(2, wire.LaneData)
				host.Transport.mutex.Lock()
				sender.lane.peer.recordSegmentCounts(sender, counts)
				host.Transport.mutex.Unlock()
				time.Sleep(testTimeout / 2)
			}
			if isRelayLossy {
				for id, host := range map[wire.HostID]*testHost{2: relay, 3: target} {
					host.Transport.mutex.Lock()
					host.getPeer(id).recordLossyLink()
					host.Transport.mutex.Unlock()
				}
			}
			reportSegments(source, segmentCounts{sent: 10_000, lost: 200})
			expectEqual(t, "a link with 2% loss is relayed", source.isRelayed(2), false)
			reportSegments(source, segmentCounts{sent: 10_200, lost: 240})
			expectEqual(t, "a link with 20% loss is relayed", source.isRelayed(2), !isRelayLossy)
			expectEqual(t, "its other direction is relayed", target.isRelayed(1), !isRelayLossy)
		})
	}
}

func TestTunnelsUseTheAddressesOfConnectedPeersWhileDNSIsStale(t *testing.T) {
	addresses, hosts := map[wire.HostID]string{}, map[wire.HostID]*testHost{}
	for id := wire.HostID(1); id <= 3; id++ {
		listener := requireValue(net.Listen("tcp", "127.0.0.1:0"))
		_, port, _ := net.SplitHostPort(listener.Addr().String())
		addresses[id] = "host" + strconv.Itoa(int(id)) + ".test:" + port
		hosts[id] = startHost(t, memnet.New(), id, func(config *Config) {
			config.Listener, config.Dial, config.EnableRelays, config.InsecurePlaintext = listener, nil, true, true
			config.GetAddresses = func(peer wire.HostID) []string { return []string{addresses[peer]} }
		})
		hosts[id].dialer.Lookup = func(_ context.Context, name string) ([]netip.Addr, error) {
			if name != "host3.test" {
				return nil, &net.DNSError{Name: name, IsNotFound: true}
			}
			return []netip.Addr{netip.MustParseAddr("127.0.0.1")}, nil
		}
	}
	for id, host := range hosts {
		members := []wire.HostID{id%3 + 1, (id+1)%3 + 1}
		host.SetSharedGroup(members[0], members)
		host.SetSharedGroup(members[1], members)
	}
	for deadline := time.Now().Add(20 * time.Second); len(hosts[2].getFrames()) == 0; time.Sleep(10 * time.Millisecond) {
		if hosts[1].sendText(2, "relayed"); time.Now().After(deadline) {
			t.Fatalf("no frame has arrived; log:\n%s", hosts[1].getLog())
		}
	}
}
