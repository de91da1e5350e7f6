package remote

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/access"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/testkit/watchcheck"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

var allKeys = termraft.KeySet{IsPrefix: true}

type watchCluster struct {
	*servedCluster[*watchcheck.Machine]
	// model has applied the commands of incrementKeys.
	model *watchcheck.Machine
}

func runWatchTest(t *testing.T, config termrafttest.Config[*watchcheck.Machine], test func(t *testing.T, c *watchCluster)) {
	synctest.Test(t, func(t *testing.T) {
		config.NewStateMachine = watchcheck.NewMachine
		test(t, &watchCluster{startServedCluster(t, config), watchcheck.NewMachine()})
	})
}

func (c *watchCluster) incrementKeys(keys string) {
	c.Propose(testGroup, []byte(keys))
	c.model.Apply(termraft.Entry{Data: []byte(keys)})
}

// startMirror watches keys until the test ends. onEvent may be nil.
func (c *watchCluster) startMirror(client *Client, group termraft.GroupID, keys termraft.KeySet, onEvent func()) *watchcheck.Mirror {
	mirror, isDone := &watchcheck.Mirror{Keys: keys}, make(chan struct{})
	c.t.Cleanup(func() { <-isDone })
	go func() {
		defer close(isDone)
		for event, err := range client.WatchEvents(c.t.Context(), group, keys, termraft.Cursor{}) {
			if err == nil {
				err = mirror.AddEvent(event)
			}
			if err != nil && c.t.Context().Err() == nil {
				c.t.Error(err)
			} else if onEvent != nil {
				onEvent()
			}
		}
	}()
	return mirror
}

func (c *watchCluster) waitForMirror(mirror *watchcheck.Mirror, expectedResetCount int) time.Duration {
	c.t.Helper()
	startedAt := time.Now()
	c.WaitUntil("the mirror is current", func() bool { return mirror.HasCounters(c.model.GetCounters(mirror.Keys)) })
	if resetCount, _ := mirror.CountEvents(); resetCount != expectedResetCount {
		c.t.Fatalf("the watch has had %d resets, expected %d", resetCount, expectedResetCount)
	}
	return time.Since(startedAt)
}

func (c *watchCluster) countWatchers() (counts map[termraft.HostID]int64) {
	counts = map[termraft.HostID]int64{}
	for _, id := range c.GetHostIDs() {
		if host := c.GetHost(id); host != nil && host.Stats().Watchers > 0 {
			counts[id] = host.Stats().Watchers
		}
	}
	return counts
}

func (c *watchCluster) findWatchedHost() termraft.HostID {
	c.t.Helper()
	time.Sleep(3 * time.Second)
	counts := c.countWatchers()
	for host, count := range counts {
		if count == 1 && len(counts) == 1 {
			return host
		}
	}
	c.t.Fatalf("the hosts have the watchers %v, expected one", counts)
	return 0
}

func TestWatchLeavesAFailedHostWithinAnElectionTimeout(t *testing.T) {
	for name, fail := range map[string]func(*watchCluster, termraft.HostID){
		"crash":             (*watchCluster).crashProcess,
		"cut from peers":    (*watchCluster).IsolateHost,
		"cut from clients":  func(c *watchCluster, host termraft.HostID) { c.network.Cut(getServerAddress(host), clientAddress) },
		"replica is closed": func(c *watchCluster, host termraft.HostID) { _ = c.GetGroup(host, testGroup).Stop(c.t.Context()) },
	} {
		t.Run(name, func(t *testing.T) {
			runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{}, func(t *testing.T, c *watchCluster) {
				c.incrementKeys("a b")
				mirror := c.startMirror(c.newClient(ClientConfig{}, 1), testGroup, allKeys, nil)
				host := c.findWatchedHost()
				c.SetLeader(testGroup, host%3+1)
				failedAt := time.Now()
				fail(c, host)
				c.incrementKeys("a c")
				if c.waitForMirror(mirror, 1); time.Since(failedAt) > 1100*time.Millisecond {
					t.Errorf("the event has arrived %v after the fault, expected about 1s at most", time.Since(failedAt))
				}
			})
		})
	}
}

