package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"
)

// minProbeTimeout limits the rate at which probes fill the accept queue of a paused peer.
const minProbeTimeout = 250 * time.Millisecond

var errNoAddress = errors.New("the peer has no address")

type dialResult struct {
	connection *outbound
	err        error
}

// dialWithProbes returns the first connection to complete its handshake. The first attempt has a long timeout, for a
// slow link or a busy machine. But if the network was cut, that attempt sits in TCP's retransmission backoff, so a
// series of short attempts, the probes, runs beside it.
func (s *sender) dialWithProbes() (*outbound, error) {
	config := &s.transport.config
	select {
	case <-s.redial: // this dial satisfies the request
	default:
	}
	ctx, cancel := context.WithTimeout(s.transport.ctx, config.getHandshakeTimeout())
	results := make(chan dialResult, 2)
	var attemptWait sync.WaitGroup
	attemptWait.Go(func() {
		select {
		case <-time.After(config.Timeout / 2):
			results <- s.runProbes(ctx)
		case <-ctx.Done():
		}
	})
	attemptWait.Go(func() { results <- s.dialOnce(ctx, ctx) })
	first := <-results
	cancel()
	attemptWait.Wait()
	close(results)
	if second := <-results; second.connection != nil {
		second.connection.socket.abort()
	}
	return first.connection, first.err
}

// runProbes dials repeatedly until an attempt ends other than by its own timeout or a redial request. Such a request
// ends only the wait for a connection: every inbound connection makes one, so peers that reconnect at the same time
// would keep ending each other's handshakes.
func (s *sender) runProbes(ctx context.Context) dialResult {
	timeout := s.transport.config.Timeout
	for {
		probeCtx, cancel := context.WithTimeout(ctx, max(timeout, minProbeTimeout))
		connectCtx, cancelConnect := context.WithTimeout(probeCtx, timeout)
		var requestWait sync.WaitGroup
		requestWait.Go(func() {
			defer cancelConnect()
			select {
			case <-s.redial:
			case <-connectCtx.Done():
			}
		})
		result := s.dialOnce(probeCtx, connectCtx)
		cancel()
		requestWait.Wait()
		if result.err == nil {
			result.connection.isProbe = true
		}
		isInterrupted := errors.Is(result.err, context.DeadlineExceeded) || errors.Is(result.err, context.Canceled)
		if !isInterrupted || ctx.Err() != nil {
			return result
		}
		s.waitForDelay(minRedialDelay) // Config.Dial may return a context error without waiting
	}
}

// dialOnce connects until connectCtx is done, and runs the handshake until ctx is done.
func (s *sender) dialOnce(ctx, connectCtx context.Context) dialResult {
	address := s.transport.getAddress(s.peer)
	if address == "" {
		return dialResult{err: errNoAddress}
	}
	conn, err := s.transport.config.Dial(connectCtx, s.peer, address)
	if err != nil {
		// A dialer that copies the deadline to its socket can time out an instant before the context does.
		if errors.Is(err, os.ErrDeadlineExceeded) {
			err = context.DeadlineExceeded
		}
		return dialResult{err: fmt.Errorf("dial %s: %w", address, cmp.Or(connectCtx.Err(), err))}
	}
	connection := &outbound{socket: &socket{Conn: conn}, address: address}
	stopAbort := context.AfterFunc(ctx, connection.socket.abort)
	err = s.sendHello(ctx, connection)
	if !stopAbort() {
		err = ctx.Err()
	}
	if err != nil {
		connection.socket.abort()
		return dialResult{err: fmt.Errorf("handshake with %s: %w", address, err)}
	}
	return dialResult{connection: connection}
}

// sendHello runs the dialer's side of the handshake, and completes the fields of connection.
func (s *sender) sendHello(ctx context.Context, connection *outbound) error {
	config := &s.transport.config
	connection.stream = connection.socket
	if config.TLS != nil {
		client := tls.Client(connection.socket, makeClientTLSConfig(config.TLS, config.ClusterID, s.peer))
		if err := client.HandshakeContext(ctx); err != nil {
			return err
		}
		connection.stream = client
	}
	request := hello{
		version: protocolVersion, clusterID: config.ClusterID, from: config.HostID, to: s.peer, lane: s.lane,
	}
	if _, err := connection.stream.Write(request.encode()); err != nil {
		return err
	}
	response, err := readReply(connection.stream)
	if err != nil {
		return err
	}
	if response.refusal != "" {
		return fmt.Errorf("refused: %s", response.refusal)
	}
	connection.confirmedBytes.Store(connection.socket.writtenBytes.Load())
	connection.minSilenceTimeout = max(config.Timeout, response.timeout)
	connection.silenceTimeout = connection.minSilenceTimeout
	return nil
}
