package termraft_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/watchcheck"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

type watchCluster struct {
	*termrafttest.Cluster[*watchcheck.Machine]
	t *testing.T
}

var allKeys = termraft.KeySet{IsPrefix: true}

func runWatchCluster(t *testing.T, configure func(*termraft.Config), test func(c watchCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		test(watchCluster{t: t, Cluster: termrafttest.NewCluster(t, termrafttest.Config[*watchcheck.Machine]{
			NewStateMachine: watchcheck.NewMachine, ConfigureHost: configure,
		})})
	})
}

// followEvents passes the events of host to mirror, from its cursor on, until the watch ends.
func (c watchCluster) followEvents(ctx context.Context, host hostID, mirror *watchcheck.Mirror) error {
	group := c.GetGroup(host, 1)
	if group == nil {
		return termraft.ErrClosed
	}
	for event, err := range group.WatchEvents(ctx, mirror.Keys, mirror.GetCursor()) {
		if err != nil {
			return err
		}
		if err := mirror.AddEvent(event); err != nil {
			c.t.Error(err)
		}
	}
	return errors.New("the watch has ended without an error")
}

func (c watchCluster) expectMirror(host hostID, mirror *watchcheck.Mirror, expectedResetCount int) {
	c.t.Helper()
	_ = c.followEvents(newTimeout(c.t, time.Second), host, mirror)
	expected := c.GetStateMachine(c.WaitForLeader(1), 1).GetCounters(mirror.Keys)
	if resetCount, _ := mirror.CountEvents(); resetCount != expectedResetCount || !mirror.HasCounters(expected) {
		c.t.Errorf("the mirror has had %d resets, expected %d and the counters %.200v", resetCount, expectedResetCount, expected)
	}
}

func TestWatchersGetEachEventOnceThroughFaults(t *testing.T) {
	runWatchCluster(t, func(config *termraft.Config) { config.SnapshotLogBytes = 1 }, func(c watchCluster) {
		ctx, cancel := context.WithCancel(c.t.Context())
		var watchers sync.WaitGroup
		mirrors := []*watchcheck.Mirror{{Keys: allKeys}, {Keys: termraft.KeySet{Key: "a"}}, {Keys: termraft.KeySet{Key: "a", IsPrefix: true}}}
		for _, mirror := range mirrors {
			watchers.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
					_ = c.followEvents(newTimeout(c.t, rand.N(time.Second)), 1+rand.N[hostID](3), mirror)
				}
			})
		}
		isolateHost := func(host hostID) {
			c.HealNetwork()
			c.IsolateHost(host)
		}
		for round := range 30 {
			host := hostID(1 + round/3%3)
			[]func(hostID){c.RestartHost, isolateHost, func(hostID) { c.HealNetwork() }}[round%3](host)
			for range 20 {
				c.Propose(1, fmt.Appendf(nil, "a b a%d a", rand.N(5)))
				time.Sleep(50 * time.Millisecond)
			}
			if round%6 == 5 {
				c.WaitForReplicas(1)
				c.WipeHost(host)
				c.WaitForReplicas(1)
			}
		}
		c.WaitForReplicas(1)
		for _, mirror := range mirrors {
			c.WaitUntil("the mirror is current", func() bool { return mirror.HasCounters(c.GetStateMachine(1, 1).GetCounters(mirror.Keys)) })
			if _, changeCount := mirror.CountEvents(); changeCount < 300 {
				c.t.Errorf("the watcher of %+v has had %d changes, expected at least 300", mirror.Keys, changeCount)
			}
		}
		cancel()
		watchers.Wait()
	})
}

func TestWatchResumesOnAnyReplicaAndResetsAfterASnapshot(t *testing.T) {
	runWatchCluster(t, nil, func(c watchCluster) {
		mirror := &watchcheck.Mirror{Keys: allKeys}
		for _, host := range c.GetHostIDs() {
			c.Propose(1, []byte("a b"))
			c.expectMirror(host, mirror, 1)
		}
		c.Propose(1, []byte("a"))
		c.WaitForReplicas(1)
		if _, err := c.GetGroup(3, 1).Snapshot(c.t.Context()); err != nil {
			c.t.Fatal(err)
		}
		c.RestartHost(3)
		c.WaitForReplicas(1)
		c.expectMirror(3, mirror, 2)
	})
}

func TestWatchBeginsOnlyWithACurrentState(t *testing.T) {
	runWatchCluster(t, nil, func(c watchCluster) {
		c.SetLeader(1, 1)
		c.WaitForReplicas(1)
		c.IsolateHost(3)
		c.Propose(1, []byte("a"))
		time.AfterFunc(10*time.Second, c.HealNetwork)
		mirror := &watchcheck.Mirror{Keys: allKeys}
		_ = c.followEvents(newTimeout(c.t, 20*time.Second), 3, mirror)
		if _, changeCount := mirror.CountEvents(); changeCount != 0 || !mirror.HasCounters(map[string]int{"a": 1}) {
			c.t.Errorf("the watch has had %d changes, expected only a state that includes the earlier command", changeCount)
		}
	})
}

