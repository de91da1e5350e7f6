package transport

import (
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/memnet"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestResetOfIdleConnectionReportsPeerDownAtOnce(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		source, target := startHost(t, network, 1), startHost(t, network, 2)
		source.sendText(2, "frame")
		time.Sleep(testTimeout / 2)
		network.Reset(formatAddress(2))
		synctest.Wait()
		expectEqual(t, "PeerDown count while the peer listens", source.getPeerDownCount(), 0)
		expectEqual(t, "dial count", source.getDialCount(), 2)
		time.Sleep(testTimeout / 2)
		expectEqual(t, "error", target.config.Listener.Close(), nil)
		network.Reset(formatAddress(2))
		target.expectFrames(t, "frame")
		expectEqual(t, "PeerDown count", source.getPeerDownCount(), 1)
		expectEqual(t, "ConnectedPeers", source.Stats().ConnectedPeers, 0)
	})
}

func TestDisconnectDuringHandshakeReportsPeerDown(t *testing.T) {
	for _, isAccepted := range []bool{false, true} {
		runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
			source, listener := startHost(t, network, 1), requireValue(network.Listen(formatAddress(2)))
			source.sendText(2, "frame")
			synctest.Wait()
			expectEqual(t, "PeerDown count during the handshake", source.getPeerDownCount(), 0)
			var closer io.Closer = listener
			if isAccepted {
				closer = requireValue(listener.Accept())
			}
			expectEqual(t, "error", closer.Close(), nil)
			synctest.Wait()
			expectEqual(t, "PeerDown count", source.getPeerDownCount(), 1)
			expectEqual(t, "FramesDropped", source.Stats().FramesDropped, 1)
		})
	}
}

func TestRedialBackoffIsCappedAndEndsWhenPeerConnects(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		source := startHost(t, network, 1)
		source.SetSharedGroup(2, []wire.HostID{2})
		for range 1000 {
			for lane := range wire.LaneCount {
				source.Send(2, lane, []byte("dropped"))
			}
			time.Sleep(testTimeout / 100)
		}
		if dialCount := source.getDialCount(); dialCount < 40 || dialCount > 80+backoffDoublingCount {
			t.Fatalf("%d dials in 10 timeouts, expected four to eight in each", dialCount)
		}
		source.expectOneWarning(t, "peer is down")
		target := startHost(t, network, 2)
		synctest.Wait()
		expectEqual(t, "ConnectedPeers during the backoff", source.Stats().ConnectedPeers, 0)
		target.sendText(1, "restarted")
		synctest.Wait()
		expectEqual(t, "ConnectedPeers", source.Stats().ConnectedPeers, 1)
	})
}

func TestTrafficResumesWithinTimeoutOfHeal(t *testing.T) {
	for _, timeout := range []time.Duration{50 * time.Millisecond, time.Second} {
		for _, cut := range [][2]wire.HostID{{1, 2}, {2, 1}} {
			runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
				source := startHost(t, network, 1, withTimeout(timeout))
				target := startHost(t, network, 2, withTimeout(timeout))
				shareGroup(source, target)
				for round := range 8 {
					source.sendHeartbeats(timeout, "before")
					network.Cut(formatAddress(cut[0]), formatAddress(cut[1]))
					network.Stall(formatAddress(cut[0]), formatAddress(cut[1]))
					source.sendHeartbeats(timeout*14/10, "during")
					expectEqual(t, "connection", source.getSender(2, wire.LaneData), nil)
					source.sendHeartbeats(60*timeout+time.Duration(round)*timeout/3, "during")
					network.HealAll()
					source.sendHeartbeats(timeout*11/10, strconv.Itoa(round))
					if !slices.Contains(target.getFrames(), strconv.Itoa(round)) {
						t.Fatalf("timeout %v, cut %v, round %d: no frame arrived after the heal", timeout, cut, round)
					}
				}
				expectEqual(t, "PeerDown count", source.getPeerDownCount(), 0)
			})
		}
	}
}

