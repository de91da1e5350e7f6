package wal

import (
	"errors"
	"io/fs"
	"path/filepath"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestWritesFailWhileAListedFileIsMissing(t *testing.T) {
	memory := newTestMemory()
	log, _ := openTestLog(t, newTestOptions(memory, newRandom(1)))
	writeIdleGroups(t, log, 20)
	names := []string{metadataName}
	for _, used := range log.index.segments {
		names = append(names, formatSegmentName(used.file.number))
	}
	for _, name := range names {
		path := filepath.Join(testDirectory, name)
		require.NoError(t, memory.Rename(path, path+".moved"))
		if checkErr, writeErr := log.CheckDirectory(), log.Write(&Batch{}); checkErr == nil || !errors.Is(writeErr, fs.ErrNotExist) {
			t.Fatalf("without %s, CheckDirectory returned %v and Write %v, expected ErrNotExist", name, checkErr, writeErr)
		}
		require.NoError(t, memory.Rename(path+".moved", path), log.CheckDirectory(), log.Write(&Batch{}))
	}
}

func TestDeletedSparesAreReplaced(t *testing.T) {
	const entryCount = 200 // fills several segments
	memory := newTestMemory()
	options := newTestOptions(memory, newRandom(1))
	log, _ := openTestLog(t, options)
	runMaintenance(t, log)
	for _, spare := range log.spares[:preparedSpareCount] {
		require.NoError(t, memory.Remove(spare.handle.path))
	}
	require.NoError(t, log.CheckDirectory())
	for index := range uint64(entryCount) {
		require.NoError(t, writeBusyEntry(log, index+1))
		runMaintenance(t, log)
		crashed := memory.Clone()
		crashed.Crash(nil)
		recovered, host := openTestLog(t, newTestOptions(crashed, newRandom(1)))
		if host.Loss != wire.LossNone || host.Groups[0].LastIndex != index+1 {
			t.Fatalf("Loss is %d and LastIndex is %d, expected LossNone and %d", host.Loss, host.Groups[0].LastIndex, index+1)
		}
		require.NoError(t, recovered.Close())
	}
}