func TestSlowWatcherIsResetAndDelaysNothing(t *testing.T) {
	const limitBytes = 64 << 10
	runWatchCluster(t, func(config *termraft.Config) { config.MaxEventBytes = limitBytes }, func(c watchCluster) {
		mirror := &watchcheck.Mirror{Keys: allKeys}
		c.Propose(1, []byte("a"))
		for event, err := range c.GetGroup(1, 1).WatchEvents(newTimeout(c.t, time.Minute), allKeys, termraft.Cursor{}) {
			if err := errors.Join(err, mirror.AddEvent(event)); err != nil {
				c.t.Fatal(err)
			}
			if resetCount, _ := mirror.CountEvents(); event.Kind == termraft.EventSynced && resetCount == 2 {
				break
			} else if event.Kind == termraft.EventSynced {
				for range 100 {
					c.Propose(1, []byte(strings.Repeat("a ", 50)))
				}
				c.WaitForReplicas(1)
			}
		}
		stats := c.GetHost(1).Stats()
		if stats.EventBytes > limitBytes || stats.WatchOverruns != 1 || stats.Watchers != 0 || !mirror.HasCounters(map[string]int{"a": 5001}) {
			c.t.Errorf("EventBytes is %d, WatchOverruns %d and Watchers %d; expected at most %d, 1 and 0, and a current mirror",
				stats.EventBytes, stats.WatchOverruns, stats.Watchers, limitBytes)
		}
	})
}

func TestWatchEndsWithItsReplica(t *testing.T) {
	runWatchCluster(t, nil, func(c watchCluster) {
		c.Propose(1, []byte("a"))
		time.AfterFunc(time.Second, func() { c.StopHost(1) })
		if err := c.followEvents(newTimeout(c.t, time.Minute), 1, &watchcheck.Mirror{Keys: allKeys}); !errors.Is(err, termraft.ErrClosed) {
			c.t.Errorf("the watch has ended with %v, expected ErrClosed", err)
		}
		time.Sleep(time.Minute)
	})
}

func TestWatchNeedsAWatchableStateMachine(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		for _, err := range c.getReplica(1).WatchEvents(t.Context(), allKeys, termraft.Cursor{}) {
			expectTrue(t, errors.Is(err, termraft.ErrNotWatchable), "the watch has ended with %v, expected ErrNotWatchable", err)
		}
	})
}

func TestCursorSurvivesItsTextForm(t *testing.T) {
	expected := termraft.Cursor{Lineage: 1<<64 - 1, Index: 2, Term: 3, Ordinal: 1<<32 - 1}
	var cursor termraft.Cursor
	if err := cursor.UnmarshalText([]byte(expected.String() + "\r\n")); err != nil || cursor != expected {
		t.Errorf("the cursor is %v with error %v, expected %v", cursor, err, expected)
	}
	for _, text := range []string{"", "1-2-3", "1-2-3-4-5", "1-2-3-4294967296"} {
		expectTrue(t, cursor.UnmarshalText([]byte(text)) != nil, "UnmarshalText accepts %q", text)
	}
}

func TestWatchIsResetByTheRestoreOfItsGroup(t *testing.T) {
	runGroupRestoreTest(t, 3, func(c *restoreFixture) {
		var cursor termraft.Cursor
		expectEvents := func(host hostID, expected string) {
			c.Helper()
			var actual string
			group, _ := c.hosts[host].Group(1)
			for event, err := range group.WatchEvents(newTimeout(c.T, 5*time.Second), allKeys, cursor) {
				if err == nil {
					actual, cursor = actual+fmt.Sprintf("%v(%.5s) ", event.Kind, event.Data), event.Cursor
				}
			}
			if actual != expected {
				c.Fatalf("the events are %q, expected %q", actual, expected)
			}
		}
		expectEvents(1, "reset() state(first) state(xxxxx) state(after) synced() ")
		c.checkError(c.hosts[1].DestroyGroup(c.Context(), 1))
		c.checkError(c.restoreGroup(1, c.voters...))
		c.expectRestored(c.voters...)
		for range 5 { // the restored log passes the cursor's index
			c.commitCommand(1, 1, "new")
		}
		expectEvents(2, "reset() state(first) state(xxxxx) "+strings.Repeat("state(new) ", 5)+"synced() ")
		c.commitCommand(1, 1, "last")
		expectEvents(3, "change(last) ")
	})
}

// countdownContext is canceled by the call of Err that uses up remainingCount.
type countdownContext struct {
	context.Context
	cancel         func()
	remainingCount *int
}

func (c countdownContext) Err() error {
	if *c.remainingCount--; *c.remainingCount == 0 {
		c.cancel()
	}
	return c.Context.Err()
}

func TestWatchEndsWithItsContextsErrorDuringAReset(t *testing.T) {
	runWatchCluster(t, nil, func(c watchCluster) {
		c.Propose(1, []byte("a"))
		c.WaitForReplicas(1)
		for remainingCount := 1; remainingCount <= 4; remainingCount++ {
			parent, cancel := context.WithCancel(c.t.Context())
			ctx, foreignCursor := countdownContext{parent, cancel, new(remainingCount)}, termraft.Cursor{Lineage: 1, Index: 1, Term: 1}
			for _, err := range c.GetGroup(1, 1).WatchEvents(ctx, allKeys, foreignCursor) {
				if err != nil && !errors.Is(err, context.Canceled) {
					c.t.Errorf("the watch that is canceled at check %d has ended with %v, expected context.Canceled", remainingCount, err)
				}
			}
			cancel()
		}
	})
}
