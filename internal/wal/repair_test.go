package wal

import (
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// The later frames have no copies, like a sealed one whose copy was still being written.
func TestFrameBeforeValidOnesIsRestoredThroughAPowerLossAtEveryStep(t *testing.T) {
	for damagedIndex := uint64(1); damagedIndex < 16; damagedIndex++ { // these frames include the first and the last of a segment
		for _, laterCount := range []uint64{1, 3} {
			random, memory, lastIndex := newRandom(damagedIndex), newTestMemory(), damagedIndex+laterCount
			log, _ := openTestLog(t, newTestOptions(memory, random))
			for index := range damagedIndex {
				require.NoError(t, writeBusyEntry(log, index+1))
			}
			damaged := locateLastFrame(log)
			for index := damagedIndex; index < lastIndex; index++ {
				require.NoError(t, log.Write(buildUnsealedBatch(t, index+1)))
			}
			memory.Crash(nil)
			damaged.applyDamage(t, memory, random)
			if description, err := Inspect(memory, testDirectory); err != nil || description.Host.Loss != wire.LossNone {
				t.Fatalf("after damage to entry %d, Inspect finds %q and returns %v", damagedIndex, description.Findings, err)
			}
			requireRepairThroughPowerLosses(t, memory, random, lastIndex)
		}
	}
}

// The power fails during the next write, of which the frame and the copy may each be absent, torn or whole.
func TestLastAcknowledgedFrameIsKeptWhateverRemainsOfTheNextWrite(t *testing.T) {
	runSeeds(t, *seedCount, func(t *testing.T, random *rand.Rand) {
		memory, lastIndex := newTestMemory(), uint64(0)
		var acknowledged storedFrame
		options := newTestOptions(vfs.WithFaults(memory, func(vfs.Operation, string) error {
			if lastIndex > 0 {
				crashed := memory.Clone()
				crashed.Crash(random)
				acknowledged.applyDamage(t, crashed, random)
				log, _ := openTestLog(t, newTestOptions(crashed, random))
				require.NoError(t, checkEntry(log, busyGroupID, lastIndex))
			}
			return nil
		}), random)
		options.RunConcurrently = newRandomOrderRunner(random)
		log, _ := openTestLog(t, options)
		for lastIndex < 18 {
			require.NoError(t, writeBusyEntry(log, lastIndex+1))
			lastIndex, acknowledged = lastIndex+1, locateLastFrame(log)
		}
	})
}

func TestRequiredCopyRestoresALargeFrame(t *testing.T) {
	for _, volume := range []Volume{{}, {IsScarce: true}} {
		memory := vfs.NewMemory()
		options := Options{FS: memory, Directory: testDirectory, ClusterID: "test", HostID: 1, Random: newRandom(1)}
		log, _ := openTestLog(t, options)
		log.PlanReclamation(volume)
		var batch Batch
		batch.AppendEntries(busyGroupID, []wire.Entry{{Index: 1, Term: 1, Data: make([]byte, 2*maxCopyBytes)}}, 0)
		batch.RequireCopy()
		require.NoError(t, log.Write(&batch))
		memory.Crash(nil)
		flipBitOfLastRecord(t, memory, log, busyGroupID)
		if _, host := openTestLog(t, options); host.Loss != wire.LossNone || host.Groups[0].LastIndex != 1 {
			t.Fatalf("on volume %+v, Loss is %d and the groups are %+v, expected none and entry 1", volume, host.Loss, host.Groups)
		}
	}
}

// A power loss may garble whatever is being written, so the start must not write to the only copy of a frame.
func TestOpenOnAFullVolumeKeepsTheOnlyCopyOfAFrame(t *testing.T) {
	for _, isSealed := range []bool{false, true} {
		for name, endProcess := range map[string]func(*vfs.Memory){
			"kill": (*vfs.Memory).CloseAll, "power loss": func(m *vfs.Memory) { m.Crash(nil) },
		} {
			memory := vfs.NewMemory()
			options := Options{FS: memory, Directory: testDirectory, ClusterID: "test", HostID: 1, Random: newRandom(1)}
			log, _ := openTestLog(t, options)
			var batch Batch
			if batch.AppendEntries(busyGroupID, []wire.Entry{{Index: 1, Term: 1, Data: make([]byte, 2*maxCopyBytes)}}, 0); !isSealed {
				batch.OmitSeal()
			}
			require.NoError(t, log.Write(&batch))
			_, err := log.reserve.ApproachSize(8*maxCopyBytes, 1<<30)
			require.NoError(t, err, vfs.SyncFile(memory, testDirectory+"/reserve"), memory.SyncDirectory(testDirectory))
			endProcess(memory)
			memory.SetCapacity(memory.UsedBytes())
			options.FS = vfs.WithFaults(memory, func(operation vfs.Operation, path string) error {
				if operation == vfs.OperationWrite && path == locateLastFrame(log).path {
					return syscall.EIO
				}
				return nil
			})
			reopened, _, err := Open(options)
			if err == nil {
				_, err = reopened.ReadEntries(busyGroupID, 1, 1, 1)
				err = errors.Join(err, writeBusyEntry(reopened, 2))
			}
			if err != nil {
				t.Fatalf("after a %s with isSealed %t: %v", name, isSealed, err)
			}
			memory.Crash(nil)
			reopened, _ = openTestLog(t, options)
			require.NoError(t, checkEntry(reopened, busyGroupID, 2))
		}
	}
}

// After a failed sync the patch stays readable, but never becomes durable.
func TestPatchWhoseSyncHasFailedIsWrittenAgain(t *testing.T) {
	for isMoved, failureCount := range map[bool]int{false: 1, true: 2} {
		random, memory := newRandom(1), newTestMemory()
		log, _ := openTestLog(t, newTestOptions(memory, random))
		require.NoError(t, writeBusyEntry(log, 1), writeBusyEntry(log, 2))
		damaged := locateLastFrame(log)
		require.NoError(t, log.Write(buildUnsealedBatch(t, 3)))
		memory.Crash(nil)
		if damaged.applyDamage(t, memory, random); isMoved {
			memory = memory.CloneWithNewIdentity()
		}
		for range failureCount {
			isPatched := false
			_, _, err := Open(newTestOptions(vfs.WithFaults(memory, func(operation vfs.Operation, path string) error {
				isPatched = isPatched || operation == vfs.OperationWrite && path == damaged.path
				if isPatched && operation == vfs.OperationSync {
					return syscall.EIO
				}
				return nil
			}), random))
			if !errors.Is(err, syscall.EIO) {
				t.Fatalf("with isMoved %t, Open returned %v, expected EIO from the patch", isMoved, err)
			}
		}
		if isMoved {
			require.NoError(t, Adopt(memory, testDirectory))
		}
		requireRepairThroughPowerLosses(t, memory, random, 3)
		if stored, err := (directory{fs: memory, path: testDirectory}).readMetadata(); err != nil || len(stored.pendingPatches) > 0 {
			t.Fatalf("the metadata has pendingPatches %v and error %v, expected neither", stored.pendingPatches, err)
		}
	}
}
