package wal

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestQuietLogFreesTheBuffersOfABurst(t *testing.T) {
	log, _ := openTestLog(t, newTestOptions(newTestMemory(), newRandom(1)))
	var batch Batch
	batch.AppendEntries(1, []wire.Entry{{Index: 1, Term: 1, Data: make([]byte, 2*maxQuietBufferBytes)}}, 0)
	require.NoError(t, log.Write(&batch))
	runMaintenance(t, log)
	for period, isKept := range []bool{true, false} {
		log.EndPeriod()
		require.NoError(t, log.Maintain())
		if actual := cap(log.frameBuffer); (actual > 0) != isKept {
			t.Errorf("the frame buffer has %d bytes after period %d, expected it to be kept: %v", actual, period, isKept)
		}
	}
	if batch.Shrink(); cap(batch.records) > 0 {
		t.Errorf("the batch keeps %d bytes, expected none", cap(batch.records))
	}
}
