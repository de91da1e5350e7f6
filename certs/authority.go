// Package certs issues and loads the certificates for a cluster's mutual TLS.
//
// A host certificate carries the URI name termraft://host/CLUSTER/ID, which peers check on every connection. A client
// certificate carries termraft://client/CLUSTER/NAME, and termraft://ROLE/CLUSTER/NAME for each [Role]. It can call
// those of a host's client ports that its roles allow, and cannot act as a peer.
package certs

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"net/url"
	"regexp"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/transport/trust"
)

// The lifetimes that apply when a validity of 0 is given.
const (
	DefaultAuthorityValidity = 10 * 365 * 24 * time.Hour
	DefaultValidity          = 365 * 24 * time.Hour
)

// maxClockSkew is how far back a new certificate's validity starts.
const maxClockSkew = time.Hour

var dnsNamePattern = regexp.MustCompile(`^(\*\.)?[\w-]+(\.[\w-]+)*$`)

// KeyPair is a certificate and its private key, both PEM-encoded.
type KeyPair struct {
	CertificatePEM, KeyPEM []byte
}

// Authority is the certificate authority of one cluster.
type Authority struct {
	keyPair     KeyPair
	certificate *x509.Certificate
	key         crypto.PrivateKey
}

// Options are the optional properties of a host certificate.
type Options struct {
	// Validity defaults to DefaultValidity. No certificate outlives its authority.
	Validity time.Duration
	// Names are the DNS names and IP addresses under which HTTPS clients reach the host, in addition to localhost,
	// 127.0.0.1 and ::1. Peers ignore them.
	Names []string
}

// NewAuthority creates a self-signed authority for a cluster. A validity of 0 means DefaultAuthorityValidity.
func NewAuthority(clusterID string, validity time.Duration) (*Authority, error) {
	if clusterID == "" {
		return nil, errors.New("clusterID is empty")
	}
	keyPair, err := issueCertificate(nil, validity, DefaultAuthorityValidity, &x509.Certificate{
		Subject:  pkix.Name{CommonName: "termraft CA", OrganizationalUnit: []string{clusterID}},
		KeyUsage: x509.KeyUsageCertSign, IsCA: true, MaxPathLenZero: true,
	})
	if err != nil {
		return nil, err
	}
	return ParseAuthority(keyPair)
}

// ParseAuthority restores an authority from the result of its KeyPair method.
func ParseAuthority(keyPair KeyPair) (*Authority, error) {
	parsed, err := keyPair.parse()
	if err != nil {
		return nil, err
	}
	if !parsed.Leaf.IsCA || len(parsed.Leaf.Subject.OrganizationalUnit) != 1 {
		return nil, fmt.Errorf("certificate %q is not a CA whose one OU attribute is a cluster id", parsed.Leaf.Subject)
	}
	return &Authority{keyPair: keyPair.clone(), certificate: parsed.Leaf, key: parsed.PrivateKey}, nil
}

// ClusterID returns the cluster for which the authority issues certificates.
func (a *Authority) ClusterID() string { return a.certificate.Subject.OrganizationalUnit[0] }

// KeyPair returns the authority's own certificate and private key.
func (a *Authority) KeyPair() KeyPair { return a.keyPair.clone() }

func (k KeyPair) clone() KeyPair {
	return KeyPair{CertificatePEM: slices.Clone(k.CertificatePEM), KeyPEM: slices.Clone(k.KeyPEM)}
}

// IssueHost issues a certificate with which a host dials and accepts peers, and serves and calls HTTPS.
func (a *Authority) IssueHost(hostID uint64, options Options) (KeyPair, error) {
	if hostID == 0 {
		return KeyPair{}, errors.New("hostID is 0, expected a positive number")
	}
	template := a.makeLeafTemplate(fmt.Sprintf("host %d", hostID), trust.MakeHostURI(a.ClusterID(), hostID))
	template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	for _, name := range append([]string{"localhost", "127.0.0.1", "::1"}, options.Names...) {
		switch ip := net.ParseIP(name); {
		case ip != nil:
			template.IPAddresses = append(template.IPAddresses, ip)
		case dnsNamePattern.MatchString(name):
			template.DNSNames = append(template.DNSNames, name)
		default:
			return KeyPair{}, fmt.Errorf("name %q is neither a DNS name nor an IP address", name)
		}
	}
	return issueCertificate(a, options.Validity, DefaultValidity, template)
}

// IssueClient is IssueClientWithRoles with default roles: RoleOperator for the name "operator", and RoleWorker and
// RoleMonitor for any other name, which is then the worker's ID. A client that acts for many workers needs [Authority.IssueFrontend].
func (a *Authority) IssueClient(name string, validity time.Duration) (KeyPair, error) {
	if name == string(RoleOperator) {
		return a.IssueClientWithRoles(name, validity, RoleOperator)
	}
	return a.IssueClientWithRoles(name, validity, RoleWorker, RoleMonitor)
}

