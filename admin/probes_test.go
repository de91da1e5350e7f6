package admin

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/diagnosis/diagnosistest"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/termrafttest"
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

// sleepingMachine takes delay for each entry.
type sleepingMachine struct {
	diagnosistest.Machine
	delay *atomic.Int64
}

func (m sleepingMachine) Apply(termraft.Entry) any {
	time.Sleep(time.Duration(m.delay.Load()))
	return nil
}

func TestTrafficProbeFailsForBlockedStateMachinesButNotForSlowOnes(t *testing.T) {
	for delay, expectedCode := range map[time.Duration]int{
		200 * time.Millisecond: http.StatusOK, time.Minute: http.StatusServiceUnavailable,
	} {
		synctest.Test(t, func(t *testing.T) {
			var applyDelay atomic.Int64
			cluster := termrafttest.NewCluster(t, termrafttest.Config[sleepingMachine]{
				HostCount: 1, NewStateMachine: func() sleepingMachine { return sleepingMachine{delay: &applyDelay} },
			})
			cluster.Propose(1, nil)
			applyDelay.Store(int64(delay))
			for range 100 {
				cluster.GetGroup(1, 1).ProposeAsync(nil)
			}
			time.Sleep(3 * time.Second)
			expectBody(t, cluster.GetHost(1), http.MethodGet, "/api/serving", expectedCode)
			applyDelay.Store(0)
			time.Sleep(delay)
		})
	}
}

// Config.OnUnknownGroup starts the stored groups up to half an election timeout after Open.
func TestTrafficProbeFailsWhileNoStoredGroupRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := diagnosistest.StartCluster(t, 3, 1)
		cluster.Propose(1, nil)
		cluster.WaitForReplicas(1)
		host := cluster.GetHost(1)
		require.NoError(t, cluster.GetGroup(1, 1).Stop(t.Context()))
		expectBody(t, host, http.MethodGet, "/api/serving", http.StatusServiceUnavailable)

		_, err := host.StartGroup(cluster.NewGroupConfig(1, 1))
		require.NoError(t, err)
		expectPassingProbes(t, host, "/serving", "/ready", "/safe-to-stop")
	})
}
