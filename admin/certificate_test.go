package admin

import (
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/internal/diagnosis/diagnosistest"
	"github.com/lorimer-scheduling/termraft/internal/memnet"
)

func TestExpiringCertificateMakesHostUnhealthy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, err := certs.NewAuthority("test", 0)
		if err != nil {
			t.Fatal(err)
		}
		keyPair, issueErr := authority.IssueHost(1, certs.Options{Validity: time.Minute})
		tlsConfig, configErr := authority.NewTLSConfig(keyPair)
		listener, listenErr := memnet.New().Listen("host1.invalid:1")
		if err := errors.Join(issueErr, configErr, listenErr); err != nil {
			t.Fatal(err)
		}
		host := diagnosistest.StartSingleHost(t, termraft.Config{ClusterID: "test", Listener: listener, TLS: tlsConfig}, 1)
		for _, expected := range []ProblemKind{"renewal_due", "certificate"} {
			status := expectJSON[Status](t, host, http.MethodGet, "/api/status", http.StatusOK)
			if status.Healthy || status.Problems[0].Kind != expected {
				t.Errorf("the problems are %+v, expected %s", status.Problems, expected)
			}
			time.Sleep(75 * time.Second)
		}
	})
}
