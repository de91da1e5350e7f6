package pebblestore_test

import (
	"bytes"
	"encoding/binary"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/pebblestore"
)

func findManifestPath(t *testing.T, fs pebblevfs.FS) string {
	description, err := pebble.Peek("database", fs)
	require.NoError(t, err)
	return description.ManifestFilename
}

func truncateLastManifestRecord(t *testing.T, fs pebblevfs.FS) {
	path := findManifestPath(t, fs)
	content := readFile(t, fs, path)
	writeFile(t, fs, path, content[:len(content)-10])
}

func expectNoQuarantine(t *testing.T, fs pebblevfs.FS) {
	t.Helper()
	if directories := listPaths(t, fs, "database", "quarantine"); len(directories) > 0 {
		t.Errorf("the quarantined directories are %q after a torn write, expected none", directories)
	}
}

// expectLastTableKept damages the record of the flush of index 3.
func expectLastTableKept(t *testing.T, fs pebblevfs.FS) {
	t.Helper()
	truncateLastManifestRecord(t, fs)
	expectStoredIndex(t, fs, 2)
	checkQuarantinedTables(t, fs, 1)
}

// flushTwice flushes the indexes 2 and 3, and passes the operations of the second flush to inject. It returns the
// database after a power loss that directly follows that flush.
func flushTwice(t *testing.T, memory *memoryFS, inject func(errorfs.Op) error) (image *memoryFS) {
	var isInjecting atomic.Bool
	runSession(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isInjecting.Load() {
			return inject(operation)
		}
		return nil
	})), func(database *pebblestore.Database) {
		appendValues(t, database.NewStore(1), 2, 2000)
		require.NoError(t, database.Flush())
		isInjecting.Store(true)
		appendValues(t, database.NewStore(1), 1, 2000)
		require.NoError(t, database.Flush())
		isInjecting.Store(false)
		image = memory.CrashClone(pebblevfs.CrashCloneCfg{})
	})
	return image
}

// killBeforeManifestSync returns a database whose manifest has the whole record of index 3, which no sync has covered.
func killBeforeManifestSync(t *testing.T) *memoryFS {
	memory, images := newCrashableFS(), make(chan *memoryFS, 1)
	flushTwice(t, memory, func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync && strings.Contains(operation.Path, "MANIFEST-") {
			images <- cloneAllData(memory)
		}
		return nil
	})
	if len(images) == 0 {
		t.Fatal("the flush has not synced the manifest")
	}
	return <-images
}

func TestTornManifestRecordLeavesNoQuarantine(t *testing.T) {
	memory := newCrashableFS()
	runSession(t, memory, func(database *pebblestore.Database) { appendValues(t, database.NewStore(1), 2, 2000) })
	path := findManifestPath(t, memory)
	manifest := readFile(t, memory, path)
	writeFile(t, memory, path, append(manifest, manifest[:12]...))
	writeFile(t, memory, "database/000099.sst", []byte("the output of a compaction that a power loss has interrupted"))
	expectStoredIndex(t, memory, 2)
	expectNoQuarantine(t, memory)
}

func TestPowerLossAtEveryStepAfterATornManifestRecordLeavesNoQuarantine(t *testing.T) {
	memory := killBeforeManifestSync(t)
	truncateLastManifestRecord(t, memory)
	require.NoError(t, syncDirectory(memory, "database"))
	var images []*memoryFS
	semaphore := make(chan struct{}, 1)
	runSession(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			semaphore <- struct{}{}
			images = append(images, memory.CrashClone(pebblevfs.CrashCloneCfg{}), cloneAllData(memory))
			<-semaphore
		}
		return nil
	})), func(database *pebblestore.Database) { appendValues(t, database.NewStore(2), 1, 2000) })
	for _, image := range append(images, memory) {
		expectStoredIndex(t, image, 2)
		expectNoQuarantine(t, image)
	}
}

func TestTablesOfAnAcknowledgedManifestRecordAreKept(t *testing.T) {
	t.Run("after a power loss", func(t *testing.T) {
		expectLastTableKept(t, flushTwice(t, newCrashableFS(), func(errorfs.Op) error { return nil }))
	})
	t.Run("if the size cannot be stored", func(t *testing.T) {
		expectLastTableKept(t, flushTwice(t, newCrashableFS(), func(operation errorfs.Op) error {
			if operation.Kind != errorfs.OpRemove && strings.Contains(operation.Path, "manifest-size-") {
				return syscall.ENOSPC
			}
			return nil
		}))
	})
	t.Run("if only a later run has acted on it", func(t *testing.T) {
		memory := killBeforeManifestSync(t)
		removeDatabaseFiles(t, memory, ".log") // its replay would start a new manifest
		expectStoredIndex(t, memory, 3)
		expectLastTableKept(t, memory.CrashClone(pebblevfs.CrashCloneCfg{}))
	})
}

// See journal/bugs/manifest-loses-the-sequence-number.md. A start writes a manifest of two records.
func TestManifestWithOnlyItsFirstRecordQuarantinesTheDatabase(t *testing.T) {
	snapshot := encodeSnapshotOfValues(t, 2, 10)
	for _, isCutExactly := range []bool{false, true} {
		memory := newMemoryFS()
		runSession(t, memory, func(database *pebblestore.Database) { appendValues(t, database.NewStore(1), 5, 10) })
		expectStoredIndex(t, memory, 5)
		if path := findManifestPath(t, memory); isCutExactly {
			const headerBytes, lengthOffset = 7, 4
			content := readFile(t, memory, path)
			writeFile(t, memory, path, content[:headerBytes+binary.LittleEndian.Uint16(content[lengthOffset:])])
			removeDatabaseFiles(t, memory, "manifest-size-")
		} else {
			invertByte(t, memory, path, func(size int) int { return size - 1 })
		}
		runSession(t, memory, func(database *pebblestore.Database) {
			require.NoError(t, database.NewStore(1).Restore(bytes.NewReader(snapshot)))
			appendValues(t, database.NewStore(2), 50, 10) // these sequence numbers pass those of the earlier table
		})
		checkQuarantinedTables(t, memory, 1)
		expectStoredIndex(t, memory, 2)
	}
}

func TestSizesOfDeletedManifestsAreDeleted(t *testing.T) {
	memory := newMemoryFS()
	for range 10 {
		runSession(t, memory, func(database *pebblestore.Database) { appendValues(t, database.NewStore(1), 1, 10) })
	}
	if paths := listPaths(t, memory, "database", "manifest-size-"); len(paths) > 3 {
		t.Errorf("the database has %q, expected at most the sizes of the last three manifests", paths)
	}
}
