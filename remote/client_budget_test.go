package remote

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

// workerInterval is the time between the requests of one worker.
const workerInterval = time.Second / 3

// countedConn calls release when it is closed.
type countedConn struct {
	net.Conn
	release func()
}

func (c *countedConn) Close() error {
	c.release()
	return c.Conn.Close()
}

// connectionCounter counts the dials and the open connections of one client.
type connectionCounter struct{ dialCount, openCount atomic.Int64 }

func countConnections(client *Client) *connectionCounter {
	counter, dial := &connectionCounter{}, client.config.Dial
	client.config.Dial = func(ctx context.Context, host termraft.HostID, address string) (net.Conn, error) {
		counter.dialCount.Add(1)
		conn, err := dial(ctx, host, address)
		if err != nil {
			return nil, err
		}
		counter.openCount.Add(1)
		return &countedConn{Conn: conn, release: sync.OnceFunc(func() { counter.openCount.Add(-1) })}, nil
	}
	return counter
}

// runWorker sends count requests in turn, and returns the largest number of connections after one of them.
func (n *connectionCounter) runWorker(t *testing.T, client *Client, count int) (maxOpenCount int64) {
	for range count {
		require.NoError(t, client.Do(t.Context(), mockRequest).Err)
		time.Sleep(workerInterval)
		maxOpenCount = max(maxOpenCount, n.openCount.Load())
	}
	return maxOpenCount
}

func TestWorkerKeepsOneConnectionToItsLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, termrafttest.Config[*commandList]{HostCount: 5, VoterCount: 5})
		c.SetLeader(testGroup, 5)
		var lastHost atomic.Uint64
		client := c.newClient(ClientConfig{ObserveAttempt: func(a Attempt) { lastHost.Store(uint64(a.Host)) }}, 1, 2, 3)
		counter := countConnections(client)
		checkConnections := func(maxDialCount int64) {
			t.Helper()
			maxOpenCount := counter.runWorker(t, client, 60)
			leader := c.WaitForLeader(testGroup)
			if maxOpenCount > 2 || counter.openCount.Load() != 1 || counter.dialCount.Load() > maxDialCount ||
				lastHost.Load() != uint64(leader) {
				t.Fatalf("%d dials, at most %d connections, and finally %d, to host %d; expected at most %d, 2 and 1, to %d",
					counter.dialCount.Load(), maxOpenCount, counter.openCount.Load(), lastHost.Load(), maxDialCount, leader)
			}
		}
		checkConnections(2)
		c.crashProcess(5)
		checkConnections(5)
	})
}

func TestWorkerClosesItsPreviousConnectionWhenItReachesTheLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, termrafttest.Config[*commandList]{HostCount: 3, VoterCount: 3})
		c.SetLeader(testGroup, 3)
		client := c.newClient(ClientConfig{}, 1)
		counter := countConnections(client)
		if count := counter.runWorker(t, client, 10); count != 1 || counter.dialCount.Load() != 2 {
			t.Errorf("%d dials and at most %d connections between requests, expected 2 and 1", counter.dialCount.Load(), count)
		}
	})
}

func TestNewWorkersLeaveTheirSeedAndSpreadOverTheReplicas(t *testing.T) {
	const workerCount = 90
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, termrafttest.Config[*commandList]{HostCount: 4, VoterCount: 3})
		proposeCommand(t, c.newClient(ClientConfig{}, 4), "fills the seed's cache")
		dialCounts := make([]atomic.Int64, 4)
		for range workerCount {
			client := c.newClient(ClientConfig{}, 4)
			counter := countConnections(client)
			dial := client.config.Dial
			client.config.Dial = func(ctx context.Context, host termraft.HostID, address string) (net.Conn, error) {
				if dialCounts[host].Add(1); host != anyHost {
					time.Sleep(100 * time.Millisecond)
					if count := counter.openCount.Load(); count != 0 {
						t.Errorf("%d connections are open during the dial of host %d, expected 0", count, host)
					}
				}
				return dial(ctx, host, address)
			}
			require.NoError(t, client.Do(t.Context(), mockRequest).Err)
		}
		for _, host := range testHostIDs {
			if count := dialCounts[host].Load(); count < workerCount/18 {
				t.Errorf("host %d has %d dials of %d, expected about a third", host, count, workerCount)
			}
		}
	})
}

