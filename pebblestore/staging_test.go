package pebblestore_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/memnet"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/pebblestore"
	"github.com/lorimer-scheduling/termraft/vfs"
)

const stagedKeyCount = 40

// runForSmallAndLargeSnapshots passes a snapshot that a batch commits, and one that is ingested.
func runForSmallAndLargeSnapshots(t *testing.T, test func(t *testing.T, snapshot []byte)) {
	for name, valueBytes := range map[string]int{"small": 10, "large": 8 << 10} {
		t.Run(name, func(t *testing.T) { test(t, encodeSnapshotOfValues(t, stagedKeyCount, valueBytes)) })
	}
}

func describeStore(t *testing.T, database *pebblestore.Database) string {
	store := database.NewStore(1)
	label, labelErr := store.LoadLabel()
	tag, tagErr := store.LoadHistoryTag()
	ids, listErr := store.ListStaged()
	require.NoError(t, labelErr, tagErr, listErr)
	return fmt.Sprintf("%d %s %s %d", checkPrefix(t, database, 1), label, tag, ids)
}

func writeOldState(t *testing.T) *memoryFS {
	memory := newCrashableFS()
	runSession(t, memory, func(database *pebblestore.Database) {
		store := database.NewStore(1)
		store.SetHistoryTag("old")
		appendValues(t, store, 3, 10)
		appendValues(t, database.NewStore(2), 3, 10)
		require.NoError(t, store.StoreLabel("label"))
	})
	return memory
}

func TestStagedSnapshotSurvivesAPowerLossAtEveryStep(t *testing.T) {
	runForSmallAndLargeSnapshots(t, func(t *testing.T, snapshot []byte) {
		// Each step's states come after those of the previous one, and begin with the last of those.
		states := []string{"3 label old []", "3 label old [7]", "40 label new [7]", "40 label new []"}
		type image struct {
			fs       *memoryFS
			minState int32
		}
		var images []image
		var minState atomic.Int32
		memory, semaphore, random := writeOldState(t), make(chan struct{}, 1), rand.New(rand.NewPCG(1, 2))
		addImages := func() {
			semaphore <- struct{}{}
			for _, percent := range []int{0, 50, 100} {
				state := minState.Load()
				images = append(images, image{memory.CrashClone(pebblevfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}), state})
			}
			<-semaphore
		}
		var isRecording atomic.Bool
		runSession(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isRecording.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				addImages()
			}
			return nil
		})), func(database *pebblestore.Database) {
			store := database.NewStore(1)
			isRecording.Store(true)
			require.NoError(t, store.StageSnapshot(7, 0, bytes.NewReader(snapshot)))
			minState.Store(1)
			store.SetHistoryTag("new")
			require.NoError(t, store.CommitStaged(7))
			minState.Store(3)
			addImages()
		})
		for _, image := range images {
			runSession(t, image.fs, func(database *pebblestore.Database) {
				state := describeStore(t, database)
				if !slices.Contains(states[image.minState:], state) || checkPrefix(t, database, 2) != 3 {
					t.Fatalf("the state is %q, expected one of %q", state, states[image.minState:])
				}
				store := database.NewStore(1)
				store.SetHistoryTag("new")
				if err := store.CommitStaged(7); state == states[0] && !errors.Is(err, fs.ErrNotExist) ||
					state != states[0] && (err != nil || describeStore(t, database) != states[3]) {
					t.Fatalf("CommitStaged in the state %q returned %v, and left %q", state, err, describeStore(t, database))
				}
				if names := listPaths(t, image.fs, "database", "quarantine"); len(names) > 0 || measurePath(image.fs, "database/staged") > 0 {
					t.Fatalf("the state %q has left staged files or the directories %q", state, names)
				}
			})
		}
	})
}

func TestRepeatedCommitKeepsLaterEntriesUntilAnotherRestore(t *testing.T) {
	runForSmallAndLargeSnapshots(t, func(t *testing.T, snapshot []byte) {
		database := openDatabase(t, newMemoryFS())
		store := database.NewStore(1)
		require.NoError(t, store.StageSnapshot(7, 0, bytes.NewReader(snapshot)), store.CommitStaged(7))
		appendValues(t, store, 1, 10)
		if require.NoError(t, store.CommitStaged(7)); checkPrefix(t, database, 1) != stagedKeyCount+1 {
			t.Error("the repeated commit has changed the state")
		}
		require.NoError(t, store.Restore(bytes.NewReader(snapshot)))
		if err := store.CommitStaged(7); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("CommitStaged after a Restore returned %v, expected ErrNotExist", err)
		}
	})
}

func TestDamagedStagedSnapshotIsUnknown(t *testing.T) {
	runForSmallAndLargeSnapshots(t, func(t *testing.T, snapshot []byte) {
		for name, damageFile := range map[string]func(pebblevfs.FS, string){
			"removed": func(memory pebblevfs.FS, path string) { require.NoError(t, memory.Remove(path)) },
			"emptied": func(memory pebblevfs.FS, path string) { writeFile(t, memory, path, nil) },
			"inverted": func(memory pebblevfs.FS, path string) {
				invertByte(t, memory, path, func(size int) int { return size / 8 })
			},
		} {
			memory := writeOldState(t)
			runSession(t, memory, func(database *pebblestore.Database) {
				require.NoError(t, database.NewStore(1).StageSnapshot(7, 0, bytes.NewReader(snapshot)))
			})
			damageFile(memory, listPaths(t, memory, "database/staged", "")[0]+"/0")
			runSession(t, memory, func(database *pebblestore.Database) {
				err := database.NewStore(1).CommitStaged(7)
				if state := describeStore(t, database); !errors.Is(err, fs.ErrNotExist) || state != "3 label old []" {
					t.Errorf("%s: CommitStaged returned %v and left %q, expected ErrNotExist and the old state", name, err, state)
				}
			})
		}
	})
}

