package remote

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

// sendRequests sends count requests, whose tags count from 0, and returns the channel of their responses.
func sendRequests(client *Client, count int) <-chan Response {
	responses, request := make(chan Response, count), mockRequest
	for request.Tag = range uint64(count) {
		client.Send(request, func(response Response) { responses <- response })
	}
	return responses
}

// commitAt returns a host that counts its requests, and answers none before commitTime.
func commitAt(commitTime time.Time, receivedCount *atomic.Int64) mockHost {
	return func(conn net.Conn, reply wireReply) {
		receivedCount.Add(1)
		go func() {
			time.Sleep(time.Until(commitTime))
			commitRequest(conn, reply)
		}()
	}
}

func TestWindowLimitsOneGroupAndKeepsItsOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var receivedCount atomic.Int64
		host := commitAt(time.Now().Add(100*time.Millisecond), &receivedCount)
		client, _, _ := newMockClient(t, ClientConfig{MaxInFlightPerGroup: 1}, host)
		responses := sendRequests(client, 5)
		client.Send(otherGroupRequest, func(Response) {})
		synctest.Wait()
		if count := receivedCount.Load(); count != 2 {
			t.Fatalf("the host has %d requests, expected one of each of the 2 groups", count)
		}
		var tags []uint64
		for range 5 {
			response := <-responses
			require.NoError(t, response.Err)
			tags = append(tags, response.Request.Tag)
		}
		if !slices.IsSorted(tags) {
			t.Errorf("the requests ended in the order %v, expected that of the calls", tags)
		}
	})
}

func TestQueuedRequestEndsAsNotLeader(t *testing.T) {
	for _, cause := range []error{termraft.ErrOverloaded, ErrClientClosed, context.DeadlineExceeded} {
		synctest.Test(t, func(t *testing.T) {
			config := ClientConfig{MaxInFlightPerGroup: 1, RetryTimeout: time.Second}
			client, _, _ := newMockClient(t, config, ignoreRequest)
			first, timeout := sendRequests(client, 1), time.Hour
			if errors.Is(cause, ErrClientClosed) {
				time.AfterFunc(time.Millisecond, func() { _ = client.Close() })
			} else if errors.Is(cause, context.DeadlineExceeded) {
				timeout = time.Millisecond
			}
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			response := client.Do(ctx, mockRequest)
			if response.Outcome != termraft.NotLeader || !errors.Is(response.Err, cause) || response.AttemptCount != 0 {
				t.Errorf("%+v, expected NotLeader with %v and no attempt", response, cause)
			}
			<-first
			client.mutex.Lock()
			defer client.mutex.Unlock()
			if w := client.routes[testGroup].window.ordinary; w.activeCount != 0 || w.queued != nil {
				t.Errorf("the window is %+v after every request has ended, expected it to be empty", w)
			}
		})
	}
}

func TestGroupThatCommitsNowhereGetsFewDuplicates(t *testing.T) {
	const requestCount = 1000
	synctest.Test(t, func(t *testing.T) {
		var receivedCount atomic.Int64
		host := commitAt(time.Now().Add(1500*time.Millisecond), &receivedCount)

		client, _, _ := newMockClient(t, ClientConfig{}, host, host, host)
		responses := sendRequests(client, requestCount)
		// The requests are on host 1. Host 2 stays healthy, as it would through the commits of other groups.
		client.mutex.Lock()
		healthy := client.connectEndpoint(client.endpoints[2])
		client.mutex.Unlock()
		for range 149 {
			time.Sleep(10 * time.Millisecond)
			client.mutex.Lock()
			healthy.endpoint.isHealthy, healthy.stalledCheckCount = true, 0
			client.mutex.Unlock()
		}
		duplicateCount := receivedCount.Load() - requestCount
		if limit := int64(30 * trialDuplicatesPerCheck); duplicateCount == 0 || duplicateCount > limit {
			t.Errorf("the hosts got %d duplicates in 30 checks, expected from 1 to %d", duplicateCount, limit)
		}
		for range requestCount {
			require.NoError(t, (<-responses).Err)
		}
	})
}

func TestAllRequestsLeaveASilentHostOnceADuplicateHasSucceeded(t *testing.T) {
	const requestCount = 1000
	synctest.Test(t, func(t *testing.T) {
		client, _, _ := newMockClient(t, ClientConfig{}, ignoreRequest, commitRequest)
		start, responses := time.Now(), sendRequests(client, requestCount)
		for range requestCount {
			require.NoError(t, (<-responses).Err)
		}
		if delay := time.Since(start); delay > 350*time.Millisecond {
			t.Errorf("the last request ended after %v, expected one check after the failover at 300ms", delay)
		}
	})
}

func TestExpiryOfABacklogDoesNotDelayOtherReplies(t *testing.T) {
	const backlogCount = 20 * maxCallsPerLock
	synctest.Test(t, func(t *testing.T) {
		var receivedCount, expiredCount atomic.Int64
		host := commitAt(time.Now().Add(1500*time.Millisecond), &receivedCount)
		client, _, _ := newMockClient(t, ClientConfig{MaxInFlightPerGroup: 1, RetryTimeout: time.Second}, host)
		firstResponse := sendRequests(client, 1)
		// Each failure takes a millisecond, as it might in a process that is short of CPU time.
		for range backlogCount {
			client.Send(mockRequest, func(response Response) {
				if errors.Is(response.Err, termraft.ErrOverloaded) && response.Outcome == termraft.NotLeader {
					expiredCount.Add(1)
				}
				time.Sleep(time.Millisecond)
			})
		}
		require.NoError(t, (<-firstResponse).Err)
		startedAt := time.Now()
		require.NoError(t, client.Do(t.Context(), mockRequest).Err)
		if delay := time.Since(startedAt); delay > 0 {
			t.Errorf("a request during the expiry of the backlog took %v, expected no delay", delay)
		}
		time.Sleep(backlogCount * time.Millisecond)
		if count := expiredCount.Load(); count != backlogCount {
			t.Errorf("%d queued requests were refused, expected %d", count, backlogCount)
		}
	})
}
