package transport

import (
	"cmp"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/lorimer-scheduling/termraft/internal/fifo"
)

// The frames of a lane are numbered across its connections. No frame carries its number: the start signal has the first,
// and each keepalive the next that its sender expects. A new connection begins with the unacknowledged frames.
//
// Only the recipient can tell which of those it has delivered. If it has restarted or forgotten the lane it cannot, and
// skips them all. See journal/lost-frames.md.
const (
	firstRetransmittingVersion = 6
	// maxRetransmissionCount connections in a row without an acknowledgement drop the frames, which may be the cause.
	maxRetransmissionCount = 8
	// retransmissionHeadBytes is the size of the first write of a retransmission, which is below any MTU. On a path that drops
	// larger packets, its frames still arrive, and reveal the loss of an omitted one.
	retransmissionHeadBytes = 1 << 10
	// minOwnBatchBytes is the size from which a batch has a buffer of its own.
	minOwnBatchBytes = 32 << 10
)

// numbering is the part of a start signal that numbers the frames which follow it. It is zero if they have no numbers.
type numbering struct {
	// seriesID is random for each sendHistory.
	seriesID uint64
	// The frames from firstNumber up to firstNewNumber were written to an earlier connection, for recipientBoot.
	firstNumber, firstNewNumber, recipientBoot uint64
}

// sentBatch describes the frames of one frameQueue in a sendHistory.
type sentBatch struct {
	endNumber             uint64
	dataBytes, frameBytes int
	// own has the frames of a large batch, whose dataBytes is zero. In sendHistory.frames, a transfer would make one array grow
	// to many megabytes, whose copies delay the garbage collector's pauses.
	own buffer
}

// sendHistory holds the frames of one lane that a connection has taken and the peer has not acknowledged.
type sendHistory struct {
	acknowledgedNumber atomic.Uint64
	framesDropped      *atomic.Uint64 // Transport.framesDropped

	// mutex is taken after Transport.mutex, and before laneState.queueMutex.
	mutex                   sync.Mutex
	seriesID, recipientBoot uint64
	version                 uint64 // of the frames' encoding
	firstNumber, endNumber  uint64
	batches                 fifo.Queue[sentBatch]
	frames                  buffer
	releasedBytes           int // at the start of frames
	frameBytes              int
	retransmissionCount     int
}

// addBatch numbers and copies the frames of batch. It drops the oldest ones beyond maxBytes.
func (h *sendHistory) addBatch(batch *frameQueue, maxBytes int) {
	if batch.frameCount == 0 || h.version < firstRetransmittingVersion {
		return
	}
	h.releaseAcknowledged()
	frameBytes := batch.frameBytes
	for _, frame := range batch.largeFrames {
		frameBytes -= frame.remainingBytes
	}
	h.limitSize(max(maxBytes-frameBytes, 0))
	sent := sentBatch{endNumber: h.endNumber + batch.frameCount, frameBytes: frameBytes}
	target, startBytes, offset := &h.frames, len(h.frames.data), 0
	if len(batch.data) >= minOwnBatchBytes {
		target = &sent.own
	}
	target.reserve(len(batch.data) + len(batch.largeFrames)*maxSignalBytes)
	// A large frame that cannot pass would block each new connection, and with it the probe that reveals the loss.
	for _, frame := range batch.largeFrames {
		target.data = appendSignal(append(target.data, batch.data[offset:frame.offset]...), signalOmittedFrame, nil)
		offset = frame.offset
	}
	target.data = append(target.data, batch.data[offset:]...)
	sent.dataBytes = len(h.frames.data) - startBytes
	h.endNumber = sent.endNumber
	h.frameBytes += frameBytes
	h.batches.Push(sent)
}

func (h *sendHistory) releaseAcknowledged() {
	for number := h.acknowledgedNumber.Load(); h.frameBytes > 0 && h.batches.GetItems()[0].endNumber <= number; {
		h.releaseOldest()
		h.retransmissionCount = 0
	}
}

