package trust

import (
	"crypto/x509"
	"fmt"
	"time"
)

// VerifyChain verifies a leaf, which its intermediates follow in presented, and returns its chains to roots.
func VerifyChain(
	presented []*x509.Certificate, roots *x509.CertPool, usage x509.ExtKeyUsage, now time.Time,
) ([][]*x509.Certificate, error) {
	chains, err := presented[0].Verify(x509.VerifyOptions{
		Roots: roots, Intermediates: MakePool(presented[1:]), KeyUsages: []x509.ExtKeyUsage{usage}, CurrentTime: now,
	})
	if err != nil {
		return nil, fmt.Errorf("verify certificate %q: %w", presented[0].Subject, err)
	}
	return chains, nil
}

// MakePool returns a pool of certificates.
func MakePool(certificates []*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, certificate := range certificates {
		pool.AddCert(certificate)
	}
	return pool
}
