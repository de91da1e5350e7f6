package remote

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

func measureLiveHeapMebibytes() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc >> 20)
}

func TestReplicaReleasesTheValuesOfClosedClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clientCount = 64
		c := startTestCluster(t, termrafttest.Config[*commandList]{HostCount: 1})
		initialSize := measureLiveHeapMebibytes()
		for range clientCount {
			client := c.newClient(ClientConfig{}, 1)
			proposeCommand(t, client, "mebibyte")
			require.NoError(t, client.Close())
		}
		time.Sleep(time.Minute)
		if growth := measureLiveHeapMebibytes() - initialSize; growth > clientCount/2 {
			t.Errorf("the live heap has grown by %d MiB, expected at most %d", growth, clientCount/2)
		}
	})
}

func TestCloseWaitsForTheCallbackOfADeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, _, _ := newMockClient(t, ClientConfig{}, ignoreRequest)
		request := mockRead
		request.Deadline = time.Now().Add(time.Millisecond)
		var hasReturned atomic.Bool
		client.Send(request, func(Response) {
			time.Sleep(2 * time.Millisecond) // as if its goroutine were descheduled
			hasReturned.Store(true)
		})
		time.Sleep(2 * time.Millisecond)
		if err := client.Close(); err != nil || !hasReturned.Load() {
			t.Errorf("Close has returned %v before the end of a callback", err)
		}
		time.Sleep(time.Second)
	})
}
