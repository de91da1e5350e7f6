package access

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"slices"

	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/internal/transport/trust"
)

// Policy is the role that a client certificate must have in a cluster. An operator satisfies every role.
type Policy struct {
	ClusterID string
	Role      certs.Role
}

// policyKey carries a Policy through a program's own authorize function to CheckRequest or CheckConnection.
type policyKey struct{}

// Protect is like the function [Protect], and a certificate must satisfy p.
func (p Policy) Protect(next http.Handler) http.Handler { return p.ProtectWith(CheckRequest, next) }

// ProtectWith is like the function [ProtectWith]. [CheckRequest] applies p when authorize calls it. A certificate that
// names only other clusters is refused whatever authorize returns.
func (p Policy) ProtectWith(authorize func(*http.Request) error, next http.Handler) http.Handler {
	checkCluster := func(request *http.Request) error { return p.refuseOtherCluster(getVerifiedLeaf(request.TLS)) }
	protected := ProtectWith(checkCluster, ProtectWith(authorize, next))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		protected.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), policyKey{}, p)))
	})
}

// WrapConnectionCheck does for raw connections what [Policy.ProtectWith] does for requests.
func (p Policy) WrapConnectionCheck(
	authorize func(context.Context, net.Conn) error,
) func(context.Context, net.Conn) error {
	return func(ctx context.Context, conn net.Conn) error {
		leaf, err := completeHandshake(ctx, conn)
		if err != nil {
			return err
		}
		if err := p.refuseOtherCluster(leaf); err != nil {
			return err
		}
		return authorize(context.WithValue(ctx, policyKey{}, p), conn)
	}
}

// CheckCertificate refuses a request whose verified client certificate does not satisfy p. A request without one
// passes, so use it only behind another check, such as [Protect].
func (p Policy) CheckCertificate(request *http.Request) error {
	if leaf := getVerifiedLeaf(request.TLS); leaf != nil {
		return p.checkRole(leaf)
	}
	return nil
}

func (p Policy) checkRole(leaf *x509.Certificate) error {
	roles := certs.ListRoles(leaf, p.ClusterID)
	if slices.Contains(roles, p.Role) || slices.Contains(roles, certs.RoleOperator) {
		return refuseDecommissioned(leaf)
	}
	return fmt.Errorf("%w: certificate %q has URI names %v, expected role %s in cluster %q",
		ErrForbidden, leaf.Subject, leaf.URIs, p.Role, p.ClusterID)
}

func (p Policy) refuseOtherCluster(leaf *x509.Certificate) error {
	if leaf == nil || len(trust.ListIdentities(leaf)) == 0 {
		return nil
	}
	return checkAnyRole(leaf, []string{p.ClusterID})
}

// checkLeaf authorizes a verified certificate by the Policy in ctx, or else by the clusters of this process.
func checkLeaf(ctx context.Context, leaf *x509.Certificate) error {
	if policy, hasPolicy := ctx.Value(policyKey{}).(Policy); hasPolicy {
		return policy.checkRole(leaf)
	}
	if clusterIDs := trust.ListClusters(); len(clusterIDs) > 0 {
		return checkAnyRole(leaf, clusterIDs)
	}
	return nil
}

func checkAnyRole(leaf *x509.Certificate, clusterIDs []string) error {
	if slices.ContainsFunc(clusterIDs, func(id string) bool { return len(certs.ListRoles(leaf, id)) > 0 }) {
		return refuseDecommissioned(leaf)
	}
	return fmt.Errorf("%w: certificate %q has URI names %v, expected a role in a cluster of %q",
		ErrForbidden, leaf.Subject, leaf.URIs, clusterIDs)
}

func refuseDecommissioned(leaf *x509.Certificate) error {
	if err := trust.RefuseDecommissioned(leaf); err != nil {
		return fmt.Errorf("%w: %w", ErrForbidden, err)
	}
	return nil
}

// completeHandshake returns the verified client certificate of conn, or nil if it has none.
func completeHandshake(ctx context.Context, conn net.Conn) (*x509.Certificate, error) {
	tlsConn, isTLS := conn.(*tls.Conn)
	if !isTLS {
		return nil, nil
	}
	if err := tlsConn.HandshakeContext(ctx); err != nil {
		return nil, fmt.Errorf("%w: TLS handshake with %s: %w", ErrForbidden, conn.RemoteAddr(), err)
	}
	return getVerifiedLeaf(new(tlsConn.ConnectionState())), nil
}

// getVerifiedLeaf includes the identities that termraft.Config.IdentifyCertificate grants.
func getVerifiedLeaf(state *tls.ConnectionState) *x509.Certificate {
	if state == nil || len(state.VerifiedChains) == 0 {
		return nil
	}
	return trust.AddHookIdentities(state.VerifiedChains[0][0])
}
