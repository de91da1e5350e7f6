package wal

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// openLogOnFullVolume returns a log with three entries. An entry of dataBytes fits into its file of copies, but not into
// a segment: the reserve has only the bytes that such a write must leave.
func openLogOnFullVolume(t *testing.T, dataBytes int) (*vfs.Memory, *Log) {
	memory := vfs.NewMemory()
	log, _ := openTestLog(t, Options{FS: memory, Directory: testDirectory, ClusterID: "test", HostID: 1, Random: newRandom(1)})
	require.NoError(t, writeBusyEntry(log, 1), writeEntryOfSize(log, 2, dataBytes), writeEntryOfSize(log, 3, dataBytes))
	_, err := log.reserve.ApproachSize(int64(dataBytes), 1<<30)
	require.NoError(t, err, vfs.SyncFile(memory, testDirectory+"/reserve"), memory.SyncDirectory(testDirectory))
	memory.SetCapacity(memory.UsedBytes())
	return memory, log
}

func requireVolumeFull(t *testing.T, err error) {
	t.Helper()
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("Write returned %v, expected ENOSPC", err)
	}
}

// requireThreeEntries opens the log of openLogOnFullVolume again.
func requireThreeEntries(t *testing.T, memory *vfs.Memory) {
	t.Helper()
	log, host := openTestLog(t, Options{FS: memory, Directory: testDirectory, Random: newRandom(1)})
	if host.Loss != wire.LossNone {
		t.Fatalf("Loss is %d, expected LossNone", host.Loss)
	}
	_, err := log.ReadEntries(busyGroupID, 3, 3, 1)
	require.NoError(t, err, checkEntry(log, busyGroupID, 1))
}

func TestFrameThatDidNotFitDoesNotBlockTheNextOpen(t *testing.T) {
	for _, dataBytes := range []int{200 << 10, 600 << 10} {
		t.Run(fmt.Sprint(dataBytes), func(t *testing.T) {
			memory, log := openLogOnFullVolume(t, dataBytes)
			require.NoError(t, log.Write(&Batch{}))
			requireVolumeFull(t, writeEntryOfSize(log, 4, dataBytes))
			memory.Crash(nil)
			requireThreeEntries(t, memory)
		})
	}
}

func TestOpenRestoresAFrameOnAFullVolume(t *testing.T) {
	knownissue.ExpectFailure(t, "segment-00000002: no space left on device", checkOpenRestoresAFrameOnAFullVolume)
}

func checkOpenRestoresAFrameOnAFullVolume(t *testing.T) {
	const dataBytes = 600 << 10
	memory, log := openLogOnFullVolume(t, dataBytes)
	var crashed *vfs.Memory
	log.runConcurrently = func(writeFrame, writeCopy func()) {
		writeCopy()
		crashed = memory.Clone()
		writeFrame()
	}
	requireVolumeFull(t, writeEntryOfSize(log, 4, dataBytes))
	crashed.Crash(nil)
	crashed.SetCapacity(crashed.UsedBytes())
	requireThreeEntries(t, crashed)
}

// See journal/bugs/start-overwrites-a-durable-frame.md.
func TestOpenOnAFullVolumeOverwritesNoFrameThatAHeaderProvesDurable(t *testing.T) {
	const dataBytes = 600 << 10
	memory, log := openLogOnFullVolume(t, dataBytes)
	last, nextCopy := locateLastFrame(log), log.copies.lastCopy.selectDisjointRange(dataBytes)
	var crashed *vfs.Memory
	log.runConcurrently = func(writeFrame, writeCopy func()) {
		writeCopy()
		crashed = memory.Clone()
		writeFrame()
	}
	requireVolumeFull(t, writeEntryOfSize(log, 4, dataBytes))
	crashed.Crash(nil)
	require.NoError(t, crashed.FlipBit(copyPath, (nextCopy.start+frameHeaderBytes)*8)) // as if the copy were torn
	crashed.SetCapacity(crashed.UsedBytes())
	filesystem := vfs.WithFaults(crashed, func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationWrite && path == last.path {
			t.Errorf("Open writes to %s, which holds the last frame", path)
		}
		return nil
	})
	openTestLog(t, Options{FS: filesystem, Directory: testDirectory, Random: newRandom(1)})
	crashed.Crash(nil)
	requireThreeEntries(t, crashed)
}

