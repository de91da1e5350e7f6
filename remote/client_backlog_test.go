package remote

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

// proposeAtRate starts callsPerMillisecond proposals each millisecond for duration, and returns the number of failures.
// Each context is cancelled after timeout and has no deadline, like that of an HTTP request.
func proposeAtRate(client *Client, callsPerMillisecond int, timeout, duration time.Duration) int64 {
	var calls sync.WaitGroup
	var failureCount atomic.Int64
	for range duration / time.Millisecond {
		for range callsPerMillisecond {
			calls.Go(func() {
				ctx, cancel := context.WithCancel(context.Background())
				defer time.AfterFunc(timeout, cancel).Stop()
				if _, err := client.Propose(ctx, testGroup, nil); err != nil {
					failureCount.Add(1)
				}
			})
		}
		time.Sleep(time.Millisecond)
	}
	calls.Wait()
	return failureCount.Load()
}

func TestClientRecoversFromABacklogOfExpiringCalls(t *testing.T) {
	const commitLatency, recoveryDuration = 23 * time.Millisecond, 3 * time.Second
	for name, test := range map[string]struct {
		callsPerMillisecond int
		timeout, outage     time.Duration
		isEvicted           bool
	}{
		"outage":              {8, 300 * time.Millisecond, 500 * time.Millisecond, false},
		"outage and eviction": {1, 300 * time.Millisecond, 500 * time.Millisecond, true},
		"eviction":            {1, 100 * time.Millisecond, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var isEvicted atomic.Bool
				loadStart := time.Now().Add(time.Second)
				client, _, _ := newMockClient(t, ClientConfig{}, func(conn net.Conn, reply wireReply) {
					host, delay := acceptSessions(commitRequest), commitLatency
					if reply.opcode == opcodeProposeOnce && isEvicted.Swap(false) {
						host = failRequest(termraft.Unknown, termraft.ErrClientEvicted)
					}
					if !time.Now().Before(loadStart) {
						delay += max(time.Until(loadStart.Add(test.outage)), 0)
					}
					delayHost(delay, host)(conn, reply)
				})
				isEvicted.Store(test.isEvicted)
				proposeCommand(t, client, "first")
				time.Sleep(time.Until(loadStart))
				var recovery sync.WaitGroup
				defer recovery.Wait()
				recovery.Go(func() { proposeAtRate(client, test.callsPerMillisecond, test.timeout, recoveryDuration) })
				time.Sleep(recoveryDuration)
				if count := proposeAtRate(client, test.callsPerMillisecond, test.timeout, test.timeout); count > 0 {
					t.Errorf("%d calls failed after %v of load, expected 0", count, recoveryDuration)
				}
			})
		})
	}
}

func TestLateReplyDoesNotReopenASessionThatIsBeingUnregistered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const commitLatency = 20 * time.Millisecond
		client, _, _ := newMockClient(t, ClientConfig{}, delayHost(commitLatency, acceptSessions(commitRequest)))
		proposeCommand(t, client, "first")
		proposeUntilUnknown(t, client, "unknown", commitLatency/2)
		startedAt := time.Now()
		proposeCommand(t, client, "later")
		if elapsed := time.Since(startedAt); elapsed < 2*commitLatency {
			t.Errorf("the call took %v, expected %v for a registration and the command", elapsed, 2*commitLatency)
		}
	})
}

// proposeSequentially proposes one command after the other for duration, and returns the number of failures.
func proposeSequentially(client *Client, timeout, duration time.Duration) (failureCount int) {
	for end := time.Now().Add(duration); time.Now().Before(end); {
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		if _, err := client.Propose(ctx, testGroup, nil); err != nil {
			failureCount++
		}
		cancel()
	}
	return failureCount
}

func TestClientRecoversWithATimeoutBelowTwoRoundTrips(t *testing.T) {
	const latency = 150 * time.Millisecond
	for _, callerCount := range []int{1, 8} {
		for _, timeout := range []time.Duration{170 * time.Millisecond, 250 * time.Millisecond} {
			synctest.Test(t, func(t *testing.T) {
				client, _, _ := newMockClient(t, ClientConfig{}, delayHost(latency, acceptSessions(commitRequest)))
				proposeConcurrently(t, client, callerCount)
				proposeUntilUnknown(t, client, "unknown", latency/2)
				var callers sync.WaitGroup
				for range callerCount {
					callers.Go(func() {
						proposeSequentially(client, timeout, 3*time.Second)
						if count := proposeSequentially(client, timeout, time.Second); count > 0 {
							t.Errorf("%d callers, timeout %v: %d calls failed after 3s, expected 0", callerCount, timeout, count)
						}
					})
					time.Sleep(timeout / time.Duration(callerCount))
				}
				callers.Wait()
			})
		}
	}
}

