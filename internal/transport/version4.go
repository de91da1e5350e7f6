package transport

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Version 4 has no signals. Only the dialer sends frames, and each frame of the acceptor is a keepalive.
const (
	version4KeepaliveBytes = 8
	// version4EndLength in a header asks the acceptor to close the connection, which confirms that it has read all.
	version4EndLength = math.MaxUint32
	// version4AbandonedTimeout is twice the time for which a dialer keeps an unused connection.
	version4AbandonedTimeout = 4 * time.Minute
)

func (c *connection) isVersion4() bool { return c.version == 4 }

// handleVersion4Frame processes what readFrame has returned.
func (c *connection) handleVersion4Frame(frame []byte, isSignal bool) error {
	switch {
	case isSignal:
		return fmt.Errorf("%w: signal on a connection of protocol version 4", errBadFrame)
	case c.isDialed && len(frame) != version4KeepaliveBytes:
		return fmt.Errorf("%w: keepalive of %d bytes, expected %d", errBadFrame, len(frame), version4KeepaliveBytes)
	case c.isDialed:
		c.handleKeepalive(keepalive(binary.LittleEndian.Uint64(frame)))
		return nil
	case !c.isReceiving:
		// A dialer may abandon a connection that has completed its handshake, so only one with a frame replaces another.
		if err := c.startReceiving(startSignal{}); err != nil {
			return err
		}
	}
	return c.deliverFromBuffer(frame)
}

// appendVersion4Signals is appendSignals for version 4.
func (c *connection) appendVersion4Signals(output []byte, isEnding bool) []byte {
	if !c.isDialed && c.isKeepaliveDue.Swap(false) {
		value := c.takeKeepalive() &^ keepaliveProgress
		output = appendFrame(output, wire.AppendFixed64(nil, uint64(value)))
	}
	if isEnding {
		output = appendFrameHeader(output, version4EndLength, 0)
	}
	return output
}

// isVersion4End reports whether the acceptor has closed the connection as this host asked it to.
func (c *connection) isVersion4End(err error) bool {
	return c.isVersion4() && c.isEnding.Load() && err == io.EOF //nolint:errorlint // Read returns io.EOF itself
}