// See journal/bugs/start-trusts-an-unsynced-rewrite.md.
func TestOpenOnAFullVolumeSyncsTheRewriteOfAnInterruptedStart(t *testing.T) {
	const dataBytes = 600 << 10
	for name, addProof := range map[string]func(*testing.T, *vfs.Memory, *Log) *vfs.Memory{
		"seal": func(_ *testing.T, memory *vfs.Memory, _ *Log) *vfs.Memory { return memory },
		"progress marker": func(t *testing.T, memory *vfs.Memory, log *Log) *vfs.Memory {
			require.NoError(t, log.Close(), memory.Remove(sealPath))
			return memory
		},
		"header of a torn copy": func(t *testing.T, memory *vfs.Memory, log *Log) (crashed *vfs.Memory) {
			nextCopy := log.copies.lastCopy.selectDisjointRange(dataBytes)
			log.runConcurrently = func(writeFrame, writeCopy func()) {
				writeCopy()
				crashed = memory.Clone()
				writeFrame()
			}
			requireVolumeFull(t, writeEntryOfSize(log, 4, dataBytes))
			crashed.Crash(nil)
			require.NoError(t, crashed.FlipBit(copyPath, (nextCopy.start+frameHeaderBytes)*8))
			return crashed
		},
	} {
		t.Run(name, func(t *testing.T) {
			memory, log := openLogOnFullVolume(t, dataBytes)
			memory = addProof(t, memory, log)
			memory.CloseAll()
			memory.SetCapacity(0)
			var killed *vfs.Memory
			openTestLog(t, Options{Directory: testDirectory, Random: newRandom(2), FS: vfs.WithFaults(memory, func(operation vfs.Operation, path string) error {
				if operation == vfs.OperationSync && strings.Contains(path, segmentPrefix) {
					killed = memory.Clone()
				}
				return nil
			})})
			killed.SetCapacity(killed.UsedBytes())
			log, _ = openTestLog(t, Options{FS: killed, Directory: testDirectory, Random: newRandom(3)})
			killed.SetCapacity(0)
			require.NoError(t, writeBusyEntry(log, 4))
			killed.Crash(nil)
			requireThreeEntries(t, killed)
		})
	}
}

func TestOpenRewritesTheLastFrameWithADepletedReserve(t *testing.T) {
	memory, _ := openLogOnFullVolume(t, 200<<10)
	memory.Crash(nil)
	requireThreeEntries(t, memory)
}

func TestOpenOnAFullVolumeAfterAFrameAsLargeAsTheReserve(t *testing.T) {
	for name, v := range map[string]struct {
		reserveBytes   int64
		isAcknowledged bool
	}{"acknowledged": {8 << 20, true}, "acknowledged on a small volume": {3 << 20, true}, "power loss before the seal": {8 << 20, false}} {
		t.Run(name, func(t *testing.T) {
			memory, isWriting := vfs.NewMemory(), false
			var crashed *vfs.Memory
			options := Options{Directory: testDirectory, ClusterID: "test", HostID: 1, Random: newRandom(1)}
			options.FS = vfs.WithFaults(memory, func(operation vfs.Operation, path string) error {
				if isWriting && operation == vfs.OperationWrite && path == sealPath {
					crashed = memory.Clone()
				}
				return nil
			})
			log, _ := openTestLog(t, options)
			log.PlanReclamation(Volume{CapacityBytes: 8 * v.reserveBytes})
			_, err := log.reserve.ApproachSize(v.reserveBytes, 1<<30)
			require.NoError(t, err, vfs.SyncFile(memory, testDirectory+"/reserve"), memory.SyncDirectory(testDirectory))
			var batch Batch
			batch.AppendEntries(busyGroupID, []wire.Entry{{Index: 1, Term: 1, Data: make([]byte, v.reserveBytes-200<<10)}}, 0)
			batch.OmitSeal()
			isWriting = true
			if require.NoError(t, log.Write(&batch)); v.isAcknowledged {
				crashed = memory
			}
			crashed.Crash(nil)
			crashed.SetCapacity(crashed.UsedBytes())
			options.FS = vfs.WithFaults(crashed, func(operation vfs.Operation, path string) error {
				if v.isAcknowledged && operation == vfs.OperationWrite && path == locateLastFrame(log).path {
					return syscall.EIO
				}
				return nil
			})
			reopened, _ := openTestLog(t, options)
			_, err = reopened.ReadEntries(busyGroupID, 1, 1, 1)
			require.NoError(t, err)
		})
	}
}

func TestFrameThatIsLargeForItsVolumeDoesNotOverlap(t *testing.T) {
	log, _ := openTestLog(t, Options{FS: vfs.NewMemory(), Directory: testDirectory, ClusterID: "test", HostID: 1, Random: newRandom(1)})
	require.NoError(t, log.raiseFormatVersion(), writeBusyEntry(log, 1))
	log.PlanReclamation(Volume{CapacityBytes: minFilesPerVolume * 2 * defaultBlockBytes})
	var batch Batch
	batch.AppendEntries(busyGroupID, []wire.Entry{{Index: 2, Term: 1, Data: make([]byte, 2*defaultBlockBytes)}}, 0)
	if batch.OmitSeal(); log.BeginWrite(&batch) != nil {
		t.Fatal("BeginWrite has accepted a frame that requires a seal")
	}
	if log.BeginWrite(buildUnsealedBatch(t, 2)) == nil {
		t.Fatal("BeginWrite has refused a frame of one block")
	}
}
