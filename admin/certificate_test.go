package admin

import (
	"encoding/json"
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/access"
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
			var status Status
			response := serveRequest(host, Options{Authorize: access.CheckOrigin}, newLocalRequest(http.MethodGet, "/api/status"))
			if err := json.Unmarshal(response.Body.Bytes(), &status); err != nil {
				t.Fatal(err)
			}
			if status.Healthy || status.Problems[0].Kind != expected {
				t.Errorf("the problems are %+v, expected %s", status.Problems, expected)
			}
			time.Sleep(75 * time.Second)
		}
	})
}
