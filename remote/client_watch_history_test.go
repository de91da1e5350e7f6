package remote

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/testkit/watchcheck"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

// expectCurrentMirror fails the test with description unless mirror has all counters after timeout.
func (c *watchCluster) expectCurrentMirror(mirror *watchcheck.Mirror, timeout time.Duration, description string) {
	c.t.Helper()
	time.Sleep(timeout)
	if !mirror.HasCounters(c.model.GetCounters(mirror.Keys)) {
		c.t.Errorf("the watch is not current %v after %s", timeout, description)
	}
}

// expectWatchFailover silences the host of the only watch, which does not close its connection.
func (c *watchCluster) expectWatchFailover(mirror *watchcheck.Mirror) {
	c.t.Helper()
	c.waitForMirror(mirror, 1)
	c.network.Cut(getServerAddress(c.findWatchedHost()), clientAddress)
	c.incrementKeys("a")
	c.expectCurrentMirror(mirror, 3*time.Second, "its host became silent")
}

// See journal/bugs/watch-fails-over-late.md.
func TestWatchFailsOverPromptlyAfterAnEarlierOutage(t *testing.T) {
	runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{}, func(t *testing.T, c *watchCluster) {
		// The kernel of a paused host accepts connections and requests, so only the replies wait.
		pausedAt := time.Now().Add(5 * time.Second)
		resumedAt := pausedAt.Add(10 * time.Second)
		dial := func(ctx context.Context, _ termraft.HostID, address string) (net.Conn, error) {
			conn, err := c.network.Dial(ctx, clientAddress, address)
			return observedConn{conn, func() {
				if time.Now().After(pausedAt) {
					time.Sleep(time.Until(resumedAt))
				}
			}}, err
		}
		mirror := c.startMirror(newTestClient(t, ClientConfig{Seeds: []string{getServerAddress(1)}, Dial: dial}), testGroup, allKeys, nil)
		time.Sleep(time.Until(resumedAt))
		time.Sleep(15 * time.Second)
		c.expectWatchFailover(mirror)
	})
}

// See journal/bugs/watch-fails-over-late.md.
func TestWatchFailsOverPromptlyAfterASlowQuery(t *testing.T) {
	const queryDuration = 8 * time.Second
	runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{}, func(t *testing.T, c *watchCluster) {
		querier := querierFunc(func([]byte) (Value, error) {
			time.Sleep(queryDuration)
			return Value{}, nil
		})
		for _, host := range testHostIDs {
			c.options.FindReplica = func(id termraft.GroupID) (Replica, bool) {
				return Replica{Group: c.GetGroup(host, id), Querier: querier}, true
			}
			c.restartServer(host)
		}
		client := c.newClient(ClientConfig{}, 1)
		mirror := c.startMirror(client, testGroup, allKeys, nil)
		c.findWatchedHost()
		require.NoError(t, client.Do(t.Context(), Request{Group: testGroup, Operation: OperationRead}).Err)
		time.Sleep(20 * time.Second)
		c.expectWatchFailover(mirror)
	})
}

// See journal/bugs/watch-fails-over-late.md.
func TestClientThatOnlyWatchesLearnsOfNewVoters(t *testing.T) {
	runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{HostCount: 5, VoterCount: 3}, func(t *testing.T, c *watchCluster) {
		mirror := c.startMirror(c.newClient(ClientConfig{}, testHostIDs...), testGroup, allKeys, nil)
		watchedHost := c.findWatchedHost()
		for index, added := range []termraft.HostID{4, 5} {
			removed := (watchedHost+termraft.HostID(index))%3 + 1
			require.NoError(t, c.GetGroup(watchedHost, testGroup).ReplaceMember(t.Context(), removed, added))
			c.crashProcess(removed)
			time.Sleep(5 * time.Second)
		}
		time.Sleep(25 * time.Second)
		c.waitForMirror(mirror, 1)
		c.crashProcess(watchedHost)
		c.incrementKeys("a")
		c.expectCurrentMirror(mirror, 10*time.Second, "the crash of the last original voter")
	})
}
