// Package transport carries frames between the hosts of a cluster, in order and at most once. A frame survives the
// replacement of its connection (retransmission.go).
//
// Each peer and lane has one connection for both directions, which either host dials. Hosts that share a group keep
// theirs; any other closes soon after its last frame. One loop makes all dials to a peer (dial_loop.go), and one ticker
// goroutine does all periodic work, so the hot path has no timer.
package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/dial"
	"github.com/lorimer-scheduling/termraft/internal/guard"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const (
	ticksPerTimeout = 5
	flushTimeout    = 250 * time.Millisecond
	exitTimeout     = 500 * time.Millisecond // for which Close waits for goroutines, beyond the flush
)

// Stats holds counters since New. The byte counts cover frames with their headers, and no handshake or TLS overhead.
type Stats struct {
	BytesSent, BytesReceived uint64
	// FramesDropped counts frames that were never written, or were unacknowledged when their retransmission was abandoned.
	FramesDropped uint64
	// FramesRetransmitted counts the frames that were repeated on a new connection.
	FramesRetransmitted uint64
	// UnacknowledgedBytes is the current size of the frames that are kept for that.
	UnacknowledgedBytes int
	// LossyLinks is the current number of peers whose direct link has stalled repeatedly.
	LossyLinks int
	// ConnectedPeers counts the peers to which this host has at least one connection on which it can send.
	ConnectedPeers int
}

// Transport sends and receives frames.
type Transport struct {
	config      Config
	dialer      *dial.Dialer // nil with a custom Config.Dial
	serverTLS   *tls.Config
	warnings    *warningLog
	connections connectionRegistry
	boot        uint64 // see startSignal

	closing    chan struct{}   // closed when the flush begins
	ctx        context.Context // done when the flush has ended
	cancel     context.CancelFunc
	closeOnce  sync.Once
	goroutines sync.WaitGroup

	bytesSent, bytesReceived, framesDropped, framesRetransmitted atomic.Uint64
	lastSequence                                                 atomic.Uint64 // see connection.sequence
	// openRoundCount counts the rounds that any fragmentWindow has spent above its minimum.
	openRoundCount atomic.Uint64

	ticker ticker

	mutex          sync.Mutex
	peers          map[wire.HostID]*peer
	tunnels        []Tunnel
	lastGeneration uint64
	// flushingCount counts the dial loops and the senders, for which Close waits.
	flushingCount int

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
		boot: rand.Uint64() | 1, peers: map[wire.HostID]*peer{}, ticker: ticker{wake: make(chan struct{}, 1)},
	}
	if config.Dial == nil {
		t.dialer = &dial.Dialer{ReportSlowLookup: func(host string) {
			t.warnings.logWarning("DNS lookup is slow; querying all name servers", 0, "name", host)
		}}
		t.config.Dial = func(ctx context.Context, _ wire.HostID, address string) (net.Conn, error) {
			return t.dialer.Dial(ctx, address)
		}
	}
	if config.TLS != nil {
		t.config.TLS = config.TLS.Clone()
		t.serverTLS = makeServerTLSConfig(t.config.TLS)
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.goroutines.Go(t.acceptConnections)
	t.goroutines.Go(t.runTicker)
	return t, nil
}

// Send queues a copy of frame, or drops it. It never blocks, and does no I/O.
func (t *Transport) Send(peer wire.HostID, lane wire.Lane, frame []byte) {
	t.SendWithAttachment(peer, lane, frame, Attachment{})
}

