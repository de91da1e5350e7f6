package loop

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// ListContactTimes sends the time of each peer's latest frame to Result, which must have room for it.
type ListContactTimes struct {
	Result chan<- map[wire.HostID]time.Duration
}

func (event ListContactTimes) handle(l *Loop) { event.Result <- l.peers.ListContactTimes() }
