package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"

	"github.com/lorimer-scheduling/termraft/internal/guard"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const (
	// laneTunnel in a hello requests a tunnel to the host whose id follows the handshake info.
	laneTunnel wire.Lane = 255
	// laneLosslessTunnel is the encoding of laneTunnel with hello.avoidsLoss.
	laneLosslessTunnel wire.Lane = 254
)

const maxTunnelCount = 256

// Tunnel names the two ends of a connection that this host relays.
type Tunnel struct{ From, To wire.HostID }

// ListTunnels returns one element for each connection that this host relays. It omits a tunnel whose target has not
// answered, because no host depends on that one.
func (t *Transport) ListTunnels() []Tunnel {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.tunnels)
}

func (t *Transport) addTunnel(tunnel Tunnel) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.tunnels = append(t.tunnels, tunnel)
}

func (t *Transport) removeTunnel(tunnel Tunnel) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index := slices.Index(t.tunnels, tunnel)
	t.tunnels = slices.Delete(t.tunnels, index, index+1)
}

// tunnelConn is the dialer's end of a tunnel: the socket to the relay, used through the stream over it.
type tunnelConn struct {
	net.Conn
	outer *connection
}

func (c tunnelConn) Read(output []byte) (int, error) { return c.outer.stream.Read(output) }
func (c tunnelConn) Write(data []byte) (int, error)  { return c.outer.stream.Write(data) }

func (c tunnelConn) Close() error {
	c.outer.discardConnection()
	return nil
}

// openConnection returns the connection on which d runs its handshake: a direct one, or a tunnel through d.relay.
func (d *addressDialer) openConnection(ctx context.Context) (net.Conn, error) {
	if d.relay == 0 {
		address := d.address
		if d.lane == laneTunnel || d.path != nil {
			address = d.transport.getTunnelAddress(d.peer, address)
		}
		return d.transport.config.Dial(ctx, d.peer, address)
	}
	outer := addressDialer{
		route: route{d.relay, laneTunnel}, transport: d.transport, address: d.address, target: d.peer, path: d.path,
		avoidsLoss: d.avoidsLoss,
	}
	result := outer.dialOnce(ctx, ctx)
	if result.err != nil {
		return nil, result.err
	}
	context.AfterFunc(result.connection.ctx, result.connection.socket.abort)
	return tunnelConn{result.connection.socket, result.connection}, nil
}

var errNoRoute = errors.New("the relay has no route")

// dialTarget connects a relay to target, if that is a group peer that it hears, by the route of its own connections,
// which may have further relays. path holds the hosts that the tunnel has passed.
func (t *Transport) dialTarget(ctx context.Context, path []wire.HostID, target wire.HostID) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, t.config.getProbeTimeout())
	defer cancel()
	address, relay := t.findRoute(target)
	if address == "" || slices.Contains(path, relay) {
		return nil, fmt.Errorf("%w to host %d", errNoRoute, target)
	}
	dialer := addressDialer{route: route{peer: target}, transport: t, address: address, relay: relay, path: path}
	conn, err := guard.CallForValue(func() (net.Conn, error) { return dialer.openConnection(ctx) })
	if err != nil {
		return nil, fmt.Errorf("%w to host %d: %w", errNoRoute, target, err)
	}
	return conn, nil
}

// serveTunnel answers an admitted peer's request for a tunnel, and copies bytes until either end closes or ctx is done.
// sendReply accepts the request, and reports whether that succeeded. An error is the reason for a refusal.
func (t *Transport) serveTunnel(
	ctx context.Context, conn *socket, stream io.ReadWriter, request hello, sendReply func() bool,
) error {
	if !t.config.EnableRelays {
		return errors.New("the acceptor does not relay")
	}
	if request.avoidsLoss && t.isLinkLossy(request.target) {
		return fmt.Errorf("%w without loss to host %d", errNoRoute, request.target)
	}
	defer t.tunnelRequestCount.Add(-1)
	if t.tunnelRequestCount.Add(1) > maxTunnelCount {
		return fmt.Errorf("the relay has reached its limit of %d tunnels", maxTunnelCount)
	}
	path := append(slices.Clip(request.path), request.from)
	tunnel := Tunnel{From: path[0], To: request.target}
	ctx, cancel := t.connections.registerConnection(ctx, tunnel.To)
	defer cancel(nil)
	targetConn, err := t.dialTarget(ctx, path, tunnel.To)
	if err != nil {
		return err
	}
	closeBoth := sync.OnceFunc(func() {
		conn.abort()
		_ = targetConn.Close()
	})
	context.AfterFunc(ctx, closeBoth)
	defer closeBoth() // Transport.Close waits for this goroutine, but not for that of AfterFunc
	if sendReply() {
		t.goroutines.Go(func() {
			defer cancel(nil)
			if _, err := io.CopyN(stream, targetConn, 1); err == nil {
				t.addTunnel(tunnel)
				defer t.removeTunnel(tunnel)
				_, _ = io.Copy(stream, targetConn)
			}
		})
		_, _ = io.Copy(targetConn, stream)
	}
	return nil
}
