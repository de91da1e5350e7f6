package remote

import (
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

// ignoreReads is a host whose Query never returns.
func ignoreReads(conn net.Conn, reply wireReply) {
	if !reply.opcode.isRead() {
		commitRequest(conn, reply)
	}
}

// readBesideProposals returns the response to a read and its latency. Proposals succeed meanwhile, for 20 s.
func readBesideProposals(t *testing.T, client *Client) (response Response, latency time.Duration) {
	require.NoError(t, client.Do(t.Context(), mockRequest).Err)
	read := mockRead
	read.Data = make([]byte, maxCopyBytes+1)
	startedAt, responses := time.Now(), make(chan Response, 1)
	client.Send(read, func(response Response) {
		latency = time.Since(startedAt)
		responses <- response
	})
	for time.Since(startedAt) < 20*time.Second {
		require.NoError(t, client.Do(t.Context(), mockRequest).Err)
		time.Sleep(20 * time.Millisecond)
	}
	if len(responses) == 0 {
		t.Fatal("the read has not ended after 20s")
	}
	response = <-responses
	return response, latency
}

func TestStuckReadFailsOverWhileProposalsSucceed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, _, _ := newMockClient(t, ClientConfig{}, ignoreReads, commitRequest)
		if response, latency := readBesideProposals(t, client); response.Err != nil || latency > time.Second {
			t.Errorf("the read has error %v after %v, expected success within 1s", response.Err, latency)
		}
		client.mutex.Lock()
		defer client.mutex.Unlock()
		for connection := range client.connections {
			if len(connection.attempts) > 0 {
				t.Errorf("host %d has %d pending attempts, expected 0", connection.endpoint.host, len(connection.attempts))
			}
		}
	})
}

func TestReadThatIsStuckOnEveryReplicaEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, _, _ := newMockClient(t, ClientConfig{}, ignoreReads)
		if response, latency := readBesideProposals(t, client); !errors.Is(response.Err, termraft.ErrTimeout) ||
			latency < 10*time.Second || latency > 14*time.Second {
			t.Errorf("the read has error %v after %v, expected ErrTimeout after 10s to 14s", response.Err, latency)
		}
	})
}

func TestBacklogOfReadsIsNotStuckWhileProposalsOvertakeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readCount, transferTime = 150, 100 * time.Millisecond
		var receivedCount atomic.Int64
		host := func(conn net.Conn, reply wireReply) {
			if reply.opcode.isRead() {
				delayHost(time.Duration(receivedCount.Add(1))*transferTime, commitRequest)(conn, reply)
			} else {
				commitRequest(conn, reply)
			}
		}
		client, _, _ := newMockClient(t, ClientConfig{}, host, host)
		read := mockRead
		read.Data = make([]byte, maxCopyBytes+1)
		responses := make(chan Response, readCount)
		for range readCount {
			client.Send(read, func(response Response) { responses <- response })
		}
		for len(responses) < readCount {
			require.NoError(t, client.Do(t.Context(), mockRequest).Err)
			time.Sleep(time.Second)
		}
		for range readCount {
			if response := <-responses; response.Err != nil || response.AttemptCount != 1 {
				t.Fatalf("a read has error %v after %d attempts, expected one successful attempt", response.Err, response.AttemptCount)
			}
		}
	})
}

// The host answers one read every 4 s, so the last ones end after RetryTimeout.
func TestBacklogOfSlowQueriesIsNotAbandoned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readCount, queryDuration = 5, 4 * time.Second
		var receivedCount atomic.Int64
		client, _, _ := newMockClient(t, ClientConfig{}, func(conn net.Conn, reply wireReply) {
			if reply.opcode.isRead() {
				delayHost(time.Duration(receivedCount.Add(1))*queryDuration, commitRequest)(conn, reply)
			} else {
				commitRequest(conn, reply)
			}
		})
		errs := make(chan error, readCount)
		for range readCount {
			client.Send(mockRead, func(response Response) { errs <- response.Err })
		}
		for len(errs) < readCount {
			require.NoError(t, client.Do(t.Context(), mockRequest).Err)
			time.Sleep(100 * time.Millisecond)
		}
		for range readCount {
			require.NoError(t, <-errs)
		}
	})
}

// Host 1 holds the first attempt beyond RetryTimeout. Every other attempt fails after duplicateDelay.
func TestReadWaitsForItsFirstAttemptAfterItsDuplicatesFail(t *testing.T) {
	for name, test := range map[string]struct {
		duplicateDelay  time.Duration
		endFirstAttempt mockHost
		expectedErr     error
	}{
		"retry is queued":        {0, commitRequest, nil},
		"duplicate fails late":   {time.Second, commitRequest, nil},
		"first attempt fails":    {0, failRequest(termraft.NotLeader, termraft.ErrOverloaded), termraft.ErrOverloaded},
		"first attempt is stuck": {0, ignoreRequest, termraft.ErrTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var hasFirstAttempt atomic.Bool
				host := func(conn net.Conn, reply wireReply) {
					switch {
					case !reply.opcode.isRead():
						commitRequest(conn, reply)
					case hasFirstAttempt.Swap(true):
						delayHost(test.duplicateDelay, failRequest(termraft.NotLeader, termraft.ErrClosed))(conn, reply)
					default:
						delayHost(2500*time.Millisecond, test.endFirstAttempt)(conn, reply)
					}
				}
				client, _, _ := newMockClient(t, ClientConfig{RetryTimeout: time.Second}, host, host)
				response, latency := readBesideProposals(t, client)
				if !errors.Is(response.Err, test.expectedErr) || response.AttemptCount < 2 || latency > 4*time.Second {
					t.Errorf("the read has error %v after %v and %d attempts, expected %v within 4s and a duplicate",
						response.Err, latency, response.AttemptCount, test.expectedErr)
				}
			})
		})
	}
}

func TestStuckReadFailsOverWhileLaterReadsSucceed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hasIgnoredRead atomic.Bool
		host := func(conn net.Conn, reply wireReply) {
			if !reply.opcode.isRead() || hasIgnoredRead.Swap(true) {
				commitRequest(conn, reply)
			}
		}
		client, _, _ := newMockClient(t, ClientConfig{}, host, commitRequest)
		read := mockRead
		read.Data = make([]byte, maxCopyBytes+1)
		errs := make(chan error, 1)
		client.Send(read, func(response Response) { errs <- response.Err })
		for range 50 {
			require.NoError(t, client.Do(t.Context(), read).Err)
			time.Sleep(20 * time.Millisecond)
		}
		if len(errs) == 0 {
			t.Fatal("the read has not ended after 1s")
		}
		require.NoError(t, <-errs)
	})
}

func TestSlowProposalIsDuplicatedOnlyWithAllowSecondCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slowFollower := func(conn net.Conn, reply wireReply) {
			if reply.id == 1 {
				delayHost(time.Second, commitRequest)(conn, reply)
			} else {
				commitRequest(conn, reply)
			}
		}
		client, _, _ := newMockClient(t, ClientConfig{}, slowFollower, commitRequest)
		responses := make(chan Response, 1)
		client.Send(Request{Group: testGroup, Operation: OperationProposeIdempotent}, func(r Response) { responses <- r })
		client.mutex.Lock()
		client.routes[testGroup].leader = client.endpoints[2]
		client.mutex.Unlock()
		for len(responses) == 0 {
			require.NoError(t, client.Do(t.Context(), otherGroupRequest).Err)
			time.Sleep(10 * time.Millisecond)
		}
		if response := <-responses; response.Err != nil || response.AttemptCount != 1 {
			t.Fatalf("%+v, expected the success of the only attempt", response)
		}
	})
}