func TestFailedStagingAndDeletionLeaveNoFiles(t *testing.T) {
	runForSmallAndLargeSnapshots(t, func(t *testing.T, snapshot []byte) {
		memory := newMemoryFS()
		store := openDatabase(t, memory).NewStore(1)
		for name, input := range map[string][]byte{"truncated": snapshot[:len(snapshot)-1], "extended": append(slices.Clip(snapshot), 0)} {
			if store.StageSnapshot(1, 0, bytes.NewReader(input)) == nil {
				t.Errorf("the %s snapshot was staged", name)
			}
		}
		require.NoError(t, store.StageSnapshot(2, 0, bytes.NewReader(snapshot)))
		store.NewGroupConfig().OnDeleted()
		if paths := listPaths(t, memory, "database/staged", ""); len(paths) > 0 {
			t.Errorf("%q are left", paths)
		}
	})
}

func TestIngestedTableIsRepairedAfterItsDeletion(t *testing.T) {
	memory := newCrashableFS()
	runSession(t, memory, func(database *pebblestore.Database) {
		store := database.NewStore(1)
		require.NoError(t, store.Restore(bytes.NewReader(encodeSnapshotOfValues(t, stagedKeyCount, 8<<10))))
		if count := database.GetMetrics().Ingest.Count; count != 1 {
			t.Fatalf("the restore has made %d ingestions, expected 1", count)
		}
		removeDatabaseFiles(t, memory, ".sst")
		_, err := store.SyncState()
		require.NoError(t, err)
		expectStoredIndex(t, memory.CrashClone(pebblevfs.CrashCloneCfg{}), stagedKeyCount)
	})
}

func TestLabelsAroundAnIngestionAreDurableWithoutAFlush(t *testing.T) {
	memory := newCrashableFS()
	database := openDatabase(t, memory)
	store := database.NewStore(1)
	require.NoError(t, store.StageSnapshot(1, 0, bytes.NewReader(encodeSnapshotOfValues(t, stagedKeyCount, 8<<10))),
		store.StoreLabel("earlier"), store.CommitStaged(1), store.StoreLabel("label"))
	if _, err := store.SyncState(); err != nil || database.GetMetrics().Flush.Count > 0 {
		t.Errorf("SyncState returned %v after %d flushes, expected none", err, database.GetMetrics().Flush.Count)
	}
	runSession(t, memory.CrashClone(pebblevfs.CrashCloneCfg{}), func(database *pebblestore.Database) {
		if actual, expected := describeStore(t, database), "40 label  []"; actual != expected {
			t.Errorf("the state after a power loss is %q, expected %q", actual, expected)
		}
	})
}

// countingStore keeps the number of its keys in memory, as a program of the previous release may.
type countingStore struct {
	*pebblestore.Store
	restoredKeyCount, stagedCount atomic.Uint64
}

func (s *countingStore) Restore(reader io.Reader) error {
	if err := s.Store.Restore(reader); err != nil {
		return err
	}
	keyCount, err := countKeys(s.Store)
	s.restoredKeyCount.Store(keyCount)
	return err
}

func (s *countingStore) StageSnapshot(id uint64, estimatedBytes int64, reader io.Reader) error {
	err := s.Store.StageSnapshot(id, estimatedBytes, reader)
	if err == nil {
		s.stagedCount.Add(1)
	}
	return err
}

func TestHostStreamsASnapshotThroughTheRestoreOfAnEmbeddingType(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const keyCount = 100
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		network, peers := memnet.New(), map[termraft.HostID]string{1: "127.0.0.1:1", 2: "127.0.0.1:2"}
		startHost := func(id termraft.HostID) (*termraft.Host, *termraft.Group, *countingStore) {
			store := &countingStore{Store: openDatabase(t, newMemoryFS()).NewStore(1)}
			listener, err := network.Listen(peers[id])
			require.NoError(t, err)
			host, err := termraft.Open(termraft.Config{
				ClusterID: "test", HostID: id, DataDir: "data", FS: vfs.NewMemory(), Listener: listener, Peers: peers,
				SnapshotLogBytes: 1, Logger: slog.New(slog.DiscardHandler),
				Dial: func(ctx context.Context, _ termraft.HostID, address string) (net.Conn, error) {
					return network.Dial(ctx, peers[id], address)
				},
			})
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, host.Close()) })
			group, err := host.StartGroup(termraft.GroupConfig{ID: 1, StateMachine: store, InitialVoters: []termraft.HostID{1}})
			require.NoError(t, err)
			return host, group, store
		}
		source, group, _ := startHost(1)
		receiver, _, store := startHost(2)
		require.NoError(t, source.InitCluster(ctx), source.WaitReady(ctx))
		for range keyCount {
			_, err := group.Propose(ctx, []byte("value"))
			require.NoError(t, err)
		}
		time.Sleep(time.Minute) // for a checkpoint and a compaction
		require.NoError(t, group.AddMember(ctx, 2), receiver.WaitReady(ctx))
		if stagedCount, actual := store.stagedCount.Load(), store.restoredKeyCount.Load(); stagedCount != 1 || actual != keyCount {
			t.Errorf("Restore has seen %d keys after %d staged snapshots, expected %d after 1", actual, stagedCount, keyCount)
		}
	})
}
