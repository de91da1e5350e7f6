package termraft

import (
	"crypto/x509"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/transport/trust"
)

// CertificateStatus describes the certificate that a host presents to its peers. It is updated every 10 seconds, and
// is zero without [Config].TLS.
type CertificateStatus struct {
	// ExpiresAt is the certificate's expiry, and AuthorityExpiresAt the earliest expiry of an issuer in its chain.
	ExpiresAt, AuthorityExpiresAt time.Time
	// RenewalDue says that one of the two has less than 30 days and less than a quarter of its lifetime left.
	RenewalDue bool
	// Err is set while peers must refuse the certificate. Open connections still work, and new ones fail.
	Err error
}

func (h *Host) getCertificateStatus() CertificateStatus {
	if h.core.Certificate == nil {
		return CertificateStatus{}
	}
	status := h.core.Certificate.GetStatus()
	if status.Authority == nil {
		return CertificateStatus{Err: status.Err}
	}
	return CertificateStatus{
		ExpiresAt: status.Leaf.NotAfter, AuthorityExpiresAt: status.Authority.NotAfter, Err: status.Err,
		RenewalDue: isRenewalDue(status.Leaf) || isRenewalDue(status.Authority),
	}
}

// isRenewalDue stays false for short-lived certificates that are renewed automatically at two thirds of their lifetime.
func isRenewalDue(certificate *x509.Certificate) bool {
	lifetime := certificate.NotAfter.Sub(certificate.NotBefore)
	return time.Until(certificate.NotAfter) < min(trust.RenewalPeriod, lifetime/4)
}
