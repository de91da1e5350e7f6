package watch

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/lorimer-scheduling/termraft/internal/feed"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const testLineage = 7

var allKeys = Keys{IsPrefix: true}

type testHub struct {
	*Hub
	t                     *testing.T
	lineage, barrierIndex uint64
	statusErr             error
	barrierCount          int
}

func runHubTest(t *testing.T, limitBytes int, source Source, test func(h *testHub)) {
	synctest.Test(t, func(t *testing.T) {
		h := &testHub{t: t, lineage: testLineage}
		if source.OpenIterator == nil && source.ListState == nil {
			source.ListState = func(Keys, func(string, []byte)) error { return nil }
		}
		h.Hub = NewHub(Config{
			Budget: NewBudget(limitBytes), Source: source,
			ReadBarrier: func() (uint64, error) {
				h.barrierCount++
				return h.barrierIndex, nil
			},
			GetStatus: func() (uint64, error) { return h.lineage, h.statusErr },
		})
		test(h)
		h.Close()
		if usage := h.config.Budget.GetUsage(); usage.WatcherCount != 0 || usage.StateBytes != 0 {
			t.Errorf("the usage after Close is %+v, expected no watcher and no state", usage)
		}
	})
}

func (h *testHub) applyEntry(index, term uint64, keys ...string) {
	position := wire.Position{Index: index, Term: term}
	h.BeginChange()
	for _, key := range keys {
		h.Emitter.EmitEvent(position, key, nil)
	}
	h.PublishEntries(1, func(int) wire.Position { return position })
}

func (h *testHub) restoreSnapshot(index, term uint64) {
	h.BeginChange()
	h.SkipTo(wire.Position{Index: index, Term: term}, true)
}

func (h *testHub) openAt(keys Keys, index, term uint64, ordinal uint32) *Watcher {
	return h.OpenWatcher(keys, Cursor{testLineage, index, term, ordinal}, func() {})
}

// expectEvents reads until w has nothing left, and compares the keys, or the names of the events without one.
func (h *testHub) expectEvents(w *Watcher, expected string, expectedErr error) {
	h.t.Helper()
	var names []string
	var err error
	for hasMore := true; hasMore && err == nil; hasMore = w.isNotified {
		synctest.Wait()
		err = w.ReadEvents(1, func(event *Event) {
			names = append(names, map[Kind]string{KindReset: "reset", KindSynced: "synced"}[event.Kind]+event.Key)
		})
		synctest.Wait()
	}
	if actual := strings.Join(names, " "); actual != expected || !errors.Is(err, expectedErr) {
		h.t.Errorf("the watcher has read %.200q with error %v, expected %.200q with %v", actual, err, expected, expectedErr)
	}
}

func TestCursorIsCheckedAgainstTheHistory(t *testing.T) {
	runHubTest(t, 1<<20, Source{}, func(h *testHub) {
		h.restoreSnapshot(4, 2)
		h.applyEntry(5, 2, "a", "b")
		h.applyEntry(6, 4)
		h.applyEntry(7, 4, "c")
		h.expectEvents(h.openAt(allKeys, 4, 2, endOrdinal), "a b c", nil)
		h.expectEvents(h.openAt(allKeys, 5, 2, 1), "b c", nil)
		h.expectEvents(h.openAt(allKeys, 6, 4, endOrdinal), "c", nil)
		h.expectEvents(h.openAt(allKeys, 4, 2, 1), "", feed.ErrCompacted)
		h.expectEvents(h.openAt(allKeys, 6, 2, endOrdinal), "", feed.ErrUnknownPosition)
		h.expectEvents(h.openAt(allKeys, 9, 3, endOrdinal), "", feed.ErrUnknownPosition)
		h.expectEvents(h.OpenWatcher(allKeys, Cursor{testLineage + 1, 5, 2, 1}, func() {}), "", feed.ErrUnknownPosition)
	})
}

func TestReplicaBehindTheCursorWaits(t *testing.T) {
	runHubTest(t, 1<<20, Source{}, func(h *testHub) {
		h.applyEntry(1, 1, "a")
		ahead, superseded := h.openAt(allKeys, 3, 1, 1), h.openAt(allKeys, 9, 1, 1)
		h.applyEntry(2, 1, "b")
		h.expectEvents(ahead, "", nil)
		h.applyEntry(3, 1, "c", "d")
		h.expectEvents(ahead, "d", nil)
		h.expectEvents(superseded, "", nil)
		h.applyEntry(4, 2)
		h.expectEvents(superseded, "", feed.ErrUnknownPosition)
	})
}