func TestWatchesGetEachEventOnceThroughFaults(t *testing.T) {
	runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{HostCount: 5}, func(_ *testing.T, c *watchCluster) {
		c.delayDisks()
		var mirrors []*watchcheck.Mirror
		for i := range 20 {
			keys := termraft.KeySet{Key: fmt.Sprint("k", i%5)[:1+i%2], IsPrefix: i%4 != 1}
			mirrors = append(mirrors, c.startMirror(c.newClient(ClientConfig{}, 1, 2, 3), testGroup, keys, nil))
		}
		for round := range 30 {
			host := termraft.HostID(1 + round/5%5)
			address := getServerAddress(host)
			fault := [][2]func(){
				{func() { c.crashProcess(host) }, func() { c.startProcess(host) }},
				{func() { c.IsolateHost(host) }, c.HealNetwork},
				{func() { c.network.Cut(address, clientAddress) }, c.network.HealAll},
				{func() { c.ForceStepDown(testGroup) }, func() { c.restartServer(host) }},
				{func() { c.serverStoppers[host](); c.WipeHost(host) }, func() { c.startServer(host) }},
			}[round%5]
			for _, step := range fault {
				step()
				for range 15 {
					c.incrementKeys(fmt.Sprintf("k%d k%d other", rand.N(5), rand.N(5)))
					time.Sleep(rand.N(200 * time.Millisecond))
				}
			}
			c.WaitForReplicas(testGroup)
		}
		for _, mirror := range mirrors {
			c.waitForMirror(mirror, 1)
		}
	})
}

// A replica that restarts from a snapshot lacks the earlier events. The watch is reset only if all do.
func TestWatchIsResetOnlyIfNoReplicaHasItsEvents(t *testing.T) {
	for restartCount, expectedResetCount := range map[int]int{2: 1, 3: 2} {
		runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{}, func(t *testing.T, c *watchCluster) {
			mirror := c.startMirror(c.newClient(ClientConfig{}, 1), testGroup, allKeys, nil)
			c.waitForMirror(mirror, 1)
			for _, host := range testHostIDs {
				c.serverStoppers[host]()
			}
			c.incrementKeys("a")
			for _, host := range testHostIDs[:restartCount] {
				c.WaitForReplicas(testGroup)
				_, err := c.GetGroup(host, testGroup).Snapshot(t.Context())
				require.NoError(t, err)
				c.RestartHost(host)
			}
			c.SetLeader(testGroup, 1)
			for _, host := range testHostIDs {
				c.startServer(host)
			}
			c.waitForMirror(mirror, expectedResetCount)
		})
	}
}

func TestCursorOfAnotherHistoryGetsAReset(t *testing.T) {
	runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{}, func(t *testing.T, c *watchCluster) {
		for event, err := range c.newClient(ClientConfig{}, 1).WatchEvents(t.Context(), testGroup, allKeys, termraft.Cursor{Lineage: 1, Index: 1, Term: 1}) {
			if err != nil || event.Kind != termraft.EventReset {
				t.Errorf("the first event is %+v with error %v, expected a reset", event, err)
			}
			break
		}
		if time.Sleep(time.Second); len(c.countWatchers()) > 0 {
			t.Errorf("the hosts have the watchers %v after the loop has ended, expected none", c.countWatchers())
		}
	})
}

func limitEvents(config *termraft.Config) { config.MaxEventBytes = 1 << 20 }

func TestStalledWatchHoldsOneWindowAndDelaysNoOther(t *testing.T) {
	runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{ConfigureHost: limitEvents}, func(t *testing.T, c *watchCluster) {
		c.SetLeader(testGroup, 1) // otherwise the client moves to the leader, where the stalled watch does not follow
		client, gate := c.newClient(ClientConfig{}, 1), make(chan struct{})
		stalled, prompt := c.startMirror(client, testGroup, allKeys, func() { <-gate }), c.startMirror(client, testGroup, allKeys, nil)
		c.waitForMirror(prompt, 1)
		for range 100 {
			c.incrementKeys(strings.Repeat("a ", 500))
			c.waitForMirror(prompt, 1)
		}
		proposeCommand(t, client, "")
		close(gate)
		c.waitForMirror(stalled, 2)
		if _, count := stalled.CountEvents(); count == 0 || count > watchWindowBytes/eventOverheadBytes {
			t.Errorf("the stalled watch has received %d events before its reset, expected up to one window", count)
		}
	})
}

