package wal

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// Only the seal's body checksum identifies the records of a last frame that has neither a header nor a copy.
func TestSoleVoterKeepsALastFrameWithADamagedHeaderAfterAnInterruptedAdopt(t *testing.T) {
	for commandCount := range 2 { // the last seal is in either block
		f := newSalvageFixture(t)
		f.writeMembership()
		for range commandCount {
			f.writeCommand()
		}
		f.writeUncopiedCommand()
		f.damageLastHeader()
		moved := f.memory.CloneWithNewIdentity()
		var interruptedDisks []*vfs.Memory
		require.NoError(t, Adopt(vfs.WithFaults(moved, func(vfs.Operation, string) error {
			interruptedDisks = append(interruptedDisks, moved.Clone())
			return nil
		}), testDirectory))
		for operationIndex, disk := range append(interruptedDisks, moved) {
			for crashIndex := range 6 {
				interrupted := disk.Clone()
				if crashIndex > 0 { // the first is a kill
					interrupted.Crash(f.random)
				}
				require.NoError(t, Adopt(interrupted, testDirectory))
				log, _ := openTestLog(t, newTestOptions(interrupted, f.random))
				if err := checkEntry(log, 1, f.lastIndex); err != nil {
					t.Fatalf("after an interruption before operation %d of Adopt: %v", operationIndex, err)
				}
				require.NoError(t, log.Close())
			}
		}
	}
}

func TestAdoptSucceedsOnAFullVolume(t *testing.T) {
	original, log := openLogOnFullVolume(t, 200<<10)
	require.NoError(t, log.Close())
	moved := original.CloneWithNewIdentity()
	moved.SetCapacity(moved.UsedBytes())
	require.NoError(t, Adopt(moved, testDirectory))
	requireThreeEntries(t, moved)
}
