package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/memnet"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestSendIntervalDelaysOnlyLaterDataFrames(t *testing.T) {
	for name, test := range map[string]struct {
		interval      time.Duration
		lane          wire.Lane
		expectedCount int
	}{
		"data lane":            {3 * time.Millisecond, wire.LaneData, 1},
		"control lane":         {3 * time.Millisecond, wire.LaneControl, 3},
		"below the resolution": {timerResolution / 2, wire.LaneData, 3},
	} {
		t.Run(name, func(t *testing.T) {
			runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
				source := startHost(t, network, 1)
				target := startHost(t, network, 2)
				source.SetSendInterval(test.interval)
				frames := []string{"first", "second", "third"}
				for _, frame := range frames {
					source.Send(2, test.lane, []byte(frame))
					synctest.Wait()
				}
				expectEqual(t, "frames that arrive at once", len(target.getFrames()), test.expectedCount)
				time.Sleep(test.interval)
				target.expectFrames(t, frames...)
			})
		})
	}
}
