package remote

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/access"
	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/testkit/testcluster"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

// wrappingListener wraps each connection, as limiters and metrics do.
type wrappingListener struct {
	net.Listener
	wrap func(net.Conn) net.Conn
}

func (l wrappingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.wrap(conn), nil
}

type (
	// opaqueConn has no method NetConn.
	opaqueConn      struct{ net.Conn }
	unwrappableConn struct{ net.Conn }
)

func (c unwrappableConn) NetConn() net.Conn { return c.Conn }

func wrapConn(conn net.Conn) net.Conn { return &unwrappableConn{unwrappableConn{conn}} }

func hideConn(conn net.Conn) net.Conn { return opaqueConn{conn} }

func serveListener(t *testing.T, host *termraft.Host, options ServerOptions, listener net.Listener) {
	options.Logger = slog.New(slog.DiscardHandler)
	server, result := NewServer(host, options), make(chan error, 1)
	go func() { result <- server.Serve(listener) }()
	t.Cleanup(func() {
		_ = server.Shutdown(t.Context())
		require.NoError(t, <-result)
	})
}

func issueClientConfig(t *testing.T, authority *certs.Authority, name string, role certs.Role) *tls.Config {
	keyPair, err := authority.IssueClientWithRoles(name, 0, role)
	require.NoError(t, err)
	config, err := authority.NewTLSConfig(keyPair)
	require.NoError(t, err)
	return config
}

// exchangeHandshake sends the handshake over rawConn, and returns the connection and the server's refusal, if any.
func exchangeHandshake(t *testing.T, rawConn net.Conn, config *tls.Config) (net.Conn, error) {
	t.Cleanup(func() { _ = rawConn.Close() })
	conn, err := wrapTLS(rawConn, config, "localhost:1", nil)
	require.NoError(t, err, conn.SetDeadline(time.Now().Add(time.Minute)))
	if _, err := conn.Write(appendHandshake(nil, anyHost)); err != nil {
		return conn, err
	}
	reply, err := newFrameReader(conn).readReply()
	return conn, errors.Join(err, reply.Err)
}

func connectToListener(t *testing.T, listener net.Listener, config *tls.Config) (net.Conn, error) {
	rawConn, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	return exchangeHandshake(t, rawConn, config)
}

// exchangeProposal returns the error of one proposal on conn.
func exchangeProposal(conn net.Conn) error {
	_, writeErr := conn.Write(appendRequest(nil, &wireRequest{id: 1, group: testGroup, data: []byte("a")}))
	frames := newFrameReader(conn)
	reply, err := frames.readReply()
	for err == nil && reply.Err == nil && reply.id == progressRequestID { // a report about an earlier request
		reply, err = frames.readReply()
	}
	return errors.Join(writeErr, err, reply.Err)
}

func TestWrappedListenerHidesNoCertificate(t *testing.T) {
	host := openSingleHost(t)
	authority, hostTLS := newAuthority(t)
	worker := issueClientConfig(t, authority, "worker-1", certs.RoleWorker)
	monitor := issueClientConfig(t, authority, "monitor", certs.RoleMonitor)
	for name, test := range map[string]struct {
		wrap             func(net.Conn) net.Conn
		clientTLS        *tls.Config
		expectedErr      error
		expectedWorkerID string
	}{
		"worker":                     {wrapConn, worker, nil, "worker-1"},
		"monitor":                    {wrapConn, monitor, access.ErrForbidden, ""},
		"plaintext":                  {wrapConn, nil, nil, ""},
		"monitor in an unknown type": {hideConn, monitor, access.ErrForbidden, ""},
	} {
		t.Run(name, func(t *testing.T) {
			listener := testcluster.ListenOnLoopback(t)
			if test.clientTLS != nil {
				listener = tls.NewListener(listener, hostTLS)
			}
			serveListener(t, host, ServerOptions{AuthorizeRequest: func(caller *Caller, _ Request) error {
				if caller.WorkerID != test.expectedWorkerID {
					t.Errorf("WorkerID is %q, expected %q", caller.WorkerID, test.expectedWorkerID)
				}
				return nil
			}}, wrappingListener{listener, test.wrap})
			conn, err := connectToListener(t, listener, test.clientTLS)
			if err == nil {
				err = exchangeProposal(conn)
			}
			if !errors.Is(err, test.expectedErr) {
				t.Errorf("the error is %v, expected %v", err, test.expectedErr)
			}
		})
	}
}

