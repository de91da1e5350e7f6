package listen

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"time"
)

// maxRefusedRequestBytes bounds what is read from a refused client.
const maxRefusedRequestBytes = 16 << 20

// httpHandshakeTimeout bounds the handshake of a wrappedTLSConn, to which the timeouts of the http.Server do not apply.
const httpHandshakeTimeout = 10 * time.Second

// LimitHTTP is [Limit] for an HTTP/1 server. A refused client gets the status 429, in the scheduler's error format.
func LimitHTTP(listener net.Listener, tier Tier, logger *slog.Logger) net.Listener {
	return httpListener{Limit(listener, tier, logger, writeHTTPRefusal)}
}

// httpListener shows net/http the TLS layer of a wrapped connection. Its requests would otherwise seem to have no
// certificate.
type httpListener struct{ net.Listener }

// Accept implements net.Listener.
func (l httpListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if _, isTLS := conn.(*tls.Conn); !isTLS {
		if tlsConn, _ := FindTLS(conn); tlsConn != nil {
			return wrappedTLSConn{conn, tlsConn}, err
		}
	}
	return conn, err
}

type wrappedTLSConn struct {
	net.Conn
	tlsConn TLSConn
}

// ConnectionState completes the handshake first, because net/http calls it once, before its first read. That read
// fails if the handshake has.
func (c wrappedTLSConn) ConnectionState() tls.ConnectionState {
	ctx, cancel := context.WithTimeout(context.Background(), httpHandshakeTimeout)
	defer cancel()
	_ = c.tlsConn.HandshakeContext(ctx)
	return c.tlsConn.ConnectionState()
}

func writeHTTPRefusal(conn net.Conn, reason error) {
	// Closing with unread data would reset the connection, and could discard the response.
	request, err := http.ReadRequest(bufio.NewReader(io.LimitReader(conn, maxRefusedRequestBytes)))
	if err != nil {
		return
	}
	body, _ := json.Marshal(map[string]string{"error": "overloaded", "message": reason.Error()})
	_, _ = fmt.Fprintf(conn, "HTTP/1.1 429 Too Many Requests\r\nConnection: close\r\nRetry-After: 1\r\n"+
		"Content-Type: application/json\r\nContent-Length: %d\r\n\r\n%s\n", len(body)+1, body)
	_, _ = io.Copy(io.Discard, request.Body)
}

// CloseExcessConnections ends keep-alive while clients hold all the descriptors that they may. It is the part of
// [LimitHTTP] that a handler can do when the listener is the application's.
func CloseExcessConnections(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if TierHTTP.checkDescriptor(findFreeDescriptor()) != nil {
			writer.Header().Set("Connection", "close")
		}
		next.ServeHTTP(writer, request)
	})
}
