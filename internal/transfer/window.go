package transfer

import (
	"math"
	"time"
)

const (
	minWindowBytes     = 8 << 10
	initialWindowBytes = 32 << 10
	// A window changes by a factor between minStep and maxStep, or more on a long link; see estimateStep.
	minStep, maxStep = 1.2, 8
	minFirstStep     = 2
	// A chunk takes about chunkDuration on the link, since a small entry may wait behind it. A window holds enough
	// chunks to overlap their reads, and few enough that their overhead is small.
	chunkDuration                          = 2 * time.Millisecond
	minChunksPerWindow, maxChunksPerWindow = 4, 32
	minChunkBytes, maxChunkBytes           = minWindowBytes / minChunksPerWindow, 256 << 10
)

// window limits the bytes that are requested from one peer and have not arrived. It searches for the size at which the
// link is full and has no queue: below that size the round trip is constant, and above it the round trip grows in
// proportion. The time between two changes of the size is an epoch. See journal/snapshot-streams.md.
type window struct {
	sizeBytes, maxBytes           int
	epoch                         uint64
	step                          float64 // sizeBytes divided by that of the previous epoch
	latestRoundTrip, maxRoundTrip time.Duration
	// referenceRoundTrip is the least round trip before the epoch, and previousMeanRoundTrip the mean of the previous one.
	referenceRoundTrip, previousMeanRoundTrip time.Duration
	// baseRoundTrip is the least of all epochs.
	baseRoundTrip time.Duration
	// jitter is the range of the round trips in the recent epochs that followed a decrease, less what that drained.
	jitter time.Duration

	// The remaining fields describe the chunks that filled the window in this epoch.
	firstRoundTrip, leastRoundTrip, greatestRoundTrip time.Duration
	roundTripSum                                      time.Duration
	sampledBytes, sampleCount                         int
}

func newWindow(maxBytes int, electionTimeout time.Duration) window {
	return window{
		sizeBytes: initialWindowBytes, maxBytes: max(maxBytes, initialWindowBytes), epoch: 1, step: maxStep,
		maxRoundTrip: maxChunkRoundTrip.ToDuration(electionTimeout),
	}
}

func (w *window) getChunkBytes() int {
	chunkCount := min(max(int(w.latestRoundTrip/chunkDuration), minChunksPerWindow), maxChunksPerWindow)
	return min(max(w.sizeBytes/chunkCount, minChunkBytes), maxChunkBytes)
}

// recordChunk takes the round trip of a chunk. fullEpoch is the epoch in which its request filled the window, or zero.
func (w *window) recordChunk(sizeBytes int, roundTrip time.Duration, fullEpoch uint64) {
	roundTrip = max(roundTrip, 1)
	w.latestRoundTrip = roundTrip
	if w.referenceRoundTrip == 0 {
		w.referenceRoundTrip = roundTrip
		w.baseRoundTrip = roundTrip
	}
	w.baseRoundTrip = min(w.baseRoundTrip, roundTrip)
	if fullEpoch != w.epoch {
		return
	}
	if w.firstRoundTrip == 0 {
		w.firstRoundTrip = roundTrip
		w.leastRoundTrip = roundTrip
		w.greatestRoundTrip = roundTrip
	}
	w.greatestRoundTrip = max(w.greatestRoundTrip, roundTrip)
	w.leastRoundTrip = min(w.leastRoundTrip, roundTrip)
	w.sampledBytes += sizeBytes
	w.sampleCount++
	w.roundTripSum += roundTrip
	isRaised := w.step > 1
	switch {
	case isRaised && w.hasGainedThroughput():
		w.beginEpoch(w.estimateStep(), min(w.referenceRoundTrip, w.leastRoundTrip))
	case w.sampledBytes <= w.sizeBytes: // only a queue that lasts for a whole window shows that the link is full
	case w.isQueueExplainedByJitter():
		w.beginEpoch(minStep, w.leastRoundTrip)
	case isRaised:
		// The window shrinks by almost the factor by which the last step has lengthened the round trip, beyond
		// the range of this epoch's round trips.
		growth := float64(w.leastRoundTrip) / float64(w.referenceRoundTrip+w.greatestRoundTrip-w.leastRoundTrip)
		w.beginEpoch(1/max(min(growth, w.step)/minStep, minStep), w.leastRoundTrip)
	case w.hasKeptThroughput():
		w.beginEpoch(1/minStep, w.leastRoundTrip)
	default:
		w.beginEpoch(minStep, w.leastRoundTrip)
	}
}

