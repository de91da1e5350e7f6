package access_test

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"

	"github.com/lorimer-scheduling/termraft/access"
	"github.com/lorimer-scheduling/termraft/certs"
)

// remoteAddress is a documentation address. It only labels in-memory requests and pipes.
const remoteAddress = "192.0.2.1:5000"

func TestProtect(t *testing.T) {
	const loopback = "127.0.0.1:5000"
	verified := &tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{{}}}}
	unverified := &tls.ConnectionState{PeerCertificates: []*x509.Certificate{{}}}
	for _, test := range []struct {
		name, remote, host, header, value string
		tls                               *tls.ConnectionState
		isAllowed                         bool
	}{
		{name: "loopback", remote: loopback, host: "127.0.0.1:80", isAllowed: true},
		{name: "localhost", remote: loopback, host: "LOCALHOST", isAllowed: true},
		{name: "IPv6 loopback", remote: "[::1]:5000", host: "[::1]:80", isAllowed: true},
		{
			name: "same origin", remote: loopback, host: "localhost:80",
			header: "Origin", value: "http://localhost:80", isAllowed: true,
		},
		{name: "verified certificate", remote: remoteAddress, host: "host.example", tls: verified, isAllowed: true},
		{name: "remote", remote: remoteAddress, host: "localhost"},
		{name: "unverified certificate", remote: remoteAddress, host: "localhost", tls: unverified},
		{name: "DNS rebinding", remote: loopback, host: "site.example:80"},
		{name: "loopback prefix in name", remote: loopback, host: "127.0.0.1.site.example"},
		{name: "empty host", remote: loopback},
		{name: "proxied", remote: loopback, host: "localhost", header: "X-Forwarded-For", value: "192.0.2.1"},
		{name: "other origin", remote: loopback, host: "localhost:80", header: "Origin", value: "http://localhost:81"},
		{name: "cross-site", remote: loopback, host: "localhost", header: "Sec-Fetch-Site", value: "cross-site"},
		{name: "cross-site, TLS", remote: remoteAddress, tls: verified, header: "Sec-Fetch-Site", value: "cross-site"},
	} {
		t.Run(test.name, func(t *testing.T) {
			request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil)
			request.RemoteAddr, request.Host, request.TLS = test.remote, test.host, test.tls
			if test.header != "" {
				request.Header.Set(test.header, test.value)
			}
			recorder, wasCalled := httptest.NewRecorder(), false
			access.Protect(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { wasCalled = true })).
				ServeHTTP(recorder, request)
			if wasCalled != test.isAllowed || (recorder.Code == http.StatusForbidden) == test.isAllowed {
				t.Fatalf("handler called = %v, status %d %q; expected allowed = %v",
					wasCalled, recorder.Code, recorder.Body, test.isAllowed)
			}
		})
	}
}

type addressedConn struct {
	net.Conn
	remote string
}

func (c addressedConn) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.MustParseAddrPort(c.remote))
}

func newTLSConfig(t *testing.T) *tls.Config {
	authority, err := certs.NewAuthority("test", 0)
	if err != nil {
		t.Fatal(err)
	}
	keyPair, err := authority.IssueHost(1, certs.Options{})
	if err != nil {
		t.Fatal(err)
	}
	config, err := authority.NewTLSConfig(keyPair)
	if err != nil {
		t.Fatal(err)
	}
	config.ServerName = "localhost"
	return config
}

func TestCheckConnection(t *testing.T) {
	for _, test := range []struct {
		name, remote      string
		usesTLS           bool
		clientAuth        tls.ClientAuthType
		expectedForbidden bool
	}{
		{"loopback", "127.0.0.1:5000", false, 0, false},
		{"remote plaintext", remoteAddress, false, 0, true},
		{"remote verified certificate", remoteAddress, true, tls.RequireAndVerifyClientCert, false},
		{"remote unverified certificate", remoteAddress, true, tls.RequireAnyClientCert, true},
		{"remote without certificate", remoteAddress, true, tls.NoClientCert, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			clientEnd, serverEnd := net.Pipe()
			defer func() { _ = clientEnd.Close() }()
			var conn net.Conn = addressedConn{serverEnd, test.remote}
			if test.usesTLS {
				config := newTLSConfig(t)
				config.ClientAuth = test.clientAuth
				go func() { _, _ = tls.Client(clientEnd, config).Read(make([]byte, 1)) }()
				conn = tls.Server(conn, config)
			}
			if err := access.CheckConnection(
				t.Context(),
				conn,
			); errors.Is(
				err,
				access.ErrForbidden,
			) != test.expectedForbidden {
				t.Fatalf("error is %v, expected forbidden = %v", err, test.expectedForbidden)
			}
		})
	}
}
