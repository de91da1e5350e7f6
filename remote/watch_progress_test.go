package remote

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/testkit/watchcheck"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

// See journal/bugs/slow-watcher-never-synced.md.
func TestSlowConsumerGetsItsWholeState(t *testing.T) {
	const keyCount, keyBytes, eventInterval = 300, 500, 250 * time.Millisecond
	runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{HostCount: 1}, func(t *testing.T, c *watchCluster) {
		c.addKeys(keyCount, keyBytes)
		mirror := c.startMirror(c.newClient(ClientConfig{}, 1), testGroup, allKeys, func() { sleepFor(t.Context(), eventInterval) })
		time.Sleep((keyCount + 10) * eventInterval)
		if resetCount, _ := mirror.CountEvents(); resetCount != 1 {
			t.Fatalf("the steady consumer has had %d resets, expected 1", resetCount)
		}
		c.waitForMirror(mirror, 1)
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

// See journal/bugs/slow-listing-ends-its-watch.md.
func TestSlowListingDoesNotEndItsOwnWatch(t *testing.T) {
	const maxListingDuration = 100 * time.Second
	for name, watchUntilSynced := range map[string]func(*testing.T, *servedCluster[observedLister]){
		"remote": func(t *testing.T, c *servedCluster[observedLister]) {
			require.NoError(t, waitForSynced(t, c.newClient(ClientConfig{}, 1), 3*maxListingDuration))
		},
		"HTTP": func(t *testing.T, c *servedCluster[observedLister]) {
			_, body := c.startHTTPServers().openResponse(1, "GET 1/events?prefix=", "")
			readUntilSynced(t, body, func() {})
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var listingCount atomic.Int64
				var host atomic.Pointer[termraft.Host]
				delayFirstListing := func() {
					if listingCount.Add(1) > 1 {
						return
					}
					group, _ := host.Load().Group(testGroup)
					for endAt := time.Now().Add(maxListingDuration); host.Load().Stats().Watchers > 0 && time.Now().Before(endAt); {
						group.ProposeAsync([]byte("a"))
						time.Sleep(50 * time.Millisecond)
					}
				}
				c := startServedCluster(t, termrafttest.Config[observedLister]{
					HostCount:       1,
					NewStateMachine: func() observedLister { return observedLister{watchcheck.NewMachine(), delayFirstListing} },
				})
				host.Store(c.GetHost(1))
				watchUntilSynced(t, c)
				if count := listingCount.Load(); count != 1 {
					t.Errorf("the watch has needed %d calls of ListState, expected 1", count)
				}
			})
		})
	}
}

// readUntilSynced reads server-sent events, and calls onState for each key of the state.
func readUntilSynced(t *testing.T, body io.Reader, onState func()) {
	t.Helper()
	lines := bufio.NewScanner(body)
	for lines.Scan() {
		switch lines.Text() {
		case "event: synced":
			return
		case "event: state":
			onState()
		}
	}
	t.Fatalf("the stream has ended with error %v, expected the event synced", lines.Err())
}

func (c *watchCluster) addKeys(keyCount, keyBytes int) {
	var keys strings.Builder
	for index := range keyCount {
		fmt.Fprintf(&keys, "%0*d ", keyBytes, index)
	}
	c.incrementKeys(keys.String())
}

// The host cannot tell the first long pause from a consumer that has stopped, so that costs one reset.
func TestConsumerThatNeedsAMinuteForEachEventGetsItsState(t *testing.T) {
	const keyCount = 10
	runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{HostCount: 1}, func(t *testing.T, c *watchCluster) {
		c.addKeys(keyCount, 60<<10)
		mirror := c.startMirror(c.newClient(ClientConfig{}, 1), testGroup, allKeys, func() { sleepFor(t.Context(), time.Minute) })
		time.Sleep(2 * keyCount * time.Minute)
		c.waitForMirror(mirror, 2)
	})
}

func TestSlowHTTPConsumerGetsItsWholeState(t *testing.T) {
	runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{HostCount: 1}, func(t *testing.T, c *watchCluster) {
		c.addKeys(600, 10<<10)
		_, body := c.startHTTPServers().openResponse(1, "GET 1/events?prefix=", "")
		readUntilSynced(t, body, func() { time.Sleep(5 * time.Second) })
	})
}

func TestHTTPConsumerThatDoesNotReadIsDisconnected(t *testing.T) {
	runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{HostCount: 1}, func(t *testing.T, c *watchCluster) {
		c.addKeys(600, 10<<10)
		c.startHTTPServers().openResponse(1, "GET 1/events?prefix=", "")
		time.Sleep(httpEventTimeout + time.Second)
		if stats := c.GetHost(1).Stats(); stats.Watchers != 0 || stats.WatchStateBytes != 0 {
			t.Errorf("the host has %d watchers and %d bytes of states, expected none", stats.Watchers, stats.WatchStateBytes)
		}
	})
}

