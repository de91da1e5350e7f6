package pebblestore_test

import (
	"errors"
	"io/fs"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/pebblestore"
)

// removeDatabaseFiles removes the second links of tables too, so that only the database's descriptors have their content.
func removeDatabaseFiles(t *testing.T, memory pebblevfs.FS, namePart string) {
	for _, path := range listPaths(t, memory, "database", namePart) {
		_ = memory.Remove(memory.PathJoin("database", "links", memory.PathBase(path)+".link")) // only the tables of an open database have one
		if err := memory.Remove(path); !errors.Is(err, fs.ErrNotExist) {                       // Pebble removes obsolete files concurrently
			require.NoError(t, err)
		}
	}
	directory, err := memory.OpenDir("database")
	require.NoError(t, err)
	require.NoError(t, directory.Sync(), directory.Close())
}

func expectStoredIndex(t *testing.T, memory pebblevfs.FS, expected uint64) {
	runSession(t, memory, func(database *pebblestore.Database) {
		if index := checkPrefix(t, database, 1); index != expected {
			t.Errorf("the applied index is %d after a restart, expected %d", index, expected)
		}
	})
}

func TestSyncedStateSurvivesTheDeletionOfLogFiles(t *testing.T) {
	const roundCount, commandCount = 6, 3
	memory := newCrashableFS()
	runSession(t, enableLog(memory), func(database *pebblestore.Database) {
		store := database.NewStore(1)
		for range roundCount {
			removeDatabaseFiles(t, memory, ".log")
			appendValues(t, store, commandCount, 10)
			index, err := store.SyncState()
			require.NoError(t, err)
			expectStoredIndex(t, memory.CrashClone(pebblevfs.CrashCloneCfg{}), index)
		}
		appendValues(t, store, 1, 10)
		removeDatabaseFiles(t, memory, ".log")
	})
	expectStoredIndex(t, memory, roundCount*commandCount+1)
}

func TestDeletionOfAReusableLogIsNoFailure(t *testing.T) {
	const roundCount = 6 // Pebble reuses a log after two rounds
	memory := newMemoryFS()
	database, err := pebblestore.Open("database", pebblestore.Options{
		Apply: applyQueueCommand, OnFailure: func(err error) { t.Errorf("OnFailure was called with %v", err) },
		Configure: func(options *pebble.Options) {
			options.FS, options.Cleaner, options.DisableWAL = memory, pebble.DeleteCleaner{}, false
		},
	})
	require.NoError(t, err)
	for range roundCount {
		appendValues(t, database.NewStore(1), 1, 10)
		removeDatabaseFiles(t, memory, ".log")
		_, err := database.NewStore(9).SyncState() // it flushes the deleted log
		require.NoError(t, err)
	}
	require.NoError(t, database.Close())
	expectStoredIndex(t, memory, roundCount)
}

func TestSyncStateFailsAfterTheDeletionOfTheManifest(t *testing.T) {
	memory := newMemoryFS()
	database, failures, err := openWithFailures(memory, "database")
	require.NoError(t, err)
	removeDatabaseFiles(t, memory, "MANIFEST-")
	store := database.NewStore(1)
	appendValues(t, store, 1, 10)
	if _, err := store.SyncState(); !errors.Is(err, fs.ErrNotExist) || len(failures) != 1 {
		t.Errorf("SyncState returned %v after %d calls of OnFailure, expected ErrNotExist after 1", err, len(failures))
	}
}

func TestSyncStateDetectsTheDeletionOfATable(t *testing.T) {
	memory := newCrashableFS()
	runSession(t, memory, func(database *pebblestore.Database) { appendValues(t, database.NewStore(1), 3, 10) })
	runSession(t, memory, func(database *pebblestore.Database) {
		store := database.NewStore(1)
		for range 2 { // the copy is deleted too
			appendValues(t, store, 1, 10) // opens the table, so that no background read misses it
			removeDatabaseFiles(t, memory, ".sst")
			index, err := store.SyncState()
			require.NoError(t, err)
			expectStoredIndex(t, memory.CrashClone(pebblevfs.CrashCloneCfg{}), index)
		}
	})
}

func TestArchivedFilesDoNotCountAsDeleted(t *testing.T) {
	memory := newMemoryFS()
	database, err := pebblestore.Open("database", pebblestore.Options{
		Apply: applyQueueCommand, OnFailure: func(err error) { t.Errorf("OnFailure was called with %v", err) },
		Configure: func(options *pebble.Options) {
			options.FS, options.Cleaner = memory, pebble.ArchiveCleaner{}
			options.MemTableSize, options.MaxManifestFileSize = 256<<10, 1
		},
	})
	require.NoError(t, err)
	store := database.NewStore(1)
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if _, err := memory.Stat("database/archive/MANIFEST-000001"); err == nil {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("the first manifest has not been archived: %v", err)
		}
		appendValues(t, store, 2, 32<<10)
	}
	appendValues(t, store, 1, 10)
	_, err = store.SyncState()
	require.NoError(t, err, database.Close())
}
