package transport

import (
	"encoding/binary"
	"math"
)

// writer is the state of a connection's writing goroutine.
type writer struct {
	*connection
	batch                                           frameQueue
	hasWrittenStart, hasWrittenEnd, hasAcknowledged bool
}

// writeFrames writes signals, and the frames of the lane while c is its sender, until the connection is closed.
func (c *connection) writeFrames() {
	t := c.lane.peer.transport
	w := writer{connection: c}
	for c.ctx.Err() == nil {
		hasWritten, err := w.writeBatch()
		switch {
		case err != nil:
			c.handleWriteError(err)
			return
		case hasWritten:
			continue
		case !c.isEndAcknowledged.Load():
		case t.isClosing():
			// The socket stays open until every lane is flushed, because the peer takes its close for this host's end.
			t.mutex.Lock()
			c.lane.detachSender(c)
			t.mutex.Unlock()
		case w.hasAcknowledged:
			c.cancel(errEnded)
		}
		<-c.wake
	}
}

// handleWriteError leaves a broken connection for the reader to close, since frames may remain to be read.
func (c *connection) handleWriteError(err error) {
	if !isDisconnect(err) {
		c.cancel(err)
	}
}

// writeBatch writes the queued frames and the signals that are due in one call, and reports whether there were any.
func (w *writer) writeBatch() (hasWritten bool, err error) {
	t := w.lane.peer.transport
	isEnding := w.isEnding.Load() && !w.hasWrittenEnd // read before the queue, so that a flush includes its last frame
	isSender := !w.hasWrittenEnd && w.lane.takeQueue(w.connection, &w.batch)
	if encode := t.config.Codecs[w.version].Encode; encode != nil && w.batch.frameCount > 0 {
		w.lane.peer.encodeBatch(&w.batch, encode)
	}
	frameCount, frameBytes := w.batch.frameCount, len(w.batch.data)
	isStarting := isSender && !w.hasWrittenStart && !w.isVersion4()
	needsConfirmation := isStarting || frameCount > 0 || isEnding
	if w.isVersion4() {
		w.batch.data = w.appendVersion4Signals(w.batch.data, isEnding)
	} else {
		w.batch.data = w.appendSignals(w.batch.data, needsConfirmation, isEnding)
	}
	w.hasWrittenEnd = w.hasWrittenEnd || isEnding
	data := w.batch.data
	if isStarting {
		w.hasWrittenStart = true
		data = append(w.start.encode(), data...)
	}
	if len(data) == 0 {
		return false, nil
	}
	if needsConfirmation {
		w.frameEndBytes.Store(math.MaxUint64) // TLS has not determined the size yet
	}
	err = w.socket.writeBatch(w.stream, data)
	if needsConfirmation {
		w.frameEndBytes.Store(w.socket.writtenBytes.Load())
	}
	if err != nil {
		t.framesDropped.Add(frameCount)
	} else {
		t.bytesSent.Add(uint64(frameBytes))
	}
	w.batch.reset()
	w.batch.frameCount = 0
	return true, err
}

// appendSignals appends the signals that follow a batch. needsConfirmation says that the write has other content.
func (w *writer) appendSignals(output []byte, needsConfirmation, isEnding bool) []byte {
	// Nothing follows the acknowledgement: the peer may close then, and unread bytes would make that a reset.
	if w.hasAcknowledged {
		return output
	}
	if w.isKeepaliveDue.Swap(false) || needsConfirmation && w.hasUnreportedBytes() {
		value := w.takeKeepalive()
		if needsConfirmation {
			value |= keepaliveAfterFrames
			w.hasKeepaliveSinceTick.Store(true)
		}
		var body [8]byte
		binary.LittleEndian.PutUint64(body[:], uint64(value))
		output = appendSignal(output, signalKeepalive, body[:])
	}
	if isEnding {
		output = appendSignal(output, signalEnd, nil)
	}
	// A closing host does not acknowledge, so that the peer takes the end for a loss and learns by a dial that it is down.
	if (isEnding || w.hasWrittenEnd) && w.hasReadEnd.Load() && !w.lane.peer.transport.isClosing() {
		w.hasAcknowledged = true
		output = appendSignal(output, signalEndAcknowledged, nil)
	}
	return output
}

// takeKeepalive returns a keepalive that reports everything read so far.
func (c *connection) takeKeepalive() keepalive {
	c.hasUnreportedFrame.Store(false)
	readBytes := c.socket.readBytes.Load()
	c.reportedBytes.Store(readBytes)
	return keepalive(readBytes | c.pendingFlags.Swap(0))
}
