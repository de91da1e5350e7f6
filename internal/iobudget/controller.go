package iobudget

import (
	"math"
	"slices"
	"time"
)

const (
	// With pieces of minPieceBytes, background work continues however much the log suffers.
	minPieceBytes, maxPieceBytes = 64 << 10, 4 << 20
	initialPieceBytes            = 256 << 10
	urgentPieceBytes             = 1 << 20

	// With these factors, about one in eight of the log's writes exceeds the target.
	growthFactor                     = 1.02
	minShrinkFactor, maxShrinkFactor = 0.5, 0.87
	// With floorShrinkFactor, about three in four pieces of floorBytes stay within the allowance. It is applied once more for
	// each consecutive slow piece, so a volume that has become slow gets small pieces soon.
	floorShrinkFactor = 0.94
	// minAllowance is the least delay that background work may add to a write of the log.
	minAllowance = 500 * time.Microsecond

	// baselineSampleCount writes without concurrent background work give the log's own latency. Under continuous work, a
	// probe takes one of them after every probeIntervalWrites writes, or after every probeInterval if that is longer.
	// The first samples are taken sooner, and so is the one after a surprising sample.
	baselineSampleCount = 16
	probeIntervalWrites = 32
	probeInterval       = 100 * time.Millisecond

	// After logIdleTimeout without a write of the log, pieces grow until one takes idlePieceDuration.
	logIdleTimeout    = time.Second
	idlePieceDuration = 20 * time.Millisecond
	idleStepFactor    = 1.25
)

// controller derives the size of a piece from the latency of the log's writes. It has no clock.
type controller struct {
	pieceBytes float64
	// floorBytes is the size of a piece that the volume transfers within the allowance, which is target less median. Such a
	// piece has not caused a slow write of the log, so none shrinks it. slowPieceCount consecutive pieces have lowered it.
	floorBytes     float64
	slowPieceCount int
	// baseline is a ring, to which sampleCount latencies have been added. target is zero if it must be computed again.
	baseline       [baselineSampleCount]time.Duration
	sampleCount    int
	target, median time.Duration
	// isBaselineOutdated says that the last sample was far from the earlier ones.
	isBaselineOutdated bool
	// concurrentWriteCount counts the writes since sampledAt, which is the time of the last sample or probe.
	concurrentWriteCount int
	sampledAt, writtenAt time.Time
	// writeInterval is the time between the ends of the last two writes.
	writeInterval time.Duration
}

func newController() controller {
	return controller{pieceBytes: initialPieceBytes, floorBytes: minPieceBytes}
}

func (c *controller) getPieceBytes() int { return int(c.pieceBytes) }

func (c *controller) scalePiece(factor float64) {
	c.pieceBytes = min(max(c.pieceBytes*factor, c.floorBytes), maxPieceBytes)
}

// getTarget returns the latency up to which a write counts as undisturbed: a high quantile of the baseline, so that the
// volume's own variation shrinks nothing, plus half of its median.
func (c *controller) getTarget() time.Duration {
	if c.target == 0 {
		ring := c.baseline
		samples := ring[:min(max(c.sampleCount, 1), len(ring))]
		slices.Sort(samples)
		c.median = samples[len(samples)/2]
		c.target = samples[len(samples)*3/4] + max(c.median/2, minAllowance)
	}
	return c.target
}

// recordLogWrite takes a write during which background operations with concurrentBytes were in progress.
func (c *controller) recordLogWrite(now time.Time, latency time.Duration, concurrentBytes int64) {
	c.writtenAt, c.writeInterval = now, min(now.Sub(c.writtenAt), logIdleTimeout)
	if concurrentBytes == 0 {
		c.isBaselineOutdated = latency > c.getTarget() || latency < c.getTarget()/4
		c.baseline[c.sampleCount%baselineSampleCount] = latency
		c.sampleCount++
		c.target, c.concurrentWriteCount, c.sampledAt = 0, 0, now
		return
	}
	c.concurrentWriteCount++
	switch target := c.getTarget(); {
	case c.sampleCount == 0 || float64(concurrentBytes) < c.pieceBytes/2: // the write says nothing about a whole piece
	case latency > target:
		c.scalePiece(min(max(float64(target)/float64(latency), minShrinkFactor), maxShrinkFactor))
	default:
		c.scalePiece(growthFactor)
	}
}

// adjustFloor takes an operation that has ended, as one of activeCount. Its time beyond that of a write of the log counts as
// the transfer of its bytes.
func (c *controller) adjustFloor(byteCount int, duration time.Duration, activeCount int) {
	if c.sampleCount == 0 || float64(byteCount) < c.floorBytes/2 {
		return
	}
	allowance := c.getTarget() - c.median
	floorDelay := float64(duration-c.median) * float64(activeCount) * c.floorBytes / float64(byteCount)
	if floorDelay <= float64(allowance) {
		c.floorBytes, c.slowPieceCount = min(c.floorBytes*growthFactor, maxPieceBytes), 0
	} else {
		c.slowPieceCount++
		c.floorBytes = max(c.floorBytes*math.Pow(floorShrinkFactor, float64(c.slowPieceCount)), minPieceBytes)
	}
	c.pieceBytes = max(c.pieceBytes, c.floorBytes)
}

// recordPiece takes an operation that has ended while the log was not being written.
func (c *controller) recordPiece(now time.Time, byteCount int, duration time.Duration) {
	switch {
	case now.Sub(c.writtenAt) < logIdleTimeout || float64(byteCount) < c.pieceBytes/2:
	case duration < max(idlePieceDuration, 2*c.getTarget()):
		c.scalePiece(idleStepFactor)
	default:
		c.scalePiece(1 / idleStepFactor)
	}
}

// takeProbe reports whether the baseline needs a new sample.
func (c *controller) takeProbe(now time.Time) bool {
	isDue := c.concurrentWriteCount >= probeIntervalWrites && now.Sub(c.sampledAt) >= probeInterval
	isDue = isDue || c.sampleCount < baselineSampleCount && c.concurrentWriteCount > c.sampleCount
	if isDue = isDue || c.isBaselineOutdated; isDue {
		c.isBaselineOutdated = false
		c.concurrentWriteCount, c.sampledAt = 0, now
	}
	return isDue
}

// getProbeTimeout returns the time in which a busy log is written once after the pieces in progress.
func (c *controller) getProbeTimeout() time.Duration { return min(4*c.writeInterval, slotTimeout/2) }
