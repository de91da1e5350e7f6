package health

import (
	"cmp"
	"math"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A peer is suspected when the data lane, which carries the entries, stops answering. Heartbeats prove nothing about it.
//
//  1. A frame with messages leaves, and no frame of the peer echoes it.
//  2. After a third of Sample.SuspicionTimeout the host sends a probe, which the peer's loop answers at once. If nothing
//     waits for the peer, it does so only if the silence is far longer than the link's usual gaps. So an idle or lightly
//     loaded link carries no probes.
//  3. After the rest of the timeout, without any new echo, the peer is suspected.
//  4. The suspicion ends with an echo that is not itself overdue.
//
// The silence of a relayed link may be the relay's. So step 3 first suspects only the route, and another route gets a
// whole timeout.
//
// Bytes that arrive are progress, and start the wait anew: the probe or its answer may be behind them.
//
// See journal/suspicion.md.

// silenceMemory is the time constant with which a link forgets a silence that ended by itself.
const silenceMemory = time.Minute

// usualGapFactor times the mean gap between a link's answers is an unusual silence.
const usualGapFactor = 8

// Never is the time of a check that is not needed.
const Never = time.Duration(math.MaxInt64)

type suspicion struct {
	// lastSentAt is the wire.Timing.SentAt of the last frame that needs an answer.
	lastSentAt uint64
	// silentSince is the start of the wait for an answer, or zero if none is due.
	// Progress advances it, but not unansweredSince.
	silentSince, unansweredSince time.Duration
	// awaitedAt is the last time that something waited for the peer.
	awaitedAt time.Duration
	// probedAt is the time of the first unanswered probe, or zero, and probedAtRunning the same by Monitor.GetRunningTime.
	probedAt, probedAtRunning, nextProbeAt time.Duration
	answeredAt, meanGap                    time.Duration
	// The link has made steady progress from progressSince to progressAt.
	progressSince, progressAt time.Duration
	// peakSilence is the longest recent silence that ended by itself.
	peakSilence time.Duration
	isSuspected bool
	// isRouteSuspected precedes isSuspected if isRelayed is set.
	isRelayed, isRouteSuspected bool
}

// SetRelayed records whether the peer's data lane arrives through a relay.
func (l *Link) SetRelayed(isRelayed bool) { l.isRelayed = isRelayed }

// ResetMeasurements forgets everything but the route, which is known before the first frame of the peer's new boot.
func (l *Link) ResetMeasurements() { *l = Link{suspicion: suspicion{isRelayed: l.isRelayed}} }

// IsRouteSuspected reports whether the transport must look for another route to the peer.
func (l *Link) IsRouteSuspected() bool { return l.isRouteSuspected || l.isSuspected }

// IsSuspected reports whether the peer has stopped answering.
func (l *Link) IsSuspected() bool { return l.isSuspected }

func (l *Link) getProbeAge(now time.Duration) time.Duration {
	if l.probedAt == 0 {
		return 0
	}
	return now - l.probedAt
}

// ExpectAnswer notes that the link is in use at now. isAwaited says that a call, a commit or a vote depends on it. It
// returns a time at or before that of the link's next Check.
func (m *Monitor) ExpectAnswer(l *Link, now time.Duration, isAwaited bool) (checkAt time.Duration) {
	// Silence that was not worth a probe is no evidence.
	if l.silentSince == 0 || l.probedAt == 0 && now-l.silentSince > m.getProbeDelay(l, true) && !m.isAwaited(l) && isAwaited {
		l.silentSince, l.unansweredSince = now, now
	}
	l.lastSentAt = convertToMicroseconds(now)
	if isAwaited {
		l.awaitedAt = now
	}
	if l.probedAt != 0 {
		return Never
	}
	return m.getProbeTime(l)
}

// isAwaited extends past the answer to an awaited frame, because the call then waits for the next one.
func (m *Monitor) isAwaited(l *Link) bool {
	return l.awaitedAt != 0 && l.silentSince-l.awaitedAt <= m.getProbeDelay(l, true)
}

func (m *Monitor) getProbeDelay(l *Link, isAwaited bool) time.Duration {
	unusualGap := usualGapFactor * cmp.Or(l.meanGap, m.electionTimeout)
	// On a busy link, the answers to earlier frames arrive during the round trip.
	delay := m.sample.SuspicionTimeout/3 + min(l.roundTrip, unusualGap)
	if isAwaited {
		return delay
	}
	return max(delay, unusualGap)
}

func (m *Monitor) getProbeTime(l *Link) time.Duration {
	isAwaited := m.isAwaited(l)
	delay := m.getProbeDelay(l, isAwaited)
	if l.silentSince == 0 || !isAwaited && delay > maxUnawaitedProbeDelay.ToDuration(m.electionTimeout) {
		return Never
	}
	return l.silentSince + delay
}

// RecordAnswer notes that Observe has reported an answer on the data lane.
func (m *Monitor) RecordAnswer(l *Link, now time.Duration) {
	timeout, echo := m.sample.SuspicionTimeout, l.lanes[wire.LaneData].echo
	// A longer silence than the election timeout was a real failure. Each false alarm raises the timeout by one step.
	if age := l.getProbeAge(now); age != 0 && age < m.electionTimeout && l.answeredAt != 0 {
		l.peakSilence = max(l.peakSilence, min(timeout/3+age-l.roundTrip, timeout))
	}
	gap := min(now-l.answeredAt, m.electionTimeout)
	l.meanGap = max(cmp.Or(l.meanGap, gap)*7/8+gap/8, 1)
	l.answeredAt = now
	if l.isSuspected && now-time.Duration(echo)*time.Microsecond > timeout+2*l.roundTrip {
		l.nextProbeAt = min(l.nextProbeAt, now+timeout/3)
		return
	}
	l.EndProbes()
	if echo < l.lastSentAt {
		l.silentSince, l.unansweredSince = now, now
	}
}

// RecordProgress notes that a part of a frame has passed the link, in either direction. It ends a suspicion only after
// a whole timeout of steady progress, because a lossy link makes some after each stall.
func (m *Monitor) RecordProgress(l *Link, now time.Duration) {
	if now-l.progressAt >= m.sample.SuspicionTimeout {
		l.progressSince = now
	}
	l.progressAt = now
	if l.silentSince == 0 || l.isSuspected && now-l.progressSince < m.sample.SuspicionTimeout {
		return
	}
	if m.isAwaited(l) {
		l.awaitedAt = now
	}
	l.silentSince, l.probedAt, l.isSuspected, l.isRouteSuspected = now, 0, false, false
}

// PrecedesAnswer reports whether a frame of the data lane with timing left the peer before the frame that it has to
// answer left this host. Such a frame is progress: it has waited in the queue that the answer must pass too. A later
// frame without a new echo is not, since it shows that only the direction from the peer works.
func (l *Link) PrecedesAnswer(timing wire.Timing) bool {
	return timing.Echo != 0 && timing.Echo+timing.Held < convertToMicroseconds(l.unansweredSince)
}

// GetCheckTime returns a time at or before that of the link's next Check.
func (m *Monitor) GetCheckTime(l *Link, now time.Duration) time.Duration {
	switch {
	case l.probedAt == 0:
		return m.getProbeTime(l)
	case l.isSuspected:
		return l.nextProbeAt
	}
	return min(l.nextProbeAt, now+m.getRemainingProbeTime(l, now))
}

func (m *Monitor) getRemainingProbeTime(l *Link, now time.Duration) time.Duration {
	timeout := m.sample.SuspicionTimeout*2/3 + 2*l.roundTrip
	if l.answeredAt == 0 || l.probedAt-l.answeredAt > silenceMemory {
		timeout = max(timeout, reconnectTimeout.ToDuration(m.electionTimeout))
	}
	return l.probedAtRunning + timeout - m.GetRunningTime(now)
}

// Check advances the link's suspicion, and reports whether the caller must send a probe on the data lane.
func (m *Monitor) Check(l *Link, now time.Duration) (needsProbe bool) {
	if l.probedAt == 0 {
		if now < m.getProbeTime(l) {
			return false
		}
		l.probedAt = now
		l.probedAtRunning = m.GetRunningTime(now)
		l.nextProbeAt = now
	}
	if l.isRelayed && !l.IsRouteSuspected() && m.getRemainingProbeTime(l, now) <= 0 {
		l.isRouteSuspected = true
		l.probedAtRunning = m.GetRunningTime(now) + m.getProbeDelay(l, true)
	}
	l.isSuspected = l.isSuspected || m.getRemainingProbeTime(l, now) <= 0
	if now < l.nextProbeAt {
		return false
	}
	// A reconnect loses the probe. The next one follows within an eighth of the silence.
	interval := max(l.getProbeAge(now)/8, m.sample.SuspicionTimeout/3)
	l.nextProbeAt = now + min(interval, maxProbeInterval.ToDuration(m.electionTimeout))
	l.lastSentAt = convertToMicroseconds(now)
	return true
}

// EndProbes ends the wait for an answer, and any suspicion.
func (l *Link) EndProbes() {
	l.isSuspected, l.isRouteSuspected = false, false
	l.probedAt = 0
	l.silentSince = 0
}

// ForceSuspicion begins a suspicion at now without evidence. The next Check sends a probe.
func (l *Link) ForceSuspicion(now time.Duration) {
	l.isSuspected = true
	l.probedAt = cmp.Or(l.probedAt, now)
	l.nextProbeAt = now
}
