package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const (
	// A keepalive is a frame that holds the number of bytes that the acceptor has read from the socket. The acceptor
	// sends about one in each tick in which that number has grown or Deliver is running, and none when idle.
	keepaliveBytes = 8
	// keepaliveActiveBit says that the acceptor has read or delivered since it accepted another connection of the route.
	keepaliveActiveBit = 1 << 63
	// silenceTimeoutResetTime is how long a connection must be free of long silences to lose a raised silenceTimeout.
	silenceTimeoutResetTime = 30 * time.Second
)

var (
	errSilent         = errors.New("no keepalive within the timeout")
	errAddressChanged = errors.New("the peer's address has changed")
)

// raiseSilenceTimeout returns the silence timeout that follows a false alarm. The floor covers one TCP retransmission
// (200 ms), and the cap keeps a real cut detectable.
func raiseSilenceTimeout(previous, timeout time.Duration) time.Duration {
	return min(max(2*previous, 400*time.Millisecond), max(3*timeout, 2*time.Second))
}

// outbound is an established connection that this host dialed.
type outbound struct {
	socket  *socket
	stream  io.ReadWriter // socket, or TLS over it
	address string
	relay   wire.HostID // the host at address, or 0 on a direct connection
	isProbe bool
	encode  func(frame []byte) ([]byte, error) // nil without a Codec
	ctx     context.Context
	cancel  context.CancelCauseFunc // ends ctx, which closes a served connection; never blocks

	handshakeTime time.Duration // from the opening of the socket or tunnel

	confirmedBytes atomic.Uint64
	hasKeepalive   atomic.Bool // since the last tick
	isActive       atomic.Bool // set by keepaliveActiveBit

	// Only the watchdog uses these once the connection is served.
	minSilenceTimeout, silenceTimeout time.Duration
	silentTime, stableTime            time.Duration
}

// discardConnection closes a connection that will not be served. o may be nil.
func (o *outbound) discardConnection() {
	if o == nil {
		return
	}
	o.cancel(nil)
	o.socket.abort()
}

func (o *outbound) hasUnconfirmedBytes() bool {
	return o.socket.writtenBytes.Load() > o.confirmedBytes.Load()
}

// readKeepalives reads until the connection fails, so it also notices a reset of an idle connection.
func (o *outbound) readKeepalives() error {
	reader := frameReader{source: o.stream, maxFrameBytes: keepaliveBytes}
	for {
		keepalive, err := reader.readFrame()
		if err != nil {
			return err
		}
		if len(keepalive) != keepaliveBytes {
			return fmt.Errorf("%w: keepalive of %d bytes, expected %d", errBadFrame, len(keepalive), keepaliveBytes)
		}
		value := binary.LittleEndian.Uint64(keepalive)
		o.confirmedBytes.Store(value &^ keepaliveActiveBit)
		if value&keepaliveActiveBit != 0 {
			o.isActive.Store(true)
		}
		o.hasKeepalive.Store(true)
	}
}

// handleTick closes the connection once it has had unconfirmed bytes and no keepalive for silenceTimeout.
func (o *outbound) handleTick(interval time.Duration) {
	o.silentTime += interval
	o.stableTime += interval
	if o.hasKeepalive.Swap(false) || !o.hasUnconfirmedBytes() {
		o.silentTime = 0
	}
	switch {
	case o.silentTime+interval/2 >= o.silenceTimeout: // interval is rounded down
		o.cancel(errSilent)
	case o.silentTime >= o.minSilenceTimeout:
		o.stableTime = 0
	case o.stableTime >= silenceTimeoutResetTime:
		o.silenceTimeout = o.minSilenceTimeout
	}
}
