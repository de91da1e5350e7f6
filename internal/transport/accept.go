package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/guard"
	"github.com/lorimer-scheduling/termraft/internal/listen"
	"github.com/lorimer-scheduling/termraft/internal/transport/trust"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const maxDrainBytes = 64 << 10

var errTLSRequired = errors.New("the acceptor requires TLS, but the dialer sent plaintext")

func (t *Transport) acceptConnections() {
	slots := newHandshakeSlots(listen.GetPeerHandshakeLimit())
	for {
		conn, err := guard.CallForValue(t.config.Listener.Accept)
		switch {
		case err == nil && t.isClosing(): // Accept may keep succeeding after Listener.Close
			_ = conn.Close()
			return
		case err == nil:
			sequence := t.lastSequence.Add(1)
			accepted := newSocket(conn)
			if !slots.acquireSlot(accepted, t.config.Timeout/silenceDivisor, t.closing) {
				accepted.abort()
				return
			}
			t.goroutines.Go(func() { t.serveInbound(accepted, sequence, slots) })
		case t.isClosing():
			return
		default:
			t.warnings.logWarning("cannot accept connections", 0, "error", err)
			if errors.Is(err, net.ErrClosed) {
				return
			}
			select {
			case <-time.After(t.config.Timeout / 10):
			case <-t.closing:
			}
		}
	}
}

func (t *Transport) serveInbound(conn *socket, sequence uint64, slots *handshakeSlots) {
	defer slots.releaseSlot(conn)
	defer conn.abort()
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	context.AfterFunc(ctx, conn.abort)
	handshakeTimer := time.AfterFunc(t.config.getHandshakeTimeout(), cancel)
	defer handshakeTimer.Stop()

	versions := t.config.GetVersions()
	stream, request, err := t.receiveHello(ctx, conn, versions)
	response := reply{timeout: t.config.Timeout}
	if err == nil {
		response.version, err = negotiateVersion(request.versions, versions)
	}
	if ctx.Err() != nil || isDisconnect(err) {
		return
	}
	if err != nil {
		t.refuseConnection(conn, stream, request, err)
		return
	}
	ctx, unregister := t.connections.registerConnection(ctx, request.from)
	defer unregister(nil)
	if err := t.config.CheckHandshakeInfo(request.from, []byte(request.handshakeInfo)); err != nil {
		t.refuseConnection(conn, stream, request, err)
		return
	}
	response.handshakeInfo = string(t.config.GetHandshakeInfo())
	sendReply := func() bool {
		_, err := stream.Write(response.encode())
		slots.releaseSlot(conn)
		return err == nil && handshakeTimer.Stop() && ctx.Err() == nil
	}
	if request.lane == laneTunnel {
		if err := t.serveTunnel(ctx, conn, stream, request, sendReply); err != nil {
			t.refuseConnection(conn, stream, request, err)
		}
		return
	}
	if !sendReply() {
		return
	}
	// Disconnect closes the socket only from here on, after the reply, or the dialer would report this host as down.
	c := &connection{
		socket: conn, stream: stream, ctx: ctx, cancel: unregister, sequence: sequence, version: response.version,
	}
	t.mutex.Lock()
	l := &t.getPeer(request.from).lanes[request.lane]
	l.requestKeepalives()
	l.addConnection(c)
	t.mutex.Unlock()
	c.serveConnection()
}

// receiveHello authenticates the dialer. On failure, the stream that it returns is the one on which to send a refusal.
func (t *Transport) receiveHello(
	ctx context.Context, conn *socket, versions VersionRange,
) (io.ReadWriter, hello, error) {
	var stream io.ReadWriter = conn
	var server *tls.Conn
	if t.serverTLS != nil {
		server = tls.Server(conn, t.serverTLS)
		stream = server
		if err := runTLSHandshake(trust.MarkPeerHandshake(ctx), server); err != nil {
			if header, ok := errors.AsType[tls.RecordHeaderError](err); ok && header.Conn != nil {
				return conn, hello{}, errTLSRequired
			}
			return stream, hello{}, err
		}
	}
	request, err := readHello(stream, versions)
	if err == nil {
		err = request.checkFields(t.config.ClusterID, t.config.HostID)
	}
	if err == nil && server != nil {
		leaf := server.ConnectionState().PeerCertificates[0]
		err = t.config.getCluster().CheckHostIdentity(leaf, uint64(request.from))
	}
	return stream, request, err
}

// refuseConnection logs cause and sends it to the dialer. It then waits for the dialer to close: closing first could
// reset the connection, and the dialer would take that for a dead host.
func (t *Transport) refuseConnection(conn *socket, stream io.Writer, request hello, cause error) {
	if !errors.Is(cause, errNoRoute) { // every stop of a host causes that
		t.warnings.logWarning("refused a connection", request.from, "address", conn.RemoteAddr(), "error", cause)
	}
	refusal := wire.NewRefusal(cause)
	if errors.Is(cause, errWrongPeer) {
		refusal.Code = wire.RefusalWrongPeer
	}
	response := reply{refusal: refusal.Text, refusalCode: refusal.Code}
	_, _ = stream.Write(response.encode()) // fails if TLS failed, which has sent its own alert
	_, _ = io.CopyN(io.Discard, conn, maxDrainBytes)
}