func TestRestoreEndsOnlyTheWatchersThatItPasses(t *testing.T) {
	runHubTest(t, 1<<20, Source{}, func(h *testHub) {
		h.applyEntry(1, 1)
		w := h.openAt(allKeys, 1, 1, endOrdinal)
		h.applyEntry(2, 1, "a")
		h.expectEvents(w, "a", nil)
		h.restoreSnapshot(1, 1)
		h.applyEntry(2, 1, "a")
		h.applyEntry(3, 1, "b")
		h.expectEvents(w, "b", nil)
		h.restoreSnapshot(4, 1)
		h.applyEntry(5, 1, "c")
		h.expectEvents(w, "", feed.ErrCompacted)
	})
}

func TestEvictionEndsOnlyTheWatchersThatNeedItsEvents(t *testing.T) {
	const limitBytes = 4 * segmentBytes
	runHubTest(t, limitBytes, Source{}, func(h *testHub) {
		h.applyEntry(1, 1)
		idle, slow := h.openAt(Keys{Key: "idle"}, 1, 1, endOrdinal), h.openAt(Keys{Key: "busy"}, 1, 1, endOrdinal)
		for index := uint64(2); index < 2000; index++ {
			h.applyEntry(index, 1, "busy")
		}
		if size := h.history.pages.GetLength() * pageLength * eventOverheadBytes; size > limitBytes+segmentBytes || size < limitBytes/2 {
			t.Errorf("the hub holds %d bytes, expected about %d", size, limitBytes)
		}
		resumed := h.OpenWatcher(Keys{Key: "idle"}, idle.GetCursor(), func() {})
		h.applyEntry(2000, 1, "idle")
		h.expectEvents(idle, "idle", nil)
		h.expectEvents(resumed, "idle", nil)
		h.expectEvents(slow, "", feed.ErrCompacted)
	})
}

func TestTermsOfAnIdleHistoryAreBounded(t *testing.T) {
	runHubTest(t, 1<<20, Source{}, func(h *testHub) {
		const lastIndex = 3 * maxTermCount
		h.applyEntry(1, 1, "old")
		for index := uint64(2); index < lastIndex; index++ {
			h.applyEntry(index, index)
		}
		h.applyEntry(lastIndex, lastIndex, "new")
		if count := len(h.history.termStarts); count > maxTermCount {
			t.Errorf("the history has %d terms, expected at most %d", count, maxTermCount)
		}
		h.expectEvents(h.openAt(allKeys, 1, 1, 1), "", feed.ErrCompacted)
		h.expectEvents(h.openAt(allKeys, lastIndex-9, lastIndex-9, endOrdinal), "new", nil)
	})
}

func TestNewLineageAndHaltEndAllWatchers(t *testing.T) {
	runHubTest(t, 1<<20, Source{}, func(h *testHub) {
		h.applyEntry(1, 1)
		w := h.openAt(allKeys, 1, 1, endOrdinal)
		h.applyEntry(2, 1, "diverged")
		h.statusErr = request.ErrHalted
		h.RefreshStatus()
		h.expectEvents(w, "", request.ErrHalted)
		h.statusErr = nil
		h.expectEvents(h.openAt(allKeys, 1, 1, endOrdinal), "", feed.ErrCompacted)
		w = h.openAt(allKeys, 2, 1, endOrdinal)
		h.lineage++
		h.RefreshStatus()
		h.expectEvents(w, "", feed.ErrUnknownPosition)
	})
}

func TestOnlyMatchingWatchersAreNotified(t *testing.T) {
	runHubTest(t, 1<<20, Source{}, func(h *testHub) {
		random := rand.New(rand.NewPCG(1, 2))
		drawKey := func() string { return fmt.Sprintf("%04b", random.IntN(16))[:random.IntN(5)] }
		var watchers, notified []*Watcher
		h.applyEntry(1, 1)
		for index := uint64(2); index < 1000; index++ {
			var w *Watcher
			w = h.OpenWatcher(Keys{drawKey(), random.IntN(2) == 0}, Cursor{testLineage, index - 1, 1, endOrdinal},
				func() { notified = append(notified, w) })
			if watchers = append(watchers, w); len(watchers) > 12 {
				closed := random.IntN(len(watchers))
				watchers[closed].Close()
				watchers = slices.Delete(watchers, closed, closed+1)
			}
			key := drawKey()
			notified = nil
			h.applyEntry(index, 1, key)
			for _, w := range watchers {
				if slices.Contains(notified, w) != w.keys.Contains(key) {
					t.Fatalf("the notification of %+v for key %q is %t", w.keys, key, !w.keys.Contains(key))
				} else if w.keys.Contains(key) {
					h.expectEvents(w, key, nil)
				}
			}
		}
	})
}

