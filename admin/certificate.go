package admin

import (
	"fmt"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// diagnoseCertificate records the problem of the host's own certificate, if it has one.
func (b *statusBuilder) diagnoseCertificate(status termraft.CertificateStatus) {
	switch {
	case status.Err != nil:
		b.problems.addFinding(finding{kind: ProblemCertificate, summary: "This host's certificate is unusable", cause: status.Err}, 0)
	case status.RenewalDue:
		summary := fmt.Sprintf("This host's certificate expires at %s, and its authority at %s",
			status.ExpiresAt.Format(time.RFC3339), status.AuthorityExpiresAt.Format(time.RFC3339))
		b.problems.addFinding(finding{kind: ProblemRenewalDue, summary: summary}, 0)
	}
}
