package termraft_test

import (
	"crypto/tls"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/internal/memnet"
	"github.com/lorimer-scheduling/termraft/internal/transport/trust/trusttest"
	"github.com/lorimer-scheduling/termraft/vfs"
)

func openTLSHost(t *testing.T, config *tls.Config, logHandler slog.Handler) (*termraft.Host, error) {
	listener, err := memnet.New().Listen("host1.invalid:1")
	requireNoError(t, err)
	host, err := termraft.Open(termraft.Config{
		ClusterID: "test", HostID: 1, DataDir: "/data", FS: vfs.NewMemory(), Listener: listener, TLS: config,
		Logger: slog.New(logHandler),
	})
	if err == nil {
		t.Cleanup(func() { requireNoError(t, host.Close()) })
	}
	return host, err
}

func TestOpenRefusesUnusableCertificate(t *testing.T) {
	authority, err := certs.NewAuthority("test", 0)
	requireNoError(t, err)
	expectRefusal := func(config *tls.Config, cause string) {
		_, err := openTLSHost(t, config, slog.DiscardHandler)
		expectMessage(t, err, cause)
	}
	for cause, keyPair := range trusttest.IssueUnusableCertificates(t, authority) {
		config, err := authority.NewTLSConfig(keyPair)
		requireNoError(t, err)
		expectRefusal(config, cause)
		certificate := &config.Certificates[0]
		expectRefusal(&tls.Config{
			RootCAs:        config.RootCAs,
			GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return certificate, nil },
			GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
				return certificate, nil
			},
		}, cause)
	}
	keyPair, err := authority.IssueHost(1, certs.Options{})
	requireNoError(t, err)
	config, err := authority.NewTLSConfig(keyPair)
	requireNoError(t, err)
	other, err := authority.NewTLSConfig(authority.KeyPair())
	requireNoError(t, err)
	config.Certificates[0].PrivateKey = other.Certificates[0].PrivateKey
	expectRefusal(config, "invalid signature")
}

func TestCertificateExpiryIsReportedUntilRenewal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		files := certs.LocateFiles(directory, "host")
		authority, err := certs.NewAuthority("test", 30*24*time.Hour+time.Minute)
		requireNoError(t, err)
		requireNoError(t, authority.WriteFiles(directory))
		writeCertificate := func(validity time.Duration) {
			keyPair, err := authority.IssueHost(1, certs.Options{Validity: validity})
			requireNoError(t, err)
			requireNoError(t, os.WriteFile(files.Certificate, keyPair.CertificatePEM, 0o600))
			requireNoError(t, os.WriteFile(files.Key, keyPair.KeyPEM, 0o600))
		}
		writeCertificate(time.Minute)
		config, err := certs.LoadTLSConfig(files)
		requireNoError(t, err)
		logFile, err := os.Create(filepath.Join(directory, "log"))
		requireNoError(t, err)
		t.Cleanup(func() { requireNoError(t, logFile.Close()) })
		host, err := openTLSHost(t, config, slog.NewTextHandler(logFile, nil))
		requireNoError(t, err)
		expectMessageCounts := func(expected ...int) {
			t.Helper()
			log, err := os.ReadFile(logFile.Name())
			requireNoError(t, err)
			for i, message := range []string{"certificate expires soon", "is unusable", "authority expires soon"} {
				expectEqual(t, "count of "+message, strings.Count(string(log), message), expected[i])
			}
		}

		time.Sleep(55 * time.Second)
		expectMessageCounts(1, 0, 0)
		status := host.Stats().Certificate
		expectTrue(t, status.RenewalDue && status.Err == nil, "the status before the expiry is %+v", status)

		time.Sleep(time.Minute)
		expectMessageCounts(1, 1, 0)
		expectMessage(t, host.Stats().Certificate.Err, "expired")

		writeCertificate(0)
		time.Sleep(10 * time.Second)
		expectMessageCounts(1, 1, 1)
		status = host.Stats().Certificate
		isRenewed := !status.RenewalDue && status.Err == nil && status.ExpiresAt.Equal(status.AuthorityExpiresAt)
		expectTrue(t, isRenewed, "the status after the renewal is %+v", status)
	})
}
