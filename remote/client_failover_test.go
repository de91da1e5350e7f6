package remote

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

// mockHost handles one request. It may write reply, close conn or do nothing.
type mockHost func(conn net.Conn, reply wireReply)

func commitRequest(conn net.Conn, reply wireReply) {
	reply.Reply, reply.leader = Reply{Outcome: termraft.Committed, Index: 7}, 1
	_, _ = conn.Write(appendReply(nil, &reply))
}

func ignoreRequest(net.Conn, wireReply) {}

func closeConnection(conn net.Conn, _ wireReply) { _ = conn.Close() }

func failRequest(outcome termraft.Outcome, cause error) mockHost {
	return func(conn net.Conn, reply wireReply) {
		reply.Reply = newFailure(outcome, cause)
		_, _ = conn.Write(appendReply(nil, &reply))
	}
}

func serveMockHost(conn net.Conn, handle mockHost) {
	defer closeConnection(conn, wireReply{})
	frames := newFrameReader(conn)
	if _, err := frames.readBytes(handshakeBytes); err != nil {
		return
	}
	commitRequest(conn, wireReply{id: controlID})
	for request, err := frames.readRequest(); err == nil; request, err = frames.readRequest() {
		handle(conn, wireReply{id: request.id, opcode: request.opcode})
	}
}

// newMockClient connects through in-memory pipes to hosts 1, 2, ..., of which a nil one refuses connections. It has
// 3,000 addresses, and an election timeout of 1 s. The counter covers the dials of the group's hosts.
func newMockClient(t *testing.T, config ClientConfig, hosts ...mockHost) (*Client, *attemptLog, *atomic.Int64) {
	log, dialCount := &attemptLog{}, &atomic.Int64{}
	config.ElectionTimeout, config.ObserveAttempt = time.Second, log.addAttempt
	config.Addresses = map[termraft.HostID]string{}
	for id := range termraft.HostID(3000) {
		config.Addresses[id+1] = fmt.Sprint("mock-", id+1)
	}
	config.Placement = func(termraft.GroupID) []termraft.HostID { return testHostIDs[:len(hosts)] }
	config.Dial = func(_ context.Context, host termraft.HostID, _ string) (net.Conn, error) {
		if int(host) > len(hosts) {
			return nil, errors.New("connection refused")
		}
		if dialCount.Add(1); hosts[host-1] == nil {
			return nil, errors.New("connection refused")
		}
		clientEnd, serverEnd := net.Pipe()
		go serveMockHost(serverEnd, hosts[host-1])
		return clientEnd, nil
	}
	return newTestClient(t, config), log, dialCount
}

var mockRequest = Request{Group: testGroup, Operation: OperationProposeIdempotent, AllowSecondCopy: true}

var otherGroupRequest = Request{Group: testGroup + 1, Operation: OperationProposeIdempotent, AllowSecondCopy: true}

// These tests run on synctest's virtual clock, so their durations are exact.
func TestFailoverDelay(t *testing.T) {
	for _, test := range []struct {
		name            string
		firstHost       mockHost
		expectedDelay   time.Duration
		expectedOutcome termraft.Outcome
	}{
		{"refused connection", nil, 0, termraft.NotLeader},
		{"broken connection", closeConnection, 0, termraft.Unknown},
		{"silent host", ignoreRequest, 300 * time.Millisecond, termraft.Unknown},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				client, log, dialCount := newMockClient(t, ClientConfig{}, test.firstHost, commitRequest)
				start := time.Now()
				response := client.Do(t.Context(), mockRequest)
				if response.Err != nil || response.AttemptCount != 2 || time.Since(start) != test.expectedDelay ||
					dialCount.Load() != 2 {
					t.Fatalf("%+v after %v and %d dials, expected success of attempt 2 after %v and 2 dials",
						response, time.Since(start), dialCount.Load(), test.expectedDelay)
				}
				// Hints still name host 1, which receives probes but no requests.
				for range 1000 {
					time.Sleep(5 * time.Millisecond)
					require.NoError(t, client.Do(t.Context(), mockRequest).Err)
				}
				failedCount := log.countAttempts(func(a Attempt) bool {
					return a.Host == 1 && a.Number == 1 && !a.Replied && a.Outcome == test.expectedOutcome
				})
				totalCount := log.countAttempts(func(Attempt) bool { return true })
				if failedCount != 1 || totalCount != 1002 || dialCount.Load() > 102 {
					t.Fatalf("%d of %d attempts failed with %d dials, expected 1 of 1002 and at most 102 dials",
						failedCount, totalCount, dialCount.Load())
				}
			})
		})
	}
}

