package pebblestore_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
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

const sharedKeyCount, sharedValueBytes = 500, 2000

// enableCompactions gives the database its default memtables and compactions. It counts the rewrites of blob files in rewriteCount.
// They end after 100, so that an endless series does not stop the virtual clock.
func enableCompactions(fs pebblevfs.FS, rewriteCount *atomic.Int64) configuredFS {
	return configuredFS{fs, func(options *pebble.Options) {
		options.MemTableSize, options.DisableAutomaticCompactions = 32<<20, false
		options.BytesPerSync = 1 << 30 // Pebble would sync a file in memory in the middle, which it does not do on a disk
		options.TargetFileSizes[0]++   // so that the size of the volume does not change it
		getPolicy := options.Experimental.ValueSeparationPolicy
		options.EventListener.BlobFileRewriteBegin = func(pebble.BlobFileRewriteInfo) { rewriteCount.Add(1) }
		options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
			policy := getPolicy()
			if rewriteCount.Load() >= 100 {
				policy.TargetGarbageRatio = 1
			}
			return policy
		}
	}}
}

// writeSharedBlobFile gives each of groups 1 to 3 a third of one table and of its blob file.
func writeSharedBlobFile(t *testing.T, database *pebblestore.Database, valueBytes int) {
	for database.GetMetrics().MemTable.Size < 32<<20 { // Pebble's first memtables are small
		appendValues(t, database.NewStore(9), 1, 100<<10)
	}
	database.NewStore(9).NewGroupConfig().OnDeleted()
	for group := range termraft.GroupID(3) {
		appendValues(t, database.NewStore(group+1), sharedKeyCount, valueBytes)
	}
	require.NoError(t, database.Flush())
}

func expectStoredBytes(t *testing.T, fs pebblevfs.FS, maxBytes int64) {
	t.Helper()
	var actual int64
	for _, path := range append(listPaths(t, fs, "database", ".blob"), listPaths(t, fs, "database", ".sst")...) {
		actual += measurePath(fs, path)
	}
	if actual > maxBytes {
		t.Errorf("the tables and blob files take %d bytes, expected at most %d", actual, maxBytes)
	}
}

// countWrites counts the writes to files.
func countWrites(fs pebblevfs.FS, writeCount *atomic.Int64) pebblevfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite {
			writeCount.Add(1)
		}
		return nil
	}))
}

func expectIdleDatabase(t *testing.T, writeCount *atomic.Int64) {
	t.Helper()
	time.Sleep(time.Minute)
	writeCount.Store(0)
	if time.Sleep(5 * time.Minute); writeCount.Load() != 0 {
		t.Errorf("an idle database has made %d writes", writeCount.Load())
	}
}

func TestRestoreFreesTheOldValuesAndThenWritesNothing(t *testing.T) {
	snapshot := encodeSnapshotOfValues(t, 200, sharedValueBytes)
	runInBubble(t, func(t *testing.T) {
		var writeCount, rewriteCount atomic.Int64
		memory := newMemoryFS()
		runSession(t, enableCompactions(countWrites(memory, &writeCount), &rewriteCount), func(database *pebblestore.Database) {
			writeSharedBlobFile(t, database, sharedValueBytes)
			time.Sleep(time.Minute)
			rewriteCount.Store(0)
			require.NoError(t, database.NewStore(2).Restore(bytes.NewReader(snapshot)))
			expectIdleDatabase(t, &writeCount)
			if rewriteCount.Load() > 4 {
				t.Errorf("the restore was followed by %d rewrites of a blob file, expected at most 4", rewriteCount.Load())
			}
			expectStoredBytes(t, memory, (2*sharedKeyCount+250)*sharedValueBytes)
			for group, expected := range map[termraft.GroupID]uint64{1: sharedKeyCount, 2: 200, 3: sharedKeyCount} {
				if index := checkPrefix(t, database, group); index != expected {
					t.Errorf("group %d has the applied index %d, expected %d", group, index, expected)
				}
			}
		})
	})
}

// rewriteFaultFS lets the test replace the result of each write of a rewrite.
type rewriteFaultFS struct {
	pebblevfs.FS
	checkWrite func() error
}

