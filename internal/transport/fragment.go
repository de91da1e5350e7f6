package transport

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// TCP fills the queue of the slowest link on its way, and heartbeats and small entries wait in the same queue, whatever
// their connection. So a large frame is sent in fragments, which the peer confirms at once, within a window that keeps
// that queue short. The rule is that of LEDBAT (RFC 6817). See journal/large-entries.md.
const (
	maxFragmentBytes = 64 << 10
	// A transfer starts with minWindowBytes, so that its first round trips are those of an empty queue.
	minWindowBytes = 16 << 10
	// minFragmentBytes leaves room in that window for the bytes that the peer confirms only at its next tick.
	minFragmentBytes = minWindowBytes / 2
	maxWindowBytes   = 16 << 20
	targetQueueDelay = 10 * time.Millisecond
	// A window shrinks only if every fragment has exceeded that for standingQueueTime, as in CoDel (RFC 8289). A busy host
	// delays most fragments by as much, but not all.
	standingQueueTime = 100 * time.Millisecond
	// Once all windows of the host have been at their minimum for maxMinimalRounds, the delay is not theirs, but that of a
	// longer route or of other traffic. If each window judged alone, each would take the others' queue for its base.
	maxMinimalRounds = 32
)

// OwnedFrameBytes is the size from which a received frame has an array of its own, which Config.Deliver may keep. It
// exceeds the frames of small entries and of snapshot chunks, whose arrays are reused.
const OwnedFrameBytes = 2 << 20

// maxAssemblyGrowth bounds the array of an incomplete frame by a multiple of the bytes that have arrived.
const maxAssemblyGrowth = 64

type sentFragments struct {
	endBytes uint64 // of the connection's written bytes
	sentAt   time.Time
}

// fragmentWindow limits the unconfirmed bytes of a connection while it sends fragments. Its zero value starts a transfer.
type fragmentWindow struct {
	bytes int
	sent  []sentFragments
	// The window changes once in each round, which ends when roundEndBytes are confirmed.
	roundEndBytes uint64
	// baseRoundTrip is the shortest round trip of the transfer, and leastRoundTrip that of the round. Zero is none.
	baseRoundTrip, leastRoundTrip time.Duration
	// shortQueueAt is the end of the last round within targetQueueDelay.
	shortQueueAt time.Time
	// minimalRoundCount counts the rounds since openRoundCount was last seen to change.
	minimalRoundCount int
	openRoundCount    uint64
}

func keepShorter(least *time.Duration, roundTrip time.Duration) {
	if *least == 0 || roundTrip < *least {
		*least = roundTrip
	}
}

// getFreeBytes processes the confirmations of c, and returns how many more bytes may be written.
func (w *fragmentWindow) getFreeBytes(c *connection) int {
	now, confirmedBytes, writtenBytes := time.Now(), c.confirmedBytes.Load(), c.frameEndBytes.Load()
	w.bytes = max(w.bytes, minWindowBytes)
	for ; len(w.sent) > 0 && w.sent[0].endBytes <= confirmedBytes; w.sent = w.sent[1:] {
		keepShorter(&w.leastRoundTrip, max(now.Sub(w.sent[0].sentAt), 1))
	}
	if w.leastRoundTrip != 0 && confirmedBytes >= w.roundEndBytes {
		w.finishRound(now, &c.lane.peer.transport.openRoundCount)
		w.roundEndBytes = writtenBytes + 1
	}
	return w.bytes - int(writtenBytes-min(confirmedBytes, writtenBytes))
}

// finishRound adjusts the window. openRoundCount is Transport.openRoundCount.
func (w *fragmentWindow) finishRound(now time.Time, openRoundCount *atomic.Uint64) {
	roundTrip := w.leastRoundTrip
	w.leastRoundTrip = 0
	if w.bytes > minWindowBytes {
		openRoundCount.Add(1)
	}
	if w.minimalRoundCount++; w.openRoundCount != openRoundCount.Load() {
		w.minimalRoundCount, w.openRoundCount = 0, openRoundCount.Load()
	} else if w.minimalRoundCount >= maxMinimalRounds {
		w.baseRoundTrip = roundTrip
	}
	keepShorter(&w.baseRoundTrip, roundTrip)
	queueDelay := roundTrip - w.baseRoundTrip
	if queueDelay <= targetQueueDelay {
		w.shortQueueAt = now
	}
	factor := 2.0
	if queueDelay >= targetQueueDelay/2 {
		factor = max(float64(w.baseRoundTrip+targetQueueDelay)/float64(roundTrip), 0.5)
	}
	if now.Sub(w.shortQueueAt) < standingQueueTime {
		factor = max(factor, 1)
	}
	w.bytes = min(max(int(float64(w.bytes)*factor), minWindowBytes), maxWindowBytes)
}

// appendFragments moves frames from q to output: small ones whole, and large ones in fragments of freeBytes in all. It
// reports whether q is finished.
func (q *frameQueue) appendFragments(output *buffer, freeBytes int) (isFinished bool) {
	for {
		end := len(q.data)
		if len(q.largeFrames) > 0 {
			end = q.largeFrames[0].offset
		}
		output.reserve(end - q.sentBytes + min(max(freeBytes, 0), maxFragmentBytes) + 2*maxSignalBytes)
		output.data = append(output.data, q.data[q.sentBytes:end]...)
		q.sentBytes = end
		if len(q.largeFrames) == 0 {
			return true
		}
		if freeBytes < minFragmentBytes {
			return false
		}
		frame := &q.largeFrames[0]
		size := min(freeBytes, maxFragmentBytes, frame.remainingBytes)
		output.data = frame.appendFragment(output.data, size)
		freeBytes -= size
		if frame.remainingBytes == 0 {
			*frame = largeFrame{}
			q.largeFrames = q.largeFrames[1:]
		}
	}
}

func (f *largeFrame) appendFragment(output []byte, size int) []byte {
	f.remainingBytes -= size
	start := len(output)
	output = wire.AppendUvarint(beginSignal(output, signalFragment), uint64(f.remainingBytes))
	for size > 0 {
		count := min(size, len(f.parts[0]))
		output = append(output, f.parts[0][:count]...)
		size -= count
		if f.parts[0] = f.parts[0][count:]; len(f.parts[0]) == 0 {
			f.parts = f.parts[1:]
		}
	}
	return finishSignal(output, start)
}

// handleFragment adds data to the incomplete frame, and delivers that if no bytes remain.
func (c *connection) handleFragment(remainingBytes uint64, data []byte) error {
	maxBytes, arrivedBytes := c.lane.peer.transport.config.MaxFrameBytes, len(c.assembly)+len(data)
	if arrivedBytes > maxBytes || remainingBytes > uint64(maxBytes-arrivedBytes) {
		return fmt.Errorf("%w: a frame in fragments exceeds the limit of %d bytes", errBadFrame, maxBytes)
	}
	c.requestKeepalive(0)
	if arrivedBytes > cap(c.assembly) {
		capacity := min(arrivedBytes+int(remainingBytes), maxAssemblyGrowth*arrivedBytes)
		c.assembly = append(make([]byte, 0, capacity), c.assembly...)
	}
	c.assembly = append(c.assembly, data...)
	if remainingBytes > 0 {
		return nil
	}
	frame := c.assembly
	c.assembly = nil
	return c.deliverFrame(frame)
}
