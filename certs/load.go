package certs

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/transport/trust"
)

// LoadTLSConfig returns a mutual TLS 1.3 configuration for termraft.Config.TLS, an HTTPS server or an HTTPS client.
//
// The certificate must match its key and be within its validity period. A host's certificate must also verify against
// the CA bundle, as a server and as a client, and its replacement must name the same host.
//
// The files are read again for each new connection, so replacing them takes effect without a restart. While they are
// invalid, for example between the replacement of the certificate and of its key, the last valid contents stay in use
// and the cause is logged once to slog.Default(). One limit comes from crypto/tls: a client other than termraft's own
// transport keeps trusting the CA bundle of the time of this call.
//
// An HTTPS server reads its settings from the returned value, so modify that rather than a clone.
func LoadTLSConfig(files Files) (*tls.Config, error) {
	roots := &reloader[x509.CertPool]{load: func() (*x509.CertPool, error) { return loadPool(files.CA) }}
	certificate := &reloader[tls.Certificate]{}
	var err error
	if roots.value, err = roots.load(); err != nil {
		return nil, err
	}
	if certificate.value, err = loadCertificate(files, roots.value, nil); err != nil {
		return nil, err
	}
	hosts := listHostIdentities(certificate.value.Leaf)
	certificate.load = func() (*tls.Certificate, error) { return loadCertificate(files, roots.getCurrent(), hosts) }
	config := makeTLSConfig(certificate.value, roots.value.Clone())
	trust.RegisterPool(config.RootCAs, roots.getCurrent)
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		return certificate.getCurrent(), nil
	}
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return certificate.getCurrent(), nil
	}
	config.GetConfigForClient = func(info *tls.ClientHelloInfo) (*tls.Config, error) {
		if trust.IsPeerHandshake(info.Context()) {
			return nil, nil // keeps any hooks that the caller has set on a clone
		}
		current := config.Clone()
		current.Certificates = nil // would take precedence over GetCertificate for a client that sends no server name
		current.ClientCAs = trust.RefreshPool(current.ClientCAs)
		return current, nil
	}
	return config, nil
}

func loadCertificate(files Files, roots *x509.CertPool, expectedHosts []trust.Identity) (*tls.Certificate, error) {
	keyPair, err := readKeyPair(files)
	if err != nil {
		return nil, err
	}
	chain, err := parseCertificates(files.Certificate, keyPair.CertificatePEM)
	if err != nil {
		return nil, err
	}
	certificate, err := keyPair.parse()
	if err == nil {
		err = checkOwnChain(chain, roots, expectedHosts)
	}
	if err != nil {
		return nil, fmt.Errorf("load %s and %s: %w", files.Certificate, files.Key, err)
	}
	return certificate, nil
}

// checkOwnChain returns an error if the other side of a connection must refuse chain. Unless expectedHosts is empty,
// the leaf must name one of them.
func checkOwnChain(chain []*x509.Certificate, roots *x509.CertPool, expectedHosts []trust.Identity) error {
	leaf := chain[0]
	now := time.Now()
	hosts := listHostIdentities(leaf)
	isExpected := func(host trust.Identity) bool { return slices.Contains(expectedHosts, host) }
	switch {
	case now.After(leaf.NotAfter):
		return fmt.Errorf("certificate %q expired at %v", leaf.Subject, leaf.NotAfter)
	case now.Before(leaf.NotBefore):
		return fmt.Errorf("certificate %q is not valid before %v", leaf.Subject, leaf.NotBefore)
	case len(expectedHosts) > 0 && !slices.ContainsFunc(hosts, isExpected):
		return fmt.Errorf("certificate %q has URI names %v, expected %s",
			leaf.Subject, leaf.URIs, expectedHosts[0].MakeURI())
	case len(hosts) == 0:
		return nil // a client's roots verify servers, and need not include its own issuer
	}
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		if _, err := trust.VerifyChain(chain, roots, usage, now); err != nil {
			return err
		}
	}
	return nil
}

func listHostIdentities(leaf *x509.Certificate) []trust.Identity {
	isOtherKind := func(identity trust.Identity) bool { return identity.Kind != trust.KindHost }
	return slices.DeleteFunc(trust.ListIdentities(leaf), isOtherKind)
}

func loadPool(path string) (*x509.CertPool, error) {
	certificates, err := ReadCertificates(path)
	if err != nil {
		return nil, fmt.Errorf("load CA bundle: %w", err)
	}
	return trust.MakePool(certificates), nil
}

// reloader keeps the last value that load returned without an error.
type reloader[T any] struct {
	load func() (*T, error)

	mutex     sync.Mutex
	value     *T
	isFailing bool
}

func (r *reloader[T]) getCurrent() *T {
	value, err := r.load()
	r.mutex.Lock()
	if err != nil {
		value = r.value
	}
	isNewFailure := err != nil && !r.isFailing
	r.value, r.isFailing = value, err != nil
	r.mutex.Unlock()
	if isNewFailure {
		slog.Warn("cannot reload TLS files; using their previous contents", "error", err)
	}
	return value
}
