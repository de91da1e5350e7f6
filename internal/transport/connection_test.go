package transport

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/memnet"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// withWriteDelay makes each write take up to maxDelay, so that the two hosts' dials and signals cross.
func withWriteDelay(maxDelay time.Duration) func(*Config) {
	return withWriteHook(func(conn net.Conn, data []byte) (int, error) {
		time.Sleep(rand.N(maxDelay))
		return conn.Write(data)
	})
}

// exchangeNumbers makes hosts 1 and 2 send each other count ascending numbers, and returns those.
func exchangeNumbers(first, second *testHost, count int, afterSend func()) (numbers []string) {
	for index := range count {
		numbers = append(numbers, fmt.Sprintf("%05d", index))
		first.sendText(2, numbers[index])
		second.sendText(1, numbers[index])
		afterSend()
		time.Sleep(time.Millisecond)
	}
	time.Sleep(testTimeout / 2)
	return numbers
}

func TestAnswerTakesTheConnectionOfItsRequest(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		client, server := startHost(t, network, 1), startHost(t, network, 2)
		client.Send(2, wire.LaneBulk, []byte("request"))
		server.expectFrames(t, "request")
		time.Sleep(4 * testTimeout)
		server.Send(1, wire.LaneBulk, []byte("answer"))
		client.expectFrames(t, "answer")
		client.Release(2)
		synctest.Wait()
		expectEqual(t, "endpoint count after Release", network.CountEndpoints(), 0)
		time.Sleep(testTimeout)
		expectEqual(t, "dial count of the client", client.getDialCount(), 1)
		expectEqual(t, "dial count of the server", server.getDialCount(), 0)
	})
}

func TestClientLearnsThatItsServerHasClosed(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		client, server := startHost(t, network, 1), startHost(t, network, 2)
		client.sendText(2, "request")
		server.expectFrames(t, "request")
		server.Close()
		time.Sleep(10 * testTimeout)
		client.expectRefusals(t, "")
	})
}

func TestOnlyGroupPeersKeepTheirConnections(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		first, second := startHost(t, network, 1), startHost(t, network, 2)
		shareGroup(first, second)
		first.Send(2, wire.LaneBulk, nil)
		first.Release(2)
		time.Sleep(10 * time.Minute)
		expectEqual(t, "endpoint count of the control and data lanes", network.CountEndpoints(), 4)
		expectEqual(t, "dial count", first.getDialCount()+second.getDialCount(), 3)

		for range 100 {
			first.Send(2, wire.LaneControl, []byte("heartbeat"))
			time.Sleep(testTimeout * 3 / 10)
			second.SetSharedGroup(1, nil)
		}
		expectEqual(t, "dial count while one host shares a group", first.getDialCount()+second.getDialCount(), 3)

		first.SetSharedGroup(2, nil)
		time.Sleep(2 * testTimeout)
		expectEqual(t, "endpoint count without a shared group", network.CountEndpoints(), 0)
	})
}

func TestSimultaneousDialsLeaveOneConnectionAndLoseNoFrame(t *testing.T) {
	for range 50 {
		runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
			first := startHost(t, network, 1, withWriteDelay(3*time.Millisecond))
			second := startHost(t, network, 2, withWriteDelay(3*time.Millisecond))
			numbers := exchangeNumbers(first, second, 40, func() {})
			first.expectFrames(t, numbers...)
			second.expectFrames(t, numbers...)
			expectEqual(t, "endpoint count", network.CountEndpoints(), 2)
			expectEqual(t, "dial count is at most 2", first.getDialCount()+second.getDialCount() <= 2, true)
		})
	}
}

func TestReleaseLosesNoFrameOfEitherHost(t *testing.T) {
	for _, maxVersion := range []uint64{5, 6} {
		runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
			first := startHost(t, network, 1, withWriteDelay(3*time.Millisecond))
			second := startHost(t, network, 2, withWriteDelay(3*time.Millisecond), withVersions(5, maxVersion))
			numbers := exchangeNumbers(first, second, 3000, func() {
				if rand.N(10) == 0 {
					first.Release(2)
				}
				if rand.N(10) == 0 {
					second.Release(1)
				}
			})
			first.expectFrames(t, numbers...)
			second.expectFrames(t, numbers...)
			expectEqual(t, "connections were replaced", first.getDialCount() > 20, true)
		})
	}
}

func TestNoFramePassesAnEndingConnectionThatIsStillDelivering(t *testing.T) {
	for _, releaser := range []wire.HostID{1, 2} {
		runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
			gate := make(chan struct{})
			source, target := startHost(t, network, 1), startHost(t, network, 2, withDeliverGate(gate))
			source.sendText(2, "first")
			synctest.Wait()
			source.sendText(2, "second")
			synctest.Wait()
			if releaser == 1 {
				source.Release(2)
			} else {
				target.Release(1)
			}
			synctest.Wait()
			source.sendText(2, "third")
			time.Sleep(3 * testTimeout)
			close(gate)
			target.expectFrames(t, "first", "second", "third")
		})
	}
}

