package remote

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

func TestCallsEndSoonAfterAnOutageThatHasSpentTheRetryBudget(t *testing.T) {
	for cause, outcome := range map[error]termraft.Outcome{
		termraft.ErrValueUnavailable: termraft.Committed, termraft.ErrClientEvicted: termraft.Unknown,
	} {
		t.Run(outcome.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				outageStart := time.Now().Add(time.Second)
				outageEnd := outageStart.Add(1500 * time.Millisecond)
				host := delayHost(5*time.Millisecond, acceptSessions(func(conn net.Conn, reply wireReply) {
					switch now := time.Now(); {
					case now.Before(outageStart):
						commitRequest(conn, reply)
					case now.Before(outageEnd):
						failRequest(termraft.Unknown, termraft.ErrTimeout)(conn, reply)
					default:
						failRequest(outcome, cause)(conn, reply)
					}
				}))
				client, _, _ := newMockClient(t, ClientConfig{}, host, host, host)
				proposeConcurrently(t, client, DefaultMaxSessionWindow)
				time.Sleep(time.Until(outageStart))
				errs := make(chan error, DefaultMaxSessionWindow)
				for range DefaultMaxSessionWindow {
					client.Send(Request{Group: testGroup}, func(response Response) { errs <- response.Err })
				}
				for range DefaultMaxSessionWindow {
					err := <-errs
					if elapsed := time.Since(outageEnd); !errors.Is(err, cause) || elapsed > 6*time.Second {
						t.Fatalf("the error is %v at %v after the outage, expected %v within 6s", err, elapsed, cause)
					}
				}
			})
		})
	}
}

// startCallWithUnavailableValue commits a call whose value only host 3 holds, while its server is stopped.
func startCallWithUnavailableValue(t *testing.T) (*testCluster, *Client, *atomic.Pointer[Response]) {
	c := startTestCluster(t, termrafttest.Config[*commandList]{})
	c.SetLeader(testGroup, 1)
	c.serverStoppers[3]()
	client := c.newClient(ClientConfig{RetryTimeout: time.Minute}, 1)
	proposeConcurrently(t, client, 1000)
	c.network.Stall(getServerAddress(1), clientAddress)
	c.serverStoppers[2]()
	var response atomic.Pointer[Response]
	client.Send(Request{Group: testGroup}, func(r Response) { response.Store(&r) })
	c.WaitUntil("the command is applied", func() bool { return len(c.getCommands()) == 1001 })
	for _, host := range []termraft.HostID{1, 2} {
		_, err := c.GetGroup(host, testGroup).Snapshot(t.Context())
		require.NoError(t, err)
		c.StopHost(host)
		c.serverStoppers[host]()
		c.startProcess(host)
	}
	time.Sleep(5 * time.Second)
	return c, client, &response
}

func TestCallThatWaitsForTheValueOfAStoppedReplicaDelaysNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, client, response := startCallWithUnavailableValue(t)
		startedAt := time.Now()
		proposeConcurrently(t, client, 1000)
		if elapsed := time.Since(startedAt); elapsed > 3*time.Second {
			t.Fatalf("later calls took %v, expected at most 3s", elapsed)
		}
		c.startServer(3)
		c.WaitUntil("the call has ended", func() bool { return response.Load() != nil })
		if string(response.Load().Value.Data) != "1001" {
			t.Errorf("%+v, expected the value 1001 from host 3", response.Load())
		}
	})
}

func TestCallThatWaitsForAValueDelaysNoOthersAfterAnUnknownOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, client, committed := startCallWithUnavailableValue(t)
		c.delayDisks()
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		if response := client.Do(ctx, Request{Group: testGroup}); response.Outcome != termraft.Unknown {
			t.Fatalf("%+v, expected the outcome Unknown", response)
		}
		for _, host := range []termraft.HostID{1, 2} {
			c.network.Reset(getServerAddress(host)) // a late reply would resolve the call
		}
		startedAt := time.Now()
		proposeCommand(t, client, "next")
		if elapsed := time.Since(startedAt); elapsed > 10*time.Second {
			t.Errorf("the next call took %v, expected at most 10s", elapsed)
		}
		if response := committed.Load(); response == nil || response.Outcome != termraft.Committed || response.Index == 0 ||
			!errors.Is(response.Err, termraft.ErrValueUnavailable) {
			t.Errorf("%+v, expected the outcome Committed with an Index and ErrValueUnavailable", response)
		}
	})
}

