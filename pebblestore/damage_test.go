package pebblestore_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/pebblestore"
)

// configuredFS carries further options to openWithFailures and openDatabase.
type configuredFS struct {
	pebblevfs.FS
	configure func(*pebble.Options)
}

func configureForFS(options *pebble.Options, fs pebblevfs.FS) {
	options.FS = fs
	if configured, isConfigured := fs.(configuredFS); isConfigured {
		configured.configure(options)
	}
}

// enableLog gives the database Pebble's own log, which the previous release always had.
func enableLog(fs pebblevfs.FS) configuredFS {
	return configuredFS{fs, func(options *pebble.Options) { options.DisableWAL = false }}
}

// openWithFailures returns a database without compactions, whose failure goes to the channel instead of ending the process.
func openWithFailures(fs pebblevfs.FS, directory string) (*pebblestore.Database, <-chan error, error) {
	failures := make(chan error, 1)
	database, err := pebblestore.Open(directory, pebblestore.Options{
		Apply: applyQueueCommand, CacheBytes: 1 << 20, OnFailure: func(err error) { failures <- err },
		Configure: func(options *pebble.Options) {
			options.MemTableSize, options.DisableAutomaticCompactions = 1<<20, true
			options.EventListener = &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}
			configureForFS(options, fs)
		},
	})
	return database, failures, err
}

// runSession opens the database, calls use, and closes it. That writes a table, unless the database has a log, which the next open flushes.
func runSession(t *testing.T, fs pebblevfs.FS, use func(*pebblestore.Database)) {
	t.Helper()
	database, _, err := openWithFailures(fs, "database")
	require.NoError(t, err)
	use(database)
	require.NoError(t, database.Close())
}

// appendValues applies count commands, each of which adds a key with an incompressible value.
func appendValues(t *testing.T, store *pebblestore.Store, count, valueBytes int) {
	index, err := store.LoadAppliedIndex()
	require.NoError(t, err)
	for range count {
		index++
		value := make([]byte, valueBytes)
		_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(value)
		require.NoError(t, store.ApplyBatch([]termraft.Entry{{Index: index, Data: value}}, make([]any, 1)))
	}
}

func countKeys(store *pebblestore.Store) (keyCount uint64, err error) {
	err = store.View(func(reader *pebblestore.Reader) error {
		return reader.Scan(nil, nil, func(_, _ []byte) bool {
			keyCount++
			return true
		})
	})
	return keyCount, err
}

// checkPrefix returns the applied index of group, which must equal its key count.
func checkPrefix(t *testing.T, database *pebblestore.Database, group termraft.GroupID) uint64 {
	t.Helper()
	store := database.NewStore(group)
	index, indexErr := store.LoadAppliedIndex()
	keyCount, countErr := countKeys(store)
	require.NoError(t, indexErr, countErr)
	if keyCount != index {
		t.Errorf("group %d has applied index %d and %d keys, expected one key for each index", group, index, keyCount)
	}
	return index
}

func readFile(t *testing.T, fs pebblevfs.FS, path string) []byte {
	file, err := fs.Open(path)
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, err, file.Close())
	return content
}

func writeFile(t *testing.T, fs pebblevfs.FS, path string, content []byte) {
	file, err := fs.Create(path, pebblevfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(bytes.Clone(content))
	require.NoError(t, err, file.Sync(), file.Close())
}

// listPaths returns the sorted paths in directory whose names contain part.
func listPaths(t *testing.T, fs pebblevfs.FS, directory, part string) (paths []string) {
	names, err := fs.List(directory)
	require.NoError(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.Contains(name, part) {
			paths = append(paths, fs.PathJoin(directory, name))
		}
	}
	return paths
}

func invertByte(t *testing.T, fs pebblevfs.FS, path string, getOffset func(size int) int) {
	content := readFile(t, fs, path)
	content[getOffset(len(content))] ^= 0xff
	writeFile(t, fs, path, content)
}

// invertLastManifestRecord damages the current manifest. Pebble also keeps the previous one.
func invertLastManifestRecord(t *testing.T, fs pebblevfs.FS) {
	invertByte(t, fs, listPaths(t, fs, "database", "MANIFEST-")[1], func(size int) int { return size - 10 })
}

func cloneAllData(fs *memoryFS) *memoryFS {
	return fs.CrashClone(pebblevfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 2))})
}

// writeSessions gives group 1 batches in three tables, a blob file and two log files, and group 2 three batches in the first table.
func writeSessions(t *testing.T) *memoryFS {
	fs := newCrashableFS()
	writeSessionsTo(t, enableLog(fs))
	return fs
}

func writeSessionsTo(t *testing.T, fs pebblevfs.FS) {
	runSession(t, fs, func(database *pebblestore.Database) {
		appendValues(t, database.NewStore(1), 3, 10)
		appendValues(t, database.NewStore(2), 3, 10)
		require.NoError(t, database.NewStore(1).StoreLabel("label"))
	})
	runSession(t, fs, func(database *pebblestore.Database) { appendValues(t, database.NewStore(1), 3, 10) })
	runSession(t, fs, func(database *pebblestore.Database) { appendValues(t, database.NewStore(1), 3, 2<<10) }) // for a blob file
	// That is more than Pebble's first memtable holds, and too little for a flush.
	runSession(t, fs, func(database *pebblestore.Database) { appendValues(t, database.NewStore(1), 40, 8<<10) })
}

func TestDamagedFileLeavesAPrefixOfEachGroup(t *testing.T) {
	t.Run("with a log", func(t *testing.T) { testDamagedFiles(t, writeSessions(t)) })
	t.Run("without a log", func(t *testing.T) {
		fs := newCrashableFS()
		writeSessionsTo(t, fs)
		testDamagedFiles(t, fs)
	})
}

