package trust

import (
	"crypto/x509"
	"fmt"
	"net/url"
	"slices"
	"strconv"

	"github.com/lorimer-scheduling/termraft/internal/guard"
)

// Cluster says how certificates name the hosts and the clients of one cluster.
type Cluster struct {
	ID string
	// Identify is the program's hook for certificates without a termraft URI, or nil.
	Identify func(*x509.Certificate) []Identity
}

// listHookIdentities returns what the hook grants certificate. A certificate with a termraft URI gets nothing, so that
// no hook can accept that of another cluster.
func (c Cluster) listHookIdentities(certificate *x509.Certificate) ([]Identity, error) {
	if c.Identify == nil || len(ListIdentities(certificate)) > 0 {
		return nil, nil
	}
	return guard.CallForValue(func() ([]Identity, error) { return c.Identify(certificate), nil })
}

// AddHookIdentities returns certificate, or a copy that also has the URIs of the identities which the hook grants it.
// Every later check then treats both kinds of certificates alike. A hook that panics grants nothing.
func (c Cluster) AddHookIdentities(certificate *x509.Certificate) *x509.Certificate {
	identities, _ := c.listHookIdentities(certificate)
	for _, identity := range identities {
		certificate = new(*certificate)
		certificate.URIs = append(slices.Clip(certificate.URIs), identity.MakeURI())
	}
	return certificate
}

// ListHosts returns the hosts of the cluster that certificate names in its URIs.
func (c Cluster) ListHosts(certificate *x509.Certificate) (hostIDs []uint64) {
	for _, identity := range ListIdentities(certificate) {
		hostID, err := strconv.ParseUint(identity.Name, 10, 64)
		if err == nil && identity.Kind == KindHost && identity.ClusterID == c.ID {
			hostIDs = append(hostIDs, hostID)
		}
	}
	return hostIDs
}

// CheckHostIdentity returns an error unless certificate names the host. It does not verify the certificate's chain.
func (c Cluster) CheckHostIdentity(certificate *x509.Certificate, hostID uint64) error {
	identities, err := c.listHookIdentities(certificate)
	if err != nil {
		return fmt.Errorf("Config.IdentifyCertificate failed for certificate %q: %w", certificate.Subject, err)
	}
	expected := MakeHostIdentity(c.ID, hostID)
	isExpectedURI := func(uri *url.URL) bool { return uri.String() == expected.MakeURI().String() }
	switch {
	case slices.Contains(identities, expected) || slices.ContainsFunc(certificate.URIs, isExpectedURI):
		return nil
	case c.Identify != nil:
		return fmt.Errorf("certificate %q has URI names %v and DNS names %v, "+
			"which Config.IdentifyCertificate does not map to host %d",
			certificate.Subject, certificate.URIs, certificate.DNSNames, hostID)
	}
	return fmt.Errorf("certificate %q has URI names %v, expected %s",
		certificate.Subject, certificate.URIs, expected.MakeURI())
}
