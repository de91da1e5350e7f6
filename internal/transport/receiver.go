package transport

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// receiver is an established connection that a peer dialed.
type receiver struct {
	route
	transport    *Transport
	socket       *socket
	stream       io.ReadWriter // socket, or TLS over it
	sequence     uint64        // in the order of Accept
	cancel       func()        // closes the connection; never blocks
	keepaliveDue chan struct{}
	done         chan struct{} // closed after the last Deliver call of this receiver and of those that it replaced
	isDelivering atomic.Bool
	decode       func(frame []byte) ([]byte, error) // nil without a Codec
	// quietTicks counts the ticks since the last keepalive, and reportedBytes is the value that it carried.
	quietTicks    atomic.Int64
	reportedBytes atomic.Uint64
	confirmedAt   time.Time // when a read of the control lane last caused a keepalive
	// isProbed makes the next read set isActive, which sets keepaliveActiveBit in the next keepalive.
	isProbed, isActive atomic.Bool
}

// The control lane always has traffic, so its reads trigger its keepalives, and an idle host sends them while it is
// awake anyway. The watchdog sends one only after maxQuietControlTicks.
const maxQuietControlTicks = 3

// receiveFrames delivers frames until the connection fails or a newer one replaces it.
func (r *receiver) receiveFrames(ctx context.Context) error {
	t := r.transport
	t.otherWait.Go(func() { r.writeKeepalives(ctx) })
	defer r.unregister()
	reader := frameReader{source: r, maxFrameBytes: t.config.MaxFrameBytes}
	t.mutex.Lock()
	t.receivers[r] = struct{}{}
	t.mutex.Unlock()

	// A dialer may abandon a connection that has completed its handshake, so only one with a frame replaces another.
	frame, err := reader.readFrame()
	if err != nil {
		return err
	}
	if !r.replacePrevious() {
		return io.EOF
	}
	for err == nil && ctx.Err() == nil {
		t.bytesReceived.Add(uint64(frameHeaderBytes + len(frame)))
		if r.decode != nil {
			if frame, err = r.decode(frame); err != nil {
				// Not wrapped: io.ErrUnexpectedEOF from a decoder is no disconnect.
				return fmt.Errorf("%w: decode: %s", errBadFrame, err.Error())
			}
		}
		t.config.Deliver(r.peer, r.lane, frame)
		frame, err = reader.readFrame()
	}
	return err
}

// Read reads from the stream. All time outside it counts as time in Deliver.
func (r *receiver) Read(output []byte) (int, error) {
	r.isDelivering.Store(false)
	size, err := r.stream.Read(output)
	r.isDelivering.Store(true)
	if size > 0 && r.isProbed.Swap(false) {
		r.isActive.Store(true)
		r.requestKeepalive()
	} else if r.lane == wire.LaneControl {
		r.handleControlRead()
	}
	return size, err
}

func (r *receiver) requestKeepalive() {
	r.quietTicks.Store(0)
	r.reportedBytes.Store(r.socket.readBytes.Load())
	signal(r.keepaliveDue)
}

// replacePrevious makes r the only receiver that delivers on its route. It returns false if a newer one has delivered.
func (r *receiver) replacePrevious() bool {
	t := r.transport
	t.mutex.Lock()
	previous := t.latestReceivers[r.route]
	isNewest := previous == nil || previous.sequence < r.sequence
	if isNewest {
		t.latestReceivers[r.route] = r
	}
	t.mutex.Unlock()
	if isNewest && previous != nil {
		previous.cancel()
		<-previous.done
	}
	return isNewest
}

func (r *receiver) unregister() {
	t := r.transport
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.receivers, r)
	if t.latestReceivers[r.route] == r {
		delete(t.latestReceivers, r.route)
		// An older connection whose first frame is still in transit must not deliver it out of order.
		for other := range t.receivers {
			if other.route == r.route && other.sequence < r.sequence {
				other.cancel()
			}
		}
	}
	close(r.done)
}

func (r *receiver) handleTick(interval time.Duration) {
	quietTicks := r.quietTicks.Add(1)
	isDue := r.lane != wire.LaneControl || quietTicks >= maxQuietControlTicks
	if isDue && r.socket.readBytes.Load() != r.reportedBytes.Load() || r.isDelivering.Load() {
		r.requestKeepalive()
	}
	if time.Duration(quietTicks)*interval >= 2*idleTimeout { // a live dialer would have closed the connection
		r.cancel()
	}
}

// writeKeepalives leaves a failed connection for the reader to close, since frames may remain to be read.
func (r *receiver) writeKeepalives(ctx context.Context) {
	var payload, frame []byte
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.keepaliveDue:
		}
		value := r.socket.readBytes.Load()
		if r.isActive.Swap(false) {
			value |= keepaliveActiveBit
		}
		payload = binary.LittleEndian.AppendUint64(payload[:0], value)
		frame = appendFrame(frame[:0], payload)
		if _, err := r.stream.Write(frame); err != nil {
			return
		}
	}
}
