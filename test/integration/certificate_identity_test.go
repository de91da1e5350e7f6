package termraft_test

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/access"
	"github.com/lorimer-scheduling/termraft/admin"
	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/internal/transport/trust/trusttest"
)

const spiffePrefix = "spiffe://example.org/production/"

func formatSPIFFEHost(id hostID) string { return fmt.Sprint(spiffePrefix, "host/", id) }

// identifySPIFFE panics on a certificate without a URI, as a careless hook would.
func identifySPIFFE(leaf *x509.Certificate) termraft.CertificateIdentity {
	return map[string]termraft.CertificateIdentity{
		formatSPIFFEHost(1):      {HostID: 1},
		formatSPIFFEHost(2):      {HostID: 2},
		formatSPIFFEHost(3):      {HostID: 3},
		formatSPIFFEHost(4):      {HostID: 4},
		spiffePrefix + "admin":   {Roles: []certs.Role{certs.RoleOperator}},
		spiffePrefix + "worker":  {Roles: []certs.Role{certs.RoleWorker}},
		spiffePrefix + "unknown": {Roles: []certs.Role{"client", "host"}},
	}[leaf.URIs[0].String()]
}

// spiffeAuthority issues certificates without termraft URIs.
type spiffeAuthority struct {
	*certs.Authority
	t *testing.T
}

func newSPIFFEAuthority(t *testing.T) spiffeAuthority {
	authority, err := certs.NewAuthority("shared", 0)
	requireNoError(t, err)
	return spiffeAuthority{authority, t}
}

func (a spiffeAuthority) newTLSConfig(uris ...string) *tls.Config {
	config, err := a.NewTLSConfig(trusttest.IssueCertificate(a.t, a.Authority, x509.Certificate{}, uris...))
	requireNoError(a.t, err)
	return config
}

func (a spiffeAuthority) configureHost(config *termraft.Config) {
	config.ClusterID = "spiffe"
	config.InsecurePlaintext = false
	config.TLS = a.newTLSConfig(formatSPIFFEHost(config.HostID))
	config.IdentifyCertificate = identifySPIFFE
}

// isAuthorized requests a backup from handler, with a verified certificate for uris.
func (a spiffeAuthority) isAuthorized(handler http.Handler, uris ...string) bool {
	request := httptest.NewRequestWithContext(a.t.Context(), http.MethodPost, "https://localhost/api/backup", nil)
	request.TLS.VerifiedChains = [][]*x509.Certificate{{a.newTLSConfig(uris...).Certificates[0].Leaf}}
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, request)
	return response.Code != http.StatusForbidden
}

func TestIdentityHookGrantsOnlyTheRolesThatItNames(t *testing.T) {
	runEmptyDeployment(t, 3, func(c *directoryCluster) {
		authority := newSPIFFEAuthority(c.T)
		c.configure = authority.configureHost
		c.deployGroups(placement{1: c.hostIDs})
		for _, test := range []struct {
			uris                 []string
			isOperator, isWorker bool
		}{
			{[]string{formatSPIFFEHost(2)}, true, true},
			{[]string{spiffePrefix + "admin"}, true, true},
			{[]string{spiffePrefix + "worker"}, false, true},
			{[]string{"termraft://worker/spiffe/w"}, false, true},
			{[]string{spiffePrefix + "unknown"}, false, false},
			{[]string{"spiffe://example.org/staging/admin"}, false, false},
			{[]string{spiffePrefix + "admin", "termraft://operator/staging/x"}, false, false},
			{nil, false, false},
		} {
			expectAccess := func(name string, handler http.Handler, expected bool) {
				expectEqual(c.T, fmt.Sprint(name, " for ", test.uris), authority.isAuthorized(handler, test.uris...), expected)
			}
			workerPolicy := access.Policy{Host: c.hosts[1], Role: certs.RoleWorker}
			expectAccess("the backup", admin.NewHandler(c.hosts[1], admin.Options{}), test.isOperator)
			expectAccess("a worker's handler", workerPolicy.Protect(http.NotFoundHandler()), test.isWorker)
			expectAccess("a handler without a policy", access.Protect(http.NotFoundHandler()), false)
		}
	})
}

