package leadership

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/health"
)

const (
	// A handover is worth its elections if it halves a delay, and shortens it by minGain.
	minGain = 5 * time.Millisecond
	// requiredEvidence is the cumulative excess, in units of the noise, that shows a host to be slow.
	requiredEvidence = 30
	// maxPeriodEvidence keeps one stall from showing that.
	maxPeriodEvidence = requiredEvidence / 2
)

// slownessTest is a cumulative sum (CUSUM) test of whether one delay of this host exceeds the median peer's. A large or
// steady excess is detected within a few measurements, and a small or noisy one takes many.
type slownessTest struct {
	evidence float64
	previous health.Comparison
}

// computeExcess returns the part of delay that is worth a handover, and that noise does not explain.
func computeExcess(delay, peerDelay, noise time.Duration) time.Duration {
	return delay - peerDelay - max(peerDelay, minGain) - noise
}

// addPeriod adds the measurements of a period of length elapsed, and reports whether the host is slow.
func (t *slownessTest) addPeriod(c health.Comparison, noise, elapsed time.Duration) (isSlow bool) {
	// The peers' reports are up to a period old, so they cannot yet show a slowdown that has just hit every host.
	delay, count := t.previous.Own, t.previous.Count
	t.previous = c
	// Measurements that overlap in time share their cause, and count as one.
	independentCount := min(float64(count), float64(elapsed)/float64(delay+1))
	score := float64(computeExcess(delay, c.Peer, noise)) / float64(max(noise, minGain))
	t.evidence = min(max(t.evidence+min(independentCount*score, maxPeriodEvidence), 0), requiredEvidence)
	return score > 0 && t.evidence == requiredEvidence
}

const (
	// sustainedExcessTime is the net time for which a delay must be excessive. A garbage collection or one pause is shorter.
	sustainedExcessTime = time.Second
	// minResidualWait replaces minGain for a host that has been slow. Without its groups it needs less CPU time, and waits less.
	minResidualWait = time.Millisecond
	// A host applies slowly if its median state machine takes slowApplyFactor times as long as the peer's slow ones, and
	// minApplyGain more.
	slowApplyFactor = 4
	minApplyGain    = 2 * time.Millisecond
)

// sustainedTest detects a condition that holds for most of the time. It suits a delay that one event can make very long.
type sustainedTest struct{ evidence time.Duration }

// addPeriod adds a period of length elapsed, and reports whether the host is slow.
func (t *sustainedTest) addPeriod(isExcessive bool, elapsed time.Duration) (isSlow bool) {
	step := min(elapsed, sustainedExcessTime/5)
	if !isExcessive {
		step = -step
	}
	t.evidence = min(max(t.evidence+step, 0), sustainedExcessTime)
	return t.evidence == sustainedExcessTime
}