type rewriteFaultFile struct {
	pebblevfs.File
	checkWrite func() error
}

func (fs *rewriteFaultFS) Create(name string, category pebblevfs.DiskWriteCategory) (pebblevfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err == nil && category == "pebble-blob-file-rewrite" {
		file = rewriteFaultFile{file, fs.checkWrite}
	}
	return file, err
}

func (f rewriteFaultFile) Write(data []byte) (int, error) {
	if err := f.checkWrite(); err != nil {
		return 0, err
	}
	return f.File.Write(data)
}

func TestFailedRewriteFreesItsFileAndSucceedsLater(t *testing.T) {
	const valueBytes = 14_000 // so that a rewrite has several pieces
	for name, test := range map[string]struct {
		freeBytes, maxRewriteCount int64
		writeErr                   error
	}{"full volume": {10 << 20, 2, nil}, "write error": {1 << 30, 15, syscall.EIO}} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				var rewriteCount atomic.Int64
				var isFailing atomic.Bool
				memory := newMemoryFS()
				volume := &measuredVolume{FS: &rewriteFaultFS{memory, func() error {
					if isFailing.Load() {
						return test.writeErr
					}
					return nil
				}}}
				volume.capacityBytes.Store(1 << 30)
				runSession(t, enableCompactions(volume, &rewriteCount), func(database *pebblestore.Database) {
					writeSharedBlobFile(t, database, valueBytes)
					time.Sleep(time.Minute)
					rewriteCount.Store(0)
					volume.capacityBytes.Store(measurePath(memory, "database") + test.freeBytes)
					isFailing.Store(true)
					database.NewStore(2).NewGroupConfig().OnDeleted()
					time.Sleep(5*time.Minute + time.Second/2)
					if paths, count := listPaths(t, memory, "database", ".blob"), rewriteCount.Load(); len(paths) != 1 || count == 0 || count > test.maxRewriteCount {
						t.Errorf("%d rewrites have left %d blob files, expected at most %d and one file", count, len(paths), test.maxRewriteCount)
					}
					volume.capacityBytes.Store(1 << 30)
					isFailing.Store(false)
					time.Sleep(2 * time.Minute)
					expectStoredBytes(t, memory, (2*sharedKeyCount+50)*valueBytes)
				})
			})
		})
	}
}

func TestRewriteOfADamagedBlobFileEndsOnlyOneRun(t *testing.T) {
	memory := newCrashableFS()
	runSession(t, configuredFS{memory, func(options *pebble.Options) { options.MemTableSize = 32 << 20 }}, func(database *pebblestore.Database) {
		writeSharedBlobFile(t, database, sharedValueBytes)
	})
	paths := listPaths(t, memory, "database", ".blob")
	invertByte(t, memory, paths[len(paths)-1], func(size int) int { return size * 9 / 10 })
	hasFailed := make(chan struct{})
	database, err := pebblestore.Open("database", pebblestore.Options{
		Apply: applyQueueCommand, Configure: func(options *pebble.Options) { options.FS = memory },
		OnFailure: func(error) { // it must not return
			close(hasFailed)
			select {}
		},
	})
	require.NoError(t, err)
	go database.NewStore(2).NewGroupConfig().OnDeleted()
	select {
	case <-hasFailed:
	case <-time.After(time.Minute):
		t.Fatal("OnFailure has not been called")
	}
	runSession(t, cloneAllData(memory), func(database *pebblestore.Database) {
		if other, damaged := checkPrefix(t, database, 1), checkPrefix(t, database, 3); other != sharedKeyCount || damaged != 0 {
			t.Errorf("the groups have the applied indexes %d and %d, expected %d and 0", other, damaged, sharedKeyCount)
		}
	})
}