func TestWorkerDoesNotDialAtEveryChangeOfLeader(t *testing.T) {
	const requestCount = 200
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, termrafttest.Config[*commandList]{HostCount: 5, VoterCount: 5})
		client := c.newClient(ClientConfig{}, 1, 2, 3)
		counter := countConnections(client)
		for index := range termraft.HostID(requestCount / 2) {
			c.SetLeader(testGroup, 1+index%5)
			counter.runWorker(t, client, 2)
		}
		if count, limit := counter.dialCount.Load(), int64(1+dialsPerRoute+requestCount/repliesPerDial); count > limit {
			t.Errorf("%d dials, expected at most %d", count, limit)
		}
	})
}

func TestWorkerBacksOffFromHostsThatAreDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, _, dialCount := newMockClient(t, ClientConfig{}, nil, nil, nil)
		if err := client.Do(t.Context(), mockRequest).Err; !errors.Is(err, termraft.ErrNotLeader) || dialCount.Load() > 3*20 {
			t.Errorf("the error is %v after %d dials, expected ErrNotLeader after at most 20 of each host", err, dialCount.Load())
		}
	})
}

func TestFailingGroupGetsAboutTwoAttemptsForEachRequest(t *testing.T) {
	const requestCount = 90
	for _, cause := range []error{termraft.ErrDiskFull, termraft.ErrOverloaded} {
		synctest.Test(t, func(t *testing.T) {
			recoversAt := time.Now().Add(requestCount * workerInterval)
			host := func(conn net.Conn, reply wireReply) {
				if time.Now().Before(recoversAt) && reply.opcode.isProposal() {
					failRequest(termraft.NotLeader, cause)(conn, reply)
				} else {
					commitRequest(conn, reply)
				}
			}
			client, log, _ := newMockClient(t, ClientConfig{}, host, host, host)
			var committedCount atomic.Int64
			for range requestCount {
				client.Send(mockRequest, func(response Response) {
					if response.Err == nil {
						committedCount.Add(1)
					}
				})
				time.Sleep(workerInterval)
			}
			trialCount := int(requestCount * workerInterval / time.Second)
			limit := 2*requestCount + maxRetryBurst + trialCount + 1
			if count := log.countAttempts(func(a Attempt) bool { return a.Err != nil }); count > limit {
				t.Errorf("%d requests made %d attempts, expected at most %d", requestCount, count, limit)
			}
			// The requests of the last 5 s have half of their RetryTimeout left.
			time.Sleep(5 * time.Second)
			if count := committedCount.Load(); count < 15 {
				t.Errorf("%d waiting requests have committed after the recovery, expected at least 15", count)
			}
		})
	}
}

func TestWorkerAddsLittleLoadToHostsThatAreAllSlow(t *testing.T) {
	const requestCount, latency = 200, 800 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		var receivedCount atomic.Int64
		host := func(conn net.Conn, reply wireReply) {
			receivedCount.Add(1)
			time.AfterFunc(latency+time.Duration(reply.id), func() { commitRequest(conn, reply) })
		}
		client, _, _ := newMockClient(t, ClientConfig{}, host, host, host)
		counter := countConnections(client)
		counter.runWorker(t, client, requestCount)
		if receivedCount.Load() > requestCount*5/4 || counter.dialCount.Load() > 3 {
			t.Errorf("%d requests took %d attempts, probes and lookups, and %d dials; expected at most %d and 3",
				requestCount, receivedCount.Load(), counter.dialCount.Load(), requestCount*5/4)
		}
	})
}

func TestUnknownOutcomeDoesNotMatchARefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, _, _ := newMockClient(t, ClientConfig{RetryTimeout: time.Second}, func(conn net.Conn, reply wireReply) {
			if reply.id == 1 {
				failRequest(termraft.Unknown, termraft.ErrTimeout)(conn, reply)
			} else {
				failRequest(termraft.NotLeader, termraft.ErrOverloaded)(conn, reply)
			}
		})
		err := client.Do(t.Context(), mockRequest).Err
		if !errors.Is(err, termraft.ErrOutcomeUnknown) || errors.Is(err, termraft.ErrOverloaded) {
			t.Errorf("the error is %v, expected ErrOutcomeUnknown without ErrOverloaded", err)
		}
	})
}

