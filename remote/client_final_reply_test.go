package remote

import (
	"errors"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

// delayHost makes host handle each request after delay.
func delayHost(delay time.Duration, host mockHost) mockHost {
	return func(conn net.Conn, reply wireReply) { time.AfterFunc(delay, func() { host(conn, reply) }) }
}

// refuseInApply answers as if Apply had returned an error for the entry at index.
func refuseInApply(index uint64) mockHost {
	return func(conn net.Conn, reply wireReply) {
		reply.Reply = newFailure(termraft.Committed, ErrApplication)
		reply.Index = index
		_, _ = conn.Write(appendReply(nil, &reply))
	}
}

// acceptSessions answers registrations and probes, and passes proposals and reads to host.
func acceptSessions(host mockHost) mockHost {
	return func(conn net.Conn, reply wireReply) {
		switch {
		case reply.opcode == opcodeRegisterSession:
			reply.Reply = Reply{Outcome: termraft.Committed, Value: Value{Data: []byte{1}}}
			_, _ = conn.Write(appendReply(nil, &reply))
		case reply.opcode.isProposal() || reply.opcode.isRead():
			host(conn, reply)
		default:
			commitRequest(conn, reply)
		}
	}
}

func TestApplicationErrorOfAnEarlierAttemptEndsTheRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = 1500 * time.Millisecond
		client, _, _ := newMockClient(t, ClientConfig{}, delayHost(delay, refuseInApply(7)), ignoreRequest)
		startedAt := time.Now()
		response := client.Do(t.Context(), mockRead)
		if elapsed := time.Since(startedAt); !errors.Is(response.Err, ErrApplication) || elapsed != delay {
			t.Fatalf("%+v after %v, expected ErrApplication after %v", response, elapsed, delay)
		}
	})
}

func TestApplicationErrorHasTheIndexOfItsAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, _, _ := newMockClient(t, ClientConfig{},
			failRequest(termraft.Committed, termraft.ErrApplyTimeout), refuseInApply(9))
		if response := client.Do(t.Context(), mockRequest); !errors.Is(response.Err, ErrApplication) || response.Index != 9 {
			t.Fatalf("%+v, expected ErrApplication with index 9", response)
		}
	})
}

func TestHostThatReturnsApplicationErrorsIsHealthy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, log, _ := newMockClient(t, ClientConfig{}, delayHost(100*time.Millisecond, refuseInApply(7)), commitRequest)
		client.mutex.Lock()
		client.getRoute(testGroup, time.Now()).leader = client.endpoints[1]
		client.mutex.Unlock()
		for range 50 {
			client.Send(Request{Group: testGroup, Operation: OperationProposeIdempotent}, func(Response) {})
			time.Sleep(30 * time.Millisecond)
		}
		time.Sleep(time.Second)
		if count := log.countAttempts(func(attempt Attempt) bool { return attempt.Host != 1 }); count > 0 {
			t.Fatalf("%d attempts went to host 2, expected 0", count)
		}
	})
}

func TestEveryReplicaIsAskedForAMissingValue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		restored := acceptSessions(failRequest(termraft.Committed, termraft.ErrValueUnavailable))
		hosts := []mockHost{restored, restored, nil}
		client, _, _ := newMockClient(t, ClientConfig{}, hosts...)
		responses := make(chan Response, 1)
		client.Send(Request{Group: testGroup}, func(response Response) { responses <- response })
		time.Sleep(3 * time.Second)
		synctest.Wait()
		client.mutex.Lock()
		hosts[2] = acceptSessions(commitRequest)
		client.mutex.Unlock()
		require.NoError(t, (<-responses).Err)
	})
}

func TestMissingValueIsReportedOnceEveryReplicaLacksIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		restored := acceptSessions(failRequest(termraft.Committed, termraft.ErrValueUnavailable))
		client, _, _ := newMockClient(t, ClientConfig{}, restored, restored, restored)
		startedAt := time.Now()
		response := client.Do(t.Context(), Request{Group: testGroup})
		if elapsed := time.Since(startedAt); !errors.Is(response.Err, termraft.ErrValueUnavailable) || elapsed > 3*time.Second {
			t.Fatalf("%+v after %v, expected ErrValueUnavailable within 3s", response, elapsed)
		}
	})
}

func TestNoRetryStartsAfterAPauseBeyondRetryTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, log, _ := newMockClient(t, ClientConfig{}, failRequest(termraft.NotLeader, termraft.ErrOverloaded))
		var pending sync.WaitGroup
		pending.Go(func() { client.Do(t.Context(), mockRequest) })
		synctest.Wait()
		// To the call that waits for its retry, this is a pause of the process.
		client.mutex.Lock()
		client.retries[0].call.startedAt = time.Now().Add(-2 * client.config.RetryTimeout)
		client.mutex.Unlock()
		pending.Wait()
		synctest.Wait()
		if count := log.countAttempts(func(Attempt) bool { return true }); count != 1 {
			t.Fatalf("the request had %d attempts, expected 1", count)
		}
	})
}
