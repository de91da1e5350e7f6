package listen

import (
	"net"
	"runtime"
	"time"
)

const (
	// handshakeCoreTime is the time of one core that each TLS handshake is given. It needs a quarter to a half of that.
	// Thousands that ran at once would keep the event loop from its core for longer than an election timeout.
	handshakeCoreTime = 2 * time.Millisecond
	maxHandshakeBurst = 8
)

// waitForHandshakeTurn limits the rate of TLS connections. The others wait in the kernel's backlog. It returns false for
// a client that has given up there: if those were served, a backlog longer than the clients' timeout would never end.
func (l *limitedListener) waitForHandshakeTurn(conn net.Conn) bool {
	if tlsConn, _ := FindTLS(conn); tlsConn == nil {
		return true
	}
	if socket := GetSocket(conn); socket != nil && isClosedByPeer(socket) {
		return false
	}
	interval := handshakeCoreTime / time.Duration(runtime.GOMAXPROCS(0))
	l.mutex.Lock()
	delay := max(time.Until(l.lastHandshakeAt), -maxHandshakeBurst*interval) + interval
	l.lastHandshakeAt = time.Now().Add(delay)
	l.mutex.Unlock()
	time.Sleep(delay)
	return true
}