func TestSilenceTimeoutReturnsToItsMinimum(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		source := startHost(t, network, 1)
		shareGroup(source, startHost(t, network, 2))
		for range 2 {
			source.sendHeartbeats(silenceTimeoutResetTime+testTimeout, "before")
			stalled := source.getSender(2, wire.LaneData)
			network.Stall(formatAddress(1), formatAddress(2))
			source.sendHeartbeats(testTimeout*14/10, "during")
			expectEqual(t, "the connection is replaced", source.getSender(2, wire.LaneData) != stalled, true)
		}
	})
}

// withSlowLink writes chunkBytes, then sleeps for delay.
func withSlowLink(chunkBytes int, delay time.Duration) func(*Config) {
	return withWriteHook(func(conn net.Conn, data []byte) (int, error) {
		for chunk := range slices.Chunk(data, chunkBytes) {
			if _, err := conn.Write(chunk); err != nil {
				return 0, err
			}
			if len(chunk) == chunkBytes {
				time.Sleep(delay)
			}
		}
		return len(data), nil
	})
}

func TestSlowLinkKeepsItsConnection(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		// One TLS record takes 8 timeouts.
		authority := makeAuthority(testClusterID)
		source := startHost(t, network, 1, withTLS(authority, 1), withSlowLink(1000, testTimeout/2))
		target := startHost(t, network, 2, withTLS(authority, 2))
		shareGroup(source, target)
		source.sendText(2, "first")
		time.Sleep(10 * testTimeout)
		dialCount, large := source.getDialCount(), strings.Repeat("x", 100_000)
		source.sendText(2, large)
		time.Sleep(60 * testTimeout)
		target.expectFrames(t, "first", large)
		expectEqual(t, "dial count", source.getDialCount(), dialCount)
	})
}

func TestLinkWithLongStallsEventuallyCarriesLargeFrame(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		const timeout = 50 * time.Millisecond
		source := startHost(t, network, 1, withTimeout(timeout), withSlowLink(1000, 10*timeout))
		target := startHost(t, network, 2, withTimeout(timeout))
		shareGroup(source, target)
		for attempt := 0; len(target.getFrames()) == 0; attempt++ {
			if attempt > 3 {
				t.Fatalf("no frame arrived in %d attempts", attempt)
			}
			source.Send(2, wire.LaneBulk, make([]byte, 5000))
			time.Sleep(60 * timeout)
		}
	})
}

func TestBlockedDeliverKeepsItsConnection(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		gate := make(chan struct{})
		// The target's keepalives are 4 of the source's timeouts apart.
		source := startHost(t, network, 1, withTimeout(testTimeout/20))
		target := startHost(t, network, 2, withDeliverGate(gate))
		large := strings.Repeat("x", 900<<10)
		source.sendText(2, "first")
		source.sendText(2, large)
		time.Sleep(60 * testTimeout)
		close(gate)
		target.expectFrames(t, "first", large)
		expectEqual(t, "dial count", source.getDialCount(), 1)
	})
}

func TestHandshakeMayTakeManyTimeouts(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		const timeout = 50 * time.Millisecond
		delayHello := withWriteHook(func(conn net.Conn, data []byte) (int, error) {
			if strings.HasPrefix(string(data), handshakeMagic) {
				time.Sleep(20 * timeout)
			}
			return conn.Write(data)
		})
		source := startHost(t, network, 1, withTimeout(timeout), delayHello)
		target := startHost(t, network, 2, withTimeout(timeout))
		source.sendText(2, "frame")
		time.Sleep(60 * timeout)
		target.expectFrames(t, "frame")
	})
}

