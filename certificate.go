package termraft

import (
	"crypto/x509"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/transport"
	"github.com/lorimer-scheduling/termraft/internal/transport/trust"
	"github.com/lorimer-scheduling/termraft/internal/wire"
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

// startCertificateChecks makes package access check clients against the cluster, and monitors the own certificate.
func (h *Host) startCertificateChecks() {
	trust.RegisterCluster(h.config.ClusterID)
	h.unregisterDecommissionCheck = trust.RegisterDecommissionCheck(h.config.ClusterID, func(hostID uint64) bool {
		return h.registry.IsDecommissioned(wire.HostID(hostID))
	})
	if h.config.TLS == nil {
		return
	}
	h.certificate = &transport.CertificateMonitor{
		TLS: h.config.TLS.Clone(), ClusterID: h.config.ClusterID, HostID: wire.HostID(h.config.HostID),
		Logger: h.config.Logger,
	}
	h.certificate.Start(h.closed)
}

func (h *Host) getCertificateStatus() CertificateStatus {
	if h.certificate == nil {
		return CertificateStatus{}
	}
	status := h.certificate.GetStatus()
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
