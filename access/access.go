// Package access is the default authorization of client-facing ports.
//
// A caller that presents a client certificate, which the listener's TLS configuration has verified, is judged by that
// certificate alone. It needs a [Policy]'s role in that policy's cluster, and is refused where no Policy applies. The
// admin handler, the scheduler and package remote have their own. Roles come from the certificate's URI names, or from
// the IdentifyCertificate of the host's configuration.
//
// A caller without such a certificate must connect from a loopback address. Under a Policy it is accepted only if that
// policy's host runs without TLS, so a proxy or a listener that hides certificates grants no right on a host with TLS.
// HTTP requests are also protected against cross-site requests and DNS rebinding, through which a web page could use the
// loopback address or the certificate of the browser that shows it.
package access

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"github.com/lorimer-scheduling/termraft/internal/listen"
)

// ErrForbidden is wrapped by every error that refuses a caller.
var ErrForbidden = errors.New("forbidden")

// CheckConnection authorizes a raw connection. It completes the handshake of a *tls.Conn, bounded by ctx. conn may be
// a wrapper with the method NetConn() net.Conn. Any other wrapper is refused, because it could hide a certificate.
//
// A browser can send an HTTP request to any loopback port, so the protocol on conn must start with bytes that no HTTP
// request starts with.
func CheckConnection(ctx context.Context, conn net.Conn) error {
	leaf, err := completeHandshake(ctx, conn)
	if err != nil {
		return err
	}
	if leaf != nil {
		return getPolicy(ctx).checkRole(leaf)
	}
	if err := checkAnonymousCaller(ctx, conn.RemoteAddr().String()); err != nil {
		return err
	}
	return refuseOpaqueConnection(conn)
}

func refuseOpaqueConnection(conn net.Conn) error {
	if _, isKnown := listen.FindTLS(conn); !isKnown {
		return fmt.Errorf("%w: a connection of type %T could hide a client certificate: give that type the method "+
			"NetConn() net.Conn, or make tls.NewListener the outermost listener", ErrForbidden, conn)
	}
	return nil
}

// AllowConnection authorizes every connection. It replaces CheckConnection on a network that only trusted clients can
// reach.
func AllowConnection(context.Context, net.Conn) error { return nil }

// CheckRequest authorizes an HTTP request. Cross-site requests with a safe method (GET, HEAD, OPTIONS) pass, because a
// browser hides their response from the page: handlers must change nothing for those methods.
func CheckRequest(request *http.Request) error {
	if err := CheckOrigin(request); err != nil {
		return err
	}
	if leaf := getVerifiedLeaf(request.TLS); leaf != nil {
		return getPolicy(request.Context()).checkRole(leaf)
	}
	if request.TLS != nil && !request.TLS.HandshakeComplete {
		return fmt.Errorf("%w: a wrapper of the TLS connection hides the client certificate from net/http: "+
			"make tls.NewListener or remote.LimitHTTPListener the outermost listener", ErrForbidden)
	}
	if err := checkAnonymousCaller(request.Context(), request.RemoteAddr); err != nil {
		return err
	}
	for _, header := range []string{"Forwarded", "X-Forwarded-For", "X-Real-Ip"} {
		if value := request.Header.Get(header); value != "" {
			return fmt.Errorf("%w: header %s is %q: a proxied request needs a verified client certificate",
				ErrForbidden, header, value)
		}
	}
	hostname := (&url.URL{Host: request.Host}).Hostname()
	address, err := netip.ParseAddr(hostname)
	if strings.EqualFold(hostname, "localhost") || err == nil && address.IsLoopback() {
		return nil
	}
	return fmt.Errorf("%w: header Host is %q: expected localhost, a loopback address or a client certificate",
		ErrForbidden, request.Host)
}

// CheckOrigin refuses only cross-site browser requests with an unsafe method. It is the part of CheckRequest that
// still applies on a network that only trusted clients can reach.
func CheckOrigin(request *http.Request) error {
	var protection http.CrossOriginProtection
	if err := protection.Check(request); err != nil {
		return fmt.Errorf("%w: %w", ErrForbidden, err)
	}
	return nil
}

// Protect answers 403 to the requests that CheckRequest refuses, and passes the others to next. Outside a [Policy] it
// accepts only loopback callers without a certificate.
func Protect(next http.Handler) http.Handler { return ProtectWith(CheckRequest, next) }

// ProtectWith answers 403 to the requests for which authorize returns an error, and passes the others to next.
func ProtectWith(authorize func(*http.Request) error, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := authorize(request); err != nil {
			http.Error(writer, err.Error(), http.StatusForbidden)
			return
		}
		next.ServeHTTP(writer, request)
	})
}

// checkAnonymousCaller authorizes a caller without a verified certificate by the Policy in ctx and by its address.
func checkAnonymousCaller(ctx context.Context, remoteAddress string) error {
	if policy := getPolicy(ctx); policy.requiresCertificate() {
		return policy.newMissingCertificateError()
	}
	if address, err := netip.ParseAddrPort(remoteAddress); err == nil && address.Addr().IsLoopback() {
		return nil
	}
	return fmt.Errorf("%w: remote address %q is not loopback and presented no verified client certificate",
		ErrForbidden, remoteAddress)
}
