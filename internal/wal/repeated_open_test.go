package wal

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestRepeatedOpenWithoutWritesReusesFiles(t *testing.T) {
	memory := newTestMemory()
	options := newTestOptions(memory, newRandom(1))
	log, _ := openTestLog(t, options)
	writeIdleGroups(t, log, 3)
	for openCount := range 50 {
		require.NoError(t, log.Close())
		var host wire.StoredHost
		if log, host = openTestLog(t, options); host.Loss != wire.LossNone {
			t.Fatalf("Loss is %d after %d opens, expected LossNone", host.Loss, openCount)
		}
		require.NoError(t, checkEntry(log, 2, 2))
	}
	if fileCount := len(listPaths(t, memory, testDirectory, segmentPrefix)); fileCount > 4 {
		t.Fatalf("the log has %d files, expected at most 4", fileCount)
	}
}
