package remote

import (
	"log/slog"
	"net"

	"github.com/lorimer-scheduling/termraft/internal/listen"
)

// LimitHTTPListener keeps the clients of an HTTP/1 server from taking the file descriptors that the hosts of this
// process need for their logs and their peers. Beyond the limit, a client gets the status 429. For TLS, pass the result
// of tls.NewListener, or a wrapper of it whose connections have the method NetConn() net.Conn. [Server.Serve] limits its
// own listener.
func LimitHTTPListener(listener net.Listener) net.Listener {
	return listen.LimitHTTP(listener, listen.TierHTTP, slog.Default())
}
