package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/transport/trust"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const maxClusterIDBytes = 1024

// Config configures a Transport.
type Config struct {
	ClusterID string
	HostID    wire.HostID
	// GetAddresses, which must not block, returns the candidate addresses of peer in order of preference. One that
	// CheckAddress refuses is skipped. Nil means that no peer has an address.
	GetAddresses func(peer wire.HostID) []string
	// Listener is owned by the transport, which closes it in Close, or in New if that fails.
	Listener net.Listener
	// Dial opens a connection, and returns promptly once ctx is done. Nil means TCP.
	Dial func(ctx context.Context, peer wire.HostID, address string) (net.Conn, error)
	// TLS enables mutual TLS 1.3. Without it, only loopback addresses are allowed unless InsecurePlaintext is set.
	TLS               *tls.Config
	InsecurePlaintext bool
	// IdentifyCertificate is [trust.Cluster].Identify.
	IdentifyCertificate func(*x509.Certificate) []trust.Identity
	// Timeout is the election timeout, from which failure detection and redial intervals derive.
	Timeout time.Duration
	// MaxFrameBytes limits a frame in both directions. MaxQueueBytes limits the queue of each peer and lane: a frame
	// that does not fit is dropped, but an empty queue accepts any legal frame.
	MaxFrameBytes, MaxQueueBytes int
	// Logger defaults to slog.Default().
	Logger *slog.Logger
	// Deliver receives each frame on the goroutine that read it. Calls for one peer and lane never overlap, and are in
	// the order sent, even across reconnects. A frame below OwnedFrameBytes is valid only during the call. Deliver may
	// block, but must be unblocked before Close.
	Deliver func(from wire.HostID, lane wire.Lane, frame []byte)
	// PeerDown, which must not block, is called after a dial in which every candidate refused the connection, or reset
	// or closed it before the handshake had finished. A candidate at which another host or cluster answers counts only
	// beside one that refused. It is optional.
	PeerDown func(peer wire.HostID)
	// PeerUnreachable, which must not block, is called after every failed dial, also if peer has no address. refusal is
	// the one with which peer or this host's CheckHandshakeInfo refused the handshake, or else zero. It is optional.
	PeerUnreachable func(peer wire.HostID, refusal wire.RefusalError)
	// PeerProgress, which must not block, is called about every 10 ms while a frame from or to peer is arriving slowly,
	// on another lane than the control lane. It is optional.
	PeerProgress func(peer wire.HostID, lane wire.Lane)
	// PeerRoute, which must not block, is called before a new connection of peer's data lane delivers. It is optional.
	PeerRoute func(peer wire.HostID, isRelayed bool)
	// GetHandshakeInfo returns the opaque bytes, at most 14 KiB, that this host sends in a handshake. It is optional.
	GetHandshakeInfo func() []byte
	// CheckHandshakeInfo receives the handshake info of peer after all other checks, and before the connection has any effect. An
	// error refuses the connection. Calls may overlap, and a connection that passes may remain unused. It is optional.
	CheckHandshakeInfo func(peer wire.HostID, handshakeInfo []byte) error
	// GetVersions returns the protocol versions that this host offers in a handshake. Nil means all that it speaks.
	GetVersions func() VersionRange
	// Codecs transforms the frames of each connection whose negotiated version has an entry.
	Codecs map[uint64]Codec
	// EnableRelays routes around a dead link through a third host, and lets this host relay.
	EnableRelays bool
}

// CheckAddress checks that address has the form host:port and, if plaintextMustBeLoopback, that host is "localhost" or
// a loopback IP address. It resolves no name.
func CheckAddress(address string, plaintextMustBeLoopback bool) error {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return fmt.Errorf("address %q is not of the form host:port: %w", address, err)
	}
	if _, err := strconv.ParseUint(port, 10, 16); err != nil {
		return fmt.Errorf("address %q has port %q, expected a number from 0 to 65535", address, port)
	}
	if strings.ContainsAny(host, " \t\r\n/") {
		return fmt.Errorf("address %q has whitespace or a slash in its host %q", address, host)
	}
	ip, _ := netip.ParseAddr(host)
	if plaintextMustBeLoopback && !ip.IsLoopback() && !strings.EqualFold(host, "localhost") {
		return fmt.Errorf(
			"address %q is not a loopback address: set TLS, or InsecurePlaintext on a trusted network", address)
	}
	return nil
}

func (c *Config) isLoopbackOnly() bool { return c.TLS == nil && !c.InsecurePlaintext }

// CheckClusterID fails unless a handshake can carry id.
func CheckClusterID(id string) error {
	if id == "" || len(id) > maxClusterIDBytes {
		return fmt.Errorf("ClusterID has %d bytes, expected 1 to %d", len(id), maxClusterIDBytes)
	}
	return nil
}

func (c *Config) checkFields() error {
	switch err := CheckClusterID(c.ClusterID); {
	case err != nil:
		return err
	case c.HostID == 0:
		return errors.New("HostID is 0, expected a positive number")
	case c.Listener == nil:
		return errors.New("field Listener is nil")
	case c.Deliver == nil:
		return errors.New("field Deliver is nil")
	case c.Timeout < time.Millisecond:
		return fmt.Errorf("field Timeout is %v, expected at least 1ms", c.Timeout)
	case c.MaxFrameBytes <= 0 || c.MaxFrameBytes > math.MaxInt32:
		return fmt.Errorf("MaxFrameBytes is %d, expected 1 to %d", c.MaxFrameBytes, math.MaxInt32)
	case c.MaxQueueBytes <= 0:
		return fmt.Errorf("MaxQueueBytes is %d, expected a positive number", c.MaxQueueBytes)
	}
	if c.isLoopbackOnly() {
		if err := CheckAddress(c.Listener.Addr().String(), true); err != nil {
			return fmt.Errorf("listener: %w", err)
		}
	}
	for version, codec := range c.Codecs {
		if codec.Encode == nil || codec.Decode == nil {
			return fmt.Errorf("field Codecs[%d] has a nil Encode or Decode", version)
		}
	}
	if c.TLS != nil {
		return checkTLSConfig(c.TLS, c.getCluster(), c.HostID)
	}
	return nil
}

func (c *Config) setDefaults() {
	if c.Logger == nil {
		c.Logger = slog.Default()
	}
	if c.PeerDown == nil {
		c.PeerDown = func(wire.HostID) {}
	}
	if c.PeerProgress == nil {
		c.PeerProgress = func(wire.HostID, wire.Lane) {}
	}
	if c.PeerRoute == nil {
		c.PeerRoute = func(wire.HostID, bool) {}
	}
	if c.PeerUnreachable == nil {
		c.PeerUnreachable = func(wire.HostID, wire.RefusalError) {}
	}
	if c.GetAddresses == nil {
		c.GetAddresses = func(wire.HostID) []string { return nil }
	}
	if c.GetHandshakeInfo == nil {
		c.GetHandshakeInfo = func() []byte { return nil }
	}
	if c.CheckHandshakeInfo == nil {
		c.CheckHandshakeInfo = func(wire.HostID, []byte) error { return nil }
	}
	if c.GetVersions == nil {
		c.GetVersions = func() VersionRange { return VersionRange{OldestProtocolVersion, ProtocolVersion} }
	}
}

// getHandshakeTimeout returns the limit on a dial with its handshake. The floor covers a busy machine.
func (c *Config) getHandshakeTimeout() time.Duration { return max(2*c.Timeout, 3*time.Second) }
