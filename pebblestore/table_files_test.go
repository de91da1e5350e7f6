package pebblestore_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/testkit/subprocess"
	"github.com/lorimer-scheduling/termraft/pebblestore"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

func TestCloseRepairsTheDeletedTablesOfEarlierRuns(t *testing.T) {
	memory := writeSessions(t)
	var index uint64
	runSession(t, memory, func(database *pebblestore.Database) {
		index = checkPrefix(t, database, 1)
		removeDatabaseFiles(t, memory, ".sst")
	})
	expectStoredIndex(t, memory, index)
}

func TestIdleDatabaseRepairsADeletedTable(t *testing.T) {
	memory := writeSessions(t)
	runSession(t, memory, func(database *pebblestore.Database) {
		index := checkPrefix(t, database, 1)
		path := listPaths(t, memory, "database", ".sst")[0]
		require.NoError(t, memory.Remove(path))
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
			if _, err := memory.Stat(path); err == nil {
				break
			} else if time.Now().After(deadline) {
				t.Fatalf("the table has not been repaired: %v", err)
			}
		}
		expectStoredIndex(t, cloneAllData(memory), index)
	})
}

// The virtual clock does not advance before the kill. See journal/bugs/deleted-pebble-table.md.
func TestKillDirectlyAfterTheDeletionOfATableKeepsTheOtherTables(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		memory := writeSessions(t)
		runSession(t, memory, func(*pebblestore.Database) {
			synctest.Wait()
			paths := listPaths(t, memory, "database", ".sst")
			removeDatabaseFiles(t, memory, memory.PathBase(paths[len(paths)-1]))
			killed := cloneAllData(memory)
			expectStoredIndex(t, killed, 0)
			checkQuarantinedTables(t, killed, len(paths)-1)
		})
	})
}

// tableLosingDisk has lost its oldest table at the next start of a host in losingHosts.
type tableLosingDisk struct {
	pebbleDisk
	t           *testing.T
	losingHosts map[termraft.HostID]bool
}

func (d tableLosingDisk) OpenDatabase(host termraft.HostID) (termrafttest.Database[*pebblestore.Store], error) {
	if d.losingHosts[host] {
		delete(d.losingHosts, host)
		paths := listPaths(d.t, d.fs, "database", ".sst")
		removeDatabaseFiles(d.t, d.fs, d.fs.PathBase(paths[len(paths)-1]))
		defer checkQuarantinedTables(d.t, d.fs, len(paths)-1)
	}
	return d.pebbleDisk.OpenDatabase(host)
}

func (d tableLosingDisk) CloneAfterPowerLoss(random *rand.Rand) termrafttest.DatabaseDisk[*pebblestore.Store] {
	d.pebbleDisk = d.pebbleDisk.CloneAfterPowerLoss(random).(pebbleDisk)
	return d
}

func TestPeersRefillADatabaseThatHasLostATable(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		losingHosts := map[termraft.HostID]bool{}
		cluster := termrafttest.NewCluster(t, termrafttest.Config[*pebblestore.Store]{
			Seed: 1,
			NewDatabaseDisk: func() termrafttest.DatabaseDisk[*pebblestore.Store] {
				return tableLosingDisk{pebbleDisk{pebblevfs.NewCrashableMem()}, t, losingHosts}
			},
			ConfigureHost: func(config *termraft.Config) { config.SnapshotLogBytes = 1 },
		})
		commands := []string{"first", "second"}
		for _, command := range commands {
			cluster.Propose(1, []byte(command))
			time.Sleep(10 * time.Second)
			cluster.RestartHost(2) // Pebble writes its log to a table
		}
		time.Sleep(10 * time.Second)
		cluster.CrashHost(2)
		losingHosts[2] = true
		cluster.StartHost(2)
		cluster.WaitForReplicas(1)
		if keyCount, err := countKeys(cluster.GetStateMachine(2, 1)); err != nil || keyCount != uint64(len(commands)) {
			t.Errorf("host 2 has %d keys (%v), expected %d", keyCount, err, len(commands))
		}
	})
}

// copyFailingVolume counts the copies of tables, and fails their writes while isFailing is set.
type copyFailingVolume struct {
	measuredVolume
	isFailing atomic.Bool
	copyCount atomic.Int32
}

func newCopyFailingVolume(memory pebblevfs.FS, writeErr error) *copyFailingVolume {
	v := &copyFailingVolume{}
	v.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		switch {
		case !strings.HasSuffix(operation.Path, ".sst.copy"):
		case operation.Kind == errorfs.OpCreate:
			v.copyCount.Add(1)
		case operation.Kind == errorfs.OpFileWrite && v.isFailing.Load():
			return writeErr
		}
		return nil
	}))
	return v
}

