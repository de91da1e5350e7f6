package loop

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A host with slow links or a slow disk passes every timeout, yet delays the groups that it leads. So each host
// measures its delay and compares it with its peers'. The measure does not depend on leadership, so a host that has
// handed over its groups knows when it has recovered. See journal/churn-slow-hosts.md.
const (
	// A delay is an outlier if it exceeds slowDelayFactor times the peers' median by a hundredth of the election
	// timeout, and at least by slowDelayMargin.
	slowDelayFactor = 3
	slowDelayMargin = 5 * time.Millisecond
	// A round trip and a write each wait for a core several times. Those waits come and go with the load of the machine,
	// so the margin grows by slowLatenessFactor times the peak lateness of the host's ticks.
	slowLatenessFactor = 6
	// minSlowDuration keeps scheduling stalls from moving leaders at short election timeouts.
	minSlowDuration = 500 * time.Millisecond
	// slowHoldFactor times the duration that makes a host slow is the time for which it stays so. If leading is what
	// makes it slow, it relapses. So the time doubles with each relapse within maxSlowHold, up to that value.
	slowHoldFactor = 6
	maxSlowHold    = time.Minute
)

// slowness is the state of the host's comparison of its own delay with its peers'.
type slowness struct {
	delay time.Duration
	// minRoundTrip is the median of the active peers' minRoundTrip.
	minRoundTrip time.Duration
	// outlierDuration grows while delay is an outlier, and shrinks while it is not.
	outlierDuration, slowUntil            time.Duration
	holdDuration                          time.Duration
	syncCount, syncNanoseconds            uint64 // the totals at the previous tick
	roundTrips, minRoundTrips, peerDelays []time.Duration
}

// peerTiming is the exchange of wire.Timing with one peer.
type peerTiming struct {
	received              wire.Timing
	receivedAt, roundTrip time.Duration
	minRoundTrip          time.Duration // the least roundTrip since the data lane was idle, so without a queue
	// isDue says that the next frame on lane carries a Timing. That is the data lane while it is in use, because packet
	// loss stalls a busy connection far more often than an idle one.
	isDue, hasSentData bool
	lane               wire.Lane
}

func (l *Loop) handleTiming(p *peer, timing *wire.Timing) {
	t, now := &p.timing, l.environment.Now
	if timing.SentAt <= t.received.SentAt {
		return
	}
	t.received, t.receivedAt, p.link.Slow = *timing, now, timing.Slow
	if timing.EchoAt > 0 && timing.EchoAt <= now {
		t.roundTrip = now - timing.EchoAt
		t.minRoundTrip = max(min(cmp.Or(t.minRoundTrip, t.roundTrip), t.roundTrip), 1) // zero means unmeasured
	}
}

// takeTiming returns the Timing of the next frame to p on lane.
func (l *Loop) takeTiming(p *peer, lane wire.Lane) (timing wire.Timing) {
	t, e := &p.timing, &l.environment
	t.hasSentData = t.hasSentData || lane == wire.LaneData
	if t.isDue && lane == t.lane {
		t.isDue, timing = false, wire.Timing{SentAt: e.Now, Delay: l.slowness.delay, Slow: e.Slow}
		if t.receivedAt != 0 {
			timing.EchoAt = t.received.SentAt + e.Now - t.receivedAt
		}
	}
	return timing
}

// isActive reports whether p shares a group with this host and has sent a Timing within timeout. It is valid in a tick.
func (l *Loop) isActive(p *peer, timeout time.Duration) bool {
	now := l.environment.Now
	return p.link.SharedAt >= now-timeout && !p.link.Down &&
		p.timing.receivedAt != 0 && now-p.timing.receivedAt < timeout
}

func (l *Loop) tickSlowness() {
	s, e := &l.slowness, &l.environment
	s.roundTrips, s.minRoundTrips, s.peerDelays = s.roundTrips[:0], s.minRoundTrips[:0], s.peerDelays[:0]
	slowPeerCount := 0
	for _, link := range e.Links {
		p := l.getPeer(link)
		t := &p.timing
		t.lane = wire.LaneControl
		if t.hasSentData && t.minRoundTrip != 0 { // the first measurement must not wait behind data
			t.lane = wire.LaneData
		} else if l.attemptBytes == 0 {
			t.minRoundTrip += (t.roundTrip - t.minRoundTrip) / 4 // without data, an increase is the network's
		}
		t.isDue, t.hasSentData = true, false
		if l.isActive(p, 3*e.ElectionTimeout) {
			s.roundTrips, s.peerDelays = append(s.roundTrips, t.roundTrip), append(s.peerDelays, t.received.Delay)
			s.minRoundTrips = append(s.minRoundTrips, t.minRoundTrip)
			if link.Slow {
				slowPeerCount++
			}
		}
	}
	s.minRoundTrip = computeLowerMedian(s.minRoundTrips)
	s.delay = computeLowerMedian(s.roundTrips) + l.measureWriteDelay()
	peerDelay := computeLowerMedian(s.peerDelays)
	// Under overload, each host that handed over would make the next one slow. So a saturated host keeps its groups,
	// and so does one that finds a quarter of its peers slow already.
	mayHandOver := !l.config.DisableBalancing &&
		(e.Slow || !l.saturation.isActive && 4*slowPeerCount < len(s.peerDelays))
	margin := max(slowDelayMargin, e.ElectionTimeout/100) + slowLatenessFactor*l.saturation.peakLateness
	l.updateSlowness(mayHandOver && s.delay > slowDelayFactor*peerDelay+margin, peerDelay)
}

// measureWriteDelay returns the mean duration of the writes since the last tick, or the age of the current one if that
// is greater.
func (l *Loop) measureWriteDelay() (delay time.Duration) {
	s := &l.slowness
	count, nanoseconds := l.stats.Syncs.Load(), l.stats.SyncLatency.SumNanoseconds.Load()
	if count > s.syncCount {
		delay = time.Duration((nanoseconds - s.syncNanoseconds) / (count - s.syncCount))
	}
	s.syncCount, s.syncNanoseconds = count, nanoseconds
	if l.disk.isWriting {
		delay = max(delay, l.environment.Now-l.disk.startedAt)
	}
	return delay
}

func (l *Loop) updateSlowness(isOutlier bool, peerDelay time.Duration) {
	s, e := &l.slowness, &l.environment
	limit := max(minSlowDuration, e.ElectionTimeout/2)
	if isOutlier {
		s.outlierDuration = min(s.outlierDuration+e.GetHeartbeatInterval(), limit)
	} else {
		s.outlierDuration = max(s.outlierDuration-e.GetHeartbeatInterval(), 0)
	}
	if s.outlierDuration == limit {
		if e.Now-s.slowUntil > maxSlowHold {
			s.holdDuration = 0
		}
		if !e.Slow {
			s.holdDuration = max(slowHoldFactor*limit, min(2*s.holdDuration, maxSlowHold))
		}
		s.slowUntil = e.Now + s.holdDuration
	}
	wasSlow := e.Slow
	e.Slow = e.Now < s.slowUntil
	if e.Slow && !wasSlow {
		l.notify(Notice{
			Level: slog.LevelWarn, Message: "this host is much slower than its peers; handing over leadership",
			Err: fmt.Errorf("a round trip and a log write take %v here, and %v on the median peer", s.delay, peerDelay),
		})
	} else if wasSlow && !e.Slow {
		l.notify(Notice{Level: slog.LevelInfo, Message: "this host is no longer slower than its peers"})
	}
}

// computeLowerMedian sorts values. It returns zero if there are none.
func computeLowerMedian(values []time.Duration) time.Duration {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
