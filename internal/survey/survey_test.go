package survey

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// connectServices returns the service of host 1. Host 2 answers with buildReport, and no other host exists.
func connectServices(buildReport func() []byte, isLost func(wire.Lane) bool) *Service {
	services := map[wire.HostID]*Service{}
	for _, host := range []wire.HostID{1, 2} {
		services[host] = NewService(Config{
			Host: host, Timeout: time.Second, BuildReport: buildReport,
			Send: func(peer wire.HostID, lane wire.Lane, message []byte) {
				if services[peer] != nil && !isLost(lane) {
					services[peer].HandleMessage(host, message)
				}
			},
		})
	}
	return services[1]
}

func TestLostRequestIsRepeatedAndMissingHostCostsOneTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		service := connectServices(func() []byte { return []byte("report") },
			func(wire.Lane) bool { return time.Since(startedAt) < time.Second/2 })
		answers := service.AskHosts(t.Context(), []wire.HostID{1, 2, 3})
		if string(answers[1].Report) != "report" || string(answers[2].Report) != "report" || answers[3].IsAcknowledged {
			t.Errorf("answers = %v, expected reports of hosts 1 and 2 only", answers)
		}
		if elapsed := time.Since(startedAt); elapsed != time.Second {
			t.Errorf("AskHosts took %v, expected 1s", elapsed)
		}
	})
}

func TestHostIsAcknowledgedWhileBulkLaneIsBlocked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := connectServices(func() []byte { return make([]byte, maxControlLaneBytes+1) },
			func(lane wire.Lane) bool { return lane == wire.LaneBulk })
		if answer := service.AskHosts(t.Context(), []wire.HostID{2})[2]; !answer.IsAcknowledged || answer.Report != nil {
			t.Errorf("IsAcknowledged = %v with %d bytes, expected true and 0", answer.IsAcknowledged, len(answer.Report))
		}
	})
}

func TestConcurrentQueriesShareReports(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var buildCount atomic.Int64
		service := connectServices(func() []byte {
			buildCount.Add(1)
			time.Sleep(100 * time.Millisecond)
			return []byte("report")
		}, func(wire.Lane) bool { return false })
		var queries sync.WaitGroup
		for range 50 {
			queries.Go(func() {
				if answer := service.AskHosts(t.Context(), []wire.HostID{2})[2]; answer.Report == nil {
					t.Error("a query has no report")
				}
			})
		}
		queries.Wait()
		time.Sleep(time.Second)
		if count := buildCount.Load(); count > 2 {
			t.Errorf("host 2 built %d reports, expected at most 2", count)
		}
	})
}