func TestFinalOutcomeCoversEveryAttempt(t *testing.T) {
	notApplied := failRequest(termraft.Committed, termraft.ErrApplyTimeout)
	overloaded := failRequest(termraft.NotLeader, termraft.ErrOverloaded)
	for _, test := range []struct {
		name     string
		hosts    []mockHost
		expected termraft.Outcome
	}{
		{"no host is reachable", []mockHost{nil, nil, nil}, termraft.NotLeader},
		{"overloaded", []mockHost{overloaded, overloaded, overloaded}, termraft.NotLeader},
		{"one connection breaks", []mockHost{closeConnection, overloaded}, termraft.Unknown},
		{"one host is silent", []mockHost{ignoreRequest, overloaded}, termraft.Unknown},
		{"apply timeout", []mockHost{notApplied, closeConnection}, termraft.Committed},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				client, log, _ := newMockClient(t, ClientConfig{RetryTimeout: 2 * time.Second}, test.hosts...)
				response := client.Do(t.Context(), mockRequest)
				if response.Err == nil || response.Outcome != test.expected ||
					errors.Is(response.Err, termraft.ErrNotLeader) != (test.expected == termraft.NotLeader) ||
					errors.Is(response.Err, termraft.ErrOutcomeUnknown) != (test.expected == termraft.Unknown) {
					t.Fatalf("outcome %v with error %v, expected %v", response.Outcome, response.Err, test.expected)
				}
				require.NoError(t, client.Close())
				observedCount := log.countAttempts(func(Attempt) bool { return true })
				if observedCount != response.AttemptCount || observedCount < 3 || observedCount > 14 {
					t.Fatalf(
						"observed %d of %d attempts, expected all of 3 to 14",
						observedCount,
						response.AttemptCount,
					)
				}
			})
		})
	}
}

func TestMaxInFlightCancellationAndClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, _, _ := newMockClient(t, ClientConfig{MaxInFlight: 1}, ignoreRequest)
		expectFailure := func(response Response, outcome termraft.Outcome, cause error) {
			t.Helper()
			if response.Outcome != outcome || !errors.Is(response.Err, cause) {
				t.Errorf(
					"outcome %v with error %v, expected %v with %v",
					response.Outcome,
					response.Err,
					outcome,
					cause,
				)
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		expectFailure(client.Do(ctx, mockRequest), termraft.Unknown, context.DeadlineExceeded)
		expectFailure(client.Do(ctx, mockRequest), termraft.NotLeader, context.DeadlineExceeded)
		var responses []Response
		client.Send(mockRequest, func(response Response) { responses = append(responses, response) })
		expectFailure(client.Do(t.Context(), mockRequest), termraft.NotLeader, termraft.ErrOverloaded)
		require.NoError(t, client.Close())
		if len(responses) != 1 {
			t.Fatalf("the callback ran %d times before Close returned, expected once", len(responses))
		}
		expectFailure(responses[0], termraft.Unknown, ErrClientClosed)
		expectFailure(client.Do(t.Context(), mockRequest), termraft.NotLeader, ErrClientClosed)
	})
}

func TestOutageOfAllHostsCostsNoAttempts(t *testing.T) {
	const requestCount = 1000
	synctest.Test(t, func(t *testing.T) {
		client, log, dialCount := newMockClient(t, ClientConfig{RetryTimeout: 2 * time.Second}, commitRequest, commitRequest)
		restartAt, dial := time.Now().Add(5*time.Second), client.config.Dial
		client.config.Dial = func(ctx context.Context, host termraft.HostID, address string) (net.Conn, error) {
			if time.Now().Before(restartAt) {
				dialCount.Add(1)
				return nil, syscall.ECONNREFUSED
			}
			return dial(ctx, host, address)
		}
		for range 2 {
			response := client.Do(t.Context(), mockRequest)
			if response.Outcome != termraft.NotLeader || !errors.Is(response.Err, syscall.ECONNREFUSED) {
				t.Fatalf("outcome %v with error %v, expected NotLeader with ECONNREFUSED", response.Outcome, response.Err)
			}
		}
		responses := make(chan Response, requestCount)
		for range requestCount {
			client.Send(mockRequest, func(response Response) { responses <- response })
		}
		for range requestCount {
			require.NoError(t, (<-responses).Err)
		}
		attemptCount, delay := log.countAttempts(func(Attempt) bool { return true }), time.Since(restartAt)
		if attemptCount != requestCount+2 || dialCount.Load() > 210 || delay > 200*time.Millisecond {
			t.Fatalf("%d attempts, %d dials and a delay of %v after the restart, expected %d, at most 210 and at most 200ms",
				attemptCount, dialCount.Load(), delay, requestCount+2)
		}
	})
}

