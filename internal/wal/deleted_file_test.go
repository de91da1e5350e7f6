package wal

import (
	"errors"
	"io/fs"
	"path/filepath"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

func TestWritesFailWhileAListedFileIsMissing(t *testing.T) {
	memory := newTestMemory()
	log, _ := openTestLog(t, newTestOptions(memory, newRandom(1)))
	writeIdleGroups(t, log, 20)
	names := []string{metadataName}
	for _, file := range log.files {
		names = append(names, formatSegmentName(file.number))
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
