package remote

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

// evictSessions registers clients until they have taken every slot of testGroup.
func (c *testCluster) evictSessions() {
	for range 8 {
		_, err := c.GetGroup(1, testGroup).RegisterClient(c.t.Context(), termraft.MaxClientWindow)
		require.NoError(c.t, err)
	}
}

// proposeWithLostReply lets "first" and "second" commit, and calls interfere before the client retries "second".
func proposeWithLostReply(t *testing.T, interfere func(*testCluster)) Response {
	c := startTestCluster(t, termrafttest.Config[*commandList]{HostCount: 1})
	client := c.newClient(ClientConfig{}, 1)
	proposeCommand(t, client, "first")
	c.network.Stall(getServerAddress(1), clientAddress)
	responses := make(chan Response, 1)
	client.Send(Request{Group: testGroup, Data: []byte("second")}, func(response Response) { responses <- response })
	c.WaitUntil("the command is applied", func() bool { return len(c.getCommands()) == 2 })
	interfere(c)
	response := <-responses
	proposeCommand(t, client, "third")
	if commands := c.getCommands(); !slices.Equal(commands, []string{"first", "second", "third"}) {
		t.Errorf("the group has applied %q, expected each command once", commands)
	}
	return response
}

func TestRetryReturnsTheOriginalValue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		response := proposeWithLostReply(t, func(*testCluster) {})
		if string(response.Value.Data) != "2" || response.AttemptCount < 2 {
			t.Fatalf("%+v, expected the value 2 after a retry", response)
		}
	})
}

func TestRetryAfterAnEvictionIsUnknown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		response := proposeWithLostReply(t, (*testCluster).evictSessions)
		if response.Outcome != termraft.Unknown || !errors.Is(response.Err, termraft.ErrClientEvicted) {
			t.Fatalf("%+v, expected Unknown with ErrClientEvicted", response)
		}
	})
}

func TestRetryAfterARestoreIsCommittedWithoutAValue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		response := proposeWithLostReply(t, func(c *testCluster) {
			_, err := c.GetGroup(1, testGroup).Snapshot(t.Context())
			require.NoError(t, err)
			c.StopHost(1)
			c.serverStoppers[1]()
			c.startProcess(1)
		})
		if response.Outcome != termraft.Committed || response.Index == 0 || response.AttemptCount > 3 ||
			!errors.Is(response.Err, termraft.ErrValueUnavailable) {
			t.Fatalf("%+v, expected Committed with an index and ErrValueUnavailable, within 3 attempts", response)
		}
	})
}

func TestEvictionOfAnIdleClientFailsNoRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, termrafttest.Config[*commandList]{})
		client := c.newClient(ClientConfig{}, 1)
		proposeCommand(t, client, "first")
		c.evictSessions()
		proposeConcurrently(t, client, 100)
		if count := len(c.getCommands()); count != 101 {
			t.Fatalf("the group has applied %d commands, expected 101", count)
		}
	})
}

func proposeConcurrently(t *testing.T, client *Client, count int) {
	errs := make(chan error, count)
	for index := range count {
		client.Send(Request{Group: testGroup, Data: fmt.Append(nil, index)}, func(r Response) { errs <- r.Err })
	}
	for range count {
		require.NoError(t, <-errs)
	}
}

func TestSessionWindowFollowsTheDemand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, termrafttest.Config[*commandList]{})
		c.delayDisks()
		client := c.newClient(ClientConfig{}, 1)
		checkSessionWindow(t, client, 1, windowGrowthFactor)
		checkSessionWindow(t, client, windowGrowthFactor, windowGrowthFactor)
		checkSessionWindow(t, client, 1000, DefaultMaxSessionWindow)
	})
}

// checkSessionWindow proposes concurrency commands at once, and checks the window of the session afterwards.
func checkSessionWindow(t *testing.T, client *Client, concurrency, expectedWindow int) {
	t.Helper()
	proposeConcurrently(t, client, concurrency)
	client.mutex.Lock()
	defer client.mutex.Unlock()
	if window := int(client.routes[testGroup].sequencer.current.getWindow()); window != expectedWindow {
		t.Errorf("%d concurrent requests gave the window %d, expected %d", concurrency, window, expectedWindow)
	}
}

func TestRequestWithoutASessionEndsAsNotLeader(t *testing.T) {
	for _, cause := range []error{termraft.ErrTimeout, ErrClientClosed, context.DeadlineExceeded} {
		synctest.Test(t, func(t *testing.T) {
			c := startTestCluster(t, termrafttest.Config[*commandList]{})
			c.SetLeader(testGroup, 1)
			c.IsolateHost(1)
			client := c.newClient(ClientConfig{}, 1)
			timeout := time.Hour
			if errors.Is(cause, ErrClientClosed) {
				time.AfterFunc(time.Second, func() { _ = client.Close() })
			} else if errors.Is(cause, context.DeadlineExceeded) {
				timeout = time.Second
			}
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			c.serverStoppers[2]()
			c.serverStoppers[3]()
			if reply, err := client.Propose(ctx, testGroup, nil); reply.Outcome != termraft.NotLeader || !errors.Is(err, cause) {
				t.Errorf("%+v, expected NotLeader with %v", reply, cause)
			}
		})
	}
}