func (h *sendHistory) limitSize(maxBytes int) {
	for h.frameBytes > maxBytes {
		h.releaseOldest()
	}
}

func (h *sendHistory) releaseOldest() {
	oldest := &h.batches.GetItems()[0]
	h.firstNumber = oldest.endNumber
	h.frameBytes -= oldest.frameBytes
	h.releasedBytes += oldest.dataBytes
	oldest.own.reset()
	h.batches.Drop(1)
	if data := h.frames.data; h.releasedBytes == len(data) {
		h.frames.reset()
		h.releasedBytes = 0
	} else if h.releasedBytes > len(data)/4*3 {
		h.frames.data, h.releasedBytes = data[:copy(data, data[h.releasedBytes:])], 0
	}
}

// startConnection fills batch, which is empty, with the frames that a new connection with version must repeat.
func (h *sendHistory) startConnection(version uint64, batch *frameQueue) numbering {
	h.releaseAcknowledged()
	if h.retransmissionCount++; h.frameBytes == 0 || version != h.version || h.retransmissionCount > maxRetransmissionCount {
		h.abandonFrames()
		h.retransmissionCount = 0
	}
	if h.version = version; version < firstRetransmittingVersion {
		return numbering{}
	}
	data := h.frames.data[h.releasedBytes:]
	for _, sent := range h.batches.GetItems() {
		batch.reserve(sent.dataBytes + len(sent.own.data) + maxSignalBytes)
		batch.data = append(append(batch.data, data[:sent.dataBytes]...), sent.own.data...)
		data = data[sent.dataBytes:]
	}
	batch.frameCount, batch.frameBytes = h.endNumber-h.firstNumber, h.frameBytes
	h.seriesID = cmp.Or(h.seriesID, rand.Uint64()|1)
	return numbering{
		seriesID: h.seriesID, firstNumber: h.firstNumber, firstNewNumber: h.endNumber, recipientBoot: h.recipientBoot,
	}
}

// setRecipientBoot drops the frames that were meant for another process of the peer.
func (h *sendHistory) setRecipientBoot(boot uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.recipientBoot != 0 && h.recipientBoot != boot {
		h.abandonFrames()
	}
	h.recipientBoot = boot
}

func (h *sendHistory) dropFrames() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.abandonFrames()
}

// abandonFrames empties the history, and counts its unacknowledged frames as dropped.
func (h *sendHistory) abandonFrames() {
	h.framesDropped.Add(h.endNumber - min(max(h.firstNumber, h.acknowledgedNumber.Load()), h.endNumber))
	h.limitSize(0)
}

// releaseMemory frees what the peer has acknowledged, and returns the size of the other frames.
func (h *sendHistory) releaseMemory() (frameBytes int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.releaseAcknowledged()
	h.batches.Shrink()
	return h.frameBytes
}

// receiveHistory says which frames of a lane have been delivered. It belongs to the reader that delivers.
type receiveHistory struct {
	seriesID, nextNumber uint64
}

// startConnection returns how many frames at the start of a connection must not be delivered. boot is this host's.
func (h *receiveHistory) startConnection(n numbering, boot uint64) (duplicateCount uint64) {
	if n.seriesID == 0 || n.seriesID != h.seriesID || n.recipientBoot != 0 && n.recipientBoot != boot {
		*h = receiveHistory{seriesID: n.seriesID, nextNumber: n.firstNewNumber}
	}
	h.nextNumber = max(h.nextNumber, n.firstNumber)
	return h.nextNumber - n.firstNumber
}

// countFrame numbers the frame that c has just read, and reports whether it is new.
func (c *connection) countFrame() (isNew bool) {
	if c.duplicateCount > 0 {
		c.duplicateCount--
		return false
	}
	c.lane.received.nextNumber++
	c.expectedNumber.Store(c.lane.received.nextNumber)
	return true
}
