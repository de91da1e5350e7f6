package loop

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/hold"
	"github.com/lorimer-scheduling/termraft/internal/timing"
)

// While its packets queue, a host sends fewer of those that no call waits for. See journal/packets.md.

// maxQueueDelay bounds the interval between rounds to about what maxRoundCost allows.
const maxQueueDelay = timing.ET / 160

// congestedNoticeDelay is the longest wait of a congested host's commit reports. With the default election timeout it is
// just below TCP's delay of an acknowledgement, so the frame replaces a packet without data.
const congestedNoticeDelay = timing.ET / 32

func (l *Loop) isCongested() bool { return hold.IsCongested(l.getQueueDelay()) }

func (l *Loop) getQueueDelay() time.Duration {
	return min(l.monitor.GetSample().QueueDelay, maxQueueDelay.ToDuration(l.environment.ElectionTimeout))
}

func (l *Loop) getNoticeDelay() time.Duration {
	if l.isCongested() {
		return congestedNoticeDelay.ToDuration(l.environment.ElectionTimeout)
	}
	return commitNoticeDelay.ToDuration(l.environment.ElectionTimeout)
}

// planHeartbeats decides whether the current tick omits its heartbeats. A congested host keeps its ticks, but sends
// heartbeats only as often as an idle one. It follows the choice of the next tick's time.
func (l *Loop) planHeartbeats() {
	t := &l.timers
	e := &l.environment
	// The half interval allows for late ticks.
	isNextTickInTime := t.tickAt-t.heartbeatsAt < maxTicksPerRound*e.GetHeartbeatInterval()+e.GetHeartbeatInterval()/2
	e.OmitsHeartbeats = l.isCongested() && e.TicksPerRound == 1 && isNextTickInTime && l.toleratesRareHeartbeats()
	if e.OmitsHeartbeats {
		// If the next round has several ticks, its list of groups must reach back to one that was sent.
		t.ticks[0].step = t.ticks[1].step
	} else {
		t.heartbeatsAt = e.Now
	}
}
