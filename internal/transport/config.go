package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const maxClusterIDBytes = 1024

// Config configures a Transport.
type Config struct {
	ClusterID string
	HostID    wire.HostID
	Peers     map[wire.HostID]string
	// Listener is owned by the transport, which closes it in Close, or in New if that fails.
	Listener net.Listener
	// Dial opens a connection, and returns promptly once ctx is done. Nil means TCP.
	Dial func(ctx context.Context, peer wire.HostID, address string) (net.Conn, error)
	// TLS enables mutual TLS 1.3. Without it, only loopback addresses are allowed unless InsecurePlaintext is set.
	TLS               *tls.Config
	InsecurePlaintext bool
	// Timeout is the election timeout, from which failure detection and redial intervals derive.
	Timeout time.Duration
	// MaxFrameBytes limits a frame in both directions. MaxQueueBytes limits the queue of each peer and lane: a frame
	// that does not fit is dropped, but an empty queue accepts any legal frame.
	MaxFrameBytes, MaxQueueBytes int
	// Logger defaults to slog.Default().
	Logger *slog.Logger
	// Deliver receives each frame on the goroutine that read it. Calls for one peer and lane never overlap, and are in
	// the order sent, even across reconnects. The frame is valid only during the call. Deliver may block, but must be
	// unblocked before Close.
	Deliver func(from wire.HostID, lane wire.Lane, frame []byte)
	// PeerDown, which must not block, is called whenever a dial is refused, or is reset or closed before the handshake
	// has finished. It is optional.
	PeerDown func(peer wire.HostID)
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

func (c *Config) checkPeer(peer wire.HostID, address string) error {
	if peer == 0 {
		return fmt.Errorf("peer at address %q has the invalid host id 0", address)
	}
	if err := CheckAddress(address, c.isLoopbackOnly()); err != nil {
		return fmt.Errorf("peer %d: %w", peer, err)
	}
	return nil
}

func (c *Config) checkFields() error {
	switch {
	case c.ClusterID == "" || len(c.ClusterID) > maxClusterIDBytes:
		return fmt.Errorf("ClusterID has %d bytes, expected 1 to %d", len(c.ClusterID), maxClusterIDBytes)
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
	for peer, address := range c.Peers {
		if err := c.checkPeer(peer, address); err != nil {
			return err
		}
	}
	if c.TLS != nil {
		return checkTLSConfig(c.TLS, c.ClusterID, c.HostID)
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
	if c.Dial == nil {
		c.Dial = func(ctx context.Context, _ wire.HostID, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	}
}

// getHandshakeTimeout returns the limit on a dial with its handshake. The floor covers a busy machine.
func (c *Config) getHandshakeTimeout() time.Duration { return max(2*c.Timeout, 3*time.Second) }