// The cursor of a watch without events must follow the eviction of other keys' events.
func TestIdleWatchSurvivesEvictionsAndAFailover(t *testing.T) {
	runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{ConfigureHost: limitEvents}, func(_ *testing.T, c *watchCluster) {
		mirror := c.startMirror(c.newClient(ClientConfig{}, 1), testGroup, termraft.KeySet{Key: "idle"}, nil)
		for range 100 {
			c.incrementKeys(strings.Repeat("a ", 200))
			time.Sleep(100 * time.Millisecond)
		}
		c.crashProcess(c.findWatchedHost())
		c.incrementKeys("idle")
		c.waitForMirror(mirror, 1)
	})
}

func TestLargeStateArrivesWholeAcrossAFailover(t *testing.T) {
	runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{}, func(_ *testing.T, c *watchCluster) {
		var keys strings.Builder
		for i := range 20000 {
			fmt.Fprintf(&keys, "k%d ", i)
		}
		c.incrementKeys(keys.String())
		gate := make(chan struct{})
		mirror := c.startMirror(c.newClient(ClientConfig{}, 1), testGroup, allKeys, func() { <-gate })
		c.crashProcess(c.findWatchedHost())
		close(gate)
		c.waitForMirror(mirror, 2)
	})
}

func TestUnreadStateIsReleased(t *testing.T) {
	runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{}, func(t *testing.T, c *watchCluster) {
		c.incrementKeys(strings.Repeat("a", 1<<20) + " " + strings.Repeat("b", 1<<20))
		gate := make(chan struct{})
		mirror := c.startMirror(c.newClient(ClientConfig{}, 1), testGroup, allKeys, func() { <-gate })
		host := c.GetHost(c.findWatchedHost())
		before := host.Stats().WatchStateBytes
		if time.Sleep(chunkTimeout); before == 0 || host.Stats().WatchStateBytes != 0 {
			t.Errorf("WatchStateBytes has gone from %d to %d, expected from a positive value to 0", before, host.Stats().WatchStateBytes)
		}
		close(gate)
		c.waitForMirror(mirror, 2)
	})
}

func TestWatchSharesItsClientsConnectionAndFollowsIt(t *testing.T) {
	runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{}, func(t *testing.T, c *watchCluster) {
		client := c.newClient(ClientConfig{}, 1)
		mirror := c.startMirror(client, testGroup, allKeys, nil)
		for _, leader := range []termraft.HostID{2, 3, 1} {
			c.SetLeader(testGroup, leader)
			for range 100 {
				proposeCommand(t, client, "a")
				c.model.Apply(termraft.Entry{Data: []byte("a")})
				time.Sleep(20 * time.Millisecond)
			}
			if host := c.findWatchedHost(); host != leader {
				t.Errorf("the watch is on host %d, expected the leader %d", host, leader)
			}
		}
		c.waitForMirror(mirror, 1)
	})
}

func TestOneClientWatchesManyGroupsWithoutRedialing(t *testing.T) {
	const groupCount = 50
	runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{GroupCount: groupCount}, func(t *testing.T, c *watchCluster) {
		var dialCount atomic.Int64
		client := newTestClient(t, ClientConfig{
			Seeds: []string{getServerAddress(1)},
			Dial: func(ctx context.Context, _ termraft.HostID, address string) (net.Conn, error) {
				dialCount.Add(1)
				return c.network.Dial(ctx, clientAddress, address)
			},
		})
		var mirrors []*watchcheck.Mirror
		for group := range termraft.GroupID(groupCount) {
			mirrors = append(mirrors, c.startMirror(client, group+1, allKeys, nil))
		}
		time.Sleep(time.Minute)
		c.incrementKeys("a")
		for group := range termraft.GroupID(groupCount - 1) {
			c.Propose(group+2, []byte("a"))
		}
		for _, mirror := range mirrors {
			c.waitForMirror(mirror, 1)
		}
		if dialCount.Load() > 3 {
			t.Errorf("the client has dialled %d times, expected at most once for each host", dialCount.Load())
		}
	})
}

