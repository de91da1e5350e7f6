package wal

import (
	"bytes"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// damageMetadata returns the content of each segment file, by the path that it will have in the quarantine.
func damageMetadata(t *testing.T, memory *vfs.Memory) map[string][]byte {
	contents, expected := readFiles(t, memory, testDirectory), map[string][]byte{}
	for _, path := range listPaths(t, memory, testDirectory, segmentPrefix) {
		expected[filepath.Join(testDirectory, quarantinePrefix+filepath.Base(path))] = contents[path]
	}
	require.NoError(t, memory.FlipBit(filepath.Join(testDirectory, metadataName), 70))
	return expected
}

func requireQuarantinedFiles(t *testing.T, memory *vfs.Memory, losses ...map[string][]byte) {
	t.Helper()
	actual, fileCount := readFiles(t, memory, testDirectory), 0
	for _, expected := range losses {
		fileCount += len(expected)
		for path, content := range expected {
			if !bytes.Equal(actual[path], content) {
				t.Fatalf("%s is missing, or differs from the damaged file", path)
			}
		}
	}
	if paths := listPaths(t, memory, testDirectory, quarantinePrefix); len(paths) != fileCount {
		t.Fatalf("the quarantine holds %v, expected %d files", paths, fileCount)
	}
}

func TestLossDeletesEarlierQuarantinedFilesOnlyAfterTheReleaseOfAllGroups(t *testing.T) {
	random := newRandom(3)
	memory, _ := createClosedLog(t, random, 100)
	var losses []map[string][]byte
	for _, keptGroupCount := range []int{2, 1, 0} {
		losses = append(losses, damageMetadata(t, memory))
		log, _ := openTestLog(t, newTestOptions(memory, random))
		requireQuarantinedFiles(t, memory, losses...)
		groups, err := log.ListQuarantinedGroups()
		require.NoError(t, err, log.ReleaseQuarantinedGroups(groups[keptGroupCount:]), log.Close())
	}
	latest := damageMetadata(t, memory)
	requireLoss(t, newTestOptions(memory, random), wire.LossDamaged)
	requireQuarantinedFiles(t, memory, latest)
}

func TestQuarantinedFilesThatNoManifestListsAreKept(t *testing.T) {
	random := newRandom(3)
	memory, _ := createClosedLog(t, random, 100)
	name := quarantinePrefix + filepath.Base(listPaths(t, memory, testDirectory, segmentPrefix)[0])
	earlier := map[string][]byte{filepath.Join(testDirectory, name): []byte("from an earlier release")}
	for path, content := range earlier {
		overwriteFile(t, memory, path, content)
	}
	damageMetadata(t, memory)
	log, _ := openTestLog(t, newTestOptions(memory, random))
	groups, err := log.ListQuarantinedGroups()
	require.NoError(t, err, log.ReleaseQuarantinedGroups(groups))
	_, err = log.RemoveReleasedFiles()
	require.NoError(t, err)
	requireQuarantinedFiles(t, memory, earlier)
}

func TestFailedRebuildsAddNothingToTheQuarantine(t *testing.T) {
	random := newRandom(3)
	memory, _ := createClosedLog(t, random, 100)
	expected := damageMetadata(t, memory)
	for range 3 {
		_, _, err := Open(newTestOptions(vfs.WithFaults(memory, func(operation vfs.Operation, path string) error {
			if operation == vfs.OperationCreate && strings.HasSuffix(path, temporaryMetadataName) {
				return syscall.ENOSPC
			}
			return nil
		}), random))
		if err == nil {
			t.Fatal("Open succeeded without replacing the metadata")
		}
	}
	requireLoss(t, newTestOptions(memory, random), wire.LossDamaged)
	requireQuarantinedFiles(t, memory, expected)
}

func requireHighestIndex(t *testing.T, memory *vfs.Memory, group wire.GroupID, expected uint64) {
	t.Helper()
	description, err := Inspect(memory.Clone(), testDirectory)
	require.NoError(t, err)
	if actual := description.Quarantine.GetHighestPosition(group); actual.Index != expected {
		t.Fatalf("the highest position of group %d is %v, expected index %d", group, actual, expected)
	}
}

func TestHighestPositionSurvivesAPowerLossAtEveryStepOfAStart(t *testing.T) {
	f := newSalvageFixture(t)
	f.writeMembership()
	writeEntryOfGroups(t, f.log, 1, 3)
	writeEntryOfGroups(t, f.log, 1, 2)
	f.eraseLastFrame()
	writeEntryOfGroups(t, f.log, 2, 2)
	f.damageLastHeader()
	f.batch.DeleteGroup(3)
	f.writeCommand()
	f.memory.Crash(nil)
	checkAfterPowerLoss := func(vfs.Operation, string) error {
		crashed := f.memory.Clone()
		for range 2 {
			crashed.Crash(f.random)
			requireHighestIndex(t, crashed, 1, f.lastIndex)
			requireHighestIndex(t, crashed, 2, 2) // no frame of it is valid
			requireHighestIndex(t, crashed, 3, 0)
			openTestLog(t, newTestOptions(crashed, f.random))
		}
		return nil
	}
	log, host := openTestLog(t, newTestOptions(vfs.WithFaults(f.memory, checkAfterPowerLoss), f.random))
	if lastIndex := host.Groups[0].LastIndex; lastIndex >= f.lastIndex {
		t.Fatalf("LastIndex is %d, expected a shortened log", lastIndex)
	}
	f.batch.PutHostState(host.State)
	require.NoError(t, log.Write(&f.batch), log.Close())
}

func TestHighestPositionFollowsATruncationBehindADamagedRecordLength(t *testing.T) {
	f := newSalvageFixture(t)
	f.writeMembership(wire.Member{Host: 2, Replica: 2})
	for range 4 {
		f.lastIndex++
		f.batch.AppendEntries(1, []wire.Entry{buildEntry(1, f.lastIndex)}, 1)
	}
	f.writeBatch()
	f.batch.PutHardState(2, wire.HardState{Term: 1})
	f.batch.AppendEntries(1, []wire.Entry{{Index: 3, Term: 2}}, 1)
	f.writeBatch()
	last := locateLastFrame(f.log)
	f.writeBatch()
	require.NoError(t, f.log.Close(), f.memory.FlipBit(last.path, (last.start+frameHeaderBytes+6)*8))
	destroyCopies(t, f.memory)
	requireHighestIndex(t, f.memory, 1, 3)
}