func testDamagedFiles(t *testing.T, original *memoryFS) {
	damages := map[string]func(*testing.T, pebblevfs.FS, string){
		"removed": func(t *testing.T, fs pebblevfs.FS, path string) { require.NoError(t, fs.Remove(path)) },
		"emptied": func(t *testing.T, fs pebblevfs.FS, path string) { writeFile(t, fs, path, nil) },
		"truncated": func(t *testing.T, fs pebblevfs.FS, path string) {
			content := readFile(t, fs, path)
			writeFile(t, fs, path, content[:max(len(content)-10, 0)])
		},
	}
	for _, part := range []string{"MANIFEST-", "marker.format", ".log", ".sst", ".blob"} {
		for _, path := range listPaths(t, original, "database", part) {
			for _, name := range slices.Sorted(maps.Keys(damages)) {
				t.Run(path+" "+name, func(t *testing.T) {
					fs := cloneAllData(original)
					damages[name](t, fs, path)
					for range 2 {
						runSession(t, fs, func(database *pebblestore.Database) {
							checkPrefix(t, database, 1)
							checkPrefix(t, database, 2)
						})
					}
				})
			}
		}
	}
}

func checkQuarantinedTables(t *testing.T, fs pebblevfs.FS, expectedCount int) {
	t.Helper()
	directories := listPaths(t, fs, "database", "quarantined-")
	if !slices.ContainsFunc(directories, func(path string) bool { return len(listPaths(t, fs, path, ".sst")) == expectedCount }) {
		t.Errorf("the quarantined directories are %q, expected one with %d tables", directories, expectedCount)
	}
}

func TestMissingManifestMarkerKeepsTheTables(t *testing.T) {
	fs := writeSessions(t)
	tableCount := len(listPaths(t, fs, "database", ".sst"))
	require.NoError(t, fs.Remove(listPaths(t, fs, "database", "marker.manifest.")[0]))
	runSession(t, fs, func(database *pebblestore.Database) { checkPrefix(t, database, 1) })
	checkQuarantinedTables(t, fs, tableCount)
}

// writeGap returns a database that has lost the second of three sessions of group 1. Group 2 is whole.
func writeGap(t *testing.T) *memoryFS {
	fs := newCrashableFS()
	for session := range 3 {
		runSession(t, enableLog(fs), func(database *pebblestore.Database) {
			appendValues(t, database.NewStore(1), 3, 10)
			if session == 0 {
				appendValues(t, database.NewStore(2), 3, 6<<10)
				require.NoError(t, database.NewStore(1).StoreLabel("first"), database.NewStore(2).StoreLabel("second"))
			}
		})
	}
	invertLastManifestRecord(t, fs)
	return fs
}

func checkSalvagedGap(t *testing.T, fs pebblevfs.FS) {
	runSession(t, fs, func(database *pebblestore.Database) {
		for group, expected := range map[termraft.GroupID]string{1: "0 first", 2: "3 second"} {
			label, err := database.NewStore(group).LoadLabel()
			require.NoError(t, err)
			if actual := fmt.Sprint(checkPrefix(t, database, group), " ", label); actual != expected {
				t.Errorf("group %d has the index and label %q, expected %q", group, actual, expected)
			}
		}
	})
	checkQuarantinedTables(t, fs, 2)
}

func TestQuarantineKeepsUndamagedGroupsThroughAPowerLossAtEveryStep(t *testing.T) {
	fs := writeGap(t)
	require.NoError(t, syncDirectory(fs, "database"))
	var images []*memoryFS
	semaphore := make(chan struct{}, 1)
	checkSalvagedGap(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			semaphore <- struct{}{}
			images = append(images, fs.CrashClone(pebblevfs.CrashCloneCfg{}), cloneAllData(fs))
			<-semaphore
		}
		return nil
	})))
	for _, image := range images {
		checkSalvagedGap(t, image)
	}
}

func syncDirectory(fs pebblevfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func TestDamagedTableEndsOnlyOneRun(t *testing.T) {
	for name, groupCount := range map[string]termraft.GroupID{"inside a group": 3, "across groups": 301} {
		t.Run(name, func(t *testing.T) {
			const idStride = 1 << 40
			valueCount := 903 / int(groupCount)
			fs := newCrashableFS()
			runSession(t, fs, func(database *pebblestore.Database) {
				for number := range groupCount {
					appendValues(t, database.NewStore((number+1)*idStride), valueCount, 50)
				}
			})
			runSession(t, fs, func(*pebblestore.Database) {})
			invertByte(t, fs, listPaths(t, fs, "database", ".sst")[0], func(size int) int { return size / 2 })
			database, failures, err := openWithFailures(fs, "database")
			require.NoError(t, err)
			for number := range groupCount {
				_, _ = countKeys(database.NewStore((number + 1) * idStride))
			}
			if len(failures) == 0 { // Open has found the damage
				require.NoError(t, database.Close())
			}
			fs = cloneAllData(fs)
			runSession(t, fs, func(database *pebblestore.Database) {
				var emptyCount termraft.GroupID
				for number := range groupCount {
					if checkPrefix(t, database, (number+1)*idStride) != uint64(valueCount) {
						emptyCount++
					}
				}
				if limit := 1 + groupCount/10; emptyCount == 0 || emptyCount > limit {
					t.Errorf("%d of %d groups are empty, expected from 1 to %d", emptyCount, groupCount, limit)
				}
			})
			checkQuarantinedTables(t, fs, 1)
		})
	}
}
