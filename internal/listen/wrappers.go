package listen

import (
	"context"
	"crypto/tls"
	"net"
	"reflect"
)

// maxWrapperDepth ends the search in a connection that embeds itself.
const maxWrapperDepth = 16

// TLSConn is a *tls.Conn, or a wrapper that has its methods.
type TLSConn interface {
	HandshakeContext(ctx context.Context) error
	ConnectionState() tls.ConnectionState
	NetConn() net.Conn
}

// FindTLS returns the TLS layer of conn, or nil. It looks through the wrappers that embed their connection, as those of
// limiters and of metrics do. isKnown is false if it has reached neither TLS nor a type of package net, so that conn may hide
// a client certificate.
func FindTLS(conn net.Conn) (tlsConn TLSConn, isKnown bool) {
	for range maxWrapperDepth {
		if tlsConn, isTLS := conn.(TLSConn); isTLS {
			return tlsConn, true
		}
		layer := reflect.Indirect(reflect.ValueOf(conn))
		if layer.Kind() != reflect.Struct {
			break
		}
		if layer.Type().PkgPath() == "net" {
			return nil, true
		}
		conn = findEmbeddedConn(layer)
	}
	return nil, false
}

// findEmbeddedConn returns the connection that wrapper embeds, or nil. net.Conn has no convention for unwrapping.
func findEmbeddedConn(wrapper reflect.Value) net.Conn {
	for field, value := range wrapper.Fields() {
		if field.Anonymous && field.IsExported() {
			if conn, isConn := reflect.TypeAssert[net.Conn](value); isConn {
				return conn
			}
		}
	}
	return nil
}