func TestPeersRefuseAHostThatTheIdentityHookDoesNotName(t *testing.T) {
	runEmptyDeployment(t, 4, func(c *directoryCluster) {
		authority := newSPIFFEAuthority(c.T)
		c.configure = authority.configureHost
		c.deployGroups(placement{1: c.hostIDs})
		// Host 4 accepts its own certificate, whatever that names.
		isConnectedWith := func(uri string) bool {
			c.configure = func(config *termraft.Config) {
				authority.configureHost(config)
				config.TLS = authority.newTLSConfig(uri)
				config.IdentifyCertificate = func(leaf *x509.Certificate) termraft.CertificateIdentity {
					if leaf.URIs[0].String() == uri {
						return termraft.CertificateIdentity{HostID: 4}
					}
					return identifySPIFFE(leaf)
				}
			}
			c.restartHosts(4)
			time.Sleep(recoveryBound)
			return c.hosts[4].Stats().BytesReceived > 0
		}
		expectTrue(c.T, !isConnectedWith(spiffePrefix+"admin"), "an operator's certificate acts as a host")
		expectTrue(c.T, !isConnectedWith(formatSPIFFEHost(3)), "the certificate of host 3 acts as host 4")
		expectTrue(c.T, isConnectedWith(formatSPIFFEHost(4)), "the certificate of host 4 is refused")

		c.checkError(c.getGroup(1, 1).RemoveMember(c.Context(), 4))
		c.checkError(c.hosts[1].DecommissionHost(c.newContext(), 4))
		time.Sleep(recoveryBound)
		expectTrue(c.T, !isConnectedWith(formatSPIFFEHost(4)), "the decommissioned host connects")
		isOperator := authority.isAuthorized(admin.NewHandler(c.hosts[1], admin.Options{}), formatSPIFFEHost(4))
		expectTrue(c.T, !isOperator, "the decommissioned host downloads a backup")
	})
}

func TestIdentityHookJudgesTheOwnCertificateAtStartAndAtReload(t *testing.T) {
	authority := newSPIFFEAuthority(t)
	directory := t.TempDir()
	files := certs.LocateFiles(directory, "host")
	requireNoError(t, authority.WriteFiles(directory))
	writeCertificate := func(issuer spiffeAuthority, id hostID) {
		template := x509.Certificate{NotBefore: time.Now().Add(-time.Minute), NotAfter: time.Now().Add(time.Hour)}
		keyPair := trusttest.IssueCertificate(t, issuer.Authority, template, formatSPIFFEHost(id))
		requireNoError(t, os.WriteFile(files.Certificate, keyPair.CertificatePEM, 0o600))
		requireNoError(t, os.WriteFile(files.Key, keyPair.KeyPEM, 0o600))
	}
	writeCertificate(authority, 1)
	tlsConfig, err := certs.LoadTLSConfig(files)
	requireNoError(t, err)
	logFile, err := os.Create(filepath.Join(directory, "log"))
	requireNoError(t, err)
	config := termraft.Config{
		ClusterID: "spiffe-reload", HostID: 2, DataDir: t.TempDir(), ListenAddr: "127.0.0.1:0", TLS: tlsConfig,
		IdentifyCertificate: identifySPIFFE, Logger: slog.New(slog.NewTextHandler(logFile, nil)),
	}
	_, err = termraft.Open(config)
	expectMessage(t, err, "does not map to host 2")
	config.HostID = 1
	config.DataDir = t.TempDir()
	host, err := termraft.Open(config)
	requireNoError(t, err)
	defer func() { requireNoError(t, errors.Join(host.Close(), logFile.Close())) }()

	isReloaded := func(issuer spiffeAuthority, id hostID) bool {
		writeCertificate(issuer, id)
		current, err := tlsConfig.GetCertificate(&tls.ClientHelloInfo{})
		requireNoError(t, err)
		return !bytes.Equal(current.Certificate[0], tlsConfig.Certificates[0].Certificate[0])
	}
	expectTrue(t, !isReloaded(authority, 2), "the certificate of another host was loaded")
	expectTrue(t, !isReloaded(newSPIFFEAuthority(t), 1), "a certificate of another authority was loaded")
	expectTrue(t, isReloaded(authority, 1), "the renewed certificate was not loaded")
	log, err := os.ReadFile(logFile.Name())
	requireNoError(t, err)
	expectTrue(t, !bytes.Contains(log, []byte("expires soon")), "a new certificate with a lifetime of 1h gave: %s", log)
}
