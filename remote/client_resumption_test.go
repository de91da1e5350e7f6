package remote

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"os"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/testkit/testcluster"
)

func TestSessionIsResumedOnlyIfNoCheckIsBypassed(t *testing.T) {
	host := openSingleHost(t)
	acceptAny := func([][]byte, [][]*x509.Certificate) error { return nil }
	for _, change := range []string{
		"none", "server hook", "client hook", "other server configuration", "new certificate",
		"server hook on a clone", "client certificate hook",
	} {
		authority, staticConfig := newAuthority(t)
		directory := t.TempDir()
		require.NoError(t, authority.WriteFiles(directory))
		loadConfig := func(keyPair certs.KeyPair, issueErr error, directory, name string) *tls.Config {
			require.NoError(t, issueErr, keyPair.WriteFiles(directory, name))
			config, err := certs.LoadTLSConfig(certs.LocateFiles(directory, name))
			require.NoError(t, err)
			return config
		}
		hostPair, err := authority.IssueHost(1, certs.Options{})
		serverConfig := loadConfig(hostPair, err, directory, "host")
		workerPair, err := authority.IssueClientWithRoles("worker", 0, certs.RoleWorker)
		clientConfig := loadConfig(workerPair, err, directory, "worker")
		switch change {
		case "server hook":
			serverConfig.VerifyPeerCertificate = acceptAny
		case "server hook on a clone":
			serverConfig = serverConfig.Clone()
			serverConfig.VerifyPeerCertificate = acceptAny
		case "client certificate hook":
			clientConfig.GetClientCertificate = func(info *tls.CertificateRequestInfo) (*tls.Certificate, error) {
				if info.Context() == nil {
					t.Error("GetClientCertificate was called outside a handshake")
				}
				return &clientConfig.Certificates[0], nil
			}
		case "client hook":
			clientConfig.VerifyPeerCertificate = acceptAny
		case "other server configuration":
			serverConfig = staticConfig
		}
		listener, didResume := testcluster.ListenOnLoopback(t), make(chan bool, 16)
		serveListener(t, host, ServerOptions{Authorize: func(_ context.Context, conn net.Conn) error {
			tlsConn, _ := conn.(*tls.Conn)
			didResume <- tlsConn.ConnectionState().DidResume
			return nil
		}}, tls.NewListener(listener, serverConfig))
		client := newTestClient(t, ClientConfig{Seeds: []string{listener.Addr().String()}, TLS: clientConfig})
		proposeCommand(t, client, "a")
		if change == "new certificate" {
			files := certs.LocateFiles(directory, "worker")
			replacement, err := authority.IssueClientWithRoles("other", 0, certs.RoleWorker)
			require.NoError(t, err, os.WriteFile(files.Certificate, replacement.CertificatePEM, 0o600), os.WriteFile(files.Key, replacement.KeyPEM, 0o600))
		}
		client.mutex.Lock()
		for connection := range client.connections {
			client.closeConnection(connection, net.ErrClosed, time.Now())
		}
		client.unlockAndRunCallbacks()
		proposeCommand(t, client, "a")
		if first, second := <-didResume, <-didResume; first || second != (change == "none") {
			t.Errorf("with change %q, DidResume is %t and then %t, expected a resumption only without a change", change, first, second)
		}
	}
}
