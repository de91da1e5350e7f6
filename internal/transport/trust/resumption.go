package trust

import (
	"context"
	"crypto/x509"
	"sync/atomic"
	"weak"
)

// IsRegisteredPool reports whether pool was passed to RegisterPool.
func IsRegisteredPool(pool *x509.CertPool) bool {
	_, isRegistered := poolLoaders.Load(weak.Make(pool))
	return isRegistered
}

type resumptionKey struct{}

// AskForResumption returns the context of a server's TLS handshake, in which AllowResumption sets isAllowed.
func AskForResumption(ctx context.Context, isAllowed *atomic.Bool) context.Context {
	return context.WithValue(ctx, resumptionKey{}, isAllowed)
}

// AllowResumption says that the configuration of the handshake with ctx checks a resumed session like a new one.
func AllowResumption(ctx context.Context) {
	if isAllowed, isAsked := ctx.Value(resumptionKey{}).(*atomic.Bool); isAsked {
		isAllowed.Store(true)
	}
}