func TestFramesOfBothHostsStayOrderedWhileRoutesChange(t *testing.T) {
	for _, maxVersion := range []uint64{5, 6} {
		runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
			options := []func(*Config){withWriteDelay(time.Millisecond), func(c *Config) { c.EnableRelays = true }}
			first, relay := startHost(t, network, 1, options...), startHost(t, network, 3, options...)
			second := startHost(t, network, 2, append(options, withVersions(5, maxVersion))...)
			shareGroup(first, second, relay)
			faults := []func(){
				func() { network.Cut(formatAddress(1), formatAddress(2)) },
				func() { network.Cut(formatAddress(2), formatAddress(1)) },
				func() { network.Reset(formatAddress(rand.N[wire.HostID](3) + 1)) },
				func() { first.SetSuspected(2, rand.N(2) == 0) },
				func() { second.SetSuspected(1, rand.N(2) == 0) },
				network.HealAll, network.HealAll,
			}
			exchangeNumbers(first, second, 20000, func() {
				if index := rand.N(400); index < len(faults) {
					faults[index]()
				}
			})
			network.HealAll()
			first.SetSuspected(2, false)
			second.SetSuspected(1, false)
			time.Sleep(10 * testTimeout)
			first.sendText(2, "last")
			second.sendText(1, "last")
			time.Sleep(testTimeout)
			for _, frames := range [][]string{first.getFrames(), second.getFrames()} {
				isOrdered := slices.IsSorted(frames) && len(slices.Compact(slices.Clone(frames))) == len(frames)
				if !isOrdered || !slices.Contains(frames, "last") {
					t.Fatalf("version %d: expected ascending and unique frames up to the last, received %q", maxVersion, frames)
				}
			}
			expectEqual(t, "tunnel count", len(relay.ListTunnels()), 0)
		})
	}
}

func TestPeerWithVersion5ReceivesNoMessageOfAFrameThatRequiresVersion6(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		source := startHost(t, network, 1)
		previous, current := startHost(t, network, 2, withVersions(5, 5)), startHost(t, network, 3)
		compatible := string(wire.FinishFrame([]byte("old"), &wire.FrameInfo{Boot: 1, SpeaksProtocol6: true}))
		tagged := string(wire.FinishFrame([]byte("new"), &wire.FrameInfo{Boot: 1, RequiresProtocol6: true}))
		for _, frame := range []string{tagged, compatible} {
			source.sendText(2, frame)
			source.sendText(3, frame)
		}
		current.expectFrames(t, tagged, compatible)
		previous.expectFrames(t, string(wire.FinishFrame(nil, &wire.FrameInfo{Boot: 1, SpeaksProtocol6: true, Hello: true})), compatible)
	})
}

func TestKeepalivesShareTheWritesOfFrames(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		var writeCount atomic.Int64
		countWrites := withWriteHook(func(conn net.Conn, data []byte) (int, error) {
			writeCount.Add(1)
			return conn.Write(data)
		})
		first, second := startHost(t, network, 1, countWrites), startHost(t, network, 2, countWrites)
		shareGroup(first, second)
		time.Sleep(testTimeout + time.Millisecond)
		writeCount.Store(0)
		for range 100 {
			first.Send(2, wire.LaneControl, nil)
			synctest.Wait()
			second.Send(1, wire.LaneControl, nil)
			time.Sleep(testTimeout / 10)
		}
		time.Sleep(10 * testTimeout)
		if count := writeCount.Load(); count > 200+4 {
			t.Fatalf("%d writes for 200 frames", count)
		}
		expectEqual(t, "dial count", first.getDialCount()+second.getDialCount(), 2)
	})
}

func TestBlockedDeliverDoesNotMakeTheOwnFramesLookLost(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		gate := make(chan struct{})
		defer close(gate)
		blocked, other := startHost(t, network, 1, withDeliverGate(gate)), startHost(t, network, 2)
		other.sendText(1, "blocks the reader")
		synctest.Wait()
		blocked.sendHeartbeats(10*testTimeout, "heartbeat")
		expectEqual(t, "frame count", len(other.getFrames()), 100)
		expectEqual(t, "dial count", blocked.getDialCount(), 0)
	})
}