func TestCloseEndsWaitingCalls(t *testing.T) {
	for _, host := range []mockHost{nil, failRequest(termraft.NotLeader, termraft.ErrOverloaded)} {
		synctest.Test(t, func(t *testing.T) {
			client, _, _ := newMockClient(t, ClientConfig{}, host)
			responses := make(chan Response, 1)
			client.Send(mockRequest, func(response Response) { responses <- response })
			time.Sleep(time.Second)
			synctest.Wait()
			require.NoError(t, client.Close())
			if response := <-responses; response.Outcome != termraft.NotLeader || !errors.Is(response.Err, ErrClientClosed) {
				t.Fatalf("outcome %v with error %v, expected NotLeader with ErrClientClosed", response.Outcome, response.Err)
			}
		})
	}
}

func TestBacklogOfAnOutageIsSentAsTheHostAnswers(t *testing.T) {
	const requestCount = 3 * maxBacklogAttempts
	synctest.Test(t, func(t *testing.T) {
		var receivedCount atomic.Int64
		hosts := []mockHost{nil}
		client, _, _ := newMockClient(t, ClientConfig{MaxInFlightPerGroup: requestCount}, hosts...)
		for range requestCount {
			client.Send(mockRequest, func(Response) {})
			synctest.Wait()
		}
		client.mutex.Lock()
		hosts[0] = func(_ net.Conn, reply wireReply) {
			// A lookup of the group takes a slot if one is free, but does not wait for one.
			if reply.opcode != opcodeLocateGroup || receivedCount.Load() < maxBacklogAttempts {
				receivedCount.Add(1)
			}
		}
		client.mutex.Unlock()
		time.Sleep(time.Second)
		if receivedCount.Load() != maxBacklogAttempts {
			t.Fatalf("a host that does not answer got %d requests, expected %d", receivedCount.Load(), maxBacklogAttempts)
		}
	})
}

func TestProposalOnASlowFormerLeaderMovesToTheLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		requestCount := 0
		// Host 1 never answers its first request. It answers the others, and names host 2 as the leader of testGroup.
		slowHost := func(conn net.Conn, reply wireReply) {
			if requestCount++; requestCount > 1 {
				reply.Reply, reply.leader = Reply{Outcome: termraft.Committed, Index: 7}, 1
				if requestCount == 2 {
					reply.leader = 2
				}
				_, _ = conn.Write(appendReply(nil, &reply))
			}
		}
		client, _, _ := newMockClient(t, ClientConfig{}, slowHost, func(conn net.Conn, reply wireReply) {
			reply.Reply, reply.leader = Reply{Outcome: termraft.Committed, Index: 8}, 2
			_, _ = conn.Write(appendReply(nil, &reply))
		})
		responses := make(chan Response, 1)
		client.Send(mockRequest, func(response Response) { responses <- response })
		client.mutex.Lock()
		client.routes[testGroup].leader = client.endpoints[1]
		client.mutex.Unlock()
		require.NoError(t, client.Do(t.Context(), mockRequest).Err)
		for range 50 {
			time.Sleep(10 * time.Millisecond)
			require.NoError(t, client.Do(t.Context(), otherGroupRequest).Err)
		}
		select {
		case response := <-responses:
			if response.Err != nil || response.Index != 8 || response.AttemptCount != 2 {
				t.Fatalf("%+v, expected the success of attempt 2 on host 2", response)
			}
		default:
			t.Fatal("the proposal still waits on host 1 after half an election timeout")
		}
	})
}

func TestLateChecksAreDiscounted(t *testing.T) {
	for delay, expectedCount := range map[time.Duration]int{time.Second: 8, 3 * time.Second: 2} {
		now := time.Now()
		checks := checkCounter{interval: time.Second, previousAt: now}
		for range 8 {
			now = now.Add(delay)
			checks.countCheck(now)
		}
		if checks.count != expectedCount {
			t.Errorf("%d of 8 checks that were %v apart counted, expected %d", checks.count, delay, expectedCount)
		}
	}
}
