package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/dial"
	"github.com/lorimer-scheduling/termraft/internal/guard"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// minProbeTimeout limits the rate at which probes fill the accept queue of a paused peer.
const minProbeTimeout = 250 * time.Millisecond

// getProbeTimeout bounds one attempt to find a route, including its handshake.
func (c *Config) getProbeTimeout() time.Duration { return max(c.Timeout, minProbeTimeout) }

type route struct {
	peer wire.HostID
	lane wire.Lane
}

type dialResult struct {
	connection *connection
	err        error
}

// addressDialer connects to one candidate address.
type addressDialer struct {
	route
	transport *Transport
	address   string
	redial    chan struct{} // receives the peer's redial requests
	relay     wire.HostID   // the host at address that tunnels to peer, or 0
	path      []wire.HostID // the hosts from which a relayed connection has come to this one, its dialer first
	target    wire.HostID   // of the tunnel, on laneTunnel
	// avoidsLoss makes the relay refuse the tunnel if its own link to the target is lossy.
	avoidsLoss bool
}

// maxTimeoutDoublingCount bounds getDialTimeout.
const maxTimeoutDoublingCount = 4

// getDialTimeout bounds a dial that has connected. It doubles with each failure, unless the host is a group peer: thousands of
// hosts may wait in the accept queue of a seed, which would otherwise find only connections that they have abandoned.
func (t *Transport) getDialTimeout(id wire.HostID) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	timeout := t.config.getHandshakeTimeout()
	if p := t.peers[id]; p != nil && !p.isGroupPeer {
		timeout <<= min(p.dials.failureCount, maxTimeoutDoublingCount)
	}
	return timeout
}

// dialWithProbes returns the first connection to complete its handshake. The first attempt has a long timeout, for a
// slow link or a busy machine. But if the network was cut, that attempt sits in TCP's retransmission backoff, so a
// series of short attempts, the probes, runs beside it. Only a group peer gets those: any other host that answers
// slowly may be a catalog member for which a thousand hosts wait.
func (d *addressDialer) dialWithProbes(ctx context.Context) dialResult {
	t := d.transport
	ctx, cancel := context.WithTimeout(ctx, t.getDialTimeout(d.peer))
	defer cancel()
	connectCtx, cancelConnect := context.WithTimeout(ctx, t.config.getHandshakeTimeout())
	defer cancelConnect()
	// Nothing waits for the slower attempt, since Config.Dial may ignore ctx.
	first := make(chan dialResult, 1)
	var hasResult atomic.Bool
	submitResult := func(result dialResult) {
		if !hasResult.Swap(true) {
			first <- result
		} else {
			result.connection.discardConnection()
		}
	}
	t.goroutines.Go(func() {
		for waitForTimer(ctx, min(t.config.Timeout/2, t.getConnectTimeout(d.peer))) {
			if t.isGroupPeer(d.peer) {
				submitResult(d.runProbes(ctx))
				return
			}
		}
	})
	t.goroutines.Go(func() { submitResult(d.dialOnce(ctx, connectCtx)) })
	return <-first
}

// runProbes dials repeatedly until an attempt ends other than by its own timeout or a redial request. Such a request
// ends only the wait for a connection: every inbound connection makes one, so peers that reconnect at the same time
// would keep ending each other's handshakes.
func (d *addressDialer) runProbes(ctx context.Context) dialResult {
	t := d.transport
	for {
		probeCtx, cancel := context.WithTimeout(ctx, t.config.getProbeTimeout())
		connectCtx, cancelConnect := context.WithTimeout(probeCtx, t.getConnectTimeout(d.peer))
		var requestWait sync.WaitGroup
		requestWait.Go(func() {
			defer cancelConnect()
			select {
			case <-d.redial:
			case <-connectCtx.Done():
			}
		})
		result := d.dialOnce(probeCtx, connectCtx)
		cancel()
		requestWait.Wait()
		isInterrupted := errors.Is(result.err, context.DeadlineExceeded) || errors.Is(result.err, context.Canceled)
		if !isInterrupted || ctx.Err() != nil {
			return result
		}
		time.Sleep(minRedialDelay) // Config.Dial may return a context error without waiting
	}
}

