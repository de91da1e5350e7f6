package termraft

import (
	"crypto/x509"
	"fmt"

	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/internal/transport/trust"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// CertificateIdentity is what [Config].IdentifyCertificate grants a certificate in the host's cluster. The zero value
// grants nothing.
type CertificateIdentity struct {
	// HostID, if positive, is the one host that the holder may act as. A host is an operator too.
	HostID HostID
	// Roles holds the holder's rights on the client ports.
	Roles []certs.Role
}

// UsesTLS reports whether [Config].TLS is set. Package access then requires a certificate from every caller.
func (h *Host) UsesTLS() bool { return h.config.TLS != nil }

// ListCertificateRoles returns the roles of a verified certificate in the host's cluster, from its URI names or from
// [Config].IdentifyCertificate. It returns an error if the certificate names a decommissioned host.
func (h *Host) ListCertificateRoles(certificate *x509.Certificate) ([]certs.Role, error) {
	cluster := h.core.GetTrustedCluster()
	certificate = cluster.AddHookIdentities(certificate)
	for _, hostID := range cluster.ListHosts(certificate) {
		if h.registry.IsDecommissioned(wire.HostID(hostID)) {
			return nil, fmt.Errorf("host %d is decommissioned", hostID)
		}
	}
	return certs.ListRoles(certificate, cluster.ID), nil
}

// adaptIdentityHook returns IdentifyCertificate in the form of package trust, or nil if it is not set.
func (c *Config) adaptIdentityHook() func(*x509.Certificate) []trust.Identity {
	clusterID := c.ClusterID
	identify := c.IdentifyCertificate
	if identify == nil {
		return nil
	}
	return func(certificate *x509.Certificate) (identities []trust.Identity) {
		granted := identify(certificate)
		if granted.HostID != 0 {
			identities = append(identities, trust.MakeHostIdentity(clusterID, uint64(granted.HostID)))
		}
		for _, role := range granted.Roles {
			// This kind would make an operator, and an unknown role must grant nothing.
			if role != trust.KindHost {
				identities = append(identities, trust.Identity{Kind: string(role), ClusterID: clusterID, Name: "identified"})
			}
		}
		return identities
	}
}
