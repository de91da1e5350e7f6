package transport

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/memnet"
	"github.com/lorimer-scheduling/termraft/internal/testkit/netfault"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const largeFrameBytes = 3 << 20

func withConnectionHook(wrap func(net.Conn) net.Conn) func(*Config) {
	return func(config *Config) {
		dial := config.Dial
		config.Dial = func(ctx context.Context, peer wire.HostID, address string) (net.Conn, error) {
			conn, err := dial(ctx, peer, address)
			if err != nil {
				return nil, err
			}
			return wrap(conn), nil
		}
		config.Listener = netfault.HookAccepts(config.Listener, wrap)
	}
}

func (h *testHost) sendLargeFrame(peer wire.HostID) {
	h.SendWithAttachment(peer, wire.LaneBulk, nil, Attachment{Data: []byte(strings.Repeat("x", largeFrameBytes))})
}

// waitForFrames calls sample every millisecond until each of hosts has a frame, and returns the elapsed time.
func waitForFrames(t *testing.T, sample func(), hosts ...*testHost) time.Duration {
	t.Helper()
	start := time.Now()
	for _, host := range hosts {
		for ; len(host.getFrames()) == 0; time.Sleep(time.Millisecond) {
			if sample(); time.Since(start) > time.Minute {
				t.Fatalf("host %d has received no frame", host.config.HostID)
			}
		}
		expectEqual(t, "frame length", len(host.getFrames()[0]), largeFrameBytes)
	}
	return time.Since(start)
}

func TestLargeFramesFillALinkButNotItsQueue(t *testing.T) {
	for _, test := range []struct {
		bytesPerSecond   int
		delay, maxQueued time.Duration
	}{
		{25 << 20, time.Millisecond, 50 * time.Millisecond},
		{3 << 20, time.Millisecond, 80 * time.Millisecond},
		{10 << 20, 30 * time.Millisecond, 120 * time.Millisecond},
	} {
		runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
			link := netfault.Bottleneck{BytesPerSecond: test.bytesPerSecond, Delay: test.delay}
			source := startHost(t, network, 1, withConnectionHook(link.LimitWrites))
			var targets []*testHost
			for id := wire.HostID(2); id <= 5; id++ {
				targets = append(targets, startHost(t, network, id))
				source.sendLargeFrame(id)
			}
			var queued time.Duration
			elapsed := waitForFrames(t, func() { queued = max(queued, link.Transmit(0)-test.delay) }, targets...)
			linkTime := 4 * largeFrameBytes * time.Second / time.Duration(test.bytesPerSecond)
			if queued > test.maxQueued || elapsed > linkTime*5/4+8*test.delay {
				t.Errorf("%+v: the queue reached %v, and the frames took %v instead of %v", test, queued, elapsed, linkTime)
			}
			source.Close()
			time.Sleep(testTimeout) // for the delayed closes
		})
	}
}

// Each host's confirmations must pass its own fragments.
func TestLargeFramesPassInBothDirectionsAtOnce(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		authority := makeAuthority(testClusterID)
		first := startHost(t, network, 1, withTLS(authority, 1), withWriteDelay(time.Millisecond))
		second := startHost(t, network, 2, withTLS(authority, 2), withWriteDelay(time.Millisecond))
		first.sendLargeFrame(2)
		time.Sleep(10 * time.Millisecond)
		second.sendLargeFrame(1)
		if elapsed := waitForFrames(t, func() {}, first, second); elapsed > testTimeout/ticksPerTimeout {
			t.Fatalf("the frames took %v, so a fragment has waited for a tick", elapsed)
		}
	})
}

func TestJitterDoesNotSlowALargeFrame(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		var writeCount atomic.Int64
		source := startHost(t, network, 1, withConnectionHook(func(conn net.Conn) net.Conn {
			return netfault.AddDelays(conn, func() time.Duration {
				if writeCount.Add(1)%3 == 0 {
					return time.Millisecond
				}
				return 25 * time.Millisecond
			}, func() time.Duration { return 0 })
		}))
		target := startHost(t, network, 2)
		source.sendLargeFrame(2)
		if elapsed := waitForFrames(t, func() {}, target); elapsed > testTimeout*3/2 {
			t.Errorf("the frame took %v", elapsed)
		}
		source.Close()
		time.Sleep(testTimeout)
	})
}

func TestLargeFrameRecoversFromALongerRoute(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		var delay atomic.Int64
		delay.Store(int64(time.Millisecond))
		source := startHost(t, network, 1, withConnectionHook(func(conn net.Conn) net.Conn {
			return netfault.AddDelays(conn, func() time.Duration { return time.Duration(delay.Load()) },
				func() time.Duration { return 0 })
		}))
		target := startHost(t, network, 2)
		source.sendLargeFrame(2)
		time.Sleep(3 * time.Millisecond)
		const roundTrip = 40 * time.Millisecond
		delay.Store(int64(roundTrip))
		if elapsed := waitForFrames(t, func() {}, target); elapsed > largeFrameBytes/minWindowBytes*roundTrip/2 {
			t.Errorf("the frame took %v, so the window has stayed at its minimum", elapsed)
		}
		source.Close()
		time.Sleep(testTimeout)
	})
}
