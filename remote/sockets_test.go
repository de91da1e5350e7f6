package remote

import (
	"context"
	"crypto/tls"
	"net"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/testkit/testcluster"
)

const socketClusterID = "test"

// openSingleHost runs testGroup with an echoMachine.
func openSingleHost(t *testing.T) *termraft.Host {
	host, err := termraft.Open(termraft.Config{
		ClusterID: socketClusterID, HostID: 1, DataDir: t.TempDir(), ListenAddr: "127.0.0.1:0",
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, host.Close()) })
	_, err = host.StartGroup(termraft.GroupConfig{ID: testGroup, InitialVoters: testHostIDs[:1], StateMachine: echoMachine{}})
	require.NoError(t, err, host.InitCluster(t.Context()), host.WaitReady(t.Context()))
	return host
}

// serveOnLoopback returns the address of a new Server. tlsConfig may be nil.
func serveOnLoopback(t *testing.T, host *termraft.Host, tlsConfig *tls.Config) string {
	listener := testcluster.ListenOnLoopback(t)
	if tlsConfig != nil {
		listener = tls.NewListener(listener, tlsConfig)
	}
	server, result := NewServer(host, ServerOptions{}), make(chan error, 1)
	go func() { result <- server.Serve(listener) }()
	t.Cleanup(func() {
		_ = server.Shutdown(t.Context())
		require.NoError(t, <-result)
	})
	return listener.Addr().String()
}

// newAuthority returns an authority, and a configuration with which host 1 serves and calls.
func newAuthority(t *testing.T) (*certs.Authority, *tls.Config) {
	authority, err := certs.NewAuthority(socketClusterID, 0)
	require.NoError(t, err)
	keyPair, err := authority.IssueHost(1, certs.Options{})
	require.NoError(t, err)
	config, err := authority.NewTLSConfig(keyPair)
	require.NoError(t, err)
	return authority, config
}

// exchangeRequests sends each of its requests in two writes, and checks the replies.
func exchangeRequests(t *testing.T, conn net.Conn, requestCount int) {
	for id := range uint64(requestCount) {
		frame := appendRequest(nil, &wireRequest{id: id + 1, group: testGroup, data: []byte("a")})
		for part := range slices.Chunk(frame, len(frame)-2) {
			_, err := conn.Write(part)
			require.NoError(t, err)
		}
	}
	frames := newFrameReader(conn)
	for range requestCount {
		if reply, err := frames.readReply(); err != nil || reply.Value.Code != 'a' {
			t.Fatalf("the reply is %+v with error %v, expected the code %d", reply, err, 'a')
		}
	}
}

func TestIdleConnectionsHoldNoGoroutine(t *testing.T) {
	const connectionCount = 200
	expectedMaxCount := maxIdleWorkers + connectionCount/10 // the rest is for the host's own
	if runtime.GOOS != "linux" {
		expectedMaxCount += connectionCount
	}
	host := openSingleHost(t)
	_, hostTLS := newAuthority(t)
	for name, tlsConfig := range map[string]*tls.Config{"plaintext": nil, "TLS": hostTLS} {
		t.Run(name, func(t *testing.T) {
			address := serveOnLoopback(t, host, tlsConfig)
			previousCount := runtime.NumGoroutine()
			var conns []net.Conn
			for range connectionCount {
				rawConn, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
				require.NoError(t, err)
				t.Cleanup(func() { _ = rawConn.Close() })
				conn, err := wrapTLS(rawConn, tlsConfig, address, nil)
				require.NoError(t, err, conn.SetDeadline(time.Now().Add(time.Minute)))
				_, writeErr := conn.Write(appendHandshake(nil, 1))
				reply, err := newFrameReader(conn).readReply()
				require.NoError(t, writeErr, err, reply.Err)
				conns = append(conns, conn)
			}
			for _, requestCount := range []int{0, 1, 20} {
				for _, conn := range conns {
					exchangeRequests(t, conn, requestCount)
				}
				require.WaitUntil(t, 30*time.Second, "the connections' goroutines end", func() bool {
					return runtime.NumGoroutine()-previousCount <= expectedMaxCount
				})
			}
		})
	}
}

func TestRunningClientFollowsAReplacedAuthority(t *testing.T) {
	host, directory := openSingleHost(t), t.TempDir()
	oldAuthority, oldTLS := newAuthority(t)
	replacement, replacementTLS := newAuthority(t)
	files := certs.LocateFiles(directory, "worker")
	writeClientFiles := func(authority *certs.Authority) {
		keyPair, err := authority.IssueClient("worker", 0)
		require.NoError(t, err, os.WriteFile(files.CA, authority.KeyPair().CertificatePEM, 0o600),
			os.WriteFile(files.Certificate, keyPair.CertificatePEM, 0o600), os.WriteFile(files.Key, keyPair.KeyPEM, 0o600))
	}
	writeClientFiles(oldAuthority)
	clientTLS, err := certs.LoadTLSConfig(files)
	require.NoError(t, err)
	var address atomic.Pointer[string]
	var latestConn atomic.Pointer[net.Conn]
	address.Store(new(serveOnLoopback(t, host, oldTLS)))
	client := newTestClient(t, ClientConfig{
		Addresses: map[termraft.HostID]string{1: "localhost:1"}, TLS: clientTLS,
		Dial: func(ctx context.Context, _ termraft.HostID, _ string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", *address.Load())
			latestConn.Store(&conn)
			return conn, err
		},
	})
	proposeCommand(t, client, "a")
	writeClientFiles(replacement)
	address.Store(new(serveOnLoopback(t, host, replacementTLS)))
	require.NoError(t, (*latestConn.Load()).Close())
	proposeCommand(t, client, "b")
}

// The clients of earlier releases rely on package tls to drop the notices of a host's queue.
func TestBurstOfTLSClientsIsServedThroughTheQueue(t *testing.T) {
	_, hostTLS := newAuthority(t)
	address := serveOnLoopback(t, openSingleHost(t), hostTLS)
	var conns []net.Conn
	for range 300 {
		rawConn, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
		require.NoError(t, err)
		t.Cleanup(func() { _ = rawConn.Close() })
		conns = append(conns, rawConn)
	}
	conn, err := wrapTLS(conns[len(conns)-1], hostTLS, address, nil)
	require.NoError(t, err, conn.SetDeadline(time.Now().Add(time.Minute)))
	_, writeErr := conn.Write(appendHandshake(nil, 1))
	reply, err := newFrameReader(conn).readReply()
	require.NoError(t, writeErr, err, reply.Err)
}
