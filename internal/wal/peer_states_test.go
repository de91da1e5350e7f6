package wal

import (
	"bytes"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// openScarceLog returns a log with entry 1 on a volume whose space is scarce.
func openScarceLog(t *testing.T, filesystem vfs.FS, isFinalized bool) *Log {
	log, _ := openTestLog(t, newTestOptions(filesystem, newRandom(1)))
	var batch Batch
	batch.PutHostState(wire.HostState{IsProtocol6Finalized: true, IsProtocol7Finalized: isFinalized})
	require.NoError(t, log.Write(&batch), writeBusyEntry(log, 1))
	log.PlanReclamation(Volume{IsScarce: true})
	return log
}

func buildPeerState(host wire.HostID, sequence uint64) wire.PeerState {
	return wire.PeerState{Host: host, Watermark: wire.Watermark{Boot: 1, Sequence: sequence}}
}

func writeWatermark(log *Log, host wire.HostID, sequence uint64) error {
	var batch Batch
	batch.PutPeerState(buildPeerState(host, sequence))
	return log.Write(&batch)
}

// recoverWatermarks opens and closes the log, and returns the sequence of each peer.
func recoverWatermarks(t *testing.T, memory *vfs.Memory, expectedLoss wire.Loss) map[wire.HostID]uint64 {
	t.Helper()
	log, host := openTestLog(t, newTestOptions(memory, newRandom(2)))
	if require.NoError(t, log.Close()); host.Loss != expectedLoss {
		t.Fatalf("Loss is %d, expected %d", host.Loss, expectedLoss)
	}
	sequences := map[wire.HostID]uint64{}
	for _, state := range host.Peers {
		sequences[state.Host] = state.Watermark.Sequence
	}
	return sequences
}

// requireWatermark checks the sequence of host 2 in two consecutive starts.
func requireWatermark(t *testing.T, memory *vfs.Memory, expectedLoss wire.Loss, expected uint64) {
	t.Helper()
	for range 2 {
		if actual := recoverWatermarks(t, memory, expectedLoss)[2]; actual != expected {
			t.Fatalf("the watermark has sequence %d, expected %d", actual, expected)
		}
	}
}

func TestWatermarksOfThousandsOfPeersTakeSpaceOnlyOnce(t *testing.T) {
	const peerCount, roundCount = 3000, 20
	memory := newTestMemory()
	log := openScarceLog(t, memory, true)
	lastFrame, usedBytes := log.lastFrame, 0
	for sequence := uint64(1); sequence <= roundCount; sequence++ {
		var batch Batch
		for host := range wire.HostID(peerCount) {
			batch.PutPeerState(buildPeerState(host+2, sequence))
		}
		if batch.OmitSeal(); log.BeginWrite(&batch) != nil {
			t.Fatal("BeginWrite has begun a frame, expected nil")
		}
		require.NoError(t, log.Write(&batch))
		totalBytes := 0
		for _, content := range readFiles(t, memory, testDirectory) {
			totalBytes += len(content)
		}
		if sequence > 2 && totalBytes != usedBytes || log.lastFrame != lastFrame {
			t.Fatalf("write %d has added a frame, or changed the size from %d to %d bytes", sequence, usedBytes, totalBytes)
		}
		usedBytes = totalBytes
	}
	memory.Crash(nil)
	if sequences := recoverWatermarks(t, memory, wire.LossNone); len(sequences) != peerCount || sequences[peerCount+1] != roundCount {
		t.Fatalf("recovered %d peers, the last with sequence %d, expected %d and %d", len(sequences), sequences[peerCount+1], peerCount, roundCount)
	}
}

func TestWatermarksStayInFramesUntilTheFinalization(t *testing.T) {
	memory := newTestMemory()
	require.NoError(t, writeWatermark(openScarceLog(t, memory, false), 2, 1))
	if paths := listPaths(t, memory, testDirectory, "peer-states"); len(paths) > 0 {
		t.Fatalf("found %v, which an earlier release would ignore", paths)
	}
}

func TestWatermarksSurviveErrorsRestartsAndAPowerLossAtEveryStep(t *testing.T) {
	runSeeds(t, *seedCount, func(t *testing.T, random *rand.Rand) {
		memory, durable, isWriting := newTestMemory(), map[wire.HostID]uint64{}, false
		checkAfterPowerLoss := func() {
			crashed := memory.Clone()
			crashed.Crash(random)
			actual := recoverWatermarks(t, crashed, wire.LossNone)
			for host, sequence := range durable {
				if actual[host] < sequence {
					t.Fatalf("the watermark of host %d has sequence %d, expected at least %d", host, actual[host], sequence)
				}
			}
		}
		filesystem := vfs.WithFaults(memory, func(vfs.Operation, string) error {
			if !isWriting {
				return nil
			}
			if checkAfterPowerLoss(); random.IntN(20) == 0 {
				return syscall.EIO
			}
			return nil
		})
		log := openScarceLog(t, filesystem, true)
		for sequence := uint64(1); sequence < 25; sequence++ {
			isWriting = true
			host := 2 + wire.HostID(random.IntN(3))
			if writeWatermark(log, host, sequence) == nil {
				durable[host] = sequence
			}
			switch random.IntN(8) {
			case 0:
				_ = log.Write(buildUnsealedBatch(t, 1)) // a failed batch is withdrawn
			case 1:
				isWriting = false
				memory.CloseAll()
				log, _ = openTestLog(t, newTestOptions(filesystem, random))
				log.PlanReclamation(Volume{IsScarce: true})
			}
			checkAfterPowerLoss()
		}
	})
}

// A recovery's fence, for one, need not be higher than the state that it replaces.
func TestLaterFrameReplacesThePeerFile(t *testing.T) {
	memory := newTestMemory()
	require.NoError(t, writeWatermark(openScarceLog(t, memory, true), 2, 7))
	memory.Crash(nil)
	log, _ := openTestLog(t, newTestOptions(memory, newRandom(2)))
	require.NoError(t, writeWatermark(log, 2, 3), log.Close())
	requireWatermark(t, memory, wire.LossNone, 3)
}

func TestPeerFileSurvivesCopiesAndDamage(t *testing.T) {
	memory := newTestMemory()
	log := openScarceLog(t, memory, true)
	require.NoError(t, writeWatermark(log, 2, 1), writeWatermark(log, 2, 2), log.Close())
	requireWatermark(t, memory.CloneWithNewIdentity(), wire.LossCopied, 2)

	adopted := memory.CloneWithNewIdentity()
	require.NoError(t, Adopt(adopted, testDirectory))
	requireWatermark(t, adopted, wire.LossNone, 2)

	for _, name := range peerFileNames {
		damaged := memory.Clone()
		require.NoError(t, damaged.FlipBit(filepath.Join(testDirectory, name), 0))
		requireWatermark(t, damaged, wire.LossNone, 2)
	}

	destroyCopies(t, memory)
	locateLastFrame(log).eraseBytes(t, memory)
	requireWatermark(t, memory, wire.LossDamaged, 2)
}

func TestDamageToBothPeerFilesIsReportedOnce(t *testing.T) {
	memory := newTestMemory()
	log := openScarceLog(t, memory, true)
	require.NoError(t, writeWatermark(log, 2, 1), writeWatermark(log, 2, 2), log.Close())
	for _, name := range peerFileNames {
		require.NoError(t, memory.FlipBit(filepath.Join(testDirectory, name), 0))
	}
	log, host := openTestLog(t, newTestOptions(memory, newRandom(2)))
	if host.Loss != wire.LossDamaged {
		t.Fatalf("Loss is %d, expected LossDamaged", host.Loss)
	}
	var batch Batch
	batch.PutHostState(wire.HostState{})
	require.NoError(t, checkEntry(log, busyGroupID, 1), log.Write(&batch), log.Close())
	requireWatermark(t, memory, wire.LossNone, 0)
}

// Otherwise a torn write would leave no valid file.
func TestInvalidPeerFileIsOverwrittenFirst(t *testing.T) {
	for _, name := range peerFileNames {
		memory, invalidPath := newTestMemory(), filepath.Join(testDirectory, name)
		log := openScarceLog(t, memory, true)
		require.NoError(t, writeWatermark(log, 2, 1), log.Close(), memory.FlipBit(invalidPath, 0))
		var writtenPaths []string
		log, _ = openTestLog(t, newTestOptions(vfs.WithFaults(memory, func(operation vfs.Operation, path string) error {
			if operation != vfs.OperationWrite || !slices.Contains(peerFileNames[:], filepath.Base(path)) {
				return nil
			}
			writtenPaths = append(writtenPaths, path)
			return syscall.EIO
		}), newRandom(2)))
		log.PlanReclamation(Volume{IsScarce: true})
		require.NoError(t, writeWatermark(log, 2, 2), writeWatermark(log, 2, 3))
		if !slices.Equal(writtenPaths, []string{invalidPath, invalidPath}) {
			t.Fatalf("the writes went to %v, expected two to %s", writtenPaths, invalidPath)
		}
	}
}

func TestPeerFileFromBeforeARestoreIsVoid(t *testing.T) {
	memory := newTestMemory()
	require.NoError(t, openScarceLog(t, memory, true).Close())
	backup := readFiles(t, memory, testDirectory)
	for _, isRestored := range []bool{false, true} {
		log, _ := openTestLog(t, newTestOptions(memory, newRandom(2)))
		log.PlanReclamation(Volume{IsScarce: true})
		if require.NoError(t, writeBusyEntry(log, 2)); isRestored {
			require.NoError(t, log.Close())
			break
		}
		require.NoError(t, writeWatermark(log, 2, 7), log.Close())
		for path, content := range backup {
			overwriteFile(t, memory, path, content)
		}
		require.NoError(t, Adopt(memory, testDirectory))
	}
	requireWatermark(t, memory, wire.LossNone, 0)
}

// failPeerFileSync stores the watermark 1, and ends the process after a failed sync of the watermark 2. That file stays
// readable, but never becomes durable.
func failPeerFileSync(t *testing.T, memory *vfs.Memory) {
	isFailing := false
	log := openScarceLog(t, vfs.WithFaults(memory, func(operation vfs.Operation, path string) error {
		if !isFailing || operation != vfs.OperationWrite {
			return nil
		}
		if !slices.Contains(peerFileNames[:], filepath.Base(path)) {
			return syscall.EIO // the process ends before the frame that would supersede the file
		}
		memory.FailNextSync()
		return nil
	}), true)
	require.NoError(t, writeWatermark(log, 2, 1))
	isFailing = true
	if writeWatermark(log, 2, 2) == nil {
		t.Fatal("Write returned nil after a failed sync")
	}
	memory.CloseAll()
}

func TestPeerFileWhoseSyncHasFailedIsDurableAfterARestart(t *testing.T) {
	memory := newTestMemory()
	failPeerFileSync(t, memory)
	if _, host := openTestLog(t, newTestOptions(memory, newRandom(2))); len(host.Peers) != 1 || host.Peers[0].Watermark.Sequence != 2 {
		t.Fatalf("the peers are %+v, expected one with sequence 2", host.Peers)
	}
	memory.Crash(nil)
	requireWatermark(t, memory, wire.LossNone, 2)
}

func TestLogOpensWithoutSpaceForANewPeerFile(t *testing.T) {
	memory := newTestMemory()
	log := openScarceLog(t, memory, true)
	require.NoError(t, writeWatermark(log, 2, 1), log.Close())
	log, host := openTestLog(t, newTestOptions(vfs.WithFaults(memory, func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationWrite && filepath.Base(path) == temporaryPeerFileName {
			return syscall.ENOSPC
		}
		return nil
	}), newRandom(2)))
	if require.NoError(t, log.Close()); len(host.Peers) != 1 {
		t.Fatalf("the peers are %+v, expected one", host.Peers)
	}
	requireWatermark(t, memory, wire.LossNone, 1)
}

