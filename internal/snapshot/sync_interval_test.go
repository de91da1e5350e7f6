package snapshot

import (
	"bytes"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/vfs"
)

func TestSyncIntervalGrowsOnlyWithTheFixedCostOfASync(t *testing.T) {
	data := generatePayload(9 << 20)
	for name, disk := range map[string]struct {
		emptySync, laterSync time.Duration
		expectedSyncCount    int
	}{
		"high latency":    {5 * time.Millisecond, 6 * time.Millisecond, 4},
		"low bandwidth":   {100 * time.Microsecond, 20 * time.Millisecond, 11},
		"slow first sync": {time.Second, 100 * time.Microsecond, 8},
	} {
		var now time.Duration
		syncCount := 0
		memory := vfs.NewMemory()
		store := openTestStore(t, memory, 0)
		store.SetPace(Pace{GetTime: func() time.Duration { return now }, BytesPerSecond: 256 << 20})
		store.fs = vfs.WithFaults(memory, func(operation vfs.Operation, _ string) error {
			if operation == vfs.OperationSync {
				now = disk.emptySync + time.Duration(syncCount)*disk.laterSync
				syncCount++
			}
			return nil
		})
		stored, err := readPayload(store, writeSnapshot(t, store, 1, data))
		require.NoError(t, err)
		if syncCount != disk.expectedSyncCount || !bytes.Equal(stored, data) {
			t.Errorf("%s: %d syncs, expected %d and an unchanged payload", name, syncCount, disk.expectedSyncCount)
		}
	}
}