// IssueClientWithRoles issues a client certificate with one or more roles. A validity of 0 means DefaultValidity.
// With RoleWorker and without RoleOperator, the certificate names the worker with the ID name; see [FindWorkerID].
func (a *Authority) IssueClientWithRoles(name string, validity time.Duration, roles ...Role) (KeyPair, error) {
	return a.issueClient(name, validity, roles, slices.Contains(roles, RoleWorker) && !slices.Contains(roles, RoleOperator))
}

// IssueFrontend issues a certificate with RoleWorker and otherRoles that names no worker, for a client that acts for many.
func (a *Authority) IssueFrontend(name string, validity time.Duration, otherRoles ...Role) (KeyPair, error) {
	roles := slices.DeleteFunc(slices.Clone(otherRoles), func(role Role) bool { return role == RoleWorker })
	return a.issueClient(name, validity, slices.Insert(roles, 0, RoleWorker), false)
}

func (a *Authority) issueClient(name string, validity time.Duration, roles []Role, namesWorker bool) (KeyPair, error) {
	if name == "" {
		return KeyPair{}, errors.New("client name is empty")
	}
	if len(roles) == 0 {
		return KeyPair{}, fmt.Errorf("roles is empty, expected one or more of %v", validRoles)
	}
	template := a.makeLeafTemplate(name, trust.MakeClientURI(a.ClusterID(), name))
	for _, role := range roles {
		if !slices.Contains(validRoles, role) {
			return KeyPair{}, fmt.Errorf("role is %q, expected one of %v", role, validRoles)
		}
		identity := trust.Identity{Kind: string(role), ClusterID: a.ClusterID(), Name: name}
		template.URIs = append(template.URIs, identity.MakeURI())
	}
	if namesWorker {
		identity := trust.Identity{Kind: kindWorkerID, ClusterID: a.ClusterID(), Name: name}
		template.URIs = append(template.URIs, identity.MakeURI())
	}
	return issueCertificate(a, validity, DefaultValidity, template)
}

// NewTLSConfig returns a mutual TLS configuration that presents keyPair and trusts only this authority. It involves no
// file; see LoadTLSConfig for one that follows files.
func (a *Authority) NewTLSConfig(keyPair KeyPair) (*tls.Config, error) {
	certificate, err := keyPair.parse()
	if err != nil {
		return nil, err
	}
	return makeTLSConfig(certificate, trust.MakePool([]*x509.Certificate{a.certificate})), nil
}

func makeTLSConfig(certificate *tls.Certificate, pool *x509.CertPool) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{*certificate},
		RootCAs: pool, ClientCAs: pool, ClientAuth: tls.RequireAndVerifyClientCert,
	}
}

func (k KeyPair) parse() (*tls.Certificate, error) {
	certificate, err := tls.X509KeyPair(k.CertificatePEM, k.KeyPEM)
	if err != nil {
		return nil, fmt.Errorf("parse certificate and key: %w", err)
	}
	return &certificate, nil
}

func (a *Authority) makeLeafTemplate(commonName string, identity *url.URL) *x509.Certificate {
	return &x509.Certificate{
		Subject:  pkix.Name{CommonName: commonName, OrganizationalUnit: []string{a.ClusterID()}},
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
		URIs: []*url.URL{identity},
	}
}

// issueCertificate generates a key and signs template for it. A nil issuer makes it self-signed.
func issueCertificate(
	issuer *Authority, validity, defaultValidity time.Duration, template *x509.Certificate,
) (KeyPair, error) {
	if validity < 0 {
		return KeyPair{}, fmt.Errorf("validity is %v, expected a positive duration or 0", validity)
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return KeyPair{}, fmt.Errorf("generate key: %w", err)
	}
	now := time.Now()
	template.NotBefore, template.NotAfter = now.Add(-maxClockSkew), now.Add(cmp.Or(validity, defaultValidity))
	template.BasicConstraintsValid = true
	parent, signingKey := template, crypto.PrivateKey(key)
	if issuer != nil {
		parent, signingKey = issuer.certificate, issuer.key
		if now.After(parent.NotAfter) {
			return KeyPair{}, fmt.Errorf("the authority expired at %v", parent.NotAfter)
		}
		if template.NotAfter.After(parent.NotAfter) {
			template.NotAfter = parent.NotAfter
		}
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), signingKey)
	if err != nil {
		return KeyPair{}, fmt.Errorf("sign certificate %q: %w", template.Subject, err)
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return KeyPair{}, fmt.Errorf("encode key: %w", err)
	}
	return KeyPair{
		CertificatePEM: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}),
		KeyPEM:         pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}),
	}, nil
}
