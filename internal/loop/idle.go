package loop

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A host on which nothing happens ticks only every maxTicksPerRound heartbeat intervals, which is as often as a host
// with very many groups serves each of them. Any work ends this at once. A replica sees only that its Ticks are further
// apart, so it must not infer a missed heartbeat from the time alone. See journal/idle-hosts.md.

// Below shortElectionTimeout, three heartbeat intervals and an ordinary scheduling delay could cause an election.
const shortElectionTimeout = 150 * time.Millisecond

// selectTickIntervals returns the number of heartbeat intervals until the tick after the current one.
func (l *Loop) selectTickIntervals() int {
	if l.timers.hasWork || l.hasHostWork() || !l.toleratesRareHeartbeats() {
		return 1
	}
	return maxTicksPerRound / l.environment.TicksPerRound
}

// toleratesRareHeartbeats reports whether maxTicksPerRound heartbeat intervals may pass without a heartbeat.
func (l *Loop) toleratesRareHeartbeats() bool {
	e := &l.environment
	return e.ElectionTimeout >= shortElectionTimeout && l.monitor.GetSample().Lateness <= e.GetHeartbeatInterval()/2 &&
		!l.peers.IsVerifying() && e.Priority > wire.PrioritySlow
}

// advanceTickForWork restores the normal interval as soon as there is work.
func (l *Loop) advanceTickForWork() {
	t := &l.timers
	e := &l.environment
	if t.intervalCount > 1 && (t.hasWork || l.hasHostWork()) {
		t.tickAt = min(t.tickAt, max(t.ticks[0].time+e.GetHeartbeatInterval(), e.Now))
		t.intervalCount = 1
	}
}

func (l *Loop) hasHostWork() bool {
	e := &l.environment
	return l.disk.isWriting() || l.peers.HasDirtyPeers() || l.peers.IsVerifying() || e.Priority <= wire.PrioritySlow
}

// joinPeerTick makes an idle host tick along with a peer, if its own tick is at most half a period away. Neighbours
// thereby fall into phase, and each wakes once per period instead of once for every peer.
func (l *Loop) joinPeerTick() {
	t := &l.timers
	now := l.environment.Now
	if t.intervalCount > 1 && t.tickAt > now && t.tickAt-now <= now-t.ticks[0].time {
		t.tickAt = now
	}
}
