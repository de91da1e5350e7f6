// Package trust holds the conventions that package certs and package transport share: the identity in a certificate,
// and certificate pools that follow a file.
package trust

import (
	"context"
	"crypto/x509"
	"fmt"
	"net/url"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"weak"
)

// MakeHostURI returns the URI subject alternative name that identifies a host.
func MakeHostURI(clusterID string, hostID uint64) *url.URL {
	return makeURI("host", clusterID, strconv.FormatUint(hostID, 10))
}

// MakeClientURI returns the URI subject alternative name that identifies a client.
func MakeClientURI(clusterID, name string) *url.URL { return makeURI("client", clusterID, name) }

func makeURI(role, clusterID, name string) *url.URL {
	return &url.URL{
		Scheme: "termraft", Host: role, Path: "/" + clusterID + "/" + name,
		RawPath: "/" + url.PathEscape(clusterID) + "/" + url.PathEscape(name),
	}
}

// CheckHostIdentity returns an error unless certificate names the host. It does not verify the certificate's chain.
func CheckHostIdentity(certificate *x509.Certificate, clusterID string, hostID uint64) error {
	expected := MakeHostURI(clusterID, hostID).String()
	if slices.ContainsFunc(certificate.URIs, func(uri *url.URL) bool { return uri.String() == expected }) {
		return nil
	}
	return fmt.Errorf("certificate %q has URI names %v, expected %s", certificate.Subject, certificate.URIs, expected)
}

// poolLoaders maps weak.Pointer[x509.CertPool] to func() *x509.CertPool. tls.Config has no hook that supplies root
// certificates to a client, so the pool's pointer, which tls.Config.Clone preserves, is the key to its source.
var poolLoaders sync.Map

// RegisterPool makes RefreshPool(pool) return the result of load, which must not reference pool.
func RegisterPool(pool *x509.CertPool, load func() *x509.CertPool) {
	key := weak.Make(pool)
	poolLoaders.Store(key, load)
	runtime.AddCleanup(pool, func(key weak.Pointer[x509.CertPool]) { poolLoaders.Delete(key) }, key)
}

// RefreshPool returns the current version of a registered pool, and any other pool unchanged.
func RefreshPool(pool *x509.CertPool) *x509.CertPool {
	stored, _ := poolLoaders.Load(weak.Make(pool))
	if load, isRegistered := stored.(func() *x509.CertPool); isRegistered {
		return load()
	}
	return pool
}

type peerHandshakeKey struct{}

// MarkPeerHandshake marks ctx as that of a TLS handshake run by the transport, which calls RefreshPool itself.
func MarkPeerHandshake(ctx context.Context) context.Context {
	return context.WithValue(ctx, peerHandshakeKey{}, true)
}

// IsPeerHandshake reports whether ctx derives from a result of MarkPeerHandshake.
func IsPeerHandshake(ctx context.Context) bool { return ctx.Value(peerHandshakeKey{}) != nil }
