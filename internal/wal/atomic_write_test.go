package wal

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

func TestAtomicWriteStoresAllBatchesOrNone(t *testing.T) {
	runSeeds(t, *seedCount, func(t *testing.T, random *rand.Rand) {
		model := newHostModel()
		batches := make([]*Batch, 30)
		for i := range batches {
			batches[i], model = model.generateBatch(random)
		}
		memory := newTestMemory()
		allowedStates := []*hostModel{newHostModel(), model}
		checkAfterCrash := func(vfs.Operation, string) error {
			crashed := memory.Clone()
			crashed.Crash(random)
			log, host := openTestLog(t, newTestOptions(crashed, random))
			if requireOneOf(t, log, host, allowedStates...); host.Loss != wire.LossNone {
				t.Fatalf("Loss is %d, expected LossNone", host.Loss)
			}
			return nil
		}
		log, _ := openTestLog(t, newTestOptions(vfs.WithFaults(memory, checkAfterCrash), random))
		require.NoError(t, log.WriteAtomically(slices.Values(batches)))
		allowedStates = allowedStates[1:]
		require.NoError(t, log.Close())
	})
}