func TestBothHostsLearnOfAFrameThatArrivesSlowly(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		var counts [3]atomic.Int64 // by host id
		countProgress := func(c *Config) { c.PeerProgress = func(wire.HostID, wire.Lane) { counts[c.HostID].Add(1) } }
		source := startHost(t, network, 1, countProgress, withSlowLink(1000, time.Millisecond))
		target := startHost(t, network, 2, countProgress)
		large := strings.Repeat("x", 500_000)
		source.sendText(2, "small")
		time.Sleep(testTimeout)
		source.sendText(2, large)
		time.Sleep(testTimeout)
		target.expectFrames(t, "small", large)
		for _, host := range []wire.HostID{1, 2} {
			if count := counts[host].Load(); count < 48 || count > 52 {
				t.Errorf("host %d got %d reports in 500 ms, expected one in every %v", host, count, progressInterval)
			}
		}
	})
}

// dialGauge measures how many dials to one host, and tunnel requests to others, are in progress at once.
type dialGauge struct{ count, peakCount atomic.Int64 }

func (g *dialGauge) watchDials(isWatched func(peer wire.HostID) bool) func(*Config) {
	return func(c *Config) {
		dial := c.Dial
		c.Dial = func(ctx context.Context, peer wire.HostID, address string) (net.Conn, error) {
			if isWatched(peer) {
				g.peakCount.Store(max(g.peakCount.Load(), g.count.Add(1)))
				defer g.count.Add(-1)
			}
			return dial(ctx, peer, address)
		}
	}
}

func TestSlowHostWithoutASharedGroupGetsOneDialAtATime(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		var gauge dialGauge
		source, _, _ := startRelayHosts(t, network, gauge.watchDials(func(peer wire.HostID) bool { return peer == 9 }))
		network.Cut(formatAddress(1), formatAddress(9))
		dialCount := source.getDialCount()
		source.SetSuspected(9, true)
		for range 300 {
			for lane := range wire.LaneCount {
				source.Send(9, lane, nil)
			}
			time.Sleep(testTimeout / 10)
		}
		expectEqual(t, "peak count of dials", gauge.peakCount.Load(), 1)
		if count := source.getDialCount() - dialCount; count > 11 {
			t.Fatalf("%d dials in 30 timeouts, expected one for each handshake timeout", count)
		}
	})
}

func TestRelaysAreMembersAndAreAskedOneAtATime(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		var members, others dialGauge
		enableRelays := func(c *Config) { c.EnableRelays = true }
		hosts := []*testHost{startHost(t, network, 1, enableRelays,
			members.watchDials(func(peer wire.HostID) bool { return peer >= 3 && peer <= 5 }),
			others.watchDials(func(peer wire.HostID) bool { return peer == 6 }))}
		for id := wire.HostID(2); id <= 6; id++ {
			hosts = append(hosts, startHost(t, network, id, enableRelays))
		}
		shareGroup(hosts...)
		shareGroup(hosts[:5]...)
		members.peakCount.Store(0)
		others.peakCount.Store(0)
		time.Sleep(testTimeout)
		for id := wire.HostID(2); id <= 5; id++ {
			network.Cut(formatAddress(1), formatAddress(id))
		}
		hosts[0].SetSuspected(2, true)
		time.Sleep(10 * testTimeout)
		expectEqual(t, "peak count of dials to the members", members.peakCount.Load(), 1)
		expectEqual(t, "peak count of dials to another group peer", others.peakCount.Load(), 0)
	})
}

func TestRepeatedFalseSuspicionsCauseFewDials(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		source, _, _ := startRelayHosts(t, network)
		dialCount := source.getDialCount()
		for index := range 400 {
			source.SetSuspected(2, index%2 == 0)
			time.Sleep(testTimeout / 20)
		}
		if count := source.getDialCount() - dialCount; count > 30 {
			t.Fatalf("%d dials in 20 timeouts, expected about one in each", count)
		}
	})
}

func TestRefusedLinkIsRelayedAndADeadPeerCostsTheRelayLittle(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		var isRefusing atomic.Bool
		var relayDialCount atomic.Int64
		source, target, _ := startRelayHosts(t, network, func(c *Config) {
			dial := c.Dial
			c.Dial = func(ctx context.Context, peer wire.HostID, address string) (net.Conn, error) {
				if isRefusing.Load() && c.HostID+peer == 3 { // a firewall between hosts 1 and 2
					address = refusingAddress
				} else if c.HostID == 1 && peer == 3 {
					relayDialCount.Add(1)
				}
				return dial(ctx, peer, address)
			}
		})
		isRefusing.Store(true)
		source.Disconnect(2)
		time.Sleep(testTimeout / 10)
		source.sendText(2, "relayed")
		target.expectFrames(t, "first", "first", "relayed")
		expectEqual(t, "PeerDown count", source.getPeerDownCount(), 0)
		target.Close()
		relayDialCount.Store(0)
		time.Sleep(10 * testTimeout)
		expectEqual(t, "the relay is asked at most once in each timeout", relayDialCount.Load() <= 11, true)
	})
}
