package transport

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/internal/memnet"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func makeAuthority(clusterID string) *certs.Authority {
	return requireValue(certs.NewAuthority(clusterID, 0))
}

func issueHost(authority *certs.Authority, id wire.HostID) certs.KeyPair {
	return requireValue(authority.IssueHost(uint64(id), certs.Options{}))
}

func withTLS(authority *certs.Authority, id wire.HostID) func(*Config) {
	return func(c *Config) { c.TLS = requireValue(authority.NewTLSConfig(issueHost(authority, id))) }
}

// withCertificateHooks presents keyPair through hooks, once New has checked the original certificate.
func withCertificateHooks(keyPair certs.KeyPair) func(*Config) {
	certificate := requireValue(tls.X509KeyPair(keyPair.CertificatePEM, keyPair.KeyPEM))
	return func(c *Config) {
		c.TLS.GetCertificate = makeReplacingHook[tls.ClientHelloInfo](c, &certificate)
		c.TLS.GetClientCertificate = makeReplacingHook[tls.CertificateRequestInfo](c, &certificate)
	}
}

// makeReplacingHook returns a hook whose first call returns the certificate of c, and later calls replacement.
func makeReplacingHook[Info any](c *Config, replacement *tls.Certificate) func(*Info) (*tls.Certificate, error) {
	var wasCalled atomic.Bool
	return func(*Info) (*tls.Certificate, error) {
		if wasCalled.Swap(true) {
			return replacement, nil
		}
		return &c.TLS.Certificates[0], nil
	}
}

func TestTLSJoinsRecordsIntoOneWrite(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		authority := makeAuthority(testClusterID)
		var writeCount atomic.Int64
		countWrites := withWriteHook(func(conn net.Conn, data []byte) (int, error) {
			writeCount.Add(1)
			if strings.Contains(string(data), "secret") {
				t.Error("a frame was sent in plaintext")
			}
			return conn.Write(data)
		})
		source := startHost(t, network, 1, withTLS(authority, 1), countWrites)
		target := startHost(t, network, 2, withTLS(authority, 2))
		source.sendText(2, "secret")
		synctest.Wait()
		writeCount.Store(0)
		medium, large := strings.Repeat("secret", 30<<10), strings.Repeat("x", 3<<20)
		source.sendText(2, medium)
		synctest.Wait()
		expectEqual(t, "write count", writeCount.Load(), 1)
		source.sendText(2, large)
		dialCount := source.getDialCount()
		time.Sleep(10 * testTimeout)
		target.expectFrames(t, "secret", medium, large)
		expectEqual(t, "dial count", source.getDialCount(), dialCount)
	})
}

// TestTLSRefusals gives the host in each direction a fault, and expects both hosts to log it.
func TestTLSRefusals(t *testing.T) {
	type makeOption func(*certs.Authority) func(*Config)
	presentKeyPair := func(issue func(*certs.Authority) certs.KeyPair) makeOption {
		return func(authority *certs.Authority) func(*Config) { return withCertificateHooks(issue(authority)) }
	}
	changeConfig := func(change func(*Config)) makeOption {
		return func(*certs.Authority) func(*Config) { return change }
	}
	errHook := errors.New("rejected by the hook")
	for name, test := range map[string]struct {
		option                       makeOption
		causeDialing, causeAccepting string // when the faulty host dials, and when it accepts
	}{
		"another host": {
			presentKeyPair(func(a *certs.Authority) certs.KeyPair { return issueHost(a, 3) }),
			"expected termraft://host/test/1", "expected termraft://host/test/1",
		},
		"client certificate": {
			presentKeyPair(func(a *certs.Authority) certs.KeyPair { return requireValue(a.IssueClient("1", 0)) }),
			"[termraft://client/test/1 ", "incompatible key usage",
		},
		"another authority": {
			presentKeyPair(func(*certs.Authority) certs.KeyPair { return issueHost(makeAuthority(testClusterID), 1) }),
			"unknown authority", "unknown authority",
		},
		"expired": {
			presentKeyPair(func(a *certs.Authority) certs.KeyPair {
				defer time.Sleep(time.Minute)
				return requireValue(a.IssueHost(1, certs.Options{Validity: time.Second}))
			}),
			"expired", "expired",
		},
		"plaintext": {changeConfig(func(c *Config) { c.TLS = nil }), "requires TLS", "only one side uses TLS"},
		"VerifyConnection": {
			changeConfig(func(c *Config) {
				c.TLS.VerifyConnection = func(tls.ConnectionState) error { return errHook }
			}),
			errHook.Error(), errHook.Error(),
		},
		"VerifyPeerCertificate": {
			changeConfig(func(c *Config) {
				c.TLS.VerifyPeerCertificate = func([][]byte, [][]*x509.Certificate) error { return errHook }
			}),
			errHook.Error(), errHook.Error(),
		},
	} {
		for _, isDialing := range []bool{true, false} {
			t.Run(name, func(t *testing.T) {
				runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
					authority := makeAuthority(testClusterID)
					source := startHost(t, network, 1, withTLS(authority, 1), test.option(authority))
					target, cause := startHost(t, network, 2, withTLS(authority, 2)), test.causeDialing
					if !isDialing {
						source, target, cause = target, source, test.causeAccepting
					}
					expectRefusal(t, source, target, cause)
				})
			})
		}
	}
}

