package transport

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// writer is the state of a connection's writing goroutine.
type writer struct {
	*connection
	// batch holds the frames in progress. isLastBatch says that the end of the connection follows them.
	batch       frameQueue
	isLastBatch bool
	// fragments holds the part of batch that the current write takes, if batch has large frames.
	fragments buffer
	window    fragmentWindow
	numbering numbering

	// isOlderVersion says that the minimum version can still rise above that of the connection.
	isOlderVersion bool

	isSender, hasWrittenStart, hasWrittenEnd, hasAcknowledged bool
}

// writeFrames writes signals, and the frames of the lane while c is its sender, until the connection is closed.
func (c *connection) writeFrames() {
	t := c.lane.peer.transport
	w := writer{connection: c, isOlderVersion: c.version < t.config.GetVersions().Max}
	defer func() { t.framesDropped.Add(w.countUnrepeatableFrames()) }()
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

// countUnrepeatableFrames returns the number of unwritten frames of batch that no later connection will carry.
func (w *writer) countUnrepeatableFrames() uint64 {
	if w.version < firstRetransmittingVersion {
		return w.batch.frameCount
	}
	return uint64(len(w.batch.largeFrames))
}

// handleWriteError leaves a broken connection for the reader to close, since frames may remain to be read.
func (c *connection) handleWriteError(err error) {
	if !isDisconnect(err) {
		c.cancel(err)
	}
}

// takeFrames fills batch with the lane's queue. The first batch of a sender is that of the unacknowledged frames, if any.
func (w *writer) takeFrames() {
	l := w.lane
	t := l.peer.transport
	l.sent.mutex.Lock() // so that a successor of this connection finds every frame that it has taken
	defer l.sent.mutex.Unlock()
	if !w.hasWrittenStart {
		if w.isSender = l.isSender(w.connection); !w.isSender {
			return
		}
		if w.numbering = l.sent.startConnection(w.version, &w.batch); w.batch.frameCount > 0 {
			t.framesRetransmitted.Add(w.batch.frameCount)
			w.isLastBatch = false
			return
		}
	}
	w.isSender = l.takeQueue(w.connection, &w.batch)
	encode := t.config.Codecs[w.version].Encode
	if w.version < firstTaggedVersion && w.batch.requiresProtocol6 { // the peer was rolled back
		encode = wire.DowngradeFrame
	}
	if encode != nil && w.batch.frameCount > 0 {
		w.batch.joinLargeFrames()
		l.peer.encodeBatch(&w.batch, encode)
	}
	l.sent.addBatch(&w.batch, t.config.MaxQueueBytes)
}

// takeBatch takes the next frames of the lane, once the previous batch has been written.
func (w *writer) takeBatch() {
	w.isLastBatch = w.isEnding.Load() // read before the queue, so that a flush includes its last frame
	w.takeFrames()
	if hasLargeFrames := len(w.batch.largeFrames) > 0; w.isSendingFragments.Swap(hasLargeFrames) && !hasLargeFrames {
		w.window = fragmentWindow{}
	}
}

// writeBatch writes the frames and signals that are due in one call, and reports whether there were any.
func (w *writer) writeBatch() (hasWritten bool, err error) {
	if w.batch.frameCount == 0 && !w.hasWrittenEnd {
		w.takeBatch()
	}
	// The batch may depend on a minimum that has risen since the handshake.
	if w.isOlderVersion && w.version < w.lane.peer.transport.config.GetVersions().Min {
		w.cancel(nil)
		return true, nil
	}
	output, isFinished := &w.batch.buffer, true
	hasFragments := len(w.batch.largeFrames) > 0
	if hasFragments {
		freeBytes := w.window.getFreeBytes(w.connection)
		output = &w.fragments
		isFinished = w.batch.appendFragments(output, min(freeBytes, maxReadBytes))
	}
	isStarting := w.isSender && !w.hasWrittenStart
	isEnding := w.isLastBatch && isFinished && !w.hasWrittenEnd
	needsConfirmation := isStarting || len(output.data) > 0 || isEnding
	output.data = w.appendSignals(output.data, needsConfirmation, isEnding)
	data := output.data
	if isStarting {
		start := w.start
		start.numbering = w.numbering
		data = append(start.encode(), data...)
	}
	w.hasWrittenStart, w.hasWrittenEnd = w.hasWrittenStart || isStarting, w.hasWrittenEnd || isEnding
	headBytes := 0
	if isStarting && w.numbering.firstNumber < w.numbering.firstNewNumber && len(data) > retransmissionHeadBytes {
		headBytes = retransmissionHeadBytes
		err = w.writeData(data[:headBytes], true, false)
	}
	if err == nil {
		err = w.writeData(data[headBytes:], needsConfirmation, hasFragments)
	}
	w.fragments.reset()
	if isFinished && err == nil {
		w.lane.peer.transport.bytesSent.Add(uint64(w.batch.frameBytes))
		w.batch.clearFrames()
	}
	return len(data) > 0, err
}

func (w *writer) writeData(data []byte, needsConfirmation, hasFragments bool) error {
	if len(data) == 0 {
		return nil
	}
	if !needsConfirmation {
		return w.socket.writeBatch(w.stream, data)
	}
	var sentAt time.Time
	if hasFragments {
		sentAt = time.Now()
	}
	w.frameEndBytes.Store(math.MaxUint64) // TLS has not determined the size yet
	startBytes := w.socket.writtenBytes.Load()
	err := w.socket.writeBatch(w.stream, data)
	w.frameEndBytes.Store(w.socket.writtenBytes.Load())
	if hasFragments { // the first confirmation of any of them is the one that their own size delays least
		w.window.sent = append(w.window.sent, sentFragments{endBytes: startBytes + 1, sentAt: sentAt})
	}
	return err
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
		body := binary.LittleEndian.AppendUint64(make([]byte, 0, 8+binary.MaxVarintLen64), uint64(value))
		if number := w.expectedNumber.Load(); number != 0 && w.version >= firstRetransmittingVersion {
			body = binary.AppendUvarint(body, number)
		}
		output = appendSignal(output, signalKeepalive, body)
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