func TestMissingReplicaDoesNotMakeAGroupSeemMissingToANewClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, termrafttest.Config[*commandList]{})
		c.options.FindReplica = func(termraft.GroupID) (Replica, bool) { return Replica{}, false }
		for _, host := range c.GetHostIDs() {
			c.serverStoppers[host]()
			c.startServer(host)
		}
		for _, operation := range []Operation{OperationPropose, OperationProposeIdempotent, OperationRead} {
			err := c.newClient(ClientConfig{}, 1).Do(t.Context(), Request{Group: testGroup, Operation: operation}).Err
			if errors.Is(err, ErrGroupNotFound) || !errors.Is(err, termraft.ErrTimeout) {
				t.Errorf("the error of operation %v is %v, expected a match of ErrTimeout and not of ErrGroupNotFound", operation, err)
			}
		}
	})
}

func TestRestartingHostDoesNotMakeAGroupSeemMissing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isRestarting atomic.Bool
		client, _, _ := newMockClient(t, ClientConfig{}, acceptSessions(func(conn net.Conn, reply wireReply) {
			if isRestarting.Load() {
				failRequest(termraft.NotLeader, ErrGroupNotFound)(conn, reply)
			} else {
				commitRequest(conn, reply)
			}
		}))
		proposeCommand(t, client, "first")
		isRestarting.Store(true)
		_, err := client.Propose(t.Context(), testGroup, nil)
		if errors.Is(err, ErrGroupNotFound) || !errors.Is(err, termraft.ErrTimeout) {
			t.Errorf("the error is %v, expected a match of ErrTimeout and not of ErrGroupNotFound", err)
		}
	})
}

// Only host 3 holds the value. It resets its connection once, while an Unknown outcome makes another call wait.
func TestCallThatBlocksOthersGetsItsValueAfterAConnectionReset(t *testing.T) {
	t.Run("established", func(t *testing.T) { checkValueAfterReset(t, false, false) })
	t.Run("handshake", func(t *testing.T) { checkValueAfterReset(t, true, false) })
}

func TestCallThatBlocksOthersGetsItsValueAfterTwoUnrelatedResets(t *testing.T) {
	checkValueAfterReset(t, true, true)
}

func checkValueAfterReset(t *testing.T, resetsHandshake, hasEarlierReset bool) {
	synctest.Test(t, func(t *testing.T) {
		restartAt := time.Now().Add(time.Second)
		if hasEarlierReset {
			restartAt = restartAt.Add(time.Minute)
		}
		var hasReset atomic.Bool
		restartedHost := acceptSessions(func(conn net.Conn, reply wireReply) {
			switch sinceRestart := time.Since(restartAt); {
			case sinceRestart < 0:
				commitRequest(conn, reply)
			case sinceRestart >= time.Millisecond:
				failRequest(termraft.Committed, termraft.ErrValueUnavailable)(conn, reply)
			}
		})
		survivingHost := acceptSessions(func(conn net.Conn, reply wireReply) {
			if time.Now().After(restartAt) && !hasReset.Swap(true) {
				_ = conn.Close()
			} else {
				commitRequest(conn, reply)
			}
		})
		client, _, _ := newMockClient(t, ClientConfig{}, restartedHost, restartedHost, delayHost(5*time.Millisecond, survivingHost))
		if hasEarlierReset {
			client.mutex.Lock()
			connection := client.connectEndpoint(client.getEndpoint(3))
			client.mutex.Unlock()
			synctest.Wait()
			client.reportFailure(connection, errors.New("connection reset"))
		}
		dialHost := client.config.Dial
		client.config.Dial = func(ctx context.Context, host termraft.HostID, address string) (net.Conn, error) {
			if !resetsHandshake || host != 3 || hasReset.Swap(true) {
				return dialHost(ctx, host, address)
			}
			clientEnd, serverEnd := net.Pipe()
			time.AfterFunc(5*time.Millisecond, func() { _ = serverEnd.Close() })
			return clientEnd, nil
		}
		proposeConcurrently(t, client, 1)
		time.Sleep(time.Until(restartAt))

		responses := make(chan Response, 1)
		time.AfterFunc(time.Millisecond, func() {
			client.Send(Request{Group: testGroup}, func(response Response) { responses <- response })
		})
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Millisecond)
		defer cancel()
		if response := client.Do(ctx, Request{Group: testGroup}); response.Outcome != termraft.Unknown {
			t.Fatalf("%+v, expected the outcome Unknown", response)
		}
		client.Send(Request{Group: testGroup}, func(Response) {})
		if response := <-responses; response.Err != nil || !hasReset.Load() {
			t.Errorf("the error is %v and hasReset is %t, expected the value of host 3 after a reset", response.Err, hasReset.Load())
		}
	})
}
