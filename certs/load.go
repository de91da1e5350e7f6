package certs

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/guard"
	"github.com/lorimer-scheduling/termraft/internal/transport/trust"
)

// LoadTLSConfig returns a mutual TLS 1.3 configuration for termraft.Config.TLS, an HTTPS server or an HTTPS client.
//
// The certificate must match its key and be within its validity period. A host's certificate must also verify against
// the CA bundle, as a server and as a client, and its replacement must name the same host. For a certificate without a termraft URI,
// that applies once a host has been opened with the configuration.
//
// The files are read again for each new connection, so replacing them takes effect without a restart. While they are
// invalid, for example between the replacement of the certificate and of its key, the last valid contents stay in use
// and the cause is logged once to slog.Default(). One limit comes from crypto/tls: a client other than termraft's own
// transport and package remote keeps trusting the CA bundle of the time of this call.
//
// A server reads its settings from the returned value, so modify that rather than a clone. If it runs on a clone, it also calls
// the clone's VerifyConnection and VerifyPeerCertificate, so a hook that both have is called twice.
func LoadTLSConfig(files Files) (*tls.Config, error) {
	roots := &reloader[x509.CertPool]{paths: []string{files.CA}, load: func() (*x509.CertPool, error) { return loadPool(files.CA) }}
	certificate := &reloader[tls.Certificate]{
		paths: []string{files.CA, files.Certificate, files.Key},
		isExpired: func(current *tls.Certificate) bool {
			return current.Leaf == nil || time.Now().After(current.Leaf.NotAfter)
		},
	}
	var err error
	if roots.value, err = roots.load(); err != nil {
		return nil, err
	}
	if certificate.value, err = loadCertificate(files, roots.value, nil); err != nil {
		return nil, err
	}
	var checkHost atomic.Pointer[trust.LeafCheck]
	checkHost.Store(new(makeHostCheck(certificate.value.Leaf)))
	certificate.load = func() (*tls.Certificate, error) {
		return loadCertificate(files, roots.getCurrent(), *checkHost.Load())
	}
	config := makeTLSConfig(certificate.value, roots.value.Clone())
	trust.RegisterPool(config.RootCAs, roots.getCurrent)
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		return certificate.getCurrent(), nil
	}
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return certificate.getCurrent(), nil
	}
	trust.RegisterCertificateHook(config.GetClientCertificate)
	config.GetConfigForClient = func(info *tls.ClientHelloInfo) (*tls.Config, error) {
		if check := trust.GetOwnLeafCheck(info.Context()); check != nil {
			checkHost.Store(&check)
			certificate.dropContents()
		}
		if trust.IsPeerHandshake(info.Context()) {
			return nil, nil // keeps any hooks that the caller has set on a clone
		}
		serverConfig, err := getServerConfig(info)
		if err != nil {
			return nil, err
		}
		current := config.Clone()
		if serverConfig != nil && serverConfig != config {
			addVerifyHooks(current, serverConfig)
		}
		current.Certificates = nil // would take precedence over GetCertificate for a client that sends no server name
		current.ClientCAs = trust.RefreshPool(current.ClientCAs)
		if current.VerifyPeerCertificate != nil { // which a resumed session would bypass
			current.SessionTicketsDisabled = true
		} else {
			trust.AllowResumption(info.Context())
		}
		return current, nil
	}
	return config, nil
}

func loadCertificate(files Files, roots *x509.CertPool, checkHost trust.LeafCheck) (*tls.Certificate, error) {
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
		err = checkOwnChain(chain, roots, checkHost)
	}
	if err != nil {
		return nil, fmt.Errorf("load %s and %s: %w", files.Certificate, files.Key, err)
	}
	return certificate, nil
}

// checkOwnChain returns an error if the other side of a connection must refuse chain. Unless checkHost is nil,
// the leaf must pass it.
func checkOwnChain(chain []*x509.Certificate, roots *x509.CertPool, checkHost trust.LeafCheck) error {
	leaf := chain[0]
	now := time.Now()
	switch {
	case now.After(leaf.NotAfter):
		return fmt.Errorf("certificate %q expired at %v", leaf.Subject, leaf.NotAfter)
	case now.Before(leaf.NotBefore):
		return fmt.Errorf("certificate %q is not valid before %v", leaf.Subject, leaf.NotBefore)
	case checkHost != nil:
		if err := checkHost(leaf); err != nil {
			return err
		}
	case len(listHostIdentities(leaf)) == 0:
		return nil // a client's roots verify servers, and need not include its own issuer
	}
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		if _, err := trust.VerifyChain(chain, roots, usage, now); err != nil {
			return err
		}
	}
	return nil
}

// makeHostCheck returns the check that a replacement names a host that original names, or nil if it names none.
func makeHostCheck(original *x509.Certificate) trust.LeafCheck {
	expected := listHostIdentities(original)
	if len(expected) == 0 {
		return nil
	}
	isExpected := func(host trust.Identity) bool { return slices.Contains(expected, host) }
	return func(leaf *x509.Certificate) error {
		if slices.ContainsFunc(listHostIdentities(leaf), isExpected) {
			return nil
		}
		return fmt.Errorf("certificate %q has URI names %v, expected %s", leaf.Subject, leaf.URIs, expected[0].MakeURI())
	}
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
	// load is skipped while the files at paths have the contents from which value was loaded, unless isExpired, if set, holds.
	paths     []string
	isExpired func(*T) bool

	mutex     sync.Mutex
	value     *T
	contents  [][]byte
	isFailing bool
}

func (r *reloader[T]) dropContents() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.contents = nil
}

func (r *reloader[T]) getCurrent() *T {
	contents := make([][]byte, len(r.paths))
	for i, path := range r.paths {
		contents[i], _ = os.ReadFile(path) // load reports the error
	}
	r.mutex.Lock()
	value, isUnchanged := r.value, slices.EqualFunc(contents, r.contents, bytes.Equal)
	r.mutex.Unlock()
	if isUnchanged && (r.isExpired == nil || !r.isExpired(value)) {
		return value
	}
	value, err := r.load()
	r.mutex.Lock()
	if r.contents = contents; err != nil {
		value, r.contents = r.value, nil
	}
	isNewFailure := err != nil && !r.isFailing
	r.value, r.isFailing = value, err != nil
	r.mutex.Unlock()
	if isNewFailure {
		guard.GetDefaultLogger().Warn("cannot reload TLS files; using their previous contents", "error", err)
	}
	return value
}
