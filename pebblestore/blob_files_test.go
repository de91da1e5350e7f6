package pebblestore_test

import (
	"flag"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/pebblestore"
)

// writeBlobFiles gives each of groups 1 and 2 one value in a blob file of its own, and returns the path of the first.
func writeBlobFiles(t *testing.T) (*memoryFS, string) {
	fs := newCrashableFS()
	for group := range termraft.GroupID(2) {
		runSession(t, fs, func(database *pebblestore.Database) { appendValues(t, database.NewStore(group+1), 1, 2<<10) })
	}
	runSession(t, fs, func(*pebblestore.Database) {})
	return fs, listPaths(t, fs, "database", ".blob")[0]
}

func checkOnlyFirstGroupIsEmpty(t *testing.T, fs pebblevfs.FS) {
	runSession(t, fs, func(database *pebblestore.Database) {
		if damaged, other := checkPrefix(t, database, 1), checkPrefix(t, database, 2); damaged != 0 || other != 1 {
			t.Errorf("the groups have the applied indexes %d and %d, expected 0 and 1", damaged, other)
		}
	})
}

func TestMissingBlobFileEmptiesOnlyItsGroup(t *testing.T) {
	fs, path := writeBlobFiles(t)
	require.NoError(t, fs.Remove(path))
	checkOnlyFirstGroupIsEmpty(t, fs)
}

func TestDamagedBlobFileEndsOnlyOneRun(t *testing.T) {
	reads := map[string]func(*pebblestore.Store) error{
		"get":  func(store *pebblestore.Store) error { _, err := store.Get([]byte("000000001")); return err },
		"scan": func(store *pebblestore.Store) error { _, err := countKeys(store); return err },
		"iterator": func(store *pebblestore.Store) error {
			iterator, err := store.IterateKeys(termraft.KeySet{IsPrefix: true})
			require.NoError(t, err)
			defer func() { _ = iterator.Close() }()
			_, _, err = iterator.ReadNext()
			return err
		},
	}
	for part, getOffset := range map[string]func(int) int{"block": func(int) int { return 100 }, "footer": func(size int) int { return size - 20 }} {
		for name, read := range reads {
			t.Run(part+" "+name, func(t *testing.T) {
				fs, path := writeBlobFiles(t)
				invertByte(t, fs, path, getOffset)
				database, failures, err := openWithFailures(fs, "database")
				require.NoError(t, err)
				if err := read(database.NewStore(1)); err == nil || len(failures) != 1 {
					t.Fatalf("the read returned %v after %d calls of OnFailure, expected an error after 1", err, len(failures))
				}
				checkOnlyFirstGroupIsEmpty(t, cloneAllData(fs))
			})
		}
		t.Run(part+" compaction", func(t *testing.T) {
			fs, path := writeBlobFiles(t)
			runSession(t, fs, func(database *pebblestore.Database) { appendValues(t, database.NewStore(1), 1, 2<<10) })
			invertByte(t, fs, path, getOffset)
			_, failures, err := openWithFailures(configuredFS{fs, func(options *pebble.Options) {
				options.DisableAutomaticCompactions, options.L0CompactionThreshold = false, 1
				options.Experimental.ValueSeparationPolicy = nil // so that the compaction reads the values
			}}, "database")
			if err == nil {
				require.WaitUntil(t, time.Minute, "the failure", func() bool { return len(failures) == 1 })
			}
			checkOnlyFirstGroupIsEmpty(t, cloneAllData(fs))
		})
	}
}

func TestFlushOfABlobFileWaitsForSpace(t *testing.T) {
	for _, keyCount := range []int{1, 10, 500} { // within Pebble's buffer, one piece, and several
		runInBubble(t, func(t *testing.T) {
			memory := newCrashableFS()
			volume := &measuredVolume{}
			volume.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, ".blob") && measurePath(memory, "database") > volume.capacityBytes.Load() {
					return syscall.ENOSPC
				}
				return nil
			}))
			volume.capacityBytes.Store(7 << 20) // too little for a reserve
			runSession(t, configuredFS{volume, func(options *pebble.Options) { options.MemTableSize = 32 << 20 }}, func(database *pebblestore.Database) {
				appendValues(t, database.NewStore(1), keyCount, 3000)
				volume.capacityBytes.Store(int64(keyCount) * 1000)
				flushed := make(chan error, 1)
				go func() { flushed <- database.Flush() }()
				time.Sleep(5 * time.Second)
				if len(flushed) > 0 {
					t.Fatalf("Flush has returned %v on a full volume", <-flushed)
				}
				volume.capacityBytes.Store(1 << 30)
				require.NoError(t, <-flushed)
			})
			expectStoredIndex(t, memory, uint64(keyCount))
		})
	}
}

var failsBlobSync = flag.Bool("fails-blob-sync", false, "run as the subprocess that cannot sync a blob file")

func TestFailedSyncOfABlobFileEndsTheProcessWithItsCause(t *testing.T) {
	if !*failsBlobSync {
		runFailingWriter(t, "-fails-blob-sync", "finish a blob file")
		return
	}
	var isFailing atomic.Bool
	database := openDatabase(t, errorfs.Wrap(newMemoryFS(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isSync := operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData; isSync && isFailing.Load() {
			return syscall.EIO
		}
		return nil
	})))
	appendValues(t, database.NewStore(1), 1, 3000)
	isFailing.Store(true)
	_ = database.Flush()
}

func TestDiskSpaceUsageIncludesTheBlobFilesOfAnEarlierRun(t *testing.T) {
	const valueBytes = 1 << 20
	fs := newMemoryFS()
	runSession(t, fs, func(database *pebblestore.Database) { appendValues(t, database.NewStore(1), 1, valueBytes) })
	runSession(t, fs, func(database *pebblestore.Database) {
		if byteCount := database.GetMetrics().DiskSpaceUsage(); byteCount < valueBytes || byteCount > 2*valueBytes {
			t.Errorf("DiskSpaceUsage is %d, expected about %d", byteCount, valueBytes)
		}
	})
}