// checkHTTPRole calls a handler that requires the role worker, behind a TLS listener that wrap has wrapped.
func checkHTTPRole(t *testing.T, role certs.Role, expectedStatus int, wrap func(net.Listener) net.Listener) {
	authority, hostTLS := newAuthority(t)
	listener := wrap(tls.NewListener(testcluster.ListenOnLoopback(t), hostTLS))
	policy := access.Policy{ClusterID: socketClusterID, Role: certs.RoleWorker}
	server := &http.Server{Handler: policy.Protect(http.NotFoundHandler()), ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }()
	defer func() { require.NoError(t, server.Close()) }()
	transport := &http.Transport{TLSClientConfig: issueClientConfig(t, authority, "client", role), DisableKeepAlives: true}
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+listener.Addr().String(), nil)
	require.NoError(t, err)
	response, err := transport.RoundTrip(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	if response.StatusCode != expectedStatus {
		t.Errorf("role %s has status %d, expected %d", role, response.StatusCode, expectedStatus)
	}
}

func TestWrappedHTTPListenerHidesNoCertificate(t *testing.T) {
	limit := func(listener net.Listener) net.Listener {
		return LimitHTTPListener(wrappingListener{listener, wrapConn})
	}
	checkHTTPRole(t, certs.RoleWorker, http.StatusNotFound, limit)
	checkHTTPRole(t, certs.RoleMonitor, http.StatusForbidden, limit)
	checkHTTPRole(t, certs.RoleMonitor, http.StatusForbidden, func(listener net.Listener) net.Listener {
		return wrappingListener{listener, func(conn net.Conn) net.Conn { return struct{ *tls.Conn }{conn.(*tls.Conn)} }}
	})
}

func TestWrappedHTTPListenerWithoutLimitHidesNoCertificate(t *testing.T) {
	wrap := func(listener net.Listener) net.Listener { return wrappingListener{listener, wrapConn} }
	checkHTTPRole(t, certs.RoleWorker, http.StatusForbidden, wrap)
	checkHTTPRole(t, certs.RoleMonitor, http.StatusForbidden, wrap)
}

func TestHTTPConnectionInAPrivateFieldHidesNoCertificate(t *testing.T) {
	checkHTTPRole(t, certs.RoleMonitor, http.StatusForbidden, func(listener net.Listener) net.Listener {
		return wrappingListener{listener, hideConn}
	})
}

func TestHostWithTLSRefusesLocalCallersWithoutACertificate(t *testing.T) {
	_, hostTLS := newAuthority(t)
	for tlsConfig, expectedErr := range map[*tls.Config]error{nil: nil, hostTLS: access.ErrForbidden} {
		host, err := termraft.Open(termraft.Config{
			ClusterID: socketClusterID, HostID: 1, DataDir: t.TempDir(), ListenAddr: "127.0.0.1:0", TLS: tlsConfig,
		})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, host.Close()) })
		policy := access.Policy{Host: host, Role: certs.RoleWorker}
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "http://localhost/", nil)
		request.RemoteAddr = "127.0.0.1:5000"
		errs := map[string]error{"CheckCertificate": policy.CheckCertificate(request)}
		policy.ProtectWith(func(request *http.Request) error {
			errs["CheckRequest"] = access.CheckRequest(request)
			return nil
		}, http.NotFoundHandler()).ServeHTTP(httptest.NewRecorder(), request)
		plain, wrapped := testcluster.ListenOnLoopback(t), wrappingListener{testcluster.ListenOnLoopback(t), hideConn}
		serveListener(t, host, ServerOptions{}, plain)
		serveListener(t, host, ServerOptions{Authorize: access.AllowConnection}, wrapped)
		_, errs["CheckConnection"] = connectToListener(t, plain, nil)
		_, errs["AllowConnection behind an opaque wrapper"] = connectToListener(t, wrapped, nil)
		for name, err := range errs {
			if !errors.Is(err, expectedErr) {
				t.Errorf("%s has error %v, expected %v", name, err, expectedErr)
			}
		}
	}
}

func TestOpenConnectionOfADecommissionedHostIsRefused(t *testing.T) {
	checkRefusalAfterDecommission(t, exchangeProposal)
}

