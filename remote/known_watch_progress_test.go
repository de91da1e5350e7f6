package remote

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/testkit/watchcheck"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

// See journal/bugs/slow-watcher-never-synced.md.
func TestSlowConsumerGetsItsWholeState(t *testing.T) {
	const keyCount, keyBytes, eventInterval = 300, 500, 250 * time.Millisecond
	knownissue.ExpectFailure(t, "resets, expected 1", func(t *testing.T) {
		runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{HostCount: 1}, func(t *testing.T, c *watchCluster) {
			var keys strings.Builder
			for index := range keyCount {
				fmt.Fprintf(&keys, "%0*d ", keyBytes, index)
			}
			c.incrementKeys(keys.String())
			mirror := c.startMirror(c.newClient(ClientConfig{}, 1), testGroup, allKeys, func() { sleepFor(t.Context(), eventInterval) })
			time.Sleep((keyCount + 10) * eventInterval)
			if resetCount, _ := mirror.CountEvents(); resetCount != 1 {
				t.Fatalf("the steady consumer has had %d resets, expected 1", resetCount)
			}
			c.waitForMirror(mirror, 1)
		})
	})
}

// observedLister is a state machine that calls onListing in ListState.
type observedLister struct {
	*watchcheck.Machine
	onListing func()
}

func (l observedLister) ListState(keys termraft.KeySet, add func(string, []byte)) error {
	l.onListing()
	return l.Machine.ListState(keys, add)
}

// waitForSynced returns nil once a new watch of all keys has got its state, or its error after timeout.
func waitForSynced(t *testing.T, client *Client, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	for event, err := range client.WatchEvents(ctx, testGroup, allKeys, termraft.Cursor{}) {
		if err != nil || event.Kind == termraft.EventSynced {
			return err
		}
	}
	return ctx.Err()
}

// See journal/bugs/slow-listing-ends-its-watch.md. This runs in real time, because the end of a watch waits for ListState on a
// mutex, which stops the clock of synctest. The first listing lasts until its watch is ended, so the result needs no timing.
func TestSlowListingDoesNotEndItsOwnWatch(t *testing.T) {
	const electionTimeout, maxListingDuration = 200 * time.Millisecond, 20 * time.Second
	knownissue.ExpectFailure(t, "calls of ListState, expected 1", func(t *testing.T) {
		var listingCount atomic.Int64
		var host atomic.Pointer[termraft.Host]
		delayFirstListing := func() {
			if listingCount.Add(1) > 1 {
				return
			}
			group, _ := host.Load().Group(testGroup)
			for endAt := time.Now().Add(maxListingDuration); host.Load().Stats().Watchers > 0 && time.Now().Before(endAt); {
				group.ProposeAsync([]byte("a"))
				time.Sleep(electionTimeout / 20)
			}
		}
		c := startServedCluster(t, termrafttest.Config[observedLister]{
			HostCount: 1, ElectionTimeout: electionTimeout,
			NewStateMachine: func() observedLister { return observedLister{watchcheck.NewMachine(), delayFirstListing} },
		})
		host.Store(c.GetHost(1))
		require.NoError(t, waitForSynced(t, c.newClient(ClientConfig{WatchTimeout: time.Minute}, 1), 3*maxListingDuration))
		if count := listingCount.Load(); count != 1 {
			t.Errorf("the watch has needed %d calls of ListState, expected 1", count)
		}
	})
}

// See journal/bugs/slow-watchers-hold-the-state-budget.md. Each slow watcher returns its credit in time, so it keeps its state.
func TestSlowWatchersDoNotDelayTheStateOfAFastOne(t *testing.T) {
	const keyCount, keyBytes, slowWatcherCount = 16, 64 << 10, 2
	knownissue.ExpectFailure(t, "expected its state; slow watchers hold", func(t *testing.T) {
		runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{HostCount: 1, ConfigureHost: limitEvents}, func(t *testing.T, c *watchCluster) {
			for index := range keyCount {
				c.incrementKeys(fmt.Sprint(index, strings.Repeat("x", keyBytes)))
			}
			for range slowWatcherCount {
				c.startMirror(c.newClient(ClientConfig{}, 1), testGroup, allKeys, func() { sleepFor(t.Context(), 3*time.Second) })
			}
			time.Sleep(time.Second)
			err := waitForSynced(t, c.newClient(ClientConfig{}, 1), 10*time.Second)
			if stateBytes := c.GetHost(1).Stats().WatchStateBytes; err != nil && stateBytes >= keyCount*keyBytes {
				t.Fatalf("the fast watch has ended with %v, expected its state; slow watchers hold %d bytes of states", err, stateBytes)
			}
			require.NoError(t, err)
		})
	})
}
