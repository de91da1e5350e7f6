package transport

import (
	"bytes"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Attachment is a part of a frame that belongs between its other bytes, at Offset. Data must never be modified.
type Attachment struct {
	Offset int
	Data   []byte
}

// largeFrame is a frame with an attachment. It follows the first offset bytes of frameQueue.data.
type largeFrame struct {
	offset int
	// parts holds the unsent bytes of the payload, and remainingBytes their number.
	parts          [][]byte
	remainingBytes int
}

// frameQueue holds frames in order. The buffer holds all but the large ones, with their headers.
type frameQueue struct {
	buffer
	largeFrames []largeFrame
	frameCount  uint64
	frameBytes  int // with the headers
	sentBytes   int // of data
	// requiresProtocol6 says that wire.RequiresProtocol6 holds for one of the frames.
	requiresProtocol6 bool
}

// addFrame queues a frame, and reports false if it does not fit into maxBytes. An empty queue accepts any frame.
func (q *frameQueue) addFrame(frame []byte, attachment Attachment, maxBytes int) bool {
	size := len(frame) + len(attachment.Data)
	if q.frameCount > 0 && q.frameBytes+frameHeaderBytes+size > maxBytes {
		return false
	}
	q.frameCount++
	q.requiresProtocol6 = q.requiresProtocol6 || wire.RequiresProtocol6(frame)
	q.frameBytes += frameHeaderBytes + size
	if len(attachment.Data) == 0 {
		q.reserve(frameHeaderBytes + size + maxSignalBytes)
		q.data = appendFrame(q.data, frame)
		return true
	}
	frame = bytes.Clone(frame)
	parts := [][]byte{frame[:attachment.Offset], attachment.Data, frame[attachment.Offset:]}
	q.largeFrames = append(q.largeFrames, largeFrame{offset: len(q.data), parts: parts, remainingBytes: size})
	return true
}

// joinLargeFrames moves the large frames into the buffer, for a Codec.
func (q *frameQueue) joinLargeFrames() {
	for _, frame := range slices.Backward(q.largeFrames) {
		q.data = slices.Insert(q.data, frame.offset, appendFrame(nil, slices.Concat(frame.parts...))...)
	}
	q.largeFrames = nil
}

func (q *frameQueue) clearFrames() {
	q.reset()
	*q = frameQueue{buffer: q.buffer}
}
