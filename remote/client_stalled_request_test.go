package remote

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/netfault"
	"github.com/lorimer-scheduling/termraft/internal/testkit/watchcheck"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

// See journal/bugs/heartbeats-hide-stalled-requests.md.
func TestCallEndsAlthoughItsStalledConnectionHasAWatch(t *testing.T) {
	for name, test := range map[string]struct {
		keys            string // incremented every 100 ms
		expectedTimeout time.Duration
		expectsSuccess  bool
	}{
		"heartbeats": {"", 4 * time.Second, true},
		"progress":   {"other", 4 * time.Second, true},
		"events":     {"watched", 14 * time.Second, false},
	} {
		t.Run(name, func(t *testing.T) {
			runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{HostCount: 1}, func(t *testing.T, c *watchCluster) {
				var dialCount atomic.Int64
				var isStalled atomic.Bool
				dial := func(ctx context.Context, _ termraft.HostID, address string) (net.Conn, error) {
					isFirst := dialCount.Add(1) == 1
					conn, err := c.network.Dial(ctx, clientAddress, address)
					if err != nil {
						return nil, err
					}
					return netfault.DropWrites(conn, func([]byte) bool { return isFirst && isStalled.Load() }), nil
				}
				client := newTestClient(t, ClientConfig{Addresses: map[termraft.HostID]string{1: getServerAddress(1)}, Dial: dial})
				c.startMirror(client, testGroup, termraft.KeySet{Key: "watched"}, nil)
				c.findWatchedHost()
				isStalled.Store(true)
				responses := make(chan Response, 1)
				client.Send(mockRequest, func(response Response) { responses <- response })
				for startedAt := time.Now(); len(responses) == 0; time.Sleep(100 * time.Millisecond) {
					if time.Since(startedAt) > test.expectedTimeout {
						t.Fatalf("the proposal has not ended after %v", test.expectedTimeout)
					}
					if test.keys != "" {
						c.incrementKeys(test.keys)
					}
				}
				if err := (<-responses).Err; test.expectsSuccess && err != nil || !test.expectsSuccess && !errors.Is(err, termraft.ErrOutcomeUnknown) {
					t.Errorf("the error is %v, expected success: %t", err, test.expectsSuccess)
				}
			})
		})
	}
}

// startSleepingQueries gives host 1 a Querier that takes duration.
func (c *watchCluster) startSleepingQueries(duration time.Duration) {
	querier := querierFunc(func([]byte) (Value, error) {
		time.Sleep(duration)
		return Value{}, nil
	})
	c.options.FindReplica = func(id termraft.GroupID) (Replica, bool) {
		return Replica{Group: c.GetGroup(1, id), Querier: querier}, true
	}
	c.restartServer(1)
}

func TestHeartbeatsKeepTheConnectionOfALongQueryUntilRetryTimeout(t *testing.T) {
	const queryDuration = 20 * time.Second
	for retryTimeout, expectedErr := range map[time.Duration]error{30 * time.Second: nil, 10 * time.Second: termraft.ErrTimeout} {
		t.Run(retryTimeout.String(), func(t *testing.T) {
			runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{HostCount: 1}, func(t *testing.T, c *watchCluster) {
				c.startSleepingQueries(queryDuration)
				client := c.newClient(ClientConfig{RetryTimeout: retryTimeout}, 1)
				c.startMirror(client, testGroup, allKeys, nil)
				c.findWatchedHost()
				response := client.Do(t.Context(), Request{Group: testGroup, Operation: OperationRead})
				if !errors.Is(response.Err, expectedErr) || response.AttemptCount != 1 {
					t.Errorf("the read has the error %v after %d attempts, expected %v after 1", response.Err, response.AttemptCount, expectedErr)
				}
				time.Sleep(queryDuration) // a query can outlast its connection
			})
		})
	}
}

// See journal/bugs/long-query-counts-as-silence.md.
func TestQueryThatIsShorterThanRetryTimeoutSucceeds(t *testing.T) {
	const queryDuration, retryTimeout = 20 * time.Second, 30 * time.Second
	runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{HostCount: 1}, func(t *testing.T, c *watchCluster) {
		c.startSleepingQueries(queryDuration)
		if _, err := c.newClient(ClientConfig{RetryTimeout: retryTimeout}, 1).Read(t.Context(), testGroup, nil); err != nil {
			t.Errorf("a query of %v has failed with RetryTimeout %v, expected success: %v", queryDuration, retryTimeout, err)
		}
		time.Sleep(queryDuration) // the queries of the other attempts end
	})
}
