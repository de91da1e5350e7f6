package wal

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Padding and the unused ends of files survive every pass, and must not start another.
func TestReclamationOnAScarceVolumeEnds(t *testing.T) {
	for payloadBytes, entryCount := range map[int]uint64{1: 8000, 5 << 10: 1000, 600 << 10: 20} {
		log := openDefaultLog(t)
		volume := Volume{CapacityBytes: 32 << 20}
		log.PlanReclamation(volume)
		var batch Batch
		for entryIndex := range entryCount {
			batch.Reset()
			entries := []wire.Entry{{Index: entryIndex + 1, Term: 1, Data: make([]byte, payloadBytes)}}
			batch.AppendEntries(1, entries, 0)
			batch.AppendEntries(2, entries, 0)
			require.NoError(t, log.Write(&batch))
		}
		batch.Reset()
		batch.DeleteGroup(2)
		require.NoError(t, log.Write(&batch))
		initialBytes := log.countDeadBytes()
		volume.IsScarce = true
		const stepCount = 1000
		for step := range stepCount {
			log.PlanReclamation(volume)
			runMaintenance(t, log)
			if !log.NeedsWrite() {
				continue
			}
			if step > stepCount/2 {
				t.Fatalf("with payloads of %d bytes, step %d still needs a write", payloadBytes, step)
			}
			require.NoError(t, log.Write(&Batch{}))
		}
		if deadBytes := log.countDeadBytes(); deadBytes > initialBytes*3/4 {
			t.Errorf("with payloads of %d bytes, %d of %d dead bytes remain", payloadBytes, deadBytes, initialBytes)
		}
		requireConsistentAccounting(t, log)
	}
}