func TestStateIsListedOnlyAtOrAfterTheBarrier(t *testing.T) {
	source := Source{ListState: func(_ Keys, add func(string, []byte)) error {
		add("a", nil)
		add("unauthorized", nil)
		return nil
	}}
	runHubTest(t, 1<<20, source, func(h *testHub) {
		h.barrierIndex = 2
		h.applyEntry(1, 1)
		h.expectEvents(h.OpenWatcher(Keys{Key: "a"}, Cursor{}, func() {}), "", request.ErrRebuilding)
		h.applyEntry(2, 1, "a")
		w := h.OpenWatcher(Keys{Key: "a"}, Cursor{}, func() {})
		synctest.Wait()
		h.applyEntry(3, 1, "a")
		if cursor := w.GetCursor(); cursor != (Cursor{}) {
			t.Errorf("the cursor before the state has been read is %+v, expected zero", cursor)
		}
		h.expectEvents(w, "reset a synced a", nil)
		h.BeginChange()
		h.AbortChange()
		h.expectEvents(h.OpenWatcher(allKeys, Cursor{}, func() {}), "", request.ErrRebuilding)
	})
}

func TestNewWatchersShareABarrier(t *testing.T) {
	runHubTest(t, 1<<20, Source{}, func(h *testHub) {
		h.applyEntry(1, 1)
		h.BeginChange()
		for range 1000 {
			h.OpenWatcher(allKeys, Cursor{}, func() {})
			synctest.Wait()
		}
		h.PublishEntries(1, func(int) wire.Position { return wire.Position{Index: 2, Term: 1} })
		if synctest.Wait(); h.barrierCount != 2 || h.config.Budget.GetUsage().ListingCount != 1000 {
			t.Errorf("%d barriers have served %+v, expected 2 for 1000 listings", h.barrierCount, h.config.Budget.GetUsage())
		}
	})
}

func TestUnreadStatesAreBounded(t *testing.T) {
	var listingCount byte // equal states would share their memory
	source := Source{ListState: func(_ Keys, add func(string, []byte)) error {
		listingCount++
		add("a", slices.Repeat([]byte{listingCount}, 2<<20))
		return nil
	}}
	runHubTest(t, 1<<20, source, func(h *testHub) {
		h.applyEntry(1, 1)
		first := h.OpenWatcher(allKeys, Cursor{}, func() {})
		synctest.Wait()
		h.expectEvents(h.OpenWatcher(allKeys, Cursor{}, func() {}), "", request.ErrOverloaded)
		h.expectEvents(first, "reset a synced", nil)
		h.expectEvents(h.OpenWatcher(allKeys, Cursor{}, func() {}), "reset a synced", nil)
	})
}

// testIterator has three keys of one chunk each, and then returns endErr.
type testIterator struct {
	count     int
	endErr    error
	openCount *atomic.Int32
}

func (i *testIterator) ReadNext() (string, []byte, error) {
	if i.count++; i.count > 3 {
		return "", nil, i.endErr
	}
	return fmt.Sprint(i.count), make([]byte, chunkBytes), nil
}

func (i *testIterator) Close() error {
	i.openCount.Add(-1)
	return nil
}

func TestIteratorIsReadInChunksAndAlwaysClosed(t *testing.T) {
	var openCount atomic.Int32
	var last *testIterator
	endErr := io.EOF
	source := Source{OpenIterator: func(Keys) (Iterator, error) {
		openCount.Add(1)
		last = &testIterator{endErr: endErr, openCount: &openCount}
		return last, nil
	}}
	runHubTest(t, 1<<20, source, func(h *testHub) {
		h.applyEntry(1, 1)
		h.expectEvents(h.OpenWatcher(allKeys, Cursor{}, func() {}), "reset 1 2 3 synced", nil)
		endErr = io.ErrUnexpectedEOF
		h.expectEvents(h.OpenWatcher(allKeys, Cursor{}, func() {}), "reset 1 2 3", ErrSource)
		h.OpenWatcher(allKeys, Cursor{}, func() {})
		if synctest.Wait(); last.count != 1 || openCount.Load() != 1 {
			t.Errorf("an unread watcher has taken %d keys, with %d open iterators; expected 1 and 1", last.count, openCount.Load())
		}
	})
	if count := openCount.Load(); count != 0 {
		t.Errorf("%d iterators are open after Close, expected 0", count)
	}
}

func BenchmarkPublishToOneOfManyWatchers(b *testing.B) {
	h := &testHub{Hub: NewHub(Config{Budget: NewBudget(16 << 20), GetStatus: func() (uint64, error) { return testLineage, nil }})}
	h.applyEntry(1, 1)
	watchers := make([]*Watcher, 20000)
	for i := range watchers {
		watchers[i] = h.openAt(Keys{Key: fmt.Sprintf("worker/%d/", i), IsPrefix: true}, 1, 1, endOrdinal)
	}
	for index := uint64(2); b.Loop(); index++ {
		w := watchers[index%uint64(len(watchers))]
		h.applyEntry(index, 1, w.keys.Key)
		_ = w.ReadEvents(1<<10, func(*Event) {})
	}
}
