package pebblestore_test

import (
	"bytes"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/pebblestore"
)

// removeTables is `rm *.sst *.blob`.
func removeTables(t *testing.T, fs pebblevfs.FS) {
	for _, path := range append(listPaths(t, fs, "database", ".sst"), listPaths(t, fs, "database", ".blob")...) {
		require.NoError(t, fs.Remove(path))
	}
	require.NoError(t, syncDirectory(fs, "database"))
}

// The virtual clock does not advance before the kill.
func TestKillDirectlyAfterTheDeletionOfAllTablesLosesNothing(t *testing.T) {
	snapshot := encodeSnapshotOfValues(t, 200, 2000)
	runInBubble(t, func(t *testing.T) {
		memory := writeSessions(t)
		runSession(t, memory, func(database *pebblestore.Database) {
			appendValues(t, database.NewStore(1), 1, 2000)
			require.NoError(t, database.Flush(), database.NewStore(2).Restore(bytes.NewReader(snapshot)))
			index := checkPrefix(t, database, 1)
			synctest.Wait()
			removeTables(t, memory)
			killed := cloneAllData(memory)
			runSession(t, killed, func(database *pebblestore.Database) {
				if flushed, ingested := checkPrefix(t, database, 1), checkPrefix(t, database, 2); flushed != index || ingested != 200 {
					t.Errorf("the groups have the applied indexes %d and %d, expected %d and 200", flushed, ingested, index)
				}
			})
			if paths := append(listPaths(t, killed, "database", "quarantine"), listPaths(t, killed, "database", "links")...); len(paths) > 0 {
				t.Errorf("the closed database has the directories %q", paths)
			}
		})
	})
}

func TestDeletedTableIsRestoredOnAFullVolume(t *testing.T) {
	memory := newCrashableFS()
	volume := newCopyFailingVolume(memory, syscall.ENOSPC)
	runSession(t, volume, func(database *pebblestore.Database) {
		appendValues(t, database.NewStore(1), 3, 2000)
		require.NoError(t, database.Flush())
		volume.isFailing.Store(true)
		for range 2 {
			removeTables(t, memory)
			expectSyncedIndex(t, memory, database.NewStore(1), 3)
		}
	})
}

func TestObsoleteTablesLoseTheirLinks(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		memory := newMemoryFS()
		runSession(t, enableCompactions(memory, new(atomic.Int64)), func(database *pebblestore.Database) {
			writeSharedBlobFile(t, database, sharedValueBytes)
			database.NewStore(2).NewGroupConfig().OnDeleted()
			time.Sleep(time.Minute)
			tableCount := len(listPaths(t, memory, "database", ".sst")) + len(listPaths(t, memory, "database", ".blob"))
			if links := listPaths(t, memory, "database/links", ""); len(links) != tableCount {
				t.Errorf("the links are %q, expected those of %d tables", links, tableCount)
			}
		})
	})
}

func TestTablesOfADamagedOrLostManifestRecordAreKept(t *testing.T) {
	for _, damage := range []string{"none", "inverted", "lost"} {
		memory, isDamaged := newCrashableFS(), damage != "none"
		var manifestPath string
		var earlierManifest []byte
		for range 2 {
			runSession(t, memory, func(database *pebblestore.Database) {
				appendValues(t, database.NewStore(1), 2, 2000)
				require.NoError(t, database.Flush()) // Pebble starts a new manifest with its first record
				description, err := pebble.Peek("database", memory)
				require.NoError(t, err)
				manifestPath = description.ManifestFilename
				earlierManifest = readFile(t, memory, manifestPath)
				appendValues(t, database.NewStore(1), 1, 2000)
			})
		}
		expectedIndex, expectedDirectoryCount := uint64(6), 0
		writeFile(t, memory, "database/000099.sst", []byte("the output of a compaction that a kill has interrupted"))
		if isDamaged {
			expectedIndex, expectedDirectoryCount = 5, 1
		}
		switch damage {
		case "inverted":
			invertLastManifestRecord(t, memory)
		case "lost":
			writeFile(t, memory, manifestPath, earlierManifest)
		}
		expectStoredIndex(t, memory, expectedIndex)
		expectStoredIndex(t, memory, expectedIndex)
		directories := listPaths(t, memory, "database", "quarantine")
		if len(directories) != expectedDirectoryCount {
			t.Fatalf("the quarantined directories are %q, expected %d", directories, expectedDirectoryCount)
		}
		if isDamaged {
			if paths := listPaths(t, memory, directories[0], ""); len(paths) != 4 {
				t.Errorf("the quarantined files are %q, expected the manifest, two tables and a blob file", paths)
			}
		}
	}
}