func TestWaitForALateReplyDoesNotDelayAFailover(t *testing.T) {
	// The reply follows a check of the monitor, instead of racing with it. That is the slowest phase for the failover.
	const registrationLatency = 100*time.Millisecond + time.Microsecond
	for name, test := range map[string]struct {
		host     mockHost
		maxDelay time.Duration
	}{
		"silent host":       {ignoreRequest, 300 * time.Millisecond},
		"broken connection": {delayHost(2*time.Millisecond, closeConnection), time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var hasRegistered atomic.Bool
				client, _, _ := newMockClient(t, ClientConfig{}, func(conn net.Conn, reply wireReply) {
					if hasRegistered.Swap(true) {
						test.host(conn, reply)
					} else {
						delayHost(registrationLatency, acceptSessions(commitRequest))(conn, reply)
					}
				}, acceptSessions(commitRequest))
				proposeUntilUnknown(t, client, "unknown", registrationLatency+time.Millisecond)
				ctx, cancel := context.WithTimeout(t.Context(), test.maxDelay+time.Millisecond)
				defer cancel()
				if _, err := client.Propose(ctx, testGroup, nil); err != nil {
					t.Errorf("the next call has error %v, expected success within %v", err, test.maxDelay)
				}
			})
		})
	}
}

// limitPendingProposals refuses the proposals beyond limit that wait for their commit. It commits each other one after getLatency.
func limitPendingProposals(limit int64, getLatency func() time.Duration) mockHost {
	const replyDelay = 5 * time.Millisecond
	var pendingCount atomic.Int64
	return acceptSessions(func(conn net.Conn, reply wireReply) {
		if pendingCount.Add(1) > limit {
			pendingCount.Add(-1)
			delayHost(2*replyDelay, failRequest(termraft.NotLeader, termraft.ErrOverloaded))(conn, reply)
			return
		}
		time.AfterFunc(getLatency(), func() {
			pendingCount.Add(-1)
			delayHost(replyDelay, commitRequest)(conn, reply)
		})
	})
}

// The host can commit 1,600 proposals a second and is offered 1,000, so the backlog of its pause can be gone after 2 s.
func TestBacklogOfAPauseDrainsThroughRefusals(t *testing.T) {
	const pendingLimit, commitLatency, pauseDuration, loadDuration = 56, 35 * time.Millisecond, time.Second, 6 * time.Second
	synctest.Test(t, func(t *testing.T) {
		pausedAt := time.Now().Add(time.Second)
		client, _, _ := newMockClient(t, ClientConfig{}, limitPendingProposals(pendingLimit, func() time.Duration {
			if time.Now().Before(pausedAt) {
				return commitLatency
			}
			return commitLatency + max(time.Until(pausedAt.Add(pauseDuration)), 0)
		}))
		var unfinishedCount atomic.Int64
		for range loadDuration / time.Millisecond {
			unfinishedCount.Add(1)
			client.Send(Request{Group: testGroup}, func(response Response) {
				if response.Err == nil {
					unfinishedCount.Add(-1)
				}
			})
			time.Sleep(time.Millisecond)
		}
		if count := unfinishedCount.Load(); count > pendingLimit {
			t.Errorf("%d proposals have not committed after %v of load, expected at most %d", count, loadDuration, pendingLimit)
		}
	})
}

func TestFailoverIsPromptWhileAnEarlierAttemptKeepsTheMonitorRunning(t *testing.T) {
	const maxDelay = 300 * time.Millisecond
	for idleTime := time.Millisecond; idleTime < time.Second; idleTime += 37 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			var isSilent atomic.Bool
			client, _, _ := newMockClient(t, ClientConfig{}, ignoreRequest, func(conn net.Conn, reply wireReply) {
				if !isSilent.Load() {
					commitRequest(conn, reply)
				}
			}, commitRequest)
			require.NoError(t, client.Do(t.Context(), mockRequest).Err)
			time.Sleep(idleTime)
			isSilent.Store(true)
			startedAt := time.Now()
			require.NoError(t, client.Do(t.Context(), Request{Group: testGroup, Operation: OperationProposeIdempotent}).Err)
			if delay := time.Since(startedAt); delay > maxDelay {
				t.Errorf("the failover after an idle time of %v has taken %v, expected at most %v", idleTime, delay, maxDelay)
			}
		})
	}
}
