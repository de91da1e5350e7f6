package remote

import (
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/watchcheck"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

// See journal/bugs/event-copied-for-each-watcher.md.
func TestRemoteWatchersShareALargeEvent(t *testing.T) {
	checkEventCopies(t, getServerAddress(1), func(c *watchCluster) func() {
		return func() { c.startMirror(c.newClient(ClientConfig{}, 1), testGroup, allKeys, nil) }
	})
}

// See journal/bugs/event-copied-for-each-watcher.md.
func TestHTTPWatchersShareALargeEvent(t *testing.T) {
	checkEventCopies(t, getHTTPAddress(1), func(c *watchCluster) func() {
		tester := c.startHTTPServers()
		return func() { tester.openResponse(1, "GET 1/events?prefix=", "") }
	})
}

// checkEventCopies measures the live heap while the host at address is blocked in writing one event to each watcher.
// newStarter returns the function that starts one watcher.
func checkEventCopies(t *testing.T, address string, newStarter func(*watchCluster) func()) {
	const watcherCount, eventBytes = 64, 1 << 20
	runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{HostCount: 1}, func(t *testing.T, c *watchCluster) {
		startWatcher := newStarter(c)
		for range watcherCount {
			startWatcher()
		}
		c.WaitUntil("all watches have begun", func() bool { return c.countWatchers()[1] == watcherCount })
		time.Sleep(time.Second)
		c.network.Stall(address, clientAddress)
		defer c.network.Reset(address)
		initialBytes := measureLiveHeapBytes()
		c.Propose(testGroup, []byte(strings.Repeat("x", eventBytes)))
		time.Sleep(10 * time.Millisecond)
		// The log, the disk and the state machine also have copies.
		if copyCount := (measureLiveHeapBytes() - initialBytes) / eventBytes; copyCount > watcherCount/2 {
			t.Errorf("%d watchers cause %d copies of the event, expected at most %d", watcherCount, copyCount, watcherCount/2)
		}
	})
}
