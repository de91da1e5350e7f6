package termraft

import (
	"crypto/x509"

	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/internal/transport/trust"
)

// CertificateIdentity is what [Config].IdentifyCertificate grants a certificate in the host's cluster. The zero value
// grants nothing.
type CertificateIdentity struct {
	// HostID, if positive, is the one host that the holder may act as. A host is an operator too.
	HostID HostID
	// Roles holds the holder's rights on the client ports.
	Roles []certs.Role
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
			// These two kinds would make an operator, and an unknown role must grant nothing.
			if role != trust.KindHost && role != trust.KindClient {
				identities = append(identities, trust.Identity{Kind: string(role), ClusterID: clusterID, Name: "identified"})
			}
		}
		return identities
	}
}
