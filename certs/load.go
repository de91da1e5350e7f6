package certs

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"os"
	"sync"

	"github.com/lorimer-scheduling/termraft/internal/transport/trust"
)

// LoadTLSConfig returns a mutual TLS 1.3 configuration for termraft.Config.TLS, an HTTPS server or an HTTPS client.
//
// The files are read again for each new connection, so replacing them takes effect without a restart. While they are
// invalid, for example between the replacement of the certificate and of its key, the last valid contents stay in use
// and the cause is logged once to slog.Default(). One limit comes from crypto/tls: a client other than termraft's own
// transport keeps trusting the CA bundle of the time of this call.
//
// An HTTPS server reads its settings from the returned value, so modify that rather than a clone.
func LoadTLSConfig(files Files) (*tls.Config, error) {
	certificate := &reloader[tls.Certificate]{load: func() (*tls.Certificate, error) { return loadCertificate(files) }}
	roots := &reloader[x509.CertPool]{load: func() (*x509.CertPool, error) { return loadPool(files.CA) }}
	var err error
	if certificate.value, err = certificate.load(); err != nil {
		return nil, err
	}
	if roots.value, err = roots.load(); err != nil {
		return nil, err
	}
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

func loadCertificate(files Files) (*tls.Certificate, error) {
	keyPair, err := readKeyPair(files)
	if err != nil {
		return nil, err
	}
	certificate, err := keyPair.parse()
	if err != nil {
		return nil, fmt.Errorf("load %s and %s: %w", files.Certificate, files.Key, err)
	}
	return certificate, nil
}

func loadPool(path string) (*x509.CertPool, error) {
	bundle, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(bundle) {
		return nil, fmt.Errorf("CA bundle %s holds no PEM certificate", path)
	}
	return pool, nil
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
