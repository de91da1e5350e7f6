package remote

import (
	"runtime"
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
