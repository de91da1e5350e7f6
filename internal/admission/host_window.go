package admission

import (
	"cmp"
	"math"
	"math/bits"
	"time"
)

// probeIntervalDivisor gives the part of the election timeout after which a full hostWindow without progress admits a proposal.
const probeIntervalDivisor = 2

// initialTransferBytes is the window with which the transport starts to send a large entry. It doubles in each round trip.
const initialTransferBytes = 16 << 10

// maxEstimatedGain bounds the growth of a hostWindow that relies on HostLoad.BaseLatency.
const maxEstimatedGain = 4

// hostWindow limits the bytes that all groups of a host have dispatched into the links and logs, where no priority applies
// and no call can be refused any more. The groups' windows cannot, because each admits one proposal of any size. Further
// proposals wait, so a flood queues on its origin from its first call on. See journal/host-window.md.
type hostWindow struct {
	// Small entries overtake large ones, on the links and in the log.
	small, large dispatchQueue
	// The previous period counts too, so that one stall does not close the window.
	current, previous windowPeriod
	// committedAt and latency describe the last commit. progressAt is the time of the last proposal that had room, or of a
	// later commit that shows the queues to move.
	committedAt, latency, progressAt time.Duration
}

// windowPeriod describes the commits of a burst's duration from startedAt.
type windowPeriod struct {
	startedAt time.Duration
	// capacityBytes is the most that one of them has allowed.
	capacityBytes int
	// unqueuedLatency is the least of those with up to unqueuedBytes, or zero.
	unqueuedLatency time.Duration
}

// dispatchQueue counts proposals that commit about in the order of their dispatch. The end of one therefore frees the room
// of all earlier ones, and a group without a majority holds none for long.
type dispatchQueue struct{ dispatchedBytes, passedBytes int }

func (q *dispatchQueue) getBytes() int { return q.dispatchedBytes - q.passedBytes }

// Position describes a dispatched proposal in its host's window.
type Position struct {
	// dispatchedBytes is that of its dispatchQueue, and queuedBytes the work that it has to wait for. Both include it.
	dispatchedBytes int
	queuedBytes     int32
	isLarge         bool
	// IsExempt says that it stays outside the window, so the other fields are zero.
	IsExempt bool
}

func (w *hostWindow) getQueue(isLarge bool) *dispatchQueue {
	if isLarge {
		return &w.large
	}
	return &w.small
}

func (h *HostLoad) getWindowLimit(now, electionTimeout time.Duration) int {
	if h.commits.limitBytes != 0 {
		return h.commits.limitBytes
	}
	// The least window stands for one bandwidth, so it grows with the latency of the links and syncs.
	minBytes := int(minIntakeBytes * (1 + float64(h.BaseLatency)/float64(commitQueueWeight*electionTimeout/queueingDelayDivisor)))
	if w := &h.window; now-w.committedAt <= electionTimeout {
		return max(w.current.capacityBytes, w.previous.capacityBytes, minBytes)
	}
	return minBytes
}

// GetRoom returns the bytes by which the host's window is not full. If that is positive, a proposal of any size may be
// dispatched. After a time without progress there is room for one, because the others may all be lost.
func (h *HostLoad) GetRoom(now, electionTimeout time.Duration) int {
	w := &h.window
	room := h.getWindowLimit(now, electionTimeout) - w.small.getBytes() - w.large.getBytes()
	if room <= 0 && now-w.progressAt >= electionTimeout/probeIntervalDivisor {
		return 1
	}
	return room
}

// RecordProgress notes that a proposal has used the result of GetRoom.
func (h *HostLoad) RecordProgress(now time.Duration) { h.window.progressAt = now }

// IsWithinHostShare reports whether the window may dispatch a proposal of size although the host's is full, because it would
// hold no more than an equal part of that. The proposals of a high priority have a part of their own.
func (w *Window) IsWithinHostShare(now, electionTimeout time.Duration, size int, isHigh bool) bool {
	ownBytes := w.usedBytes - w.highBytes
	if isHigh {
		ownBytes = w.highBytes
	}
	return (ownBytes+size)*(w.Host.busyCount+1) <= w.Host.getWindowLimit(now, electionTimeout)
}

