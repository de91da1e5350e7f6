package remote

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/timing"
)

// countDialsToQueues returns the dials in 8 s of a client whose hosts send noticeCount notices, and never begin the handshake.
func countDialsToQueues(t *testing.T, noticeCount int) (dialCount int64) {
	synctest.Test(t, func(t *testing.T) {
		var count atomic.Int64
		var hosts sync.WaitGroup
		client := newTestClient(t, ClientConfig{
			Seeds: []string{"a:1", "b:1", "c:1"}, TLS: &tls.Config{MinVersion: tls.VersionTLS13},
			Dial: func(context.Context, termraft.HostID, string) (net.Conn, error) {
				count.Add(1)
				clientEnd, serverEnd := net.Pipe()
				hosts.Go(func() {
					_, _ = serverEnd.Read(make([]byte, 1<<16))
					for range noticeCount {
						_, _ = serverEnd.Write([]byte{tlsAlertRecord, 3, 3, 0, 2, 1, 112})
						time.Sleep(queueNoticeInterval.ToDuration(time.Second))
					}
				})
				return clientEnd, nil
			},
		})
		client.Send(mockRequest, func(Response) {})
		time.Sleep(8 * time.Second)
		dialCount = count.Load()
		require.NoError(t, client.Close())
		hosts.Wait()
	})
	return dialCount
}

func TestClientWaitsInTheQueueOfAHostOnlyWhileThatRuns(t *testing.T) {
	if running, paused, silent := countDialsToQueues(t, 5), countDialsToQueues(t, 1), countDialsToQueues(t, 0); running != 1 || paused < 2 || silent < 3 {
		t.Errorf("the client has dialled %d running, %d paused and %d silent hosts; expected 1, at least 2 and at least 3", running, paused, silent)
	}
}

// Without the backoff, only some of the clients' random delays lead to a dial every few seconds.
func TestParallelDialsBackOffWhileAllHostsAreSlow(t *testing.T) {
	for range 30 {
		checkDialsToSlowHosts(t)
	}
}

func checkDialsToSlowHosts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		timeOut := func(conn net.Conn, reply wireReply) {
			go func() {
				time.Sleep(2 * time.Second)
				failRequest(termraft.Unknown, termraft.ErrTimeout)(conn, reply)
			}()
		}
		client, _, dialCount := newMockClient(t, ClientConfig{}, timeOut, timeOut, timeOut)
		for startedAt := time.Now(); time.Since(startedAt) < 2*time.Minute; {
			client.Do(t.Context(), mockRequest)
		}
		if count := dialCount.Load(); count > 24 {
			t.Errorf("the client has dialled %d times in 2 minutes, expected at most 24", count)
		}
		require.NoError(t, client.Close())
		time.Sleep(time.Minute)
	})
}

func TestRequestInAQueueReturnsToAHostThatHasRecovered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var requestCount atomic.Int64
		client, _, _ := newMockClient(t, ClientConfig{}, func(conn net.Conn, reply wireReply) {
			if requestCount.Add(1) == 2 {
				reply.Reply = newFailure(termraft.NotLeader, termraft.ErrTimeout)
				_, _ = conn.Write(appendReply(nil, &reply))
			} else {
				commitRequest(conn, reply)
			}
		}, ignoreRequest)
		require.NoError(t, client.Do(t.Context(), mockRequest).Err)
		time.Sleep(time.Second)
		var isCanceled atomic.Bool
		client.config.Dial = func(ctx context.Context, host termraft.HostID, _ string) (net.Conn, error) {
			client.mutex.Lock()
			connection := client.endpoints[host].connection
			client.mutex.Unlock()
			client.recordQueueNotice(connection, 60*timing.ET)
			<-ctx.Done()
			isCanceled.Store(true)
			return nil, ctx.Err()
		}
		startedAt := time.Now()
		response := client.Do(t.Context(), mockRequest)
		duration := time.Since(startedAt)
		if time.Sleep(time.Second); response.Err != nil || response.AttemptCount != 3 || duration > time.Second || !isCanceled.Load() {
			t.Errorf("the response is %+v after %v, and isCanceled is %t; expected a success of attempt 3 within 1s, and no dial left",
				response, duration, isCanceled.Load())
		}
	})
}
