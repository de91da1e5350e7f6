package pebblestore_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/watchcheck"
	"github.com/lorimer-scheduling/termraft/pebblestore"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

// incrementCounters is the Apply of a watchcheck.Machine. The key "!" rolls back the keys before it.
func incrementCounters(batch *pebblestore.Batch, entry termraft.Entry) (any, error) {
	for key := range strings.FieldsSeq(string(entry.Data)) {
		if key == "!" {
			if err := batch.RollBackEntry(); err != nil {
				return nil, err
			}
			continue
		}
		value, err := batch.Get([]byte(key))
		if err != nil && !errors.Is(err, pebblestore.ErrNotFound) {
			return nil, err
		}
		count, _ := strconv.Atoi(string(value))
		value = strconv.AppendInt(nil, int64(count+1), 10)
		entry.EmitEvent(key, value)
		if err := batch.Set([]byte(key), value); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

type watchableStore struct{ *pebblestore.Store }

func (s watchableStore) OpenStateIterator(keys termraft.KeySet) (termraft.StateIterator, error) {
	return s.IterateKeys(keys)
}

type watchableDatabase struct{ *pebblestore.Database }

func (d watchableDatabase) NewStateMachine(group termraft.GroupID) watchableStore {
	return watchableStore{d.NewStore(group)}
}

type watchableDisk struct {
	fs     *memoryFS
	hasLog bool
}

func (d watchableDisk) OpenDatabase(termraft.HostID) (termrafttest.Database[watchableStore], error) {
	database, err := pebblestore.Open("database", pebblestore.Options{
		Apply: incrementCounters, Configure: func(options *pebble.Options) { options.FS, options.DisableWAL = d.fs, !d.hasLog },
	})
	return watchableDatabase{database}, err
}

func (d watchableDisk) CloneAfterPowerLoss(*rand.Rand) termrafttest.DatabaseDisk[watchableStore] {
	return watchableDisk{d.fs.CrashClone(pebblevfs.CrashCloneCfg{}), d.hasLog}
}

func TestWatchOfADatabaseSkipsNoEvent(t *testing.T) {
	t.Run("default", func(t *testing.T) { checkWatchOfADatabase(t, false) })
	t.Run("with Pebble's log", func(t *testing.T) { checkWatchOfADatabase(t, true) })
}

func TestWatcherGetsNoEventOfARolledBackEntry(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := termrafttest.NewCluster(t, termrafttest.Config[watchableStore]{
			NewDatabaseDisk: func() termrafttest.DatabaseDisk[watchableStore] {
				return watchableDisk{fs: newCrashableFS()}
			},
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var changedKeys []string
		for event, err := range cluster.GetGroup(1, 1).WatchEvents(ctx, termraft.KeySet{IsPrefix: true}, termraft.Cursor{}) {
			if err == nil && event.Kind == termraft.EventSynced {
				for _, command := range []string{"a", "refused refused !", "refused ! b", "c"} {
					cluster.Propose(1, []byte(command))
				}
			} else if event.Kind == termraft.EventChange {
				changedKeys = append(changedKeys, event.Key)
			}
		}
		if actual := strings.Join(changedKeys, " "); actual != "a b c" {
			t.Errorf("the events have the keys %q, expected those of the stored changes", actual)
		}
	})
}

func checkWatchOfADatabase(t *testing.T, hasLog bool) {
	runInBubble(t, func(t *testing.T) {
		cluster := termrafttest.NewCluster(t, termrafttest.Config[watchableStore]{
			NewDatabaseDisk: func() termrafttest.DatabaseDisk[watchableStore] {
				return watchableDisk{newCrashableFS(), hasLog}
			},
		})
		model := watchcheck.NewMachine()
		propose := func(command string) {
			cluster.Propose(1, []byte(command))
			model.Apply(termraft.Entry{Data: []byte(command)})
		}
		// afterReset runs while the iterator of a state of several chunks is open.
		expectMirror := func(host termraft.HostID, mirror *watchcheck.Mirror, expectedResetCount int, afterReset string) {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), time.Second) // no timed flush falls between a start and a crash
			defer cancel()
			for event, err := range cluster.GetGroup(host, 1).WatchEvents(ctx, mirror.Keys, mirror.GetCursor()) {
				if err == nil {
					err = mirror.AddEvent(event)
				}
				if err != nil && ctx.Err() == nil {
					t.Fatal(err)
				} else if event.Kind == termraft.EventReset {
					propose(afterReset)
				}
			}
			if count, _ := mirror.CountEvents(); count != expectedResetCount || !mirror.HasCounters(model.GetCounters(mirror.Keys)) {
				t.Fatalf("the mirror of %q has had %d resets, expected %d and the current counters", mirror.Keys.Key, count, expectedResetCount)
			}
		}
		var keys strings.Builder
		for i := range 3000 {
			fmt.Fprintf(&keys, "k%04d ", i)
		}
		propose(keys.String() + "j l \xff \xff\xff\x01")
		for _, keys := range []termraft.KeySet{{Key: "k000"}, {Key: "k0001"}, {Key: "\xff", IsPrefix: true}, {IsPrefix: true}} {
			expectMirror(1, &watchcheck.Mirror{Keys: keys}, 1, "l")
		}
		mirror := &watchcheck.Mirror{Keys: termraft.KeySet{Key: "k", IsPrefix: true}}
		expectMirror(1, mirror, 1, "k2999")
		restartCleanly := func(host termraft.HostID) {
			cluster.WaitForReplicas(1)
			if _, err := cluster.GetGroup(host, 1).Snapshot(t.Context()); err != nil {
				t.Fatal(err)
			}
			propose("k0002")
			cluster.WaitForReplicas(1)
			cluster.StopHost(host)
			cluster.StartHost(host)
		}
		propose("k0001")
		restartCleanly(2)
		expectMirror(3, mirror, 1, "")
		propose("k0001")
		restartCleanly(2)
		time.Sleep(termraft.DefaultElectionTimeout / 4) // the checkpoint after a start would keep k2998 through the crash
		expectMirror(2, mirror, 2, "k2998")
		cluster.RestartHost(2)
		propose("k0003")
		expectMirror(2, mirror, 2, "")
		// A replica that does not repeat the entry of a cursor cannot know whether that entry has had further events.
		cluster.StopHost(2)
		cluster.StartHost(2)
		propose("k0004")
		expectMirror(2, mirror, 3, "k0005")
	})
}