func getWatchError(ctx context.Context, client *Client, group termraft.GroupID, keys termraft.KeySet) error {
	for _, err := range client.WatchEvents(ctx, group, keys, termraft.Cursor{}) {
		if err != nil {
			return err
		}
	}
	return nil
}

func TestWatchEndsQuicklyWithAPermanentError(t *testing.T) {
	expectError := func(t *testing.T, client *Client, group termraft.GroupID, key string, expected error) {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		if err := getWatchError(ctx, client, group, termraft.KeySet{Key: key, IsPrefix: true}); !errors.Is(err, expected) {
			t.Errorf("the watch of %.20q in group %d has ended with %v, expected %v", key, group, err, expected)
		}
	}
	runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{}, func(t *testing.T, c *watchCluster) {
		c.options.AuthorizeRequest = func(_ *Caller, request Request) error {
			if request.Operation != OperationWatch || request.Keys == (termraft.KeySet{Key: "secret", IsPrefix: true}) {
				return errors.New("not for this worker")
			}
			return nil
		}
		for _, host := range testHostIDs {
			c.restartServer(host)
		}
		large := strings.Repeat("x", MaxRequestBytes-1)
		c.incrementKeys(large)
		for range 10 {
			c.incrementKeys(large[:1])
		}
		client := c.newClient(ClientConfig{}, 1)
		expectError(t, client, testGroup, "secret", access.ErrForbidden)
		expectError(t, client, testGroup, "x", context.DeadlineExceeded)
		expectError(t, client, testGroup, large, termraft.ErrTooLarge)
		expectError(t, client, 99, "", ErrGroupNotFound)
		time.AfterFunc(time.Second, func() { _ = client.Close() })
		expectError(t, client, testGroup, "y", ErrClientClosed)
	})
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, termrafttest.Config[*commandList]{})
		expectError(t, c.newClient(ClientConfig{}, 1), testGroup, "", termraft.ErrNotWatchable)
	})
	synctest.Test(t, func(t *testing.T) {
		earlierRelease := failRequest(termraft.NotLeader, ErrInvalidRequest)
		client, _, _ := newMockClient(t, ClientConfig{}, earlierRelease, earlierRelease)
		expectError(t, client, testGroup, "", termraft.ErrNotWatchable)
	})
}

func TestIdleWatchHasNoGoroutineOnTheHost(t *testing.T) {
	const watchCount = 1000
	runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{}, func(t *testing.T, c *watchCluster) {
		client := c.newClient(ClientConfig{}, 1)
		proposeCommand(t, client, "")
		initialCount := runtime.NumGoroutine()
		ctx, cancel := context.WithCancel(t.Context())
		var callers sync.WaitGroup
		for range watchCount {
			callers.Go(func() { _ = getWatchError(ctx, client, testGroup, allKeys) })
		}
		time.Sleep(5 * time.Second)
		if count := runtime.NumGoroutine() - initialCount - watchCount; count > 50 || len(c.countWatchers()) == 0 {
			t.Errorf("the watchers %v have %d goroutines besides their callers, expected at most 50", c.countWatchers(), count)
		}
		cancel()
		callers.Wait()
	})
}

func TestWatchEndsOnceAllItsReplicasBelongToAnotherCluster(t *testing.T) {
	runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{}, func(t *testing.T, c *watchCluster) {
		other := startServedCluster(t, termrafttest.Config[*watchcheck.Machine]{NewStateMachine: watchcheck.NewMachine})
		client, result := c.newClient(ClientConfig{}, 1), make(chan error, 1)
		go func() { result <- getWatchError(t.Context(), client, testGroup, allKeys) }()
		other.network = c.network
		for _, host := range c.GetHostIDs() {
			if time.Sleep(time.Minute); len(result) > 0 {
				t.Fatalf("the watch has ended with %v before host %d was replaced", <-result, host)
			}
			c.serverStoppers[host]()
			other.serverStoppers[host]()
			other.startServer(host)
		}
		if time.Sleep(time.Minute); len(result) == 0 {
			t.Fatal("the watch still waits")
		}
		if err := <-result; !errors.Is(err, errOtherCluster) {
			t.Errorf("the watch has ended with %v, expected the refusal of the other cluster", err)
		}
	})
}
