package inject

import (
	"errors"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fleet/scenario"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/vfs"
)

func TestDiskFaultsFollowTheSchedule(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, err := scenario.Parse([]byte(`{"hosts": 2, "replicas": 1, "groups": 1, "phases": [{"duration_s": 9}],
			"faults": [
			{"at_s": 1, "kind": "slow_disk", "hosts": [0], "duration_s": 1, "delay_ms": 700},
			{"at_s": 2, "kind": "disk_error", "hosts": [0], "duration_s": 1}]}`))
		require.NoError(t, err)
		origin, memory := time.Now(), vfs.NewMemory()
		clock := func() time.Duration { return time.Since(origin) }
		if WrapFS(memory, s, 1, clock) != vfs.FS(memory) {
			t.Error("expected no wrapper for a host without disk faults")
		}
		file, err := WrapFS(memory, s, 0, clock).Create("/file")
		require.NoError(t, err)
		writeText := func(text string) error {
			_, err := file.WriteAt([]byte(text), 0)
			return err
		}
		require.NoError(t, writeText("data"), file.Sync())
		time.Sleep(time.Second)
		require.NoError(t, writeText("more"), file.Sync())
		firstSyncEnd := clock()
		// This sync's delay ends with the fault, where the errors begin.
		if err := file.Sync(); firstSyncEnd != 1700*time.Millisecond || clock() != 2*time.Second || err == nil {
			t.Errorf("the syncs ended at %v and %v with %v, expected 1.7s, 2s, EIO", firstSyncEnd, clock(), err)
		}
		if err := writeText("lost"); !errors.Is(err, syscall.EIO) {
			t.Errorf("the write returned %v, expected EIO", err)
		}
		time.Sleep(time.Second)
		require.NoError(t, writeText("kept"), file.Sync())
	})
}
