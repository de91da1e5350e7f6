package pebblestore_test

import (
	"flag"
	"io"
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

// unreadableVolume fails the next remainingCount reads of the files with its extension. That bounds a series without
// delays, which would stop the virtual clock.
type unreadableVolume struct {
	pebblevfs.FS
	remainingCount atomic.Int64
}

func newUnreadableVolume(memory pebblevfs.FS, extension string, readErr error) *unreadableVolume {
	v := &unreadableVolume{}
	v.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, extension) && v.remainingCount.Add(-1) >= 0 {
			return readErr
		}
		return nil
	}))
	return v
}

// compactEagerly makes a compaction follow each flush, and read the values in blob files too.
func compactEagerly(fs pebblevfs.FS) configuredFS {
	return configuredFS{fs, func(options *pebble.Options) {
		options.DisableAutomaticCompactions, options.L0CompactionThreshold, options.L0StopWritesThreshold = false, 1, 4
		options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
			return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 1 << 10, MaxBlobReferenceDepth: 1, TargetGarbageRatio: 1}
		}
	}}
}

// flushValues stores a table with one value for each index from first to last. It reads no table.
func flushValues(t *testing.T, database *pebblestore.Database, store *pebblestore.Store, first, last uint64) {
	for index := first; index <= last; index++ {
		require.NoError(t, store.ApplyBatch([]termraft.Entry{{Index: index, Data: make([]byte, 2<<10)}}, make([]any, 1)), database.Flush())
	}
}

// See journal/bugs/failed-pebble-read-spins.md.
func TestCompactionThatCannotReadIsPacedAndSucceedsLater(t *testing.T) {
	const failureCount, tableCount = 2000, 3
	for _, extension := range []string{".sst", ".blob"} {
		runInBubble(t, func(t *testing.T) {
			volume := newUnreadableVolume(newMemoryFS(), extension, syscall.EIO)
			runSession(t, compactEagerly(volume), func(database *pebblestore.Database) {
				store := database.NewStore(1)
				volume.remainingCount.Store(failureCount)
				flushValues(t, database, store, 1, tableCount)
				time.Sleep(30 * time.Second)
				if count := failureCount - max(volume.remainingCount.Swap(0), 0); count == 0 || count > failureCount/2 {
					t.Errorf("%d reads of %s files have failed in 30 s, expected 1 to %d", count, extension, failureCount/2)
				}
				time.Sleep(10 * time.Minute)
				if index, count := checkPrefix(t, database, 1), database.GetMetrics().Levels[0].TablesCount; index != tableCount || count != 0 {
					t.Errorf("the applied index is %d with %d tables in level 0, expected %d and none", index, count, tableCount)
				}
			})
		})
	}
}

var unreadableDirectory = flag.String("unreadable-directory", "", "run as the subprocess that cannot read the tables below this directory")

func TestFailingCompactionEndsTheProcessIfWritesStall(t *testing.T) {
	if *unreadableDirectory == "" {
		parent := t.TempDir()
		runFailingWriter(t, "-unreadable-directory="+parent, "consecutive compactions have failed")
		if paths := listPaths(t, pebblevfs.Default, parent+"/database", "quarantine"); len(paths) != 1 {
			t.Errorf("the quarantine's directories are %q, expected the one that marks the database as damaged", paths)
		}
		return
	}
	t.Chdir(*unreadableDirectory)
	runInBubble(t, func(t *testing.T) {
		volume := newUnreadableVolume(pebblevfs.Default, ".sst", syscall.EIO)
		database := openDatabase(t, compactEagerly(volume))
		store := database.NewStore(1)
		volume.remainingCount.Store(2000)
		flushValues(t, database, store, 1, 10)
	})
}

func TestTableThatIsTruncatedWhileOpenFailsTheDatabase(t *testing.T) {
	memory := newCrashableFS()
	volume := newUnreadableVolume(memory, ".sst", io.EOF)
	database, failures, err := openWithFailures(configuredFS{volume, func(options *pebble.Options) { options.DisableTableStats = true }}, "database")
	require.NoError(t, err)
	store := database.NewStore(1)
	flushValues(t, database, store, 1, 1)
	volume.remainingCount.Store(2000)
	if _, err := countKeys(store); err == nil || len(failures) != 1 {
		t.Errorf("Scan returned %v after %d calls of OnFailure, expected an error after 1", err, len(failures))
	}
}

func TestFailedDatabaseRepeatsItsCompactionSlowlyAndSilently(t *testing.T) {
	memory, path := writeBlobFiles(t)
	runSession(t, memory, func(database *pebblestore.Database) { appendValues(t, database.NewStore(1), 1, 2<<10) })
	invertByte(t, memory, path, func(int) int { return 100 })
	var errorCount, compactionCount atomic.Int64
	startedAt := time.Now()
	_, _, _ = openWithFailures(configuredFS{memory, func(options *pebble.Options) {
		options.DisableAutomaticCompactions, options.L0CompactionThreshold, options.Experimental.ValueSeparationPolicy = false, 1, nil
		options.EventListener.BackgroundError = func(error) { errorCount.Add(1) }
		options.EventListener.CompactionEnd = func(info pebble.CompactionInfo) {
			if info.Err != nil {
				compactionCount.Add(1)
			}
		}
	}}, "database")
	require.WaitUntil(t, time.Minute, "the repeated compactions", func() bool { return compactionCount.Load() >= 5 })
	if count, elapsed := errorCount.Load(), time.Since(startedAt); count > 1 || elapsed < 300*time.Millisecond { // load only prolongs that
		t.Errorf("%d errors were reported, and five compactions took %v, expected only the first error and three delays", count, elapsed)
	}
}
