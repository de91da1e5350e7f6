package transport

import (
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

func TestFramesArriveInOrderAndAreCopied(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		source := startHost(t, network, 1, func(c *Config) { c.MaxQueueBytes = 64 << 20 })
		target := startHost(t, network, 2, func(c *Config) { c.GetAddresses = nil })
		var expected []string
		var totalBytes uint64
		for index, size := range []int{0, 1, 243, 244, 245, 8 << 10, 5, 300 << 10, 4 << 20, 7, 0, 9000} {
			frame := []byte(strings.Repeat(string(rune('a'+index)), size))
			expected = append(expected, string(frame))
			totalBytes += uint64(size + frameHeaderBytes)
			source.Send(2, wire.LaneData, frame)
			clear(frame)
		}
		target.expectFrames(t, expected...)
		time.Sleep(testTimeout / 2) // for the acknowledgement
		expectEqual(t, "source stats", source.Stats(), Stats{BytesSent: totalBytes, ConnectedPeers: 1})
		expectEqual(t, "target stats", target.Stats(), Stats{BytesReceived: totalBytes, ConnectedPeers: 1})
	})
}

func TestAttachmentsArriveInTheirFramesAndLargeFramesAreOwned(t *testing.T) {
	for _, option := range []func(*Config){withVersions(5, 5), withVersions(6, 6), func(c *Config) {
		withVersions(5, 5)(c)
		withPrefixCodec(c)
	}} {
		runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
			var owned [][]byte
			delay := withWriteDelay(time.Microsecond) // so that Close begins before the first fragment
			source := startHost(t, network, 1, option, delay, func(c *Config) { c.MaxQueueBytes = 64 << 20 })
			target := startHost(t, network, 2, option, func(c *Config) {
				deliver := c.Deliver
				c.Deliver = func(from wire.HostID, lane wire.Lane, frame []byte) {
					if deliver(from, lane, frame); len(frame) >= OwnedFrameBytes {
						owned = append(owned, frame)
					}
				}
			})
			var expected []string
			for index, size := range []int{3 << 20, 1, 0, OwnedFrameBytes - 8, OwnedFrameBytes - 9, 300 << 10, 0} {
				data := strings.Repeat(string(rune('a'+index)), size)
				source.SendWithAttachment(2, wire.LaneBulk, []byte("headtail"), Attachment{Offset: 4, Data: []byte(data)})
				expected = append(expected, "head"+data+"tail")
			}
			source.Close()
			target.expectFrames(t, expected...)
			isIntact := len(owned) == 2 && string(owned[0]) == expected[0] && string(owned[1]) == expected[3]
			expectEqual(t, "the owned frames are intact", isIntact, true)
		})
	}
}

func TestConnectionsFollowUseRatherThanAddressBook(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		source := startHost(t, network, 1)
		target := startHost(t, network, 2)
		source.sendText(2, "first")
		source.sendText(3, "to a peer that is down")
		time.Sleep(testTimeout * 9 / 10)
		expectEqual(t, "dial count", source.getDialCount(), 2)
		expectEqual(t, "endpoint count", network.CountEndpoints(), 2)
		time.Sleep(testTimeout)
		synctest.Wait()
		expectEqual(t, "endpoint count when idle", network.CountEndpoints(), 0)
		expectEqual(t, "peer count when idle", len(source.peers)+len(target.peers), 0)
		source.sendText(2, "second")
		target.expectFrames(t, "first", "second")
	})
}

func TestQueueLimitAndBatching(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		gate := make(chan struct{})
		var writeCount atomic.Int64
		source := startHost(t, network, 1, func(c *Config) { c.MaxQueueBytes = 100 },
			withWriteHook(func(conn net.Conn, data []byte) (int, error) {
				<-gate
				writeCount.Add(1)
				return conn.Write(data)
			}))
		target := startHost(t, network, 2)
		for _, text := range []string{"a", "b", strings.Repeat("x", 70), "c"} {
			source.sendText(2, text)
		}
		close(gate)
		target.expectFrames(t, "a", "b", "c")
		expectEqual(t, "write count of the hello and the batch", writeCount.Load(), 2)
		large := strings.Repeat("y", 1000)
		source.sendText(2, large)
		target.expectFrames(t, "a", "b", "c", large)
		expectEqual(t, "FramesDropped", source.Stats().FramesDropped, 1)
		source.Send(2, wire.LaneData, make([]byte, source.config.MaxFrameBytes+1))
		source.expectOneWarning(t, "oversize")
		expectEqual(t, "FramesDropped", source.Stats().FramesDropped, 2)
	})
}

func TestBlockedLaneDelaysNoOtherLaneOrPeer(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		gate := make(chan struct{})
		defer close(gate)
		source, other := startHost(t, network, 1), startHost(t, network, 3)
		target := startHost(t, network, 2, func(c *Config) {
			deliver := c.Deliver
			c.Deliver = func(from wire.HostID, lane wire.Lane, _ []byte) {
				if lane == wire.LaneBulk {
					<-gate
				}
				deliver(from, lane, fmt.Appendf(nil, "%d/%d", from, lane))
			}
		})
		for range 100 {
			source.Send(2, wire.LaneBulk, make([]byte, 100<<10))
		}
		source.Send(2, wire.LaneControl, nil)
		source.Send(3, wire.LaneBulk, []byte("chunk"))
		target.expectFrames(t, "1/0")
		other.expectFrames(t, "chunk")
	})
}

func TestRedialFollowsChangedAddress(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		var book addressBook
		source := startHost(t, network, 1, book.configureHost)
		original := startHost(t, network, 2)
		moved := startHost(t, network, 9, func(c *Config) { c.HostID = 2 })
		source.sendHeartbeats(testTimeout, "no address")
		time.Sleep(testTimeout) // the last backoff
		source.expectOneWarning(t, "has no address")
		expectEqual(t, "FramesDropped", source.Stats().FramesDropped, 10)
		for id, target := range map[wire.HostID]*testHost{2: original, 9: moved} {
			book.setAddresses(formatAddress(id))
			source.Redial(2)
			source.sendText(2, "frame")
			time.Sleep(testTimeout / 10)
			target.expectFrames(t, "frame")
		}
		expectEqual(t, "PeerDown count", source.getPeerDownCount(), 0)
	})
}

func expectErrorText(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Fatalf("error is %v, expected one that contains %q", err, text)
	}
}

func TestCloseFlushesAndPeerNotices(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		source, target := startHost(t, network, 1), startHost(t, network, 2)
		target.sendText(1, "request")
		source.expectFrames(t, "request")
		start := time.Now()
		source.sendText(2, "last")
		source.Close()
		source.sendText(2, "after Close")
		target.expectFrames(t, "last")
		expectEqual(t, "PeerDown count", target.getPeerDownCount(), 1)
		expectEqual(t, "duration of Close", time.Since(start), 0)
	})
}

func TestCloseIsBounded(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		source := startHost(t, network, 1)
		startHost(t, network, 2)
		source.sendText(2, "first")
		synctest.Wait()
		network.Cut(formatAddress(1), formatAddress(2))
		source.Send(2, wire.LaneData, make([]byte, 4<<20))
		source.Send(2, wire.LaneBulk, nil)
		start := time.Now()
		source.Close()
		expectEqual(t, "duration of Close", time.Since(start), flushTimeout)
		expectEqual(t, "FramesDropped", source.Stats().FramesDropped, 2)
	})
}