func TestDeletedValuesOfAnIdleDatabaseFreeTheirSpace(t *testing.T) {
	const firstRemoval = 10_000
	makeKey := func(number int) []byte { return fmt.Appendf(nil, "%09d", number) }
	deleteKey := func(batch *pebblestore.Batch, key []byte) error { return batch.Delete(key) }
	for name, test := range map[string]struct {
		keyCount      int
		isSpaceScarce bool
		removeValue   func(batch *pebblestore.Batch, key []byte) error
	}{
		"many deletions":                   {700, false, deleteKey},
		"deletions with scarce space":      {40, true, deleteKey},
		"smaller values with scarce space": {40, true, func(batch *pebblestore.Batch, key []byte) error { return batch.Set(key, nil) }},
	} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				var writeCount atomic.Int64
				memory, value := newMemoryFS(), make([]byte, 64<<10)
				_, _ = rand.NewChaCha8([32]byte{}).Read(value)
				volume := &measuredVolume{FS: countWrites(memory, &writeCount)}
				volume.capacityBytes.Store(1 << 30)
				database, err := pebblestore.Open("database", pebblestore.Options{
					Apply: func(batch *pebblestore.Batch, entry termraft.Entry) (any, error) {
						switch number := int(entry.Index) - 1; {
						case number < test.keyCount:
							return nil, batch.Set(makeKey(number), value)
						case number >= firstRemoval:
							return nil, test.removeValue(batch, makeKey(number-firstRemoval))
						}
						return nil, nil
					},
					Configure: func(options *pebble.Options) { options.FS = volume },
				})
				require.NoError(t, err)
				defer func() { require.NoError(t, database.Close()) }()
				store := database.NewStore(1)
				require.NoError(t, applyIndexes(store, 1, test.keyCount), database.Flush())
				for index := uint64(test.keyCount) + 1; database.GetMetrics().Levels[0].Sublevels > 0; index++ { // until Pebble has compacted the values
					require.NoError(t, applyIndexes(store, index, 1), database.Flush())
					time.Sleep(time.Second)
				}
				require.NoError(t, applyIndexes(store, firstRemoval+1, test.keyCount), database.Flush())
				if time.Sleep(time.Minute); test.isSpaceScarce {
					volume.capacityBytes.Store(measurePath(memory, "database") + 200<<10)
				}
				expectIdleDatabase(t, &writeCount)
				expectStoredBytes(t, memory, 64<<10)
			})
		})
	}
}

// readAllKeys returns the number of keys, which must be those of appendValues, and the error that follows them.
func readAllKeys(t *testing.T, iterator termraft.StateIterator, keyCount int) (int, error) {
	for ; ; keyCount++ {
		key, data, err := iterator.ReadNext()
		if err != nil {
			require.NoError(t, iterator.Close())
			return keyCount, err
		} else if key != fmt.Sprintf("%09d", keyCount+1) || len(data) != sharedValueBytes {
			t.Fatalf("the key %q with %d bytes follows %d keys", key, len(data), keyCount)
		}
	}
}

func startListing(t *testing.T, store *pebblestore.Store) termraft.StateIterator {
	iterator, err := store.IterateKeys(termraft.KeySet{IsPrefix: true})
	require.NoError(t, err)
	_, _, err = iterator.ReadNext()
	require.NoError(t, err)
	return iterator
}

func TestOpenListingsKeepTheirStateButNoMemtable(t *testing.T) {
	snapshot := encodeSnapshotOfValues(t, 200, sharedValueBytes)
	runSession(t, newMemoryFS(), func(database *pebblestore.Database) {
		var iterators []termraft.StateIterator
		store := database.NewStore(1)
		for range 10 {
			require.NoError(t, database.Flush())
			appendValues(t, store, 50, sharedValueBytes)
			iterators = append(iterators, startListing(t, store))
		}
		require.NoError(t, store.Restore(bytes.NewReader(snapshot)))
		if count := database.GetMetrics().MemTable.ZombieCount; count > 2 {
			t.Errorf("%d flushed memtables are kept, expected at most 2", count)
		}
		for number, iterator := range iterators {
			if keyCount, err := readAllKeys(t, iterator, 1); keyCount != 50*(number+1) || !errors.Is(err, io.EOF) {
				t.Errorf("listing %d has ended with %v after %d keys, expected %d", number, err, keyCount, 50*(number+1))
			}
		}
	})
}