func TestWorkerFollowsOnlyALeaderThatHasLasted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, termrafttest.Config[*commandList]{HostCount: 5, VoterCount: 5})
		c.SetLeader(testGroup, 1)
		var lastHost atomic.Uint64
		client := c.newClient(ClientConfig{ObserveAttempt: func(a Attempt) { lastHost.Store(uint64(a.Host)) }}, 1)
		counter := countConnections(client)
		counter.runWorker(t, client, 2)
		// The worker sees host 2 each time, but in another term.
		for range 50 {
			c.SetLeader(testGroup, 3)
			c.SetLeader(testGroup, 2)
			counter.runWorker(t, client, 2)
		}
		if count := counter.dialCount.Load(); count != 1 {
			t.Errorf("%d dials while the leader changes, expected only that of the seed", count)
		}
		if counter.runWorker(t, client, 6); lastHost.Load() != 2 {
			t.Errorf("the worker uses host %d, expected the leader 2", lastHost.Load())
		}
	})
}

// newClientWithLatency returns a client of three hosts, which all answer after the duration in latency.
func newClientWithLatency(t *testing.T, latency *atomic.Int64) (*Client, *connectionCounter) {
	host := func(conn net.Conn, reply wireReply) {
		time.AfterFunc(time.Duration(latency.Load())+time.Duration(reply.id), func() { commitRequest(conn, reply) })
	}
	client, _, _ := newMockClient(t, ClientConfig{}, host, host, host)
	return client, countConnections(client)
}

func TestWorkerRarelyDialsAfterAllHostsHaveSlowedDown(t *testing.T) {
	const peakInterval = 16
	for name, peakLatency := range map[string]time.Duration{
		"beyond the hedging delay": 100 * time.Millisecond,
		"beyond the stall timeout": 400 * time.Millisecond,
	} {
		synctest.Test(t, func(t *testing.T) {
			var latency atomic.Int64
			client, counter := newClientWithLatency(t, &latency)
			latency.Store(int64(5 * time.Millisecond))
			counter.runWorker(t, client, 100)
			for range 12 {
				latency.Store(int64(peakLatency))
				counter.runWorker(t, client, 1)
				latency.Store(int64(60 * time.Millisecond))
				counter.runWorker(t, client, peakInterval-1)
			}
			if count := counter.dialCount.Load(); count > 3 {
				t.Errorf("%s: %d dials, expected at most 3", name, count)
			}
		})
	}
}

func TestRareRequestsForgetASlowReplySoonerThanFrequentOnes(t *testing.T) {
	for interval, expectedIsRaised := range map[time.Duration]bool{workerInterval: true, 3 * time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			var latency atomic.Int64
			client, counter := newClientWithLatency(t, &latency)
			latency.Store(int64(400 * time.Millisecond))
			counter.runWorker(t, client, 1)
			latency.Store(0)
			for range minLatencyDecayCount {
				time.Sleep(interval)
				require.NoError(t, client.Do(t.Context(), mockRequest).Err)
			}
			client.mutex.Lock()
			defer client.mutex.Unlock()
			if limit := client.getStalledCheckLimit(); limit > stalledCheckLimit != expectedIsRaised {
				t.Errorf("with a request every %v, the limit is %d checks; expected above %d: %t", interval, limit, stalledCheckLimit, expectedIsRaised)
			}
		})
	}
}

func TestWorkerFollowsLastingLeadersWithinItsBudget(t *testing.T) {
	const leaderCount, requestsPerLeader = 30, 6
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, termrafttest.Config[*commandList]{HostCount: 5, VoterCount: 5})
		client := c.newClient(ClientConfig{}, 1, 2, 3)
		counter := countConnections(client)
		for index := range termraft.HostID(leaderCount) {
			c.SetLeader(testGroup, 1+index%5)
			counter.runWorker(t, client, requestsPerLeader)
		}
		limit := int64(1 + dialsPerRoute + leaderCount*requestsPerLeader/repliesPerDial)
		if count := counter.dialCount.Load(); count <= dialsPerRoute || count > limit {
			t.Errorf("%d dials, expected %d to %d", count, dialsPerRoute+1, limit)
		}
	})
}