// EstimateSlowStartTime returns the time that a large entry of size needs for its transfer over empty links, whose round trips
// add up to roundTrip.
func EstimateSlowStartTime(roundTrip time.Duration, size int) time.Duration {
	return time.Duration(bits.Len(uint(size/initialTransferBytes))) * roundTrip
}

// IsPacedByRoundTrips reports whether an entry's slowStartTime takes the whole queueing delay of the host's window. Its latency
// then shows no capacity, and the entries that are sent with it add little to that, so it stays outside the window.
func IsPacedByRoundTrips(electionTimeout, slowStartTime time.Duration) bool {
	return slowStartTime >= commitQueueWeight*electionTimeout/queueingDelayDivisor
}

// RecordDispatch adds a proposal to the host's window. isLarge says that it takes the bulk lane.
func (h *HostLoad) RecordDispatch(size int, isLarge bool) Position {
	w := &h.window
	queue := w.getQueue(isLarge)
	queue.dispatchedBytes += size
	queuedBytes := w.small.getBytes()
	if isLarge {
		queuedBytes += w.large.getBytes()
	}
	return Position{dispatchedBytes: queue.dispatchedBytes, queuedBytes: int32(min(queuedBytes, math.MaxInt32)), isLarge: isLarge}
}

// ReleaseUpTo frees the room up to position, whose proposal has committed or never will.
func (h *HostLoad) ReleaseUpTo(position Position) {
	queue := h.window.getQueue(position.isLarge)
	queue.passedBytes = max(queue.passedBytes, position.dispatchedBytes)
}

// MeasureCommit takes the latency from the dispatch of the proposal at position to its commit.
func (h *HostLoad) MeasureCommit(now, electionTimeout, latency time.Duration, position Position) {
	if position.IsExempt {
		return
	}
	w := &h.window
	if now-w.committedAt > electionTimeout {
		w.current = windowPeriod{}
	}
	if now-w.current.startedAt >= electionTimeout/burstDurationDivisor {
		w.current, w.previous = windowPeriod{startedAt: now}, w.current
	}
	if position.queuedBytes <= unqueuedBytes {
		w.current.unqueuedLatency = selectLeastLatency(w.current.unqueuedLatency, latency)
	}
	if w.committedAt = now; position.isLarge || w.large.getBytes() == 0 {
		w.latency, w.progressAt = latency, now
	}
	t := h.commits.target
	if t.latency == 0 {
		t = newTarget(electionTimeout, &Completion{}, commitQueueWeight)
	}
	// The estimate of the syncs can include one wait for the disk, and would then hide the time that the entries take, above
	// all large ones. The least latency may have one write, whereas an entry that has just missed one waits for two.
	t.fixedLatency = min(t.fixedLatency, 2*selectLeastLatency(w.current.unqueuedLatency, w.previous.unqueuedLatency))
	if position.isLarge {
		t.fixedLatency = 0
	}
	// Between the target and lateLatency the window keeps its size.
	gain := max(t.computeGain(latency, 0, false), min(float64(h.commits.lateLatency)/float64(latency+1), 1))
	if position.isLarge {
		// Only BaseLatency tells slow syncs from the time for its bytes. If that is too high, the queue stays within an ET.
		queueingTime := max(latency-h.BaseLatency, 0)
		gain = max(gain, min(float64(t.delay)/float64(queueingTime+1), float64(electionTimeout)/float64(latency+1), maxEstimatedGain))
	}
	w.current.capacityBytes = max(w.current.capacityBytes, int(float64(position.queuedBytes)*min(gain, maxGain)))
}

// selectLeastLatency ignores an argument that is zero.
func selectLeastLatency(first, second time.Duration) time.Duration {
	return cmp.Or(min(first, second), first, second)
}

// GetExpectedLatency returns the time that a proposal needs once the host's window admits it, or zero if nothing commits.
func (h *HostLoad) GetExpectedLatency(now, electionTimeout time.Duration) time.Duration {
	if now-h.window.committedAt > electionTimeout {
		return 0
	}
	return max(h.window.latency, h.commits.target.latency)
}
