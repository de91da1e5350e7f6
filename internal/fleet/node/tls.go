package node

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"math/big"
	"net/url"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fleet/workload"
	"github.com/lorimer-scheduling/termraft/internal/history"
	"github.com/lorimer-scheduling/termraft/internal/transport/trust"
)

const tlsServerName = "fleet.invalid"

// newTLSConfig returns the process's mutual TLS configuration, or nil if the scenario has none. The authority's key is
// derived from the cluster id, so that machines need to exchange nothing. It is no secret: the configuration measures
// the cost of TLS, and does not restrict access.
func newTLSConfig(config Config) (*tls.Config, error) {
	if !config.Scenario.TLS {
		return nil, nil
	}
	seed := sha256.Sum256([]byte(config.ClusterID))
	authorityKey := ed25519.NewKeyFromSeed(seed[:])
	notBefore, notAfter := time.Unix(0, 0), time.Now().AddDate(100, 0, 0)
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: "fleet authority"}, NotBefore: notBefore,
		NotAfter: notAfter, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	}
	authority, err := signCertificate(template, template, authorityKey, authorityKey)
	if err != nil {
		return nil, err
	}
	identity := trust.Identity{Kind: "worker", ClusterID: config.ClusterID, Name: "fleet"}.MakeURI()
	if config.Host != history.NoHost {
		identity = trust.MakeHostURI(config.ClusterID, uint64(workload.GetHostID(config.Host)))
	}
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	leaf, err := signCertificate(&x509.Certificate{
		Subject: pkix.Name{CommonName: "fleet process"}, NotBefore: notBefore, NotAfter: notAfter,
		DNSNames: []string{tlsServerName}, URIs: []*url.URL{identity}, KeyUsage: x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}, authority, key, authorityKey)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AddCert(authority)
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{leaf.Raw}, PrivateKey: key, Leaf: leaf}},
		RootCAs:      roots, ClientCAs: roots, ClientAuth: tls.RequireAndVerifyClientCert,
		ServerName: tlsServerName, MinVersion: tls.VersionTLS13,
	}, nil
}

func signCertificate(template, issuer *x509.Certificate, key, issuerKey ed25519.PrivateKey) (*x509.Certificate, error) {
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer, key.Public(), issuerKey)
	if err != nil {
		return nil, err
	}
	return x509.ParseCertificate(encoded)
}
