package admin

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/diagnosis/diagnosistest"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

func expectPassingProbes(t *testing.T, host *termraft.Host, passingPaths ...string) {
	t.Helper()
	time.Sleep(3 * host.Info().ElectionTimeout)
	for _, path := range []string{"/serving", "/ready", "/safe-to-stop"} {
		expectedCode := http.StatusServiceUnavailable
		if slices.Contains(passingPaths, path) {
			expectedCode = http.StatusOK
		}
		response := httptest.NewRecorder()
		NewProbeHandler(host).ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
		if response.Code != expectedCode || response.Body.Len() > 0 {
			t.Errorf("GET %s gave %d %q, expected %d without a body", path, response.Code, response.Body, expectedCode)
		}
		expectBody(t, host, http.MethodGet, "/api"+path, expectedCode)
	}
}

func TestTrafficProbeFailsOnlyForTheWholeHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := diagnosistest.StartCluster(t, 3, 2)
		host := cluster.GetHost(1)
		expectPassingProbes(t, host, "/serving", "/ready", "/safe-to-stop")
		require.NoError(t, host.Drain(t.Context()))
		expectPassingProbes(t, host, "/ready", "/safe-to-stop")
		host.Undrain()

		expectBody(t, host, http.MethodPost, "/api/add-non-voter?groups=2&host=2&wait=true", http.StatusOK)
		expectPassingProbes(t, cluster.GetHost(2), "/serving", "/ready", "/safe-to-stop")
		cluster.StopHost(3) // only group 2 loses its majority
		expectPassingProbes(t, host, "/serving")
		cluster.StopHost(2)
		expectPassingProbes(t, host)
	})
}
