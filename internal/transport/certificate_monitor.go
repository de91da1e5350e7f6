package transport

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/transport/trust"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const (
	certificateCheckInterval = 10 * time.Second
	certificateLogInterval   = time.Hour
)

// CertificateMonitor checks a host's own certificate periodically. Open connections outlive their certificates, so
// without it an expiry has no symptom until the next reconnection.
type CertificateMonitor struct {
	TLS     *tls.Config
	Cluster trust.Cluster
	HostID  wire.HostID
	Logger  *slog.Logger

	status   atomic.Pointer[CertificateStatus]
	loggedAt map[string]time.Time // by message
}

// Start runs one check, and then checks in the background until done is closed.
func (m *CertificateMonitor) Start(done <-chan struct{}) {
	m.loggedAt = map[string]time.Time{}
	m.status.Store(&CertificateStatus{})
	m.updateStatus()
	go func() {
		for {
			select {
			case <-done:
				return
			case <-time.After(certificateCheckInterval):
				m.updateStatus()
			}
		}
	}()
}

// GetStatus returns the result of the latest check, with the last known certificates if it found none.
func (m *CertificateMonitor) GetStatus() CertificateStatus { return *m.status.Load() }

func (m *CertificateMonitor) updateStatus() {
	previous := m.GetStatus()
	status := checkOwnCertificate(m.TLS, m.Cluster, m.HostID)
	status.Leaf = cmp.Or(status.Leaf, previous.Leaf)
	status.Authority = cmp.Or(status.Authority, previous.Authority)
	m.status.Store(&status)
	if status.Err != nil {
		const message = "this host's certificate is unusable, so new peer connections fail"
		if m.admitMessage(message) {
			m.Logger.Error(message, "error", status.Err)
		}
		return
	}
	m.warnOfExpiry("this host's certificate expires soon: renew it", status.Leaf)
	m.warnOfExpiry("the certificate authority expires soon: replace it", status.Authority)
}

func (m *CertificateMonitor) warnOfExpiry(message string, certificate *x509.Certificate) {
	period := trust.RenewalPeriod
	// A short-lived certificate, such as a SPIFFE one, would otherwise be reported from the time of its issue.
	if lifetime := certificate.NotAfter.Sub(certificate.NotBefore); lifetime < period {
		period = lifetime / 4
	}
	if certificate.NotAfter.Sub(getTLSTime(m.TLS)) < period && m.admitMessage(message) {
		m.Logger.Warn(message, "subject", certificate.Subject.String(), "expires_at", certificate.NotAfter)
	}
}

// admitMessage returns true for a message at most once in certificateLogInterval.
func (m *CertificateMonitor) admitMessage(message string) bool {
	if time.Since(m.loggedAt[message]) < certificateLogInterval {
		return false
	}
	m.loggedAt[message] = time.Now()
	return true
}