// A Client sends opcodeReportProgress before a large request, and ignores its reply.
func TestRefusalOfADecommissionedHostNamesItsLargeRequest(t *testing.T) {
	checkRefusalAfterDecommission(t, func(conn net.Conn) error {
		requests := appendRequest(nil, &wireRequest{id: progressRequestID, opcode: opcodeReportProgress})
		_, err := conn.Write(appendRequest(requests, &wireRequest{id: 1, group: testGroup, data: make([]byte, chunkBytes+1)}))
		var reply wireReply
		for frames := newFrameReader(conn); err == nil && reply.id != 1; {
			reply, err = frames.readReply()
		}
		return cmp.Or(err, reply.Err)
	})
}

func TestRepeatedProgressRequestOfADecommissionedHostIsRefused(t *testing.T) {
	checkRefusalAfterDecommission(t, func(conn net.Conn) error {
		var reply wireReply
		frames := newFrameReader(conn)
		for id := uint64(1); id <= 2; id++ {
			_, err := conn.Write(appendRequest(nil, &wireRequest{id: id, opcode: opcodeReportProgress}))
			for err == nil && reply.id != id {
				reply, err = frames.readReply()
			}
			if err != nil {
				return err
			}
			synctest.Wait()
		}
		return reply.Err
	})
}

func checkRefusalAfterDecommission(t *testing.T, exchangeRequest func(net.Conn) error) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, termrafttest.Config[*commandList]{
			HostCount: 4, VoterCount: 3, ConfigureHost: func(config *termraft.Config) { config.ClusterID = socketClusterID },
		})
		authority, hostTLS := newAuthority(t)
		listener, err := c.network.Listen("tls:7201")
		require.NoError(t, err)
		serveListener(t, c.GetHost(1), ServerOptions{}, tls.NewListener(listener, hostTLS))
		conns := map[uint64]net.Conn{}
		for _, id := range []uint64{2, 4} {
			keyPair, issueErr := authority.IssueHost(id, certs.Options{})
			config, configErr := authority.NewTLSConfig(keyPair)
			rawConn, dialErr := c.network.Dial(t.Context(), clientAddress, "tls:7201")
			require.NoError(t, issueErr, configErr, dialErr)
			conns[id], err = exchangeHandshake(t, rawConn, config)
			require.NoError(t, err, exchangeProposal(conns[id]), conns[id].SetDeadline(time.Time{}))
		}
		require.NoError(t, c.GetHost(1).DecommissionHost(t.Context(), 4))
		time.Sleep(5 * time.Second)
		if err := exchangeRequest(conns[4]); !errors.Is(err, access.ErrForbidden) {
			t.Errorf("the proposal of host 4 has error %v, expected ErrForbidden", err)
		}
		if err := exchangeProposal(conns[4]); err == nil || errors.Is(err, access.ErrForbidden) {
			t.Errorf("the next proposal has error %v, expected that of a closed connection", err)
		}
		require.NoError(t, exchangeProposal(conns[2]))
	})
}

func TestPanicInAHookFailsOnlyItsCaller(t *testing.T) {
	host := openSingleHost(t)
	_, hostTLS := newAuthority(t)
	for _, hook := range []string{"VerifyConnection", "Authorize", "FindReplica"} {
		t.Run(hook, func(t *testing.T) {
			var hasPanicked atomic.Bool
			panicOnce := func(name string) {
				if name == hook && !hasPanicked.Swap(true) {
					panic("index out of range")
				}
			}
			serverTLS := hostTLS.Clone()
			serverTLS.VerifyConnection = func(tls.ConnectionState) error {
				panicOnce("VerifyConnection")
				return nil
			}
			listener := tls.NewListener(testcluster.ListenOnLoopback(t), serverTLS)
			serveListener(t, host, ServerOptions{
				Authorize: func(context.Context, net.Conn) error {
					panicOnce("Authorize")
					return nil
				},
				FindReplica: func(id termraft.GroupID) (Replica, bool) {
					panicOnce("FindReplica")
					return findRunningReplica(host, id)
				},
			}, listener)
			for _, isFailureExpected := range []bool{true, false} {
				conn, err := connectToListener(t, listener, hostTLS)
				if err == nil {
					err = exchangeProposal(conn)
				}
				if (err != nil) != isFailureExpected {
					t.Errorf("the error is %v, expected one only for the first client", err)
				}
			}
		})
	}
}
