package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/memnet"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestIdleTickerTicksWithTheHeartbeats(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		first := startHost(t, network, 1)
		second := startHost(t, network, 2)
		sendHeartbeats := func() {
			time.Sleep(testTimeout * 3 / 10)
			first.Send(2, wire.LaneControl, []byte("heartbeat"))
			second.Send(1, wire.LaneControl, []byte("heartbeat"))
			synctest.Wait()
		}
		sendHeartbeats()
		sendHeartbeats()
		for range 20 {
			sendHeartbeats()
			expectEqual(t, "time until the next tick", time.Until(*first.ticker.dueAt.Load()), testTimeout/ticksPerTimeout)
		}
		expectEqual(t, "dial count", first.getDialCount() <= 1, true)
	})
}
