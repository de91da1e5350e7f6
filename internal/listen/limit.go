package listen

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"math"
	"net"
	"runtime/debug"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lorimer-scheduling/termraft/internal/guard"
	"github.com/lorimer-scheduling/termraft/internal/request"
)

// The kernel assigns the lowest free descriptor. So the number of an accepted connection counts every descriptor of the
// process, whoever has opened it, and listeners that admit only low numbers keep the others free without shared state.
// See journal/many-clients.md.
const (
	// The reserve is a reserveDivisor-th of the process's limit, and at least minReserve, but at most half.
	reserveDivisor, minReserve = 8, 512
	// reserveShareCount divides the reserve into the shares that each Tier adds. Refusals use half a share.
	reserveShareCount = 16
	maxRefusalCount   = 256
	// The handshakes on the peer port use peerHandshakeShareCount shares, so that they cannot take the log's descriptors.
	// maxPeerHandshakeCount bounds their goroutines where the descriptor limit is high.
	peerHandshakeShareCount, maxPeerHandshakeCount = 4, 1024
	// refusalTimeout bounds the time for which a refused client holds a descriptor.
	refusalTimeout  = 2 * time.Second
	warningInterval = 10 * time.Second
)

// Tier orders the listeners of a process. A higher one still admits connections when the lower ones are full.
type Tier int

// The tiers.
const (
	// TierPipelined is for the workers, which can be arbitrarily many. Its caller passes them through a HandshakeQueue.
	TierPipelined Tier = iota
	// TierHTTP lets an operator reach a host that refuses workers.
	TierHTTP
	// TierProbe keeps a supervisor from restarting a host that refuses other clients.
	TierProbe
)

func getReserve(limit int) int { return min(max(limit/reserveDivisor, minReserve), limit/2) }

// GetPeerHandshakeLimit returns the number of connections to a peer port that may be unidentified at a time. Their
// descriptors are part of the reserve, so that peers can connect while clients hold all the others.
func GetPeerHandshakeLimit() int {
	count := peerHandshakeShareCount * getReserve(getDescriptorLimit()) / reserveShareCount
	return min(max(count, 1), maxPeerHandshakeCount)
}

// checkDescriptor returns an error that matches termraft.ErrOverloaded if a client of the tier must not hold descriptor.
func (t Tier) checkDescriptor(descriptor int) error {
	limit := getDescriptorLimit()
	reserve := getReserve(limit)
	if clientLimit := limit - reserve + int(t)*reserve/reserveShareCount; descriptor >= clientLimit {
		return fmt.Errorf("%w: too many connections: the host's process uses %d of its %d file descriptors "+
			"(RLIMIT_NOFILE), and keeps the others for its log and its peers", request.ErrOverloaded, clientLimit, limit)
	}
	return nil
}

// GetSocket returns the TCP or Unix socket of conn, which may be a *tls.Conn, or nil if it has none.
func GetSocket(conn net.Conn) syscall.RawConn {
	if tlsConn, isTLS := conn.(*tls.Conn); isTLS {
		conn = tlsConn.NetConn()
	}
	var socket syscall.RawConn
	// Another type may embed one of these and buffer what it reads.
	switch conn := conn.(type) {
	case *net.TCPConn:
		socket, _ = conn.SyscallConn()
	case *net.UnixConn:
		socket, _ = conn.SyscallConn()
	}
	return socket
}

// getDescriptor returns the descriptor of conn. If a wrapper hides that, it returns the lowest free one.
func getDescriptor(conn net.Conn) int {
	socket := GetSocket(conn)
	if socket == nil {
		return findFreeDescriptor()
	}
	descriptor := math.MaxInt
	_ = socket.Control(func(number uintptr) { descriptor = int(number) })
	return descriptor
}

// limitedListener refuses the connections whose descriptors belong to the reserve.
type limitedListener struct {
	net.Listener
	tier         Tier
	logger       *slog.Logger
	writeRefusal func(conn net.Conn, reason error)
	refusalSlots *semaphore.Weighted
	closed       context.Context
	markClosed   context.CancelFunc

	pacer handshakePacer

	mutex    sync.Mutex
	warnedAt time.Time
}

// Limit returns a listener whose Accept skips the connections that would take a reserved descriptor. It calls
// writeRefusal for each of those, on another goroutine, and then closes it. The connections are not wrapped.
func Limit(
	listener net.Listener, tier Tier, logger *slog.Logger, writeRefusal func(conn net.Conn, reason error),
) net.Listener {
	slotCount := min(getReserve(getDescriptorLimit())/reserveShareCount/2+1, maxRefusalCount)
	limited := &limitedListener{
		Listener: listener, tier: tier, logger: guard.WrapLogger(logger), writeRefusal: writeRefusal,
		refusalSlots: semaphore.NewWeighted(int64(slotCount)),
	}
	limited.closed, limited.markClosed = context.WithCancel(context.Background())
	return limited
}

// Accept implements net.Listener. While all refusal slots are in use, clients wait in the kernel's backlog, where they
// take no descriptor.
func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		reason := l.tier.checkDescriptor(getDescriptor(conn))
		if (l.tier != TierPipelined || reason != nil) && !l.pacer.waitForTurn(conn) {
			CloseSocket(conn)
			continue
		}
		if reason == nil {
			return conn, nil
		}
		l.logRefusal(reason)
		if l.refusalSlots.Acquire(l.closed, 1) != nil {
			_ = conn.Close()
			return nil, net.ErrClosed
		}
		go l.refuseConnection(conn, reason)
	}
}

func (l *limitedListener) refuseConnection(conn net.Conn, reason error) {
	defer l.refusalSlots.Release(1)
	defer CloseSocket(conn)
	defer context.AfterFunc(l.closed, func() { CloseSocket(conn) })()
	// The refusal completes the TLS handshake, which calls the application's hooks.
	defer func() {
		if value := recover(); value != nil {
			l.logger.Error("a refused client caused a panic", "panic", value, "stack", string(debug.Stack()))
		}
	}()
	if conn.SetDeadline(time.Now().Add(refusalTimeout)) == nil {
		l.writeRefusal(conn, reason)
	}
}

// CloseSocket closes conn without blocking. The Close of a *tls.Conn first writes an alert, for up to 5 s.
func CloseSocket(conn net.Conn) {
	if tlsConn, _ := FindTLS(conn); tlsConn != nil {
		_ = tlsConn.NetConn().Close()
	}
	// A wrapper around the TLS layer may count its connections.
	if _, isTLS := conn.(*tls.Conn); !isTLS {
		_ = conn.Close()
	}
}

func (l *limitedListener) logRefusal(reason error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.warnedAt) >= warningInterval {
		l.warnedAt = time.Now()
		l.logger.Warn("refusing clients", "address", l.Addr(), "error", reason)
	}
}

// Close implements net.Listener.
func (l *limitedListener) Close() error {
	l.markClosed()
	return l.Listener.Close()
}
