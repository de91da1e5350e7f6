package transfer

import (
	"math"
	"time"
)

const (
	minWindowBytes     = 8 << 10
	initialWindowBytes = 32 << 10
	// A window changes by a factor between minStep and maxStep.
	minStep, maxStep = 1.2, 8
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
	// referenceRoundTrip is the least round trip before the epoch.
	referenceRoundTrip time.Duration
	// jitter is the range of the round trips in the last epoch that followed a decrease, less what that drained.
	jitter time.Duration

	// The remaining fields describe the chunks that filled the window in this epoch.
	firstRoundTrip, leastRoundTrip, greatestRoundTrip time.Duration
	sampledBytes                                      int
}

func newWindow(maxBytes int, electionTimeout time.Duration) window {
	return window{
		sizeBytes: initialWindowBytes, maxBytes: max(maxBytes, initialWindowBytes), epoch: 1, step: maxStep,
		maxRoundTrip: electionTimeout * 3 / 4,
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
	}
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
	// The exponent separates a constant round trip, 0, from a proportional one, 1. Jitter looks like a little of each.
	limit := time.Duration(float64(w.referenceRoundTrip) * math.Pow(w.step, 2.0/3))
	isRaised := w.step > 1
	if isRaised { // a rise within the jitter shows no queue
		limit = max(limit, w.referenceRoundTrip+w.jitter)
	}
	isShort := w.leastRoundTrip < limit
	switch {
	case isRaised && isShort:
		w.beginEpoch(w.estimateStep(), min(w.referenceRoundTrip, w.leastRoundTrip))
	case w.sampledBytes <= w.sizeBytes: // only a queue that lasts for a whole window shows that the link is full
	case isRaised:
		// The window shrinks by almost the factor by which the last step has lengthened the round trip, beyond
		// the range of this epoch's round trips.
		growth := float64(w.leastRoundTrip) / float64(w.referenceRoundTrip+w.greatestRoundTrip-w.leastRoundTrip)
		w.beginEpoch(1/max(min(growth, w.step)/minStep, minStep), w.leastRoundTrip)
	case isShort:
		w.beginEpoch(1/minStep, w.leastRoundTrip)
	default:
		w.beginEpoch(minStep, w.leastRoundTrip)
	}
}

// estimateStep returns the step that would fill the link. The previous one requested its additional bytes at once, so
// the delay of the last of them gives the bandwidth.
func (w *window) estimateStep() float64 {
	delay := max(w.firstRoundTrip-w.referenceRoundTrip-max(w.jitter, 0), 0)
	step := (1 - 1/w.step) * float64(w.referenceRoundTrip) / float64(delay)
	// The estimate is far too high if chunks arrive in one frame. Heartbeats must pass even then.
	safeStep := max(float64(w.maxRoundTrip)/float64(w.leastRoundTrip), 2)
	return max(min(step, w.step*w.step, safeStep, maxStep), minStep)
}

func (w *window) beginEpoch(step float64, referenceRoundTrip time.Duration) {
	w.sizeBytes = min(max(int(float64(w.sizeBytes)*step), minWindowBytes), w.maxBytes)
	if w.step < 1 {
		w.jitter = time.Duration(float64(w.greatestRoundTrip)*w.step) - w.leastRoundTrip
	}
	w.epoch++
	w.step = step
	w.referenceRoundTrip = referenceRoundTrip
	w.firstRoundTrip = 0
	w.sampledBytes = 0
}