func TestFailedRepairOfATableIsRetried(t *testing.T) {
	const largeCapacityBytes = 1 << 30
	for name, test := range map[string]struct {
		writeErr      error
		capacityBytes int64
		maxCopyCount  int32
		// repairTimeout is zero for a repair by SyncState.
		repairTimeout time.Duration
	}{
		"full volume":         {syscall.ENOSPC, 1, 1, time.Second},
		"quota":               {syscall.EDQUOT, largeCapacityBytes, 8, 17 * time.Second},
		"device error":        {syscall.EIO, largeCapacityBytes, 8, 17 * time.Second},
		"sync during backoff": {syscall.EIO, largeCapacityBytes, 8, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				memory := newCrashableFS()
				volume := newCopyFailingVolume(memory, test.writeErr)
				runSession(t, memory, func(database *pebblestore.Database) { appendValues(t, database.NewStore(1), 3, 10) })
				runSession(t, volume, func(database *pebblestore.Database) {
					index := checkPrefix(t, database, 1)
					synctest.Wait()
					volume.capacityBytes.Store(test.capacityBytes)
					volume.isFailing.Store(true)
					removeDatabaseFiles(t, memory, ".sst")
					time.Sleep(time.Minute + time.Second/2) // between two checks
					if copyCount := volume.copyCount.Load(); copyCount == 0 || copyCount > test.maxCopyCount {
						t.Errorf("%d copies were started in a minute, expected 1 to %d", copyCount, test.maxCopyCount)
					}
					volume.isFailing.Store(false)
					volume.capacityBytes.Store(largeCapacityBytes)
					if time.Sleep(test.repairTimeout); test.repairTimeout == 0 {
						_, err := database.NewStore(1).SyncState()
						require.NoError(t, err)
					}
					expectStoredIndex(t, cloneAllData(memory), index)
				})
			})
		})
	}
}

func TestReadRepairsADeletedTable(t *testing.T) {
	memory := newMemoryFS()
	runSession(t, memory, func(database *pebblestore.Database) {
		appendValues(t, database.NewStore(1), 1, 10)
		require.NoError(t, database.Flush())
		removeDatabaseFiles(t, memory, ".sst")
		if index := checkPrefix(t, database, 1); index != 1 {
			t.Errorf("the applied index is %d, expected 1", index)
		}
	})
}

func TestTableThatIsDeletedDuringItsFlushIsRepaired(t *testing.T) {
	const commandCount = 20
	memory := newCrashableFS()
	var deletionCount atomic.Int32
	volume := errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, ".sst") && memory.Remove(operation.Path) == nil {
			deletionCount.Add(1)
		}
		return nil
	}))
	runSession(t, volume, func(database *pebblestore.Database) { appendValues(t, database.NewStore(1), commandCount, 4<<10) })
	runSession(t, volume, func(*pebblestore.Database) { expectStoredIndex(t, cloneAllData(memory), commandCount) })
	if deletionCount.Load() == 0 {
		t.Error("no table was deleted")
	}
}

func TestSyncStateFailsIfADeletedTableHasNoDescriptor(t *testing.T) {
	memory := newMemoryFS()
	var hasFailed atomic.Bool
	database, failures, err := openWithFailures(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpOpen && strings.HasSuffix(operation.Path, ".sst") && !hasFailed.Swap(true) {
			return syscall.EMFILE
		}
		return nil
	})), "database")
	require.NoError(t, err)
	store := database.NewStore(1)
	appendValues(t, store, 1, 10)
	require.NoError(t, database.Flush())
	checkPrefix(t, database, 1) // opens the table, so that no background read misses it
	removeDatabaseFiles(t, memory, ".sst")
	if _, err := store.SyncState(); !errors.Is(err, fs.ErrNotExist) || len(failures) != 1 {
		t.Errorf("SyncState returned %v after %d calls of OnFailure, expected ErrNotExist after 1", err, len(failures))
	}
}

// tableCountingFS counts the open descriptors of tables, and the repairs.
type tableCountingFS struct {
	pebblevfs.FS
	descriptorCount, repairCount atomic.Int64
}

type countedFile struct {
	pebblevfs.File
	descriptorCount *atomic.Int64
}

func (f countedFile) Close() error {
	f.descriptorCount.Add(-1)
	return f.File.Close()
}

func (c *tableCountingFS) Open(name string, options ...pebblevfs.OpenOption) (pebblevfs.File, error) {
	file, err := c.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	c.descriptorCount.Add(1)
	return countedFile{File: file, descriptorCount: &c.descriptorCount}, nil
}

func (c *tableCountingFS) Rename(oldName, name string) error {
	if strings.HasSuffix(oldName, ".copy") {
		c.repairCount.Add(1)
	}
	return c.FS.Rename(oldName, name)
}

