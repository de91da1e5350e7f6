package transport

import (
	"math/rand/v2"
	"net"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/memnet"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// The bulk lane has no permanent connection, so its next frame may come hours later.
func TestUnacknowledgedFrameIsRetransmittedWithoutAFurtherFrame(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		source, target := startHost(t, network, 1), startHost(t, network, 2)
		shareGroup(source, target)
		source.Send(2, wire.LaneBulk, []byte("first"))
		target.expectFrames(t, "first")
		network.Stall(formatAddress(1), formatAddress(2))
		source.Send(2, wire.LaneBulk, []byte("stalled"))
		time.Sleep(3 * testTimeout)
		target.expectFrames(t, "first", "stalled")
	})
}

func TestUnacknowledgedFrameDoesNotOutlastAnOutage(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		source, target := startHost(t, network, 1), startHost(t, network, 2)
		source.sendText(2, "first")
		target.expectFrames(t, "first")
		network.Cut(formatAddress(1), formatAddress(2))
		source.sendText(2, "outdated")
		time.Sleep(time.Minute)
		expectEqual(t, "FramesDropped", source.Stats().FramesDropped > 0, true)
		network.HealAll()
		source.sendText(2, "new")
		time.Sleep(testTimeout)
		target.expectFrames(t, "first", "new")
	})
}

func TestSmallFramesAroundALostLargeFrameAreRetransmitted(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		source, target := startHost(t, network, 1), startHost(t, network, 2)
		shareGroup(source, target)
		source.sendText(2, "first")
		target.expectFrames(t, "first")
		network.Cut(formatAddress(1), formatAddress(2))
		source.sendText(2, "before")
		source.SendWithAttachment(2, wire.LaneData, nil, Attachment{Data: make([]byte, minFragmentBytes)})
		source.sendText(2, "after")
		synctest.Wait()
		network.Reset(formatAddress(2))
		network.HealAll()
		time.Sleep(testTimeout)
		source.sendText(2, "new")
		target.expectFrames(t, "first", "before", "after", "new")
	})
}

func TestRetransmittedFrameDoesNotCountAsDropped(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		var hasFailed atomic.Bool
		source := startHost(t, network, 1, withWriteHook(func(conn net.Conn, data []byte) (int, error) {
			if strings.Contains(string(data), "repeated") && !hasFailed.Swap(true) {
				return 0, syscall.ENOBUFS
			}
			return conn.Write(data)
		}))
		target := startHost(t, network, 2)
		shareGroup(source, target)
		source.sendText(2, "repeated")
		time.Sleep(testTimeout)
		target.expectFrames(t, "repeated")
		expectEqual(t, "FramesDropped", source.Stats().FramesDropped, 0)
	})
}

func TestFramesArriveInOrderAndAtMostOnceUnderRandomFaults(t *testing.T) {
	for seed := range uint64(4) {
		runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
			random := rand.New(rand.NewPCG(seed, 0))
			source, target, _ := startRelayHosts(t, network)
			for index := range 2000 {
				var attachment Attachment
				if random.IntN(20) == 0 {
					attachment.Data = []byte(strings.Repeat(" ", 1+random.IntN(3*maxFragmentBytes)))
				}
				source.SendWithAttachment(2, wire.LaneData, []byte(strconv.Itoa(index)), attachment)
				target.sendText(1, strconv.Itoa(index))
				from := wire.HostID(1 + random.IntN(3))
				to := (from+wire.HostID(random.IntN(2)))%3 + 1
				switch random.IntN(60) {
				case 0:
					network.Cut(formatAddress(from), formatAddress(to))
				case 1:
					network.Stall(formatAddress(from), formatAddress(to))
				case 2:
					network.Reset(formatAddress(from))
				case 3, 4:
					network.HealAll()
				case 5, 6:
					source.SetSuspected(2, random.IntN(2) == 0)
				case 7, 8:
					target.SetSuspected(1, random.IntN(2) == 0)
				}
				time.Sleep(time.Duration(random.IntN(3)) * 20 * time.Millisecond)
			}
			network.HealAll()
			time.Sleep(10 * testTimeout)
			source.sendText(2, "2000")
			target.sendText(1, "2000")
			time.Sleep(10 * testTimeout)
			for _, host := range []*testHost{source, target} {
				previous := -1
				for _, frame := range host.getFrames() {
					if frame == "first" {
						continue
					}
					index := requireValue(strconv.Atoi(strings.TrimSpace(frame)))
					if index <= previous {
						t.Fatalf("seed %d: frame %d has arrived after frame %d", seed, index, previous)
					}
					previous = index
				}
				expectEqual(t, "last frame", previous, 2000)
			}
		})
	}
}
