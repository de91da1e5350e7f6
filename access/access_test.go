package access_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"strings"
	"testing"

	"github.com/lorimer-scheduling/termraft/access"
	"github.com/lorimer-scheduling/termraft/certs"
)

// remoteAddress is a documentation address. It only labels in-memory requests and pipes.
const remoteAddress = "192.0.2.1:5000"

var workerPolicy = access.Policy{ClusterID: "test", Role: certs.RoleWorker}

func TestProtect(t *testing.T) {
	const loopback = "127.0.0.1:5000"
	verified := &tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{{
		URIs: []*url.URL{{Scheme: "termraft", Host: "worker", Path: "/test/worker-1"}},
	}}}}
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
			protect := access.Protect
			if test.tls == verified {
				protect = workerPolicy.Protect
			}
			protect(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { wasCalled = true })).ServeHTTP(recorder, request)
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

func (addressedConn) NetConn() net.Conn { return new(net.TCPConn) }

func newTLSConfig(t *testing.T, isHost bool) *tls.Config {
	authority, err := certs.NewAuthority("test", 0)
	if err != nil {
		t.Fatal(err)
	}
	keyPair, err := authority.IssueClientWithRoles("worker-1", 0, certs.RoleWorker)
	if isHost {
		keyPair, err = authority.IssueHost(1, certs.Options{})
	}
	if err != nil {
		t.Fatal(err)
	}
	config, err := authority.NewTLSConfig(keyPair)
	if err != nil {
		t.Fatal(err)
	}
	return config
}

func TestCheckConnection(t *testing.T) {
	checkWorker := workerPolicy.WrapConnectionCheck(access.CheckConnection)
	for _, test := range []struct {
		name, remote      string
		usesTLS           bool
		clientAuth        tls.ClientAuthType
		isHost            bool
		check             func(context.Context, net.Conn) error
		expectedForbidden bool
	}{
		{"loopback", "127.0.0.1:5000", false, 0, false, access.CheckConnection, false},
		{"loopback under a policy without a host", "127.0.0.1:5000", false, 0, false, checkWorker, true},
		{"remote plaintext, no policy", remoteAddress, false, 0, false, access.CheckConnection, true},
		{"remote plaintext", remoteAddress, false, 0, false, checkWorker, true},
		{"remote verified certificate", remoteAddress, true, tls.RequireAndVerifyClientCert, false, checkWorker, false},
		{"remote unverified certificate", remoteAddress, true, tls.RequireAnyClientCert, false, checkWorker, true},
		{"remote without certificate", remoteAddress, true, tls.NoClientCert, false, checkWorker, true},
		{"no policy", remoteAddress, true, tls.RequireAndVerifyClientCert, false, access.CheckConnection, true},
		{"host certificate, no Policy.Host", remoteAddress, true, tls.RequireAndVerifyClientCert, true, checkWorker, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			clientEnd, serverEnd := net.Pipe()
			defer func() { _ = clientEnd.Close() }()
			var conn net.Conn = addressedConn{serverEnd, test.remote}
			if test.usesTLS {
				config := newTLSConfig(t, test.isHost)
				config.InsecureSkipVerify = true // both ends share the certificate, and a client's has no server name
				config.ClientAuth = test.clientAuth
				go func() { _, _ = tls.Client(clientEnd, config).Read(make([]byte, 1)) }()
				conn = tls.Server(conn, config)
			}
			err := test.check(t.Context(), conn)
			if errors.Is(err, access.ErrForbidden) != test.expectedForbidden {
				t.Fatalf("error is %v, expected forbidden = %v", err, test.expectedForbidden)
			}
		})
	}
}

// An earlier release issued this certificate to a worker.
func TestCertificateWithoutARoleHasNoOperatorRights(t *testing.T) {
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil)
	request.TLS = &tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{{
		URIs: []*url.URL{{Scheme: "termraft", Host: "client", Path: "/test/worker-1"}},
	}}}}
	recorder := httptest.NewRecorder()
	access.Policy{ClusterID: "test", Role: certs.RoleOperator}.Protect(http.NotFoundHandler()).ServeHTTP(recorder, request)
	if recorder.Code != http.StatusForbidden {
		t.Fatalf("the status is %d, expected %d", recorder.Code, http.StatusForbidden)
	}
	if body := recorder.Body.String(); !strings.Contains(body, "termraft certs add-") {
		t.Errorf("the body is %q, expected the command that issues a certificate", body)
	}
}

// The proxy sets no forwarding header, which is the default of [httputil.ReverseProxy.Rewrite].
func TestRemoteCallerBehindALocalProxyIsRefused(t *testing.T) {
	server := httptest.NewServer(workerPolicy.Protect(http.NotFoundHandler()))
	defer server.Close()
	target := &url.URL{Scheme: "http", Host: server.Listener.Addr().String()}
	proxy := &httputil.ReverseProxy{
		Rewrite:   func(request *httputil.ProxyRequest) { request.SetURL(target) },
		Transport: server.Client().Transport,
	}
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil)
	request.RemoteAddr = remoteAddress
	recorder := httptest.NewRecorder()
	proxy.ServeHTTP(recorder, request)
	if recorder.Code != http.StatusForbidden {
		t.Fatalf("the status is %d, expected %d", recorder.Code, http.StatusForbidden)
	}
}
