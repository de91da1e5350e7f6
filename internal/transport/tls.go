package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/guard"
	"github.com/lorimer-scheduling/termraft/internal/transport/trust"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// defaultServerName is sent so that crypto/tls consults GetCertificate even if Certificates is set. It is not verified.
const defaultServerName = "termraft"

func (c *Config) getCluster() trust.Cluster {
	return trust.Cluster{ID: c.ClusterID, Identify: c.IdentifyCertificate}
}

// checkTLSConfig returns an error if config cannot authenticate this host, or would not authenticate its peers.
func checkTLSConfig(config *tls.Config, cluster trust.Cluster, hostID wire.HostID) error {
	hasServerHook := config.GetCertificate != nil || config.GetConfigForClient != nil
	switch {
	case config.InsecureSkipVerify:
		return errors.New("TLS.InsecureSkipVerify is set, but peers must be verified: set RootCAs to the cluster's CA")
	case config.RootCAs == nil && config.ClientCAs == nil:
		return errors.New("TLS.RootCAs is nil, which means the system roots: set it to the cluster's CA")
	case config.MaxVersion != 0 && config.MaxVersion < tls.VersionTLS13:
		return fmt.Errorf("TLS.MaxVersion is %s, but TLS 1.3 is required", tls.VersionName(config.MaxVersion))
	case len(config.Certificates) == 0 && (!hasServerHook || config.GetClientCertificate == nil):
		return errors.New("TLS has no host certificate: set Certificates, or GetCertificate and GetClientCertificate")
	}
	systemPool, _ := x509.SystemCertPool() // nil on a system without roots
	for name, pool := range map[string]*x509.CertPool{"RootCAs": config.RootCAs, "ClientCAs": config.ClientCAs} {
		if pool != nil && (pool.Equal(x509.NewCertPool()) || pool.Equal(systemPool)) {
			return fmt.Errorf("TLS.%s is empty or holds the system roots: set it to the cluster's CA", name)
		}
	}
	if len(config.Certificates) > 0 && len(config.Certificates[0].Certificate) == 0 {
		return errors.New("TLS.Certificates[0] is empty")
	}
	if err := checkOwnCertificate(config, cluster, hostID).Err; err != nil {
		return fmt.Errorf("TLS has no usable certificate of this host: %w", err)
	}
	return nil
}

// peerVerifier accepts or refuses the other side of a handshake. config is the program's configuration for the
// connection, and chainErr the result of the verification of the chain.
type peerVerifier func(config *tls.Config, state tls.ConnectionState, chainErr error) error

// makeClientTLSConfig returns the configuration for dialing peer.
func makeClientTLSConfig(base *tls.Config, cluster trust.Cluster, peer wire.HostID) *tls.Config {
	return makeDialerConfig(base, func(config *tls.Config, state tls.ConnectionState, chainErr error) error {
		identityErr := cluster.CheckHostIdentity(state.PeerCertificates[0], uint64(peer))
		return runVerifyHooks(config, state, cmp.Or(chainErr, identityErr))
	})
}

// makeServerTLSConfig returns the configuration for accepting. The dialer's identity is checked against its hello.
func makeServerTLSConfig(base *tls.Config) *tls.Config {
	return makeAcceptorConfig(base, runVerifyHooks)
}

// runTLSHandshake runs the handshake of conn, which calls the program's hooks.
func runTLSHandshake(ctx context.Context, conn *tls.Conn) error {
	return guard.Call(func() error { return conn.HandshakeContext(ctx) })
}

// runVerifyHooks returns err if it is set, and otherwise the first error of the program's hooks.
func runVerifyHooks(config *tls.Config, state tls.ConnectionState, err error) error {
	if err == nil && config.VerifyPeerCertificate != nil {
		var rawChain [][]byte
		for _, certificate := range state.PeerCertificates {
			rawChain = append(rawChain, certificate.Raw)
		}
		err = config.VerifyPeerCertificate(rawChain, state.VerifiedChains)
	}
	if err == nil && config.VerifyConnection != nil {
		err = config.VerifyConnection(state)
	}
	return err
}

func makeDialerConfig(base *tls.Config, verify peerVerifier) *tls.Config {
	config := makeVerifyingTLSConfig(base, cmp.Or(base.RootCAs, base.ClientCAs), x509.ExtKeyUsageServerAuth, verify)
	config.ServerName = cmp.Or(config.ServerName, defaultServerName)
	return config
}

func makeAcceptorConfig(base *tls.Config, verify peerVerifier) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		GetConfigForClient: func(info *tls.ClientHelloInfo) (*tls.Config, error) {
			selected := base
			if base.GetConfigForClient != nil {
				override, err := base.GetConfigForClient(info)
				if err != nil {
					return nil, err
				}
				selected = cmp.Or(override, base)
			}
			roots := cmp.Or(selected.ClientCAs, base.ClientCAs, base.RootCAs)
			return makeVerifyingTLSConfig(selected, roots, x509.ExtKeyUsageClientAuth, verify), nil
		},
	}
}

// makeVerifyingTLSConfig returns a copy of base that verifies the peer's chain against roots, and passes the result to
// verify. It replaces the verification of crypto/tls, which matches a DNS name rather than a host id.
func makeVerifyingTLSConfig(
	base *tls.Config, roots *x509.CertPool, usage x509.ExtKeyUsage, verify peerVerifier,
) *tls.Config {
	config := base.Clone()
	config.MinVersion = tls.VersionTLS13
	config.NextProtos = nil
	config.SessionTicketsDisabled = true
	config.DynamicRecordSizingDisabled = true
	config.InsecureSkipVerify = true
	config.ClientAuth = tls.RequireAnyClientCert
	config.ClientCAs = nil
	config.VerifyPeerCertificate = nil
	config.VerifyConnection = func(state tls.ConnectionState) error {
		// crypto/tls has already refused an empty chain.
		chains, err := trust.VerifyChain(state.PeerCertificates, trust.RefreshPool(roots), usage, getTLSTime(base))
		state.VerifiedChains = chains
		return verify(base, state, err)
	}
	return config
}

func getTLSTime(config *tls.Config) time.Time {
	if config.Time != nil {
		return config.Time()
	}
	return time.Now()
}
