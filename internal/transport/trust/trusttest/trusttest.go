// Package trusttest issues the certificates that a shared authority can issue and package certs does not.
package trusttest

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net/url"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

// IssueCertificate signs template with the given URI names. Its validity period defaults to that of authority.
func IssueCertificate(
	t testing.TB, authority *certs.Authority, template x509.Certificate, uris ...string,
) certs.KeyPair {
	t.Helper()
	issuer, err := tls.X509KeyPair(authority.KeyPair().CertificatePEM, authority.KeyPair().KeyPEM)
	require.NoError(t, err)
	for _, text := range uris {
		uri, err := url.Parse(text)
		require.NoError(t, err)
		template.URIs = append(template.URIs, uri)
	}
	if template.NotBefore.IsZero() {
		template.NotBefore = issuer.Leaf.NotBefore
	}
	if template.NotAfter.IsZero() {
		template.NotAfter = issuer.Leaf.NotAfter
	}
	publicKey, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	certificateDER, err := x509.CreateCertificate(rand.Reader, &template, issuer.Leaf, publicKey, issuer.PrivateKey)
	require.NoError(t, err)
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	return certs.KeyPair{
		CertificatePEM: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}),
		KeyPEM:         pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}),
	}
}

// IssueUnusableCertificates returns key pairs that host 1 of cluster "test" cannot use, by a part of the error text.
func IssueUnusableCertificates(t testing.TB, authority *certs.Authority) map[string]certs.KeyPair {
	t.Helper()
	const uri = "termraft://host/test/1"
	otherAuthority, err := certs.NewAuthority("test", 0)
	require.NoError(t, err)
	serverUsage := []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
	now := time.Now()
	return map[string]certs.KeyPair{
		"expired":           IssueCertificate(t, authority, x509.Certificate{NotAfter: now.Add(-time.Minute)}, uri),
		"before":            IssueCertificate(t, authority, x509.Certificate{NotBefore: now.Add(time.Hour)}, uri),
		"key usage":         IssueCertificate(t, authority, x509.Certificate{ExtKeyUsage: serverUsage}, uri),
		"unknown authority": IssueCertificate(t, otherAuthority, x509.Certificate{}, uri),
	}
}
