package transport

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// timerResolution is the shortest sleep of an idle Go process.
const timerResolution = time.Millisecond

// SetSendInterval sets the least time between the starts of two writes to a peer's data lane, so that the frames of that
// time share their packets. An interval below timerResolution has no effect. See journal/pacing.md.
func (t *Transport) SetSendInterval(interval time.Duration) { t.sendInterval.Store(int64(interval)) }

func (s *sender) waitForSendInterval(writeStartedAt time.Time) {
	if interval := time.Duration(s.transport.sendInterval.Load()); interval >= timerResolution && s.lane == wire.LaneData {
		time.Sleep(interval - time.Since(writeStartedAt))
	}
}