// Under TLS on a busy host, restarting the handshake at each of the peer's connections multiplies the work.
func TestInboundConnectionsDoNotRestartAHandshake(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		delayHello := withWriteHook(func(conn net.Conn, data []byte) (int, error) {
			if strings.HasPrefix(string(data), handshakeMagic) {
				time.Sleep(testTimeout / 2)
			}
			return conn.Write(data)
		})
		var hasDialed atomic.Bool
		blockFirstDial := func(c *Config) {
			dial := c.Dial
			c.Dial = func(ctx context.Context, peer wire.HostID, address string) (net.Conn, error) {
				if !hasDialed.Swap(true) {
					<-ctx.Done()
					return nil, ctx.Err()
				}
				return dial(ctx, peer, address)
			}
		}
		source, target := startHost(t, network, 1, delayHello, blockFirstDial), startHost(t, network, 2)
		source.sendText(2, "frame")
		synctest.Wait()
		source.SetSharedGroup(2, []wire.HostID{2})
		time.Sleep(testTimeout * 6 / 10) // the first probe has connected
		for _, lane := range []wire.Lane{wire.LaneControl, wire.LaneBulk} {
			target.Send(1, lane, []byte("opens a connection"))
			time.Sleep(testTimeout / 10)
		}
		time.Sleep(testTimeout * 3 / 10)
		target.expectFrames(t, "frame")
	})
}

func TestFramesStayOrderedAndUniqueAcrossReconnects(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		var activeCount atomic.Int64
		source := startHost(t, network, 1)
		target := startHost(t, network, 2, func(c *Config) {
			deliver := c.Deliver
			c.Deliver = func(from wire.HostID, lane wire.Lane, frame []byte) {
				if activeCount.Add(1) > 1 {
					t.Error("Deliver calls of one route overlap")
				}
				time.Sleep(15 * time.Millisecond)
				deliver(from, lane, frame)
				activeCount.Add(-1)
			}
		})
		for index := range 3000 {
			source.sendText(2, fmt.Sprintf("%05d", index))
			switch {
			case index%37 == 0:
				network.Reset(formatAddress(2))
			case index%500 == 100:
				network.Cut(formatAddress(1), formatAddress(2))
			case index%500 == 300:
				network.HealAll()
			}
			time.Sleep(10 * time.Millisecond)
		}
		frames := slices.Clone(target.getFrames())
		frameCount := len(frames)
		if frameCount < 500 || !slices.IsSorted(frames) || len(slices.Compact(frames)) != frameCount {
			t.Fatalf("expected at least 500 frames, ascending and unique, received %q", target.getFrames())
		}
	})
}

func TestLateFramesOfAnOlderConnectionAreDropped(t *testing.T) {
	for _, hasRestarted := range []bool{false, true} {
		runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
			target := startHost(t, network, 2)
			older, newer := openRawConnection(t, network, ProtocolVersion), openRawConnection(t, network, ProtocolVersion)
			abandoned := openRawConnection(t, network, ProtocolVersion)
			olderStart, newerStart := startSignal{boot: 1, generation: 2}.encode(), startSignal{boot: 2, generation: 1}.encode()
			if !hasRestarted { // the generation decides, not the order of the dials
				older, newer = newer, older
				olderStart, newerStart = startSignal{boot: 1, generation: 1}.encode(), startSignal{boot: 1, generation: 2}.encode()
			}
			requireValue(newer.Write(appendFrame(newerStart, []byte("newer"))))
			synctest.Wait()
			expectEqual(t, "error", abandoned.Close(), nil)
			requireValue(older.Write(appendFrame(olderStart, []byte("older"))))
			synctest.Wait()
			target.expectFrames(t, "newer")
			requireValue(newer.Write(appendFrame(nil, []byte("still open"))))
			target.expectFrames(t, "newer", "still open")
		})
	}
}

func TestAbandonedInboundConnectionsAreClosed(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		target := startHost(t, network, 2)
		established, started := openRawConnection(t, network, 5), openRawConnection(t, network, 6)
		requireValue(started.Write(startSignal{boot: 1, timeout: testTimeout, isRelayed: true}.encode()))
		silent := dialRaw(t, network)
		start := time.Now()
		requireValue(io.ReadAll(silent))
		expectEqual(t, "lifetime without a hello", time.Since(start), target.config.getHandshakeTimeout())
		requireValue(io.ReadAll(established))
		expectEqual(t, "lifetime without a start signal", time.Since(start), target.config.getHandshakeTimeout())
		requireValue(io.ReadAll(started))
		expectEqual(t, "lifetime after a start signal", time.Since(start).Truncate(time.Minute), abandonedTimeout)
	})
}
