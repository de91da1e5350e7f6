package transport

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"

	"github.com/lorimer-scheduling/termraft/internal/transport/trust"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// defaultServerName is sent so that crypto/tls consults GetCertificate even if Certificates is set. It is not verified.
const defaultServerName = "termraft"

// checkTLSConfig returns an error if config cannot authenticate this host, or would not authenticate its peers.
func checkTLSConfig(config *tls.Config, clusterID string, hostID wire.HostID) error {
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
	if len(config.Certificates) == 0 {
		return nil
	}
	if len(config.Certificates[0].Certificate) == 0 {
		return errors.New("TLS.Certificates[0] is empty")
	}
	leaf, err := x509.ParseCertificate(config.Certificates[0].Certificate[0])
	if err == nil {
		err = trust.CheckHostIdentity(leaf, clusterID, uint64(hostID))
	}
	if err != nil {
		return fmt.Errorf("TLS.Certificates[0] is not a certificate of this host: %w", err)
	}
	return nil
}

// makeClientTLSConfig returns the configuration for dialing peer.
func makeClientTLSConfig(base *tls.Config, clusterID string, peer wire.HostID) *tls.Config {
	config := makeVerifyingTLSConfig(base, cmp.Or(base.RootCAs, base.ClientCAs), x509.ExtKeyUsageServerAuth,
		func(leaf *x509.Certificate) error { return trust.CheckHostIdentity(leaf, clusterID, uint64(peer)) })
	config.ServerName = cmp.Or(config.ServerName, defaultServerName)
	return config
}

// makeServerTLSConfig returns the configuration for accepting. The dialer's identity is checked against its hello.
func makeServerTLSConfig(base *tls.Config) *tls.Config {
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
			checkNothing := func(*x509.Certificate) error { return nil }
			return makeVerifyingTLSConfig(selected, roots, x509.ExtKeyUsageClientAuth, checkNothing), nil
		},
	}
}

// makeVerifyingTLSConfig returns a copy of base that verifies the peer's chain against roots, then calls checkLeaf and
// the hooks of base. It replaces the verification of crypto/tls, which matches a DNS name rather than a host id.
func makeVerifyingTLSConfig(
	base *tls.Config, roots *x509.CertPool, usage x509.ExtKeyUsage, checkLeaf func(*x509.Certificate) error,
) *tls.Config {
	config := base.Clone()
	config.MinVersion = tls.VersionTLS13
	config.NextProtos = nil
	config.SessionTicketsDisabled = true
	config.DynamicRecordSizingDisabled = true
	config.InsecureSkipVerify = true
	config.ClientAuth, config.ClientCAs = tls.RequireAnyClientCert, nil
	config.VerifyPeerCertificate = nil
	config.VerifyConnection = func(state tls.ConnectionState) error {
		options := x509.VerifyOptions{
			Roots: trust.RefreshPool(roots), Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{usage},
		}
		if base.Time != nil {
			options.CurrentTime = base.Time()
		}
		leaf := state.PeerCertificates[0] // crypto/tls has already refused an empty chain
		rawChain := [][]byte{leaf.Raw}
		for _, intermediate := range state.PeerCertificates[1:] {
			options.Intermediates.AddCert(intermediate)
			rawChain = append(rawChain, intermediate.Raw)
		}
		var err error
		if state.VerifiedChains, err = leaf.Verify(options); err != nil {
			return fmt.Errorf("verify certificate %q: %w", leaf.Subject, err)
		}
		if err = checkLeaf(leaf); err == nil && base.VerifyPeerCertificate != nil {
			err = base.VerifyPeerCertificate(rawChain, state.VerifiedChains)
		}
		if err == nil && base.VerifyConnection != nil {
			err = base.VerifyConnection(state)
		}
		return err
	}
	return config
}
