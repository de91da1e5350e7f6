package transport

import (
	"fmt"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A signal is a frame that one transport sends to another, and does not deliver. Its payload starts with its kind.
const (
	signalKeepalive = iota + 1
	signalStart
	signalEnd             // the sender sends no further frame on this connection
	signalEndAcknowledged // the sender has delivered every frame before the other side's signalEnd
	signalFragment        // a part of a large frame
	signalOmittedFrame    // takes the number of a large frame in a retransmission
)

// A keepalive holds the number of bytes that its sender has read from the socket, and these flags.
type keepalive uint64

const (
	// keepaliveActive says that the sender has read or delivered since it accepted another connection of the recipient.
	keepaliveActive keepalive = 1 << (63 - iota)
	// keepaliveProgress says that the sender is in the middle of a frame that arrives slowly.
	keepaliveProgress
	// keepaliveAfterFrames says that the keepalive ends a write of frames, and so needs a confirmation like them.
	keepaliveAfterFrames
	keepaliveFlags = keepaliveActive | keepaliveProgress | keepaliveAfterFrames
)

// startSignal precedes the first frame that a host sends on a connection.
type startSignal struct {
	// boot is random for each Transport, and generation rises with each connection on which that starts to send.
	boot, generation uint64
	timeout          time.Duration // the sender's Config.Timeout, which sets the rate of its keepalives
	// silenceTimeout is the sender's. Either side may close a silent connection, so both must learn of a false alarm.
	silenceTimeout time.Duration
	isRelayed      bool
	// Version 5 lacks the following fields. isLinkLossy says that the sender avoids the direct link.
	isLinkLossy bool
	numbering
}

func beginSignal(output []byte, kind byte) []byte {
	return append(append(output, make([]byte, frameHeaderBytes)...), kind)
}

// finishSignal writes the header of the signal that beginSignal has begun at start.
func finishSignal(output []byte, start int) []byte {
	payload := output[start+frameHeaderBytes:]
	appendFrameHeader(output[:start], signalLengthBit|uint32(len(payload)), wire.UpdateChecksum(0, payload))
	return output
}

func appendSignal(output []byte, kind byte, body []byte) []byte {
	return finishSignal(append(beginSignal(output, kind), body...), len(output))
}

func (s startSignal) encode() []byte {
	body := wire.AppendUvarint(wire.AppendFixed64(nil, s.boot), s.generation)
	body = wire.AppendUvarint(wire.AppendUvarint(body, uint64(s.timeout)), uint64(s.silenceTimeout))
	body = wire.AppendBool(body, s.isRelayed)
	if s.seriesID != 0 {
		body = wire.AppendFixed64(wire.AppendFixed64(wire.AppendBool(body, s.isLinkLossy), s.seriesID), s.recipientBoot)
		body = wire.AppendUvarint(wire.AppendUvarint(body, s.firstNumber), s.firstNewNumber)
	}
	return appendSignal(nil, signalStart, body)
}

func decodeStartSignal(d *wire.Decoder) startSignal {
	s := startSignal{
		boot: d.ReadFixed64(), generation: d.ReadUvarint(), timeout: time.Duration(d.ReadUvarint()),
		silenceTimeout: time.Duration(d.ReadUvarint()), isRelayed: d.ReadBool(),
	}
	if d.Len() > 0 {
		s.isLinkLossy, s.seriesID, s.recipientBoot = d.ReadBool(), d.ReadFixed64(), d.ReadFixed64()
		s.firstNumber, s.firstNewNumber = d.ReadUvarint(), d.ReadUvarint()
	}
	return s
}

// handleSignal processes the payload of a signal. An error closes the connection.
func (c *connection) handleSignal(payload []byte) error {
	d := wire.NewDecoder(payload)
	switch kind := d.ReadUint8(); kind {
	case signalKeepalive:
		if value := d.ReadFixed64(); d.Err() == nil {
			if d.Len() > 0 {
				c.lane.sent.acknowledgedNumber.Store(d.ReadUvarint())
			}
			c.handleKeepalive(keepalive(value))
			return nil
		}
	case signalStart:
		if start := decodeStartSignal(&d); d.Err() == nil && !c.isReceiving {
			return c.startReceiving(start)
		}
	case signalFragment:
		if remainingBytes := d.ReadUvarint(); d.Err() == nil && c.isReceiving {
			return c.handleFragment(remainingBytes, payload[len(payload)-d.Len():])
		}
	case signalOmittedFrame:
		if c.isReceiving && c.assembly == nil {
			c.countFrame()
			c.hasUnreportedFrame.Store(true)
			return nil
		}
	case signalEnd:
		c.isEnding.Store(true)
		c.hasReadEnd.Store(true)
		signal(c.wake)
		return nil
	case signalEndAcknowledged:
		c.isEndAcknowledged.Store(true)
		signal(c.wake)
		return nil
	}
	return fmt.Errorf("%w: invalid signal %.16x", errBadFrame, payload)
}
