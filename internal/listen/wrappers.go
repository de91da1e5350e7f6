package listen

import (
	"context"
	"crypto/tls"
	"net"
)

// maxWrapperDepth ends the search in a connection that wraps itself.
const maxWrapperDepth = 16

// TLSConn is a *tls.Conn, or a wrapper that has its methods.
type TLSConn interface {
	HandshakeContext(ctx context.Context) error
	ConnectionState() tls.ConnectionState
	NetConn() net.Conn
}

// FindTLS returns the TLS layer of conn, or nil. It unwraps connections through the method NetConn, which is the
// convention of package tls. isKnown is false if it has reached neither TLS nor a socket, so that conn may hide a client
// certificate.
func FindTLS(conn net.Conn) (tlsConn TLSConn, isKnown bool) {
	for range maxWrapperDepth {
		switch layer := conn.(type) {
		case TLSConn:
			return layer, true
		case *net.TCPConn, *net.UnixConn:
			return nil, true
		case interface{ NetConn() net.Conn }:
			conn = layer.NetConn()
		default:
			return nil, false
		}
	}
	return nil, false
}