// dialOnce connects until connectCtx is done, and runs the handshake until ctx is done.
func (d *addressDialer) dialOnce(ctx, connectCtx context.Context) dialResult {
	t := d.transport
	conn, err := guard.CallForValue(func() (net.Conn, error) { return d.openConnection(connectCtx) })
	if err != nil {
		cause := connectCtx.Err()
		// A dialer that copies the deadline to its socket can time out an instant before the context does.
		if cause == nil && errors.Is(err, os.ErrDeadlineExceeded) {
			cause = context.DeadlineExceeded
		}
		if cause != nil && dial.IsLookupError(err) {
			cause = fmt.Errorf("%w: %w", err, cause)
		}
		return dialResult{err: fmt.Errorf("dial %s: %w", d.address, cmp.Or(cause, err))}
	}
	connection := &connection{
		socket: newSocket(conn), sequence: t.lastSequence.Add(1), isDialed: true,
		address: d.address, relay: d.relay,
	}
	connection.ctx, connection.cancel = t.connections.registerConnection(t.ctx, d.peer)
	stopAbort := context.AfterFunc(ctx, connection.socket.abort)
	if err = ctx.Err(); err == nil {
		startedAt := time.Now()
		err = d.sendHello(ctx, connection)
		connection.handshakeTime = time.Since(startedAt)
	}
	if !stopAbort() {
		err = ctx.Err()
	}
	if err != nil {
		connection.discardConnection()
		return dialResult{err: fmt.Errorf("handshake with %s: %w", d.address, err)}
	}
	return dialResult{connection: connection}
}

// startTLS runs the TLS handshake. Its error wraps errWrongPeer if the certificate names another host or cluster.
func (d *addressDialer) startTLS(ctx context.Context, connection *connection) error {
	config := &d.transport.config
	tlsConfig := makeClientTLSConfig(config.TLS, config.getCluster(), d.peer)
	verifyConnection := tlsConfig.VerifyConnection
	tlsConfig.VerifyConnection = func(state tls.ConnectionState) error {
		err := verifyConnection(state)
		if err != nil && config.getCluster().CheckHostIdentity(state.PeerCertificates[0], uint64(d.peer)) != nil {
			return fmt.Errorf("%w: %w", errWrongPeer, err)
		}
		return err
	}
	client := tls.Client(connection.socket, tlsConfig)
	connection.stream = client
	return runTLSHandshake(ctx, client)
}

// sendHello runs the dialer's side of the handshake, and completes the fields of connection.
func (d *addressDialer) sendHello(ctx context.Context, connection *connection) error {
	config := &d.transport.config
	connection.stream = connection.socket
	if config.TLS != nil {
		if err := d.startTLS(ctx, connection); err != nil {
			return err
		}
	}
	request := hello{
		versions: config.GetVersions(), clusterID: config.ClusterID, from: config.HostID, to: d.peer, lane: d.lane,
		handshakeInfo: string(config.GetHandshakeInfo()), target: d.target, path: d.path, avoidsLoss: d.avoidsLoss,
	}
	if _, err := connection.stream.Write(request.encode()); err != nil {
		return err
	}
	response, err := readReply(connection.stream)
	if err := cmp.Or(ctx.Err(), err, response.checkFields(request.versions)); err != nil {
		return err
	}
	if err := config.CheckHandshakeInfo(d.peer, []byte(response.handshakeInfo)); err != nil {
		return wire.RefusalError{Text: wire.NewRefusal(err).Text} // its code would be about the acceptor
	}
	connection.version, connection.minSilenceTimeout = response.version, response.timeout
	return nil
}

func (t *Transport) isGroupPeer(id wire.HostID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.peers[id]
	return p != nil && p.isGroupPeer
}

// getConnectTimeout returns the time after which a probe that has not connected to host id is replaced. For a suspected
// peer it grows with the silence, so the end of a cut is noticed within an eighth of its duration.
func (t *Transport) getConnectTimeout(id wire.HostID) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if p := t.peers[id]; p != nil && p.isSuspected() {
		return min(max(time.Since(p.suspectedAt)/8, minKeepaliveWait), t.config.Timeout)
	}
	return t.config.Timeout
}