// proposeUntilUnknown ends the test unless command is still in flight after timeout.
func proposeUntilUnknown(t *testing.T, client *Client, command string, timeout time.Duration) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	if reply, _ := client.Propose(ctx, testGroup, []byte(command)); reply.Outcome != termraft.Unknown {
		t.Fatalf("%+v, expected Unknown", reply)
	}
}

func TestUnknownCommandIsNotAppliedAfterALaterOneOfABusySession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, termrafttest.Config[*commandList]{})
		c.SetLeader(testGroup, 1)
		client := c.newClient(ClientConfig{}, 1)
		proposeConcurrently(t, client, 100)
		c.network.Cut(clientAddress, getServerAddress(1))
		// A large request fails over later than a small one, so it keeps the session busy.
		responses := make(chan Response, 1)
		client.Send(Request{Group: testGroup, Data: make([]byte, MaxRequestBytes/2)}, func(r Response) { responses <- r })
		proposeUntilUnknown(t, client, "unknown", time.Millisecond)
		proposeCommand(t, client, "later")
		c.network.HealAll()
		require.NoError(t, (<-responses).Err)
		time.Sleep(time.Second)
		if commands := c.getCommands(); slices.Index(commands, "unknown") > slices.Index(commands, "later") {
			t.Error("the command that ended as Unknown was applied after a later command")
		}
	})
}

func TestUnknownCallsAbandonNoSessions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundCount = 5
		c := startTestCluster(t, termrafttest.Config[*commandList]{HostCount: 1})
		var registrationCount atomic.Int64
		c.options.AuthorizeRequest = func(_ *Caller, request Request) error {
			if request.Operation == OperationRegisterSession {
				registrationCount.Add(1)
			}
			return nil
		}
		c.restartServer(1)
		c.delayDisks()
		client := c.newClient(ClientConfig{}, 1)
		proposeConcurrently(t, client, 100)
		registrationCount.Store(0)
		for range roundCount {
			proposeUntilUnknown(t, client, "unknown", time.Millisecond)
			proposeConcurrently(t, client, 100)
		}
		// Only the registration that follows an Unknown also unregisters a session.
		if count := registrationCount.Load(); count != roundCount {
			t.Errorf("the client has registered %d sessions, expected %d", count, roundCount)
		}
	})
}

func TestBurstsOfManyClientsDoNotKeepEvictingEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clientCount, burstSize = 64, 600
		c := startTestCluster(t, termrafttest.Config[*commandList]{HostCount: 1})
		c.delayDisks()
		var evictedCount atomic.Int64
		var bursts sync.WaitGroup
		for range clientCount {
			client := c.newClient(ClientConfig{MaxSessionWindow: termraft.MaxClientWindow, ObserveAttempt: func(a Attempt) {
				if errors.Is(a.Err, termraft.ErrClientEvicted) {
					evictedCount.Add(1)
				}
			}}, 1)
			bursts.Go(func() { proposeConcurrently(t, client, burstSize) })
		}
		bursts.Wait()
		if count := evictedCount.Load(); count > 0 {
			t.Errorf("%d attempts met an eviction, expected none: the group has a slot for every request", count)
		}
	})
}

func TestSessionWindowShrinksAfterAnEvictionAndRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, termrafttest.Config[*commandList]{HostCount: 1})
		c.delayDisks()
		client := c.newClient(ClientConfig{}, 1)
		proposeConcurrently(t, client, 100)
		c.evictSessions()
		checkSessionWindow(t, client, 100, DefaultMaxSessionWindow/windowGrowthFactor)
		checkSessionWindow(t, client, 1000, DefaultMaxSessionWindow)
	})
}

// The client gets the same replies as in TestRetryAfterAnEvictionIsUnknown, where a new session would apply the command twice.
func TestCallInAnEvictedSessionIsUnknownBesideAStalledHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, termrafttest.Config[*commandList]{})
		c.SetLeader(testGroup, 1)
		client := c.newClient(ClientConfig{}, 1)
		proposeCommand(t, client, "first")
		c.evictSessions()
		c.network.Cut(clientAddress, getServerAddress(1))
		reply, err := client.Propose(t.Context(), testGroup, []byte("second"))
		if reply.Outcome != termraft.Unknown || !errors.Is(err, termraft.ErrClientEvicted) {
			t.Fatalf("the outcome is %v with error %v, expected Unknown with ErrClientEvicted", reply.Outcome, err)
		}
		proposeCommand(t, client, "third")
		c.WaitForReplicas(testGroup)
		if commands := c.GetStateMachine(1, testGroup).commands; !slices.Equal(commands, []string{"first", "third"}) {
			t.Errorf("the commands are %q, expected first and third", commands)
		}
	})
}