func TestWatchFinishesItsStateOnAReplicaThatIsCutOff(t *testing.T) {
	runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{}, func(t *testing.T, c *watchCluster) {
		c.addKeys(300, 1<<10)
		mirror := c.startMirror(c.newClient(ClientConfig{}, 1), testGroup, allKeys, func() { sleepFor(t.Context(), 100*time.Millisecond) })
		host := c.findWatchedHost()
		c.SetLeader(testGroup, host%3+1)
		c.IsolateHost(host)
		c.incrementKeys("a")
		time.Sleep(30 * time.Second)
		c.waitForMirror(mirror, 1)
		c.HealNetwork()
	})
}

// iteratedMachine calls onRead before it returns each key of an iterator.
type iteratedMachine struct {
	*watchcheck.Machine
	onRead func(key string)
}

func (m iteratedMachine) OpenStateIterator(keys termraft.KeySet) (termraft.StateIterator, error) {
	return &counterIterator{m.GetCounters(keys), m.onRead}, nil
}

type counterIterator struct {
	counters map[string]int
	onRead   func(key string)
}

func (i *counterIterator) ReadNext() (string, []byte, error) {
	for key, count := range i.counters {
		delete(i.counters, key)
		i.onRead(key)
		return key, fmt.Append(nil, count), nil
	}
	return "", nil, io.EOF
}

func (*counterIterator) Close() error { return nil }

func TestSlowIteratorDelaysNoOtherWatchOfItsConnection(t *testing.T) {
	const readDuration = 15 * time.Second
	synctest.Test(t, func(t *testing.T) {
		delayLongKeys := func(key string) {
			if len(key) > 1 {
				time.Sleep(readDuration)
			}
		}
		c := startServedCluster(t, termrafttest.Config[iteratedMachine]{
			HostCount:       1,
			NewStateMachine: func() iteratedMachine { return iteratedMachine{watchcheck.NewMachine(), delayLongKeys} },
		})
		long := strings.Repeat("x", chunkBytes)
		c.Propose(testGroup, []byte("a b"+long+" c"+long+" d"+long))
		client, slowResult := c.newClient(ClientConfig{}, 1), make(chan error, 1)
		go func() { slowResult <- waitForSynced(t, client, 4*readDuration) }()
		for len(slowResult) == 0 {
			time.Sleep(time.Second)
			ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
			for event, err := range client.WatchEvents(ctx, testGroup, termraft.KeySet{Key: "a"}, termraft.Cursor{}) {
				if require.NoError(t, err); event.Kind == termraft.EventSynced {
					break
				}
			}
			cancel()
		}
		require.NoError(t, <-slowResult)
	})
}

func TestWatchLeavesAStaleReplicaWhoseIteratorIsBlocked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var readCount atomic.Int64
		blockFirstRead := func(string) {
			if readCount.Add(1) == 1 {
				sleepFor(t.Context(), time.Hour)
			}
		}
		c := startServedCluster(t, termrafttest.Config[iteratedMachine]{
			NewStateMachine: func() iteratedMachine { return iteratedMachine{watchcheck.NewMachine(), blockFirstRead} },
		})
		c.Propose(testGroup, []byte("a"))
		client, result := c.newClient(ClientConfig{}, 1), make(chan error, 1)
		go func() { result <- waitForSynced(t, client, 10*time.Second) }()
		time.Sleep(time.Second)
		for _, host := range testHostIDs {
			if c.GetHost(host).Stats().Watchers > 0 {
				c.IsolateHost(host)
			}
		}
		require.NoError(t, <-result)
		c.HealNetwork()
	})
}

// See journal/bugs/slow-watchers-hold-the-state-budget.md. Each slow watcher returns its credit in time, so it keeps its state.
func TestSlowWatchersDoNotDelayTheStateOfAFastOne(t *testing.T) {
	const keyCount, keyBytes, slowWatcherCount = 16, 64 << 10, 2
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
}

func TestWatchLeavesAReplicaWhoseListingNeverReturns(t *testing.T) {
	for name, checkWatch := range map[string]func(*testing.T, *servedCluster[observedLister]){
		"remote": func(t *testing.T, c *servedCluster[observedLister]) {
			require.NoError(t, waitForSynced(t, c.newClient(ClientConfig{}, 1), 2*stateTimeout))
		},
		"HTTP": func(t *testing.T, c *servedCluster[observedLister]) {
			startedAt := time.Now()
			_, body := c.startHTTPServers().openResponse(1, "GET 1/events?prefix=", "")
			for lines := bufio.NewScanner(body); lines.Scan(); {
				if time.Since(startedAt) > 2*stateTimeout {
					t.Fatalf("the response is open after %v without a state", time.Since(startedAt))
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var listingCount atomic.Int64
				blockFirstListing := func() {
					if listingCount.Add(1) == 1 {
						<-t.Context().Done()
					}
				}
				checkWatch(t, startServedCluster(t, termrafttest.Config[observedLister]{
					NewStateMachine: func() observedLister { return observedLister{watchcheck.NewMachine(), blockFirstListing} },
				}))
			})
		})
	}
}
