// Package trust holds the conventions that packages access, certs and transport share: the identities in a
// certificate, its verification, and certificate pools that follow a file.
package trust

import (
	"context"
	"crypto/x509"
	"net/url"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"time"
	"weak"
)

// RenewalPeriod is the time before its expiry from which a certificate is reported.
const RenewalPeriod = 30 * 24 * time.Hour

const uriScheme = "termraft"

// The kinds of identities. Any other kind is the name of a role.
const (
	KindHost   = "host"
	KindClient = "client"
)

// Identity is the URI subject alternative name termraft://KIND/CLUSTER/NAME.
type Identity struct {
	Kind, ClusterID, Name string
}

// MakeURI returns the identity as a URI.
func (i Identity) MakeURI() *url.URL {
	return &url.URL{
		Scheme: uriScheme, Host: i.Kind, Path: "/" + i.ClusterID + "/" + i.Name,
		RawPath: "/" + url.PathEscape(i.ClusterID) + "/" + url.PathEscape(i.Name),
	}
}

// ListIdentities returns an Identity for each termraft URI in certificate. That of a malformed URI is zero.
func ListIdentities(certificate *x509.Certificate) []Identity {
	var identities []Identity
	for _, uri := range certificate.URIs {
		if uri.Scheme == uriScheme {
			identities = append(identities, parseIdentity(uri))
		}
	}
	return identities
}

func parseIdentity(uri *url.URL) Identity {
	clusterID, name, _ := strings.Cut(strings.TrimPrefix(uri.EscapedPath(), "/"), "/")
	identity := Identity{Kind: uri.Host}
	identity.ClusterID, _ = url.PathUnescape(clusterID) // EscapedPath returns only valid escapes
	identity.Name, _ = url.PathUnescape(name)
	if identity.ClusterID == "" || identity.Name == "" {
		return Identity{}
	}
	return identity
}

// MakeHostIdentity returns the identity of a host.
func MakeHostIdentity(clusterID string, hostID uint64) Identity {
	return Identity{Kind: KindHost, ClusterID: clusterID, Name: strconv.FormatUint(hostID, 10)}
}

// MakeHostURI returns the URI subject alternative name that identifies a host.
func MakeHostURI(clusterID string, hostID uint64) *url.URL {
	return MakeHostIdentity(clusterID, hostID).MakeURI()
}

// MakeClientURI returns the URI subject alternative name that identifies a client.
func MakeClientURI(clusterID, name string) *url.URL {
	return Identity{Kind: KindClient, ClusterID: clusterID, Name: name}.MakeURI()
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

// LeafCheck returns an error if a certificate does not name the expected host.
type LeafCheck func(*x509.Certificate) error

type ownLeafCheckKey struct{}

// MarkSelfHandshake marks ctx as that of a host's handshake with itself. It tells a certificate hook of package certs
// how the host judges its own certificate, which depends on the program's hook.
func MarkSelfHandshake(ctx context.Context, check LeafCheck) context.Context {
	return context.WithValue(MarkPeerHandshake(ctx), ownLeafCheckKey{}, check)
}

// GetOwnLeafCheck returns the argument of MarkSelfHandshake, or nil.
func GetOwnLeafCheck(ctx context.Context) LeafCheck {
	check, _ := ctx.Value(ownLeafCheckKey{}).(LeafCheck)
	return check
}