func TestOpenSnapshotsKeepTheirStateButNoMemtable(t *testing.T) {
	replacement := encodeSnapshotOfValues(t, 200, sharedValueBytes)
	runSession(t, newMemoryFS(), func(database *pebblestore.Database) {
		var views []io.WriterTo
		store := database.NewStore(1)
		for range 10 {
			require.NoError(t, database.Flush())
			appendValues(t, store, 50, sharedValueBytes)
			view, err := store.Snapshot()
			require.NoError(t, err)
			views = append(views, view)
		}
		require.NoError(t, store.Restore(bytes.NewReader(replacement)))
		if count := database.GetMetrics().MemTable.ZombieCount; count > 2 {
			t.Errorf("%d flushed memtables are kept, expected at most 2", count)
		}
		for number, view := range views {
			expected := encodeSnapshotOfValues(t, 50*(number+1), sharedValueBytes)
			for range 2 {
				var actual bytes.Buffer
				if _, err := view.WriteTo(&actual); err != nil || !bytes.Equal(actual.Bytes(), expected) {
					t.Errorf("view %d has %d bytes and the error %v, expected the %d of its state", number, actual.Len(), err, len(expected))
				}
			}
			require.NoError(t, view.(io.Closer).Close())
		}
	})
}

func TestSlowListingEndsOnlyIfItsTablesFillTheVolume(t *testing.T) {
	for _, freeBytes := range []int64{1 << 30, 200 << 10} {
		runInBubble(t, func(t *testing.T) {
			memory := newMemoryFS()
			volume := &measuredVolume{FS: memory}
			volume.capacityBytes.Store(1 << 30)
			runSession(t, enableCompactions(volume, new(atomic.Int64)), func(database *pebblestore.Database) {
				writeSharedBlobFile(t, database, sharedValueBytes)
				iterator := startListing(t, database.NewStore(1))
				database.NewStore(2).NewGroupConfig().OnDeleted()
				time.Sleep(time.Minute)
				volume.capacityBytes.Store(measurePath(memory, "database") + freeBytes)
				time.Sleep(time.Minute)
				if freeBytes < 1<<20 {
					expectStoredBytes(t, memory, (2*sharedKeyCount+50)*sharedValueBytes)
				}
				if keyCount, err := readAllKeys(t, iterator, 1); (keyCount == sharedKeyCount) != (freeBytes > 1<<20) || (keyCount == sharedKeyCount) != errors.Is(err, io.EOF) {
					t.Errorf("with %d free bytes, the listing has ended with %v after %d keys", freeBytes, err, keyCount)
				}
			})
		})
	}
}

// The batches that arrive while a flush is repeated are not part of it, so the checks of space must count them.
func TestRepeatedFlushDoesNotCoverLaterBatches(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		var isFailing atomic.Bool
		memory := newCrashableFS()
		volume := &measuredVolume{FS: failTableWrites(memory, &isFailing)}
		volume.capacityBytes.Store(7 << 20) // too little for a reserve
		database, _, err := openWithFailures(volume, "database")
		require.NoError(t, err)
		appendValues(t, database.NewStore(1), 1, 10)
		isFailing.Store(true)
		flushed := make(chan error)
		go func() { flushed <- database.Flush() }()
		time.Sleep(time.Second)
		appendValues(t, database.NewStore(2), 1, 100<<10)
		time.Sleep(time.Second)
		isFailing.Store(false)
		require.NoError(t, <-flushed)
		volume.capacityBytes.Store(measurePath(memory, "database") + 50<<10)
		flushCount := database.GetMetrics().Flush.Count
		if time.Sleep(10 * time.Second); database.GetMetrics().Flush.Count != flushCount {
			t.Error("a flush of 100 KiB was started with 50 KiB free")
		}
		volume.capacityBytes.Store(7 << 20)
		require.NoError(t, database.Close())
	})
}

