package transport

import (
	"bytes"
	"fmt"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// progressInterval is the time between two reports of a frame that arrives slowly. It is well below the 40 ms for which
// a host waits at least for the answer to a probe.
const progressInterval = 10 * time.Millisecond

// readerState belongs to a connection's reader.
type readerState struct {
	frames frameReader
	// isReceiving says that the connection has been its lane's receiver.
	isReceiving bool
	// duplicateCount is the number of further frames that an earlier connection may have delivered.
	duplicateCount uint64
	// assembly holds the fragments of the incomplete frame.
	assembly []byte
	// progressAt is when the reader last waited between two frames, or reported progress.
	progressAt time.Time
}

// readFrames delivers frames and processes signals until the connection fails or is closed.
func (c *connection) readFrames() error {
	c.frames = frameReader{source: c, maxFrameBytes: c.lane.peer.transport.config.MaxFrameBytes}
	for {
		frame, isSignal, err := c.frames.readFrame()
		switch {
		case err != nil:
		case c.ctx.Err() != nil:
			return nil
		case isSignal:
			err = c.handleSignal(frame)
		case !c.isReceiving || c.assembly != nil:
			err = fmt.Errorf("%w: frame before the start signal or between fragments", errBadFrame)
		default:
			err = c.deliverFromBuffer(frame)
		}
		if err != nil {
			return err
		}
	}
}

// deliverFromBuffer delivers a frame whose array the next read overwrites.
func (c *connection) deliverFromBuffer(frame []byte) error {
	// Fragments may wait for the confirmation of the frames before them.
	if c.lane.index == wire.LaneBulk && c.socket.readBytes.Load()-c.reportedBytes.Load() >= minFragmentBytes/2 {
		c.requestKeepalive(0)
	}
	if len(frame) >= OwnedFrameBytes {
		frame = bytes.Clone(frame)
	}
	return c.deliverFrame(frame)
}

func (c *connection) deliverFrame(frame []byte) (err error) {
	p := c.lane.peer
	t := p.transport
	isNew := c.countFrame()
	c.hasUnreportedFrame.Store(true)
	t.bytesReceived.Add(uint64(frameHeaderBytes + len(frame)))
	if !isNew {
		return nil
	}
	if decode := t.config.Codecs[c.version].Decode; decode != nil {
		if frame, err = decode(frame); err != nil {
			// Not wrapped: io.ErrUnexpectedEOF from a decoder is no disconnect.
			return fmt.Errorf("%w: decode: %s", errBadFrame, err.Error())
		}
	}
	t.config.Deliver(p.id, c.lane.index, frame)
	return nil
}

// Read reads from the stream. All time outside it counts as time in Deliver.
func (c *connection) Read(output []byte) (int, error) {
	if c.lane.index != wire.LaneControl {
		c.trackProgress()
	}
	c.isDelivering.Store(false)
	size, err := c.stream.Read(output)
	c.isDelivering.Store(true)
	if size == 0 {
		return 0, err
	}
	if c.isProbed.Load() && c.isProbed.Swap(false) {
		c.requestKeepalive(keepaliveActive)
	}
	if c.lane.index == wire.LaneControl {
		c.lane.peer.transport.ticker.handleControlFrame(time.Now())
	}
	return size, err
}

// trackProgress precedes each read. If the previous one has ended within a frame, both hosts learn that bytes arrive.
func (c *connection) trackProgress() {
	if now := time.Now(); !c.frames.hasPartialFrame() && c.assembly == nil {
		c.progressAt = now
	} else if now.Sub(c.progressAt) >= progressInterval {
		c.progressAt = now
		c.requestKeepalive(keepaliveProgress)
		c.reportProgress()
	}
}

func (c *connection) reportProgress() {
	c.isActive.Store(true)
	c.lane.peer.transport.config.PeerProgress(c.lane.peer.id, c.lane.index)
}

func (c *connection) handleKeepalive(value keepalive) {
	c.confirmedBytes.Store(uint64(value &^ keepaliveFlags))
	if c.isSendingFragments.Load() {
		signal(c.wake)
	}
	if value&keepaliveActive != 0 {
		c.isActive.Store(true)
	}
	if value&keepaliveProgress != 0 {
		c.reportProgress()
	}
	if value&keepaliveAfterFrames != 0 {
		c.hasUnreportedFrame.Store(true)
	} else {
		c.reportedBytes.Store(c.socket.readBytes.Load()) // or each keepalive would cause another
	}
}

// startReceiving makes c the only connection of its lane that delivers, unless the peer has since started a later one.
func (c *connection) startReceiving(start startSignal) error {
	p := c.lane.peer
	t := p.transport
	c.hasUnreportedFrame.Store(true)
	t.mutex.Lock()
	previous, isLatest := c.lane.replaceReceiver(c, start)
	t.mutex.Unlock()
	if !isLatest {
		return errReplaced
	}
	c.isReceiving = true
	t.Redial(p.id) // the peer runs, and its handshake info may have had a new address
	if previous != nil {
		<-previous.readerDone
	}
	c.duplicateCount = c.lane.received.startConnection(start.numbering, t.boot)
	c.expectedNumber.Store(c.lane.received.nextNumber)
	if c.lane.index == wire.LaneData {
		t.config.PeerRoute(p.id, start.isRelayed)
		if t.dialer != nil && !c.isDialed && !start.isRelayed {
			t.goroutines.Go(func() { p.recordSourceAddress(c) })
		}
	}
	return nil
}