// See journal/bugs/watermarks-drain-the-reserve.md.
func TestPeerFileWhoseSyncHasFailedIsDurableAfterARestartWithoutSpace(t *testing.T) {
	knownissue.ExpectFailure(t, "Loss is 2, expected 0", func(t *testing.T) {
		memory, tornPath := newTestMemory(), ""
		failPeerFileSync(t, memory)
		log, _ := openTestLog(t, newTestOptions(vfs.WithFaults(memory, func(operation vfs.Operation, path string) error {
			switch name := filepath.Base(path); {
			case operation != vfs.OperationWrite:
			case name == temporaryPeerFileName:
				return syscall.ENOSPC
			case tornPath != "":
				return syscall.EIO
			case slices.Contains(peerFileNames[:], name):
				tornPath = path
				return syscall.EIO
			}
			return nil
		}), newRandom(2)))
		log.PlanReclamation(Volume{IsScarce: true})
		if writeWatermark(log, 2, 3) == nil {
			t.Fatal("Write returned nil during a power loss")
		}
		cached := readFiles(t, memory, testDirectory)
		memory.Crash(nil)
		durable := readFiles(t, memory, testDirectory)
		for _, name := range peerFileNames { // a write that is not durable may be torn
			if path := filepath.Join(testDirectory, name); path == tornPath || !bytes.Equal(durable[path], cached[path]) {
				require.NoError(t, memory.FlipBit(path, 0))
			}
		}
		requireWatermark(t, memory, wire.LossNone, 2)
	})
}

// See journal/bugs/watermarks-drain-the-reserve.md.
func TestDeletionOfBothPeerFilesIsReported(t *testing.T) {
	knownissue.ExpectFailure(t, "Loss is 0, expected 2", func(t *testing.T) {
		memory := newTestMemory()
		log := openScarceLog(t, memory, true)
		require.NoError(t, writeWatermark(log, 2, 1), log.Close())
		for _, name := range peerFileNames {
			require.NoError(t, memory.Remove(filepath.Join(testDirectory, name)))
		}
		recoverWatermarks(t, memory, wire.LossDamaged)
	})
}
