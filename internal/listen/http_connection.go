package listen

import (
	"net"
	"net/http"
	"reflect"
)

// FindHTTPConn returns the connection of an HTTP/1 response, or nil if a wrapper without an Unwrap method hides it. The
// caller must not read, write or close it.
//
// net/http gives a handler its connection only through Hijack, which ends the request, or through the ConnContext of
// the application's http.Server. So this reads two unexported fields, which do not change while a handler runs. The
// tests of its callers fail if a release of Go renames them.
func FindHTTPConn(writer http.ResponseWriter) net.Conn {
	for range maxWrapperDepth {
		wrapper, isWrapper := writer.(interface{ Unwrap() http.ResponseWriter })
		if !isWrapper {
			break
		}
		writer = wrapper.Unwrap()
	}
	value := reflect.ValueOf(writer)
	for _, fieldName := range []string{"conn", "rwc"} {
		if value = reflect.Indirect(value); value.Kind() != reflect.Struct || value.Type().PkgPath() != "net/http" {
			return nil
		}
		value = value.FieldByName(fieldName)
	}
	if !value.CanAddr() || value.Type() != reflect.TypeFor[net.Conn]() {
		return nil
	}
	return *(*net.Conn)(value.Addr().UnsafePointer())
}

// IsHTTPClientDisconnected reports whether the kernel knows that the client of writer has closed its side of the
// connection. The context of the request shows that only after a concurrent read, which a handler can precede.
func IsHTTPClientDisconnected(writer http.ResponseWriter) bool {
	conn := FindHTTPConn(writer)
	if tlsConn, _ := FindTLS(conn); tlsConn != nil {
		conn = tlsConn.NetConn()
	}
	socket := GetSocket(conn)
	return socket != nil && isClosedByPeer(socket)
}
