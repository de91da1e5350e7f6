// Package transport carries frames between the hosts of a cluster, in order and at most once.
//
// Each peer and lane has one connection in each direction, which the sender dials on demand. The acceptor writes only
// its handshake reply and keepalives. One watchdog goroutine does all periodic work, so the hot path has no timer.
package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/guard"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const (
	ticksPerTimeout = 5
	idleTimeout     = 2 * time.Minute // after which a sender closes an unused connection
	bulkIdleTimeout = 5 * time.Second // the same on the bulk lane
	flushTimeout    = 250 * time.Millisecond
	exitTimeout     = 500 * time.Millisecond // for which Close waits for goroutines, beyond the flush
)

// Stats holds counters since New. The byte counts cover frames with their headers, and no handshake or TLS overhead.
type Stats struct {
	BytesSent, BytesReceived uint64
	// FramesDropped counts frames that were never written, or whose write failed.
	FramesDropped uint64
	// ConnectedPeers counts the peers to which this host has at least one established outbound connection.
	ConnectedPeers int
}

type route struct {
	peer wire.HostID
	lane wire.Lane
}

// Transport sends and receives frames.
type Transport struct {
	config      Config
	serverTLS   *tls.Config
	warnings    *warningLog
	connections connectionRegistry

	closing    chan struct{}   // closed when the flush begins
	ctx        context.Context // done when the flush has ended
	cancel     context.CancelFunc
	closeOnce  sync.Once
	senderWait sync.WaitGroup
	otherWait  sync.WaitGroup

	bytesSent, bytesReceived, framesDropped atomic.Uint64

	watchdog watchdog

	mutex     sync.Mutex // taken before any sender's mutex
	senders   map[route]*sender
	suspected suspicions
	tunnels   []Tunnel
	receivers map[*receiver]struct{}
	// latestReceivers holds, for each route, the newest receiver that has read a frame.
	latestReceivers map[route]*receiver

	// tunnelRequestCount counts the tunnels, including those whose target has not answered.
	tunnelRequestCount atomic.Int32
}

// New validates config and starts accepting connections. It dials nothing.
func New(config Config) (*Transport, error) {
	if err := config.checkFields(); err != nil {
		if config.Listener != nil {
			_ = config.Listener.Close()
		}
		return nil, fmt.Errorf("invalid transport configuration: %w", err)
	}
	config.setDefaults()
	t := &Transport{
		config: config, warnings: newWarningLog(config.Logger), closing: make(chan struct{}),
		senders: map[route]*sender{}, suspected: newSuspicions(), watchdog: watchdog{wake: make(chan struct{}, 1)},
		receivers: map[*receiver]struct{}{}, latestReceivers: map[route]*receiver{},
	}
	if config.Dial == nil {
		t.config.Dial = t.dialTCP
	}
	if config.TLS != nil {
		t.config.TLS = config.TLS.Clone()
		t.serverTLS = makeServerTLSConfig(t.config.TLS)
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.otherWait.Go(t.acceptConnections)
	t.otherWait.Go(t.runWatchdog)
	return t, nil
}

// Send queues a copy of frame, or drops it. It never blocks, and does no I/O or logging.
func (t *Transport) Send(peer wire.HostID, lane wire.Lane, frame []byte) {
	t.mutex.Lock()
	if t.isClosing() {
		t.mutex.Unlock()
		t.framesDropped.Add(1)
		return
	}
	key := route{peer, lane}
	s := t.senders[key]
	if s == nil {
		s = &sender{transport: t, route: key, wake: make(chan struct{}, 1), redial: make(chan struct{}, 1)}
		s.suspicion = make(chan struct{}, 1)
		t.senders[key] = s
		t.senderWait.Go(s.runConnections)
	}
	s.mutex.Lock() // before t.mutex is released, so that the sender cannot retire in between
	t.mutex.Unlock()
	needsWake := s.enqueueFrame(frame)
	s.mutex.Unlock()
	if needsWake {
		signal(s.wake)
	}
}

// Disconnect closes all connections from and to peer, including those whose greeting is being checked, so every later
// connection passes Config.CheckGreeting anew. It never blocks, and may be called from a callback.
func (t *Transport) Disconnect(peer wire.HostID) { t.connections.cancelConnections(peer) }

// Redial makes the disconnected senders to peer dial at once, and closes the outbound connections whose address is no
// longer a candidate. It calls Config.GetAddresses. It never blocks, and may be called from any other callback.
func (t *Transport) Redial(peer wire.HostID) {
	for lane := range wire.LaneCount {
		t.mutex.Lock()
		s := t.senders[route{peer, lane}]
		t.mutex.Unlock()
		if s != nil {
			signal(s.redial)
			s.closeOutdatedConnection()
		}
	}
}

// Stats returns the current counters.
func (t *Transport) Stats() Stats {
	connected := map[wire.HostID]bool{}
	t.mutex.Lock()
	for key, s := range t.senders {
		if s.connection.Load() != nil {
			connected[key.peer] = true
		}
	}
	t.mutex.Unlock()
	return Stats{
		BytesSent: t.bytesSent.Load(), BytesReceived: t.bytesReceived.Load(),
		FramesDropped: t.framesDropped.Load(), ConnectedPeers: len(connected),
	}
}

// Close closes the listener, flushes queued frames for at most 250 ms or one Timeout, closes every connection, and
// waits for every goroutine. It returns within one second: it abandons a goroutine that is blocked in the listener,
// Dial, a connection, a callback or the logger, which exits when that call returns. It may be called repeatedly.
func (t *Transport) Close() { t.closeOnce.Do(t.stopGoroutines) }

func (t *Transport) stopGoroutines() {
	t.mutex.Lock()
	close(t.closing)
	for _, s := range t.senders {
		signal(s.wake)
	}
	t.mutex.Unlock()
	flushTime := min(flushTimeout, t.config.Timeout)
	defer time.AfterFunc(flushTime, t.cancel).Stop()
	done := make(chan struct{})
	go func() {
		defer close(done)
		_ = guard.Call(t.config.Listener.Close)
		t.senderWait.Wait()
		t.cancel()
		t.otherWait.Wait()
	}()
	select {
	case <-done:
	case <-time.After(flushTime + exitTimeout):
		t.cancel()
		t.warnings.logWarning("closed the transport with a call still blocked in Listener, Dial or a connection", 0)
	}
	t.warnings.closeLog()
}

func (t *Transport) isClosing() bool {
	select {
	case <-t.closing:
		return true
	default:
		return false
	}
}
