package transport

import (
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// ticker lets the ticks of a transport coincide with its peers' heartbeats. On an idle host, a wake-up of its own
// would cost far more than the tick. See journal/idle-hosts.md.
type ticker struct {
	wake  chan struct{}
	dueAt atomic.Pointer[time.Time]
	// hasControlFrame says that the control lane has been read since the last tick.
	hasControlFrame atomic.Bool
}

// handleControlFrame starts the tick that is due at now, if any.
func (t *ticker) handleControlFrame(now time.Time) {
	t.hasControlFrame.Store(true)
	if dueAt := t.dueAt.Load(); dueAt != nil && !now.Before(*dueAt) && t.dueAt.CompareAndSwap(dueAt, nil) {
		signal(t.wake)
	}
}

// runTicker ticks every connection. They measure time in ticks, and a pause of this process is one tick, so
// a pause is not mistaken for a peer's silence. Nothing that it calls may block or log.
func (t *Transport) runTicker() {
	interval := t.config.Timeout / ticksPerTimeout
	timer := time.NewTimer(interval)
	defer timer.Stop()
	for {
		select {
		case <-t.ctx.Done():
			return
		case <-timer.C:
			t.ticker.dueAt.Store(nil)
		case <-t.ticker.wake:
		}
		if isIdle := t.tickConnections(interval); t.ticker.hasControlFrame.Swap(false) && isIdle {
			t.ticker.dueAt.Store(new(time.Now().Add(interval)))
			timer.Reset(t.config.Timeout / 2)
		} else {
			timer.Reset(interval)
		}
	}
}

// tickConnections reports whether only the control lanes are in use, and none of them is silent. It closes the
// connections whose version is below the minimum, which may have risen since their handshake.
func (t *Transport) tickConnections(interval time.Duration) (isIdle bool) {
	minVersion := t.config.GetVersions().Min
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isIdle = true
	for _, p := range t.peers {
		p.handleTick(interval)
		for c := range p.listConnections {
			if c.version < minVersion {
				c.cancel(nil)
			}
			// A keepalive that coincides with the ticks may fall on either side of one.
			isIdle = isIdle && c.silentTime <= interval && (c.lane.index == wire.LaneControl || c.idleTime > 0)
		}
	}
	return isIdle
}