func TestCompactedTablesDoNotCountAsDeleted(t *testing.T) {
	const syncerCount, compactionCount = 3, 20
	for name, cleaner := range map[string]pebble.Cleaner{"deleted": pebble.DeleteCleaner{}, "archived": pebble.ArchiveCleaner{}} {
		t.Run(name, func(t *testing.T) {
			volume := &tableCountingFS{FS: pebblevfs.Default}
			database, err := pebblestore.Open(t.TempDir(), pebblestore.Options{
				Apply: applyQueueCommand, OnFailure: func(err error) { t.Errorf("OnFailure was called with %v", err) },
				Configure: func(options *pebble.Options) {
					options.FS, options.Cleaner, options.MemTableSize, options.L0CompactionThreshold = volume, cleaner, 64<<10, 1
				},
			})
			require.NoError(t, err)
			var isStopped atomic.Bool
			results := make(chan error, syncerCount)
			for offset := range termraft.GroupID(syncerCount) {
				go func() {
					var err error
					for store := database.NewStore(2 + offset); err == nil && !isStopped.Load(); {
						_, err = store.SyncState()
					}
					results <- err
				}()
			}
			for store := database.NewStore(1); database.GetMetrics().Compact.Count < compactionCount; {
				appendValues(t, store, 4, 4<<10)
			}
			isStopped.Store(true)
			for range syncerCount {
				require.NoError(t, <-results)
			}
			checkPrefix(t, database, 1)
			require.NoError(t, database.Close())
			if repairCount, descriptorCount := volume.repairCount.Load(), volume.descriptorCount.Load(); repairCount != 0 || descriptorCount != 0 {
				t.Errorf("%d tables were repaired, and %d descriptors are open after Close, expected none", repairCount, descriptorCount)
			}
		})
	}
}

// runWithRepairedTable deletes the only table twice, and passes the number of descriptors of its original to check.
// tableCountingFS does not count those of copies, which are opened under their temporary names.
func runWithRepairedTable(t *testing.T, check func(t *testing.T, countBefore, countAfter int64)) {
	runInBubble(t, func(t *testing.T) {
		memory := newCrashableFS()
		volume := &tableCountingFS{FS: memory}
		runSession(t, memory, func(database *pebblestore.Database) { appendValues(t, database.NewStore(1), 3, 10) })
		runSession(t, volume, func(database *pebblestore.Database) {
			index := checkPrefix(t, database, 1)
			synctest.Wait()
			countBefore := volume.descriptorCount.Load()
			for range 2 {
				removeDatabaseFiles(t, memory, ".sst")
				time.Sleep(time.Minute)
				synctest.Wait()
				expectStoredIndex(t, cloneAllData(memory), index)
			}
			check(t, countBefore, volume.descriptorCount.Load())
		})
	})
}

// See journal/bugs/repaired-table-keeps-its-original.md.
func TestRepairFreesADeletedTableThatPebbleHasRead(t *testing.T) {
	runWithRepairedTable(t, func(t *testing.T, countBefore, countAfter int64) {
		if countBefore == 0 || countAfter != 0 {
			t.Errorf("the deleted table had %d descriptors and has %d, expected some and 0", countBefore, countAfter)
		}
	})
}

func TestDeletedTableIsReadWhileItsCopyDoesNotFit(t *testing.T) {
	memory := newMemoryFS()
	volume := newCopyFailingVolume(memory, syscall.ENOSPC)
	runSession(t, configuredFS{volume, func(options *pebble.Options) { options.DisableTableStats = true }}, func(database *pebblestore.Database) {
		appendValues(t, database.NewStore(1), 3, 10)
		require.NoError(t, database.Flush()) // Pebble has not opened the table yet
		volume.isFailing.Store(true)
		removeDatabaseFiles(t, memory, ".sst")
		if index := checkPrefix(t, database, 1); index != 3 {
			t.Errorf("the applied index is %d, expected 3", index)
		}
		volume.isFailing.Store(false)
	})
}

// blockedHandler never returns from Handle.
type blockedHandler struct{ slog.Handler }

func (blockedHandler) Handle(context.Context, slog.Record) error { select {} }

var blocksLogger = flag.Bool("blocks-logger", false, "run as the subprocess whose default logger blocks")

func TestBlockedLoggerDelaysNeitherARepairNorTheExit(t *testing.T) {
	if *blocksLogger {
		slog.SetDefault(slog.New(blockedHandler{slog.NewTextHandler(io.Discard, nil)}))
		memory := newMemoryFS()
		database := openDatabase(t, memory)
		appendValues(t, database.NewStore(1), 3, 10)
		require.NoError(t, database.Flush())
		removeDatabaseFiles(t, memory, ".sst")
		require.NoError(t, database.Flush())
		fmt.Println("repaired")
		removeDatabaseFiles(t, memory, "MANIFEST-")
		_ = database.Flush()
		return
	}
	command, err := subprocess.NewSelfCommand("-test.run=^"+t.Name()+"$", "-test.timeout=30s", "-blocks-logger")
	require.NoError(t, err)
	if output, err := command.CombinedOutput(); command.ProcessState.ExitCode() != 1 || string(output) != "repaired\n" {
		t.Errorf("the process ended with %v and the output %.300q, expected the repair and status 1", err, output)
	}
}