func expectRefusal(t *testing.T, source, target *testHost, cause string) {
	t.Helper()
	source.sendText(target.config.HostID, "frame")
	target.expectFrames(t)
	source.expectOneWarning(t, "cannot connect to peer")
	target.expectOneWarning(t, "refused a connection")
	expectErrorText(t, errors.New(source.getLog()+target.getLog()), cause)
	expectEqual(t, "PeerDown count", source.getPeerDownCount(), 0)
}

func TestTLSBindsClusterUnderSharedTrust(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		authority, other := makeAuthority(testClusterID), makeAuthority("other")
		source := startHost(t, network, 1, withTLS(authority, 1), withCertificateHooks(issueHost(other, 1)))
		target := startHost(t, network, 2, withTLS(authority, 2), func(c *Config) {
			c.TLS.ClientCAs.AppendCertsFromPEM(other.KeyPair().CertificatePEM)
		})
		expectRefusal(t, source, target, "[termraft://host/other/1]")
	})
}

func TestTLSIsMutualWhateverClientAuthSays(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		authority := makeAuthority(testClusterID)
		source := startHost(t, network, 1, withTLS(authority, 1), func(c *Config) {
			c.TLS.GetClientCertificate = makeReplacingHook[tls.CertificateRequestInfo](c, &tls.Certificate{})
		})
		target := startHost(t, network, 2, withTLS(authority, 2), func(c *Config) {
			c.TLS.ClientAuth = tls.NoClientCert
			override := &tls.Config{Certificates: c.TLS.Certificates}
			c.TLS.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) { return override, nil }
		})
		expectRefusal(t, source, target, "certificate required")
	})
}

func TestUnsafeTLSConfigIsRefused(t *testing.T) {
	authority := makeAuthority(testClusterID)
	for cause, change := range map[string]func(*Config){
		"InsecureSkipVerify":              func(c *Config) { c.TLS.InsecureSkipVerify = true },
		"RootCAs is nil":                  func(c *Config) { c.TLS.RootCAs, c.TLS.ClientCAs = nil, nil },
		"ClientCAs is empty":              func(c *Config) { c.TLS.ClientCAs = x509.NewCertPool() },
		"holds the system roots":          func(c *Config) { c.TLS.RootCAs = requireValue(x509.SystemCertPool()) },
		"TLS 1.3 is required":             func(c *Config) { c.TLS.MaxVersion = tls.VersionTLS12 },
		"no host certificate":             func(c *Config) { c.TLS.Certificates = nil },
		"expected termraft://host/test/1": withTLS(authority, 2),
	} {
		expectConfigError(t, cause, func(c *Config) {
			withTLS(authority, 1)(c)
			change(c)
		})
	}
}

func TestReplacedFilesTakeEffectInBothDirections(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		oldAuthority, newAuthority := makeAuthority(testClusterID), makeAuthority(testClusterID)
		files := certs.LocateFiles(t.TempDir(), "host")
		writeFiles := func(authority *certs.Authority) {
			keyPair := issueHost(authority, 1)
			expectEqual(t, "error", errors.Join(os.WriteFile(files.CA, authority.KeyPair().CertificatePEM, 0o600),
				os.WriteFile(files.Certificate, keyPair.CertificatePEM, 0o600),
				os.WriteFile(files.Key, keyPair.KeyPEM, 0o600)), nil)
		}
		writeFiles(oldAuthority)
		var verifiedCount atomic.Int64
		reloading := startHost(t, network, 1, func(c *Config) {
			c.TLS = requireValue(certs.LoadTLSConfig(files)).Clone()
			c.TLS.VerifyConnection = func(state tls.ConnectionState) error {
				verifiedCount.Add(int64(len(state.VerifiedChains)))
				return nil
			}
		})
		writeFiles(newAuthority)
		current := startHost(t, network, 2, withTLS(newAuthority, 2))
		outdated := startHost(t, network, 3, withTLS(newAuthority, 3), withCertificateHooks(issueHost(oldAuthority, 3)))
		for _, peer := range []*testHost{current, outdated} {
			reloading.sendText(peer.config.HostID, "outbound")
			peer.Send(1, wire.LaneBulk, []byte("inbound")) // on a connection of its own
		}
		current.expectFrames(t, "outbound")
		outdated.expectFrames(t)
		reloading.expectFrames(t, "inbound")
		expectEqual(t, "count of chains passed to the hook", verifiedCount.Load(), 2)
	})
}
