package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// The dialer sends a hello and the acceptor a reply. Each is handshakeMagic, then a frame. They precede the negotiation
// of a version, so a later version may only append tagged fields, and none to the hello of a tunnel.
const (
	handshakeMagic    = "TRFT"
	maxHandshakeBytes = 16 << 10
	maxRefusalBytes   = 4 << 10
	// A version below firstNegotiatedVersion shares only the first field of each message.
	firstNegotiatedVersion = 4
)

var (
	errBadMagic  = errors.New("the other side does not speak the termraft protocol, or only one side uses TLS")
	errWrongPeer = errors.New("wrong peer")
)

type hello struct {
	versions      VersionRange
	clusterID     string
	from, to      wire.HostID
	lane          wire.Lane
	handshakeInfo string
	// Only laneTunnel has these. See addressDialer.
	target     wire.HostID
	path       []wire.HostID
	avoidsLoss bool
}

func (h hello) encode() []byte {
	body := wire.AppendUvarint(wire.AppendUvarint(nil, h.versions.Max), h.versions.Min)
	body = wire.AppendBytes(body, []byte(h.clusterID))
	lane := h.lane
	if h.avoidsLoss && lane == laneTunnel {
		lane = laneLosslessTunnel
	}
	body = append(wire.AppendUvarint(wire.AppendUvarint(body, h.from), h.to), byte(lane))
	body = wire.AppendBytes(body, []byte(h.handshakeInfo))
	if h.lane == laneTunnel {
		body = wire.AppendUvarint(body, h.target)
		for _, host := range h.path {
			body = wire.AppendUvarint(body, host)
		}
	}
	return appendFrame([]byte(handshakeMagic), body)
}

// readHello decodes a hello. acceptorVersions is for the error about a dialer that cannot negotiate.
func readHello(source io.Reader, acceptorVersions VersionRange) (hello, error) {
	d, err := readHandshakeMessage(source)
	if err != nil {
		return hello{}, err
	}
	maxVersion := d.ReadUvarint()
	if maxVersion < firstNegotiatedVersion {
		return hello{}, newVersionError(VersionRange{maxVersion, maxVersion}, acceptorVersions)
	}
	h := hello{
		versions:      VersionRange{Min: d.ReadUvarint(), Max: maxVersion},
		clusterID:     string(d.ReadBytes()),
		from:          wire.HostID(d.ReadUvarint()),
		to:            wire.HostID(d.ReadUvarint()),
		lane:          wire.Lane(d.ReadUint8()),
		handshakeInfo: string(d.ReadBytes()),
	}
	if h.lane == laneLosslessTunnel {
		h.lane, h.avoidsLoss = laneTunnel, true
	}
	if h.lane == laneTunnel {
		h.target = wire.HostID(d.ReadUvarint())
		for d.Len() > 0 && d.Err() == nil {
			h.path = append(h.path, wire.HostID(d.ReadUvarint()))
		}
	}
	d.SkipFields()
	return h, d.Err()
}

// checkFields returns the reason why the host with the given identity refuses h, or nil.
func (h hello) checkFields(clusterID string, hostID wire.HostID) error {
	switch {
	case h.clusterID != clusterID:
		return fmt.Errorf("%w: the dialer is in cluster %.200q, the acceptor in cluster %.200q",
			errWrongPeer, h.clusterID, clusterID)
	case h.to != hostID:
		return fmt.Errorf("%w: the dialer expected host %d at this address, but reached host %d",
			errWrongPeer, h.to, hostID)
	case h.from == 0 || h.from == hostID:
		return fmt.Errorf("the dialer has host id %d, which is invalid or the acceptor's own", h.from)
	case h.lane >= wire.LaneCount && h.lane != laneTunnel:
		return fmt.Errorf("the dialer requested lane %d, expected less than %d", h.lane, wire.LaneCount)
	}
	return nil
}

type reply struct {
	refusal     string // empty if the connection is accepted
	refusalCode wire.RefusalCode

	timeout       time.Duration // the acceptor's Config.Timeout, which sets the rate of its keepalives
	version       uint64
	handshakeInfo string
}

func (r reply) encode() []byte {
	body := wire.AppendBytes(nil, []byte(r.refusal[:min(len(r.refusal), maxRefusalBytes)]))
	if r.refusal != "" {
		body = append(body, byte(r.refusalCode))
	} else {
		body = wire.AppendUvarint(wire.AppendUvarint(body, uint64(r.timeout)), r.version)
		body = wire.AppendBytes(body, []byte(r.handshakeInfo))
	}
	return appendFrame([]byte(handshakeMagic), body)
}

func readReply(source io.Reader) (reply, error) {
	d, err := readHandshakeMessage(source)
	if err != nil {
		return reply{}, err
	}
	r := reply{refusal: string(d.ReadBytes())}
	if r.refusal != "" {
		r.refusalCode = wire.RefusalCode(d.ReadUint8())
	} else {
		r.timeout = time.Duration(d.ReadUvarint())
		r.version = d.ReadUvarint()
		r.handshakeInfo = string(d.ReadBytes())
	}
	d.SkipFields()
	return r, d.Err()
}

// checkFields returns the reason why r gives no connection to a dialer that offered versions, or nil.
func (r reply) checkFields(versions VersionRange) error {
	switch {
	case r.refusalCode == wire.RefusalWrongPeer:
		return fmt.Errorf("%w: %s", errWrongPeer, strings.TrimPrefix(r.refusal, errWrongPeer.Error()+": "))
	case r.refusal != "":
		return wire.RefusalError{Code: r.refusalCode, Text: r.refusal}
	}
	_, err := negotiateVersion(versions, VersionRange{r.version, r.version})
	return err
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
	body, _, err := reader.readFrame()
	return wire.NewDecoder(body), err
}
