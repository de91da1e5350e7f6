package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// The dialer sends a hello and the acceptor a reply. Each is handshakeMagic, then a frame. Every protocol version must
// keep that envelope, the leading version of a hello and the leading refusal of a reply, so that it can explain a
// version mismatch.
const (
	handshakeMagic    = "TRFT"
	protocolVersion   = 3
	maxHandshakeBytes = 16 << 10
	maxRefusalBytes   = 4 << 10
)

var errBadMagic = errors.New("the other side does not speak the termraft protocol, or only one side uses TLS")

type hello struct {
	version   uint64
	clusterID string
	from, to  wire.HostID
	lane      wire.Lane
}

func (h hello) encode() []byte {
	body := wire.AppendBytes(wire.AppendUvarint(nil, h.version), []byte(h.clusterID))
	body = append(wire.AppendUvarint(wire.AppendUvarint(body, h.from), h.to), byte(h.lane))
	return appendFrame([]byte(handshakeMagic), body)
}

func readHello(source io.Reader) (hello, error) {
	d, err := readHandshakeMessage(source)
	if err != nil {
		return hello{}, err
	}
	h := hello{version: d.ReadUvarint()}
	if h.version != protocolVersion {
		return hello{}, fmt.Errorf("the dialer has protocol version %d, expected %d", h.version, protocolVersion)
	}
	h.clusterID = string(d.ReadBytes())
	h.from, h.to, h.lane = wire.HostID(d.ReadUvarint()), wire.HostID(d.ReadUvarint()), wire.Lane(d.ReadUint8())
	return h, d.Err()
}

// checkFields returns the reason why the host with the given identity refuses h, or nil.
func (h hello) checkFields(clusterID string, hostID wire.HostID) error {
	switch {
	case h.clusterID != clusterID:
		return fmt.Errorf("the dialer is in cluster %.200q, the acceptor in cluster %.200q", h.clusterID, clusterID)
	case h.to != hostID:
		return fmt.Errorf("the dialer expected host %d at this address, but reached host %d", h.to, hostID)
	case h.from == 0 || h.from == hostID:
		return fmt.Errorf("the dialer has host id %d, which is invalid or the acceptor's own", h.from)
	case h.lane >= wire.LaneCount:
		return fmt.Errorf("the dialer requested lane %d, expected less than %d", h.lane, wire.LaneCount)
	}
	return nil
}

type reply struct {
	refusal string        // empty if the connection is accepted
	timeout time.Duration // the acceptor's Config.Timeout, which sets the rate of its keepalives
}

func (r reply) encode() []byte {
	body := wire.AppendBytes(nil, []byte(r.refusal[:min(len(r.refusal), maxRefusalBytes)]))
	return appendFrame([]byte(handshakeMagic), wire.AppendUvarint(body, uint64(r.timeout)))
}

func readReply(source io.Reader) (reply, error) {
	d, err := readHandshakeMessage(source)
	if err != nil {
		return reply{}, err
	}
	if refusal := d.ReadBytes(); len(refusal) > 0 {
		return reply{refusal: string(refusal)}, nil
	}
	timeout := time.Duration(d.ReadUvarint())
	return reply{timeout: timeout}, d.Err()
}

// readHandshakeMessage reads one message and no byte beyond it.
func readHandshakeMessage(source io.Reader) (wire.Decoder, error) {
	var magic [len(handshakeMagic)]byte
	if _, err := io.ReadFull(source, magic[:]); err != nil {
		return wire.Decoder{}, err
	}
	if string(magic[:]) != handshakeMagic {
		return wire.Decoder{}, fmt.Errorf("%w (it sent %q)", errBadMagic, magic)
	}
	limited := &io.LimitedReader{R: source, N: frameHeaderBytes}
	header := make([]byte, frameHeaderBytes)
	if _, err := io.ReadFull(limited, header); err != nil {
		return wire.Decoder{}, err
	}
	limited.N = int64(binary.LittleEndian.Uint32(header))
	reader := frameReader{source: limited, maxFrameBytes: maxHandshakeBytes, input: buffer{data: header}}
	body, err := reader.readFrame()
	return wire.NewDecoder(body), err
}
