package listen

import (
	"net"

	"golang.org/x/sys/unix"
)

const maxUnsentBytes = 64 << 10

// LimitUnsentBytes makes a write to conn proceed whenever its peer has read, so that a write timeout sees a slow reader's progress.
// Linux otherwise wakes a writer only when a third of the socket's buffer of up to 4 MiB is free. The bytes in flight have no new limit.
func LimitUnsentBytes(conn net.Conn) {
	for range maxWrapperDepth {
		if wrapped, isWrapped := conn.(wrappedTLSConn); isWrapped {
			conn = wrapped.Conn
		} else if wrapper, isWrapper := conn.(interface{ NetConn() net.Conn }); isWrapper {
			conn = wrapper.NetConn()
		}
	}
	if socket := GetSocket(conn); socket != nil {
		// It fails for a closed socket, and for one that is not TCP.
		_ = socket.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
		})
	}
}