// isQueueExplainedByJitter reports whether the epoch's least round trip exceeds the base by less than the round trips
// vary. The comparison of two epochs is then noise, and a series of decreases by chance would leave the link idle. A short
// link has too few chunks in a window to show that range, but its epochs are short enough to recover at once.
func (w *window) isQueueExplainedByJitter() bool {
	return w.sampleCount >= maxChunksPerWindow/2 &&
		w.leastRoundTrip-w.baseRoundTrip < max(w.jitter, w.greatestRoundTrip-w.leastRoundTrip)
}

// hasKeptThroughput reports whether a decrease has only shortened the queue. The throughput is the window divided by
// the mean round trip. With jitter, it already falls while the least round trip is still proportional to the window.
func (w *window) hasKeptThroughput() bool {
	return w.leastRoundTrip < w.scaleRoundTrip(w.referenceRoundTrip) && w.isMeanShort()
}

// hasGainedThroughput reports whether an increase has not only lengthened the queue. One short round trip shows that,
// except above a queue that absorbs the jitter. There it may be chance, so the mean of a whole window decides.
func (w *window) hasGainedThroughput() bool {
	if w.jitter > 0 && w.getMeanRoundTrip() > w.baseRoundTrip*5/4+2*w.jitter {
		return w.sampledBytes > w.sizeBytes && w.isMeanShort()
	}
	return w.leastRoundTrip < max(w.scaleRoundTrip(w.referenceRoundTrip), w.getJitterLimit())
}

func (w *window) isMeanShort() bool {
	return w.getMeanRoundTrip() < w.scaleRoundTrip(w.previousMeanRoundTrip)
}

func (w *window) getMeanRoundTrip() time.Duration {
	return w.roundTripSum / time.Duration(w.sampleCount)
}

// scaleRoundTrip returns the value that separates a round trip which the step has left at previous, the exponent 0,
// from a proportional one, 1. Jitter looks like a little of each.
func (w *window) scaleRoundTrip(previous time.Duration) time.Duration {
	return time.Duration(float64(previous) * math.Pow(w.step, 2.0/3))
}

// getJitterLimit returns the round trip up to which a rise is taken for jitter, and not for a queue. A queue that
// already absorbs the jitter gets no such allowance.
func (w *window) getJitterLimit() time.Duration {
	return max(min(w.referenceRoundTrip+w.jitter, w.baseRoundTrip+2*w.jitter), w.referenceRoundTrip)
}

// estimateStep returns the step that would fill the link. The previous one requested its additional bytes at once, so
// the delay of the last of them gives the bandwidth.
func (w *window) estimateStep() float64 {
	delay := max(w.firstRoundTrip-w.getJitterLimit(), 0)
	addedShare := 1 - 1/w.step
	step := addedShare * float64(w.referenceRoundTrip) / float64(delay)
	// The estimate is far too high if chunks arrive in one frame, or if jitter hides the delay. Heartbeats must pass even
	// then. After the first epoch, most of the reference is known not to come from this window.
	windowDuration := float64(w.leastRoundTrip)
	stepLimit := float64(maxStep)
	if w.epoch > 1 {
		stepLimit = max(stepLimit, float64(w.baseRoundTrip/chunkDuration)) // a shorter delay cannot be measured
		windowDuration = min(windowDuration, float64(delay+w.jitter+w.referenceRoundTrip/4)/addedShare)
	}
	safeStep := max(float64(w.maxRoundTrip)/windowDuration, 2)
	leastStep := minStep
	if w.epoch == 1 { // the jitter is not known yet, so all of it has been taken for delay
		leastStep = minFirstStep
	}
	return max(min(step, w.step*w.step, safeStep, stepLimit), leastStep)
}

func (w *window) beginEpoch(step float64, referenceRoundTrip time.Duration) {
	w.sizeBytes = min(max(int(float64(w.sizeBytes)*step), minWindowBytes), w.maxBytes)
	if w.step < 1 {
		w.jitter = max(time.Duration(float64(w.greatestRoundTrip)*w.step)-w.leastRoundTrip, w.jitter*7/8)
	}
	w.epoch++
	w.step = step
	w.referenceRoundTrip = referenceRoundTrip
	w.firstRoundTrip = 0
	w.previousMeanRoundTrip = w.getMeanRoundTrip()
	w.sampledBytes = 0
	w.sampleCount = 0
	w.roundTripSum = 0
}