// SendWithAttachment is Send for a frame with a large part that is not copied. It travels in fragments, at the rate of
// the link.
func (t *Transport) SendWithAttachment(peer wire.HostID, lane wire.Lane, frame []byte, attachment Attachment) {
	if size := len(frame) + len(attachment.Data); size > t.config.MaxFrameBytes {
		t.framesDropped.Add(1)
		t.warnings.logWarning("dropped an oversize frame", peer, "bytes", size, "limit", t.config.MaxFrameBytes)
		return
	}
	t.mutex.Lock()
	if t.isClosing() {
		t.mutex.Unlock()
		t.framesDropped.Add(1)
		return
	}
	p := t.getPeer(peer)
	l := &p.lanes[lane]
	l.queueMutex.Lock() // before t.mutex is released, so that whoever takes that next sees the frame
	sender, isFirst := l.sender, l.queue.frameCount == 0
	if sender == nil && isFirst {
		p.startDials()
	}
	t.mutex.Unlock()
	isQueued := l.queue.addFrame(frame, attachment, t.config.MaxQueueBytes)
	l.queueMutex.Unlock()
	if !isQueued {
		t.framesDropped.Add(1)
	} else if sender != nil && isFirst {
		signal(sender.wake)
	}
}

// Disconnect closes all connections from and to peer, including those whose handshake info is being checked, so every later
// connection passes Config.CheckHandshakeInfo anew. It never blocks, and may be called from a callback.
func (t *Transport) Disconnect(peer wire.HostID) { t.connections.cancelConnections(peer) }

// Redial ends the backoff of the dials to peer, and closes the dialed connections whose address is no longer a
// candidate. It calls Config.GetAddresses. It never blocks, and may be called from any other callback.
func (t *Transport) Redial(peer wire.HostID) {
	var senders []*connection
	t.mutex.Lock()
	if p := t.peers[peer]; p != nil {
		senders = slices.Collect(p.listSenders)
		p.endBackoff()
		signal(p.dials.redial)
		signal(p.dials.wake)
	}
	t.mutex.Unlock()
	t.closeOutdatedConnections(peer, senders)
}

// Stats returns the current counters.
func (t *Transport) Stats() Stats {
	stats := Stats{
		BytesSent: t.bytesSent.Load(), BytesReceived: t.bytesReceived.Load(), FramesDropped: t.framesDropped.Load(),
		FramesRetransmitted: t.framesRetransmitted.Load(),
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, p := range t.peers {
		for index := range p.lanes {
			stats.UnacknowledgedBytes += p.lanes[index].sent.releaseMemory()
		}
		if p.isLinkLossy() {
			stats.LossyLinks++
		}
		for range p.listSenders {
			stats.ConnectedPeers++
			break
		}
	}
	return stats
}

// Close closes the listener, flushes queued frames for at most 250 ms or one Timeout, closes every connection, and
// waits for every goroutine. It returns within one second: it abandons a goroutine that is blocked in the listener,
// Dial, a connection, a callback or the logger, which exits when that call returns. It may be called repeatedly.
func (t *Transport) Close() { t.closeOnce.Do(t.stopGoroutines) }

func (t *Transport) stopGoroutines() {
	t.mutex.Lock()
	close(t.closing)
	t.flushingCount++ // until the listener is closed, or a peer that dials after the flush would not be refused
	for _, p := range t.peers {
		for sender := range p.listSenders {
			sender.endGracefully()
		}
		p.updateDials()
	}
	t.mutex.Unlock()
	flushTime := min(flushTimeout, t.config.Timeout)
	defer time.AfterFunc(flushTime, t.cancel).Stop()
	done := make(chan struct{})
	go func() {
		defer close(done)
		_ = guard.Call(t.config.Listener.Close)
		t.mutex.Lock()
		t.finishFlushing()
		t.mutex.Unlock()
		t.goroutines.Wait()
	}()
	select {
	case <-done:
	case <-time.After(flushTime + exitTimeout):
		t.cancel()
		t.warnings.logWarning("closed the transport with a call still blocked in Listener, Dial or a connection", 0)
	}
	if t.dialer != nil {
		t.dialer.Close()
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

// finishFlushing undoes one increment of t.flushingCount. The caller holds t.mutex.
func (t *Transport) finishFlushing() {
	if t.flushingCount--; t.flushingCount == 0 && t.isClosing() {
		t.cancel()
	}
}

// runUnlocked calls run without t.mutex, which the caller holds.
func (t *Transport) runUnlocked(run func()) {
	t.mutex.Unlock()
	defer t.mutex.Lock()
	run()
}
