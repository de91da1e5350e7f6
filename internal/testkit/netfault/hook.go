package netfault

import (
	"net"
	"sync/atomic"
)

// WriteFunc replaces the Write method of conn.
type WriteFunc func(conn net.Conn, data []byte) (int, error)

type hookedConn struct {
	net.Conn
	write WriteFunc
}

func (c *hookedConn) Write(data []byte) (int, error) { return c.write(c.Conn, data) }

// HookWrites returns conn with its Write method replaced by write.
func HookWrites(conn net.Conn, write WriteFunc) net.Conn {
	return &hookedConn{Conn: conn, write: write}
}

// DropWrites returns a connection that silently discards the first write for which isLost holds, and all later ones.
func DropWrites(conn net.Conn, isLost func(data []byte) bool) net.Conn {
	var isDropping atomic.Bool
	return HookWrites(conn, func(conn net.Conn, data []byte) (int, error) {
		if isDropping.Load() || isLost(data) {
			isDropping.Store(true)
			return len(data), nil
		}
		return conn.Write(data)
	})
}

type hookedListener struct {
	net.Listener
	wrap func(net.Conn) net.Conn
}

func (l hookedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.wrap(conn), nil
}

// HookAccepts returns a listener that applies wrap to each connection that listener accepts.
func HookAccepts(listener net.Listener, wrap func(net.Conn) net.Conn) net.Listener {
	return hookedListener{listener, wrap}
}
