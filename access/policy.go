package access

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/internal/listen"
	"github.com/lorimer-scheduling/termraft/internal/transport/trust"
)

// AnyRole is the [Policy].Role that every role satisfies.
const AnyRole certs.Role = "*"

// Policy is the role that a client certificate must have in a cluster. An operator satisfies every role. A caller
// without a certificate satisfies a Policy only if its Host runs without TLS.
type Policy struct {
	// Host names the cluster. It also knows the decommissioned hosts and the IdentifyCertificate of its configuration.
	Host *termraft.Host
	// ClusterID names the cluster in a program without a Host. Such a policy refuses the certificates of hosts, because
	// it cannot tell which of them are decommissioned. It also refuses every caller without a certificate.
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

// WrapConnectionCheck does for raw connections what [Policy.ProtectWith] does for requests. Unless the host runs
// without TLS, it also refuses a wrapper that could hide a certificate; see [CheckConnection].
func (p Policy) WrapConnectionCheck(
	authorize func(context.Context, net.Conn) error,
) func(context.Context, net.Conn) error {
	return func(ctx context.Context, conn net.Conn) error {
		leaf, err := completeHandshake(ctx, conn)
		if err == nil && p.requiresCertificate() {
			err = refuseOpaqueConnection(conn)
		}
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
// passes from any address if the host runs without TLS, so use it only behind another check, such as [Protect].
func (p Policy) CheckCertificate(request *http.Request) error {
	if leaf := getVerifiedLeaf(request.TLS); leaf != nil {
		return p.checkRole(leaf)
	}
	if p.requiresCertificate() {
		return p.newMissingCertificateError()
	}
	return nil
}

func (p Policy) requiresCertificate() bool {
	if p.Host != nil {
		return p.Host.UsesTLS()
	}
	return p != Policy{}
}

func (p Policy) newMissingCertificateError() error {
	return fmt.Errorf("%w: no verified client certificate, expected one with role %s, also on loopback: "+
		"connect with TLS, to a server whose outermost listener is tls.NewListener", ErrForbidden, p.Role)
}

func (p Policy) getClusterID() string {
	if p.Host != nil {
		return p.Host.Info().ClusterID
	}
	return p.ClusterID
}

func (p Policy) listRoles(leaf *x509.Certificate) ([]certs.Role, error) {
	var err error
	roles := certs.ListRoles(leaf, p.ClusterID)
	switch {
	case p.Host != nil:
		roles, err = p.Host.ListCertificateRoles(leaf)
	case p.ClusterID == "":
		err = errors.New("no access.Policy names the cluster in which it needs a role")
	case len(trust.Cluster{ID: p.ClusterID}.ListHosts(leaf)) > 0:
		err = errors.New("it names a host, which only an access.Policy with a Host accepts")
	}
	if err != nil {
		return nil, fmt.Errorf("%w: certificate %q: %w", ErrForbidden, leaf.Subject, err)
	}
	return roles, nil
}

func (p Policy) checkRole(leaf *x509.Certificate) error {
	roles, err := p.listRoles(leaf)
	isSufficient := func(role certs.Role) bool { return role == p.Role || role == certs.RoleOperator || p.Role == AnyRole }
	if err != nil || slices.ContainsFunc(roles, isSufficient) {
		return err
	}
	issuedRole := p.Role
	if issuedRole == AnyRole {
		issuedRole = "{operator|worker|monitor}"
	}
	return fmt.Errorf("%w: certificate %q has URI names %v, expected role %s in cluster %q: "+
		"issue a new one with `termraft certs add-%s NAME` or certs.Authority.IssueClientWithRoles",
		ErrForbidden, leaf.Subject, leaf.URIs, p.Role, p.getClusterID(), issuedRole)
}

// refuseOtherCluster refuses a certificate that names only other clusters, or a decommissioned host. leaf may be nil.
func (p Policy) refuseOtherCluster(leaf *x509.Certificate) error {
	switch {
	case leaf == nil:
		return nil
	case len(trust.ListIdentities(leaf)) == 0:
		_, err := p.listRoles(leaf)
		return err
	}
	p.Role = AnyRole
	return p.checkRole(leaf)
}

// getPolicy returns the Policy in ctx, or the zero Policy, which refuses every certificate.
func getPolicy(ctx context.Context) Policy {
	policy, _ := ctx.Value(policyKey{}).(Policy)
	return policy
}

// completeHandshake returns the verified client certificate of conn, or nil if it has none.
func completeHandshake(ctx context.Context, conn net.Conn) (*x509.Certificate, error) {
	tlsConn, _ := listen.FindTLS(conn)
	if tlsConn == nil {
		return nil, nil
	}
	if err := tlsConn.HandshakeContext(ctx); err != nil {
		return nil, fmt.Errorf("%w: TLS handshake with %s: %w", ErrForbidden, conn.RemoteAddr(), err)
	}
	return getVerifiedLeaf(new(tlsConn.ConnectionState())), nil
}

func getVerifiedLeaf(state *tls.ConnectionState) *x509.Certificate {
	if state == nil || len(state.VerifiedChains) == 0 {
		return nil
	}
	return state.VerifiedChains[0][0]
}
