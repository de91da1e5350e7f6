package remote

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"runtime"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/timing"
	"github.com/lorimer-scheduling/termraft/internal/transport/trust"
)

const (
	// A host sends a notice every queueNoticeInterval to a client whose handshake waits in its queue. The client dials no other
	// host for queueNoticeTimeout after each.
	queueNoticeInterval, queueNoticeTimeout = 2 * timing.ET, 3 * timing.ET
	// congestionTime is the least time after a notice for which the client does not follow a leader to another host.
	congestionTime = 10 * timing.ET
	// tlsAlertRecord is the first byte of a notice.
	tlsAlertRecord = 21
)

// A process with many clients begins only as many TLS handshakes as it can finish before the hosts' timeouts. One that takes
// longer than maxDialSlotTime waits for the network, and no longer counts.
const dialSlotsPerCore, maxDialSlotTime = 32, 50 * time.Millisecond

var dialSlots = make(chan struct{}, dialSlotsPerCore*runtime.GOMAXPROCS(0))

// acquireDialSlot returns an idempotent function that releases the slot.
func (c *Client) acquireDialSlot(ctx context.Context, connection *clientConnection) (release func(), err error) {
	defer connection.needsSlot.Store(false)
	if c.config.TLS == nil {
		return func() {}, nil
	}
	select {
	case dialSlots <- struct{}{}:
	default:
		select {
		case dialSlots <- struct{}{}:
			c.recordQueueNotice(connection, 0)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	timer := time.AfterFunc(maxDialSlotTime, func() { <-dialSlots })
	return func() {
		if timer.Stop() {
			<-dialSlots
		}
	}, nil
}

// noticeReader sees the notices of listen.HandshakeQueue, which package tls drops.
type noticeReader struct {
	net.Conn
	// onNotice is nil once the handshake has begun.
	onNotice func()
}

func (r *noticeReader) Read(buffer []byte) (int, error) {
	count, err := r.Conn.Read(buffer)
	if count > 0 && r.onNotice != nil {
		if buffer[0] == tlsAlertRecord {
			r.onNotice()
		} else {
			r.onNotice = nil
		}
	}
	return count, err
}

// recordQueueNotice notes that connection has had to wait, and may do so for timeout more.
func (c *Client) recordQueueNotice(connection *clientConnection, timeout timing.Multiple) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, congestion := time.Now(), congestionTime.ToDuration(c.config.ElectionTimeout)
	connection.queuedUntil = now.Add(timeout.ToDuration(c.config.ElectionTimeout))
	if timeout == 0 {
		c.resumeChecks(now)
	}
	c.congestedUntil = now.Add(congestion + rand.N(2*congestion))
}

// isQueued reports whether the connection waits for a dial slot, or in the queue of a host that is known to be running.
func (n *clientConnection) isQueued(now time.Time) bool {
	return !n.isEstablished && (now.Before(n.queuedUntil) || n.needsSlot.Load())
}

func wrapTLS(conn net.Conn, config *tls.Config, address string, onNotice func()) (net.Conn, error) {
	if config == nil {
		return conn, nil
	}
	var err error
	config = config.Clone()
	// crypto/tls has no hook through which certs.LoadTLSConfig could supply the current CA bundle.
	config.RootCAs = trust.RefreshPool(config.RootCAs)
	if config.ServerName == "" {
		config.ServerName, _, err = net.SplitHostPort(address)
	}
	return tls.Client(&noticeReader{Conn: conn, onNotice: onNotice}, config), err
}