// A compaction frees the space of its inputs only at its end.
func TestCompactionsOfOverwrittenValuesStaySmallerThanAnEighthOfTheVolume(t *testing.T) {
	const capacityBytes, keyCount, commandCount = 256 << 20, 80_000, 120_000
	runInBubble(t, func(t *testing.T) {
		var maxOutputBytes atomic.Uint64
		volume, random := &measuredVolume{FS: newMemoryFS()}, rand.NewChaCha8([32]byte{})
		volume.capacityBytes.Store(capacityBytes)
		database, err := pebblestore.Open("database", pebblestore.Options{
			Apply: func(batch *pebblestore.Batch, entry termraft.Entry) (any, error) {
				value := make([]byte, 900)
				_, _ = random.Read(value)
				return nil, batch.Set(fmt.Appendf(nil, "%09d", entry.Index*7919%keyCount), value)
			},
			Configure: func(options *pebble.Options) {
				options.FS, options.MemTableSize = volume, 32<<20
				options.EventListener = &pebble.EventListener{CompactionEnd: func(info pebble.CompactionInfo) {
					var outputBytes uint64
					for _, table := range info.Output.Tables {
						outputBytes += table.Size
					}
					maxOutputBytes.Store(max(maxOutputBytes.Load(), outputBytes))
				}}
			},
		})
		require.NoError(t, err)
		for index := uint64(1); index < commandCount; index += 10_000 {
			require.NoError(t, applyIndexes(database.NewStore(1), index, 10_000), database.Flush())
			time.Sleep(time.Second)
		}
		require.NoError(t, database.Close())
		if actual := maxOutputBytes.Load(); actual == 0 || actual > capacityBytes/8 {
			t.Errorf("the largest compaction wrote %d bytes, expected at most %d", actual, capacityBytes/8)
		}
	})
}

// sharedVolume reports that other programs use foreignBytes of a larger volume.
type sharedVolume struct {
	*measuredVolume
	foreignBytes uint64
}

func (v sharedVolume) GetDiskUsage(directory string) (pebblevfs.DiskUsage, error) {
	usage, err := v.measuredVolume.GetDiskUsage(directory)
	usage.TotalBytes += v.foreignBytes
	return usage, err
}

func TestSmallDatabaseWithGigabytesFreeRewritesNothingDuringWrites(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		var rewriteCount atomic.Int64
		volume := sharedVolume{&measuredVolume{FS: newMemoryFS()}, 230 << 30}
		volume.capacityBytes.Store(20 << 30)
		runSession(t, enableCompactions(volume, &rewriteCount), func(database *pebblestore.Database) {
			writeSharedBlobFile(t, database, 20_000)
			time.Sleep(time.Minute)
			rewriteCount.Store(0)
			database.NewStore(2).NewGroupConfig().OnDeleted() // a third of the blob file
			for range 60 {
				appendValues(t, database.NewStore(4), 1, 10)
				time.Sleep(time.Second)
			}
			if count := rewriteCount.Load(); count != 0 {
				t.Errorf("%d rewrites have begun with 20 of 250 GiB free, expected none", count)
			}
		})
	})
}

func TestGarbageWaitsDuringWritesOnlyOnAHalfEmptyVolume(t *testing.T) {
	for name, usedPercent := range map[string]int64{"ample space": 10, "less space": 70} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				var rewriteCount atomic.Int64
				memory := newMemoryFS()
				volume := &measuredVolume{FS: memory}
				volume.capacityBytes.Store(1 << 20) // too little for a reserve
				runSession(t, enableCompactions(volume, &rewriteCount), func(database *pebblestore.Database) {
					const valueBytes = 20_000
					volume.capacityBytes.Store(1 << 30)
					writeSharedBlobFile(t, database, valueBytes)
					time.Sleep(time.Minute)
					volume.capacityBytes.Store(measurePath(memory, "database") * 100 / usedPercent)
					rewriteCount.Store(0)
					time.Sleep(2 * time.Second)
					database.NewStore(2).NewGroupConfig().OnDeleted() // a third of the blob file
					for range 60 {
						appendValues(t, database.NewStore(4), 1, 10)
						time.Sleep(time.Second)
					}
					if count := rewriteCount.Load(); (count == 0) != (usedPercent < 50) {
						t.Errorf("%d rewrites have begun during the writes, with %d%% of the volume used", count, usedPercent)
					}
					volume.capacityBytes.Store(1 << 30)
					time.Sleep(2 * time.Minute)
					expectStoredBytes(t, memory, (2*sharedKeyCount+50)*valueBytes)
				})
			})
		})
	}
}
