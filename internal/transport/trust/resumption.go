package trust

import (
	"context"
	"crypto/tls"
	"reflect"
	"sync"
	"sync/atomic"
)

// CertificateHook is the type of tls.Config.GetClientCertificate.
type CertificateHook = func(*tls.CertificateRequestInfo) (*tls.Certificate, error)

// certificateHooks is a set of code pointers, so the closures of one function literal share an element.
var certificateHooks sync.Map

// RegisterCertificateHook declares that hook, and every other closure of its function literal, ignores its argument.
func RegisterCertificateHook(hook CertificateHook) {
	certificateHooks.Store(reflect.ValueOf(hook).Pointer(), true)
}

// IsRegisteredCertificateHook reports whether RegisterCertificateHook has covered hook.
func IsRegisteredCertificateHook(hook CertificateHook) bool {
	_, isRegistered := certificateHooks.Load(reflect.ValueOf(hook).Pointer())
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
