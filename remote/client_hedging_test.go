package remote

import (
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

// delayedCluster is two mock hosts, whose delays and leader hints can change.
type delayedCluster struct {
	client          *Client
	log             *attemptLog
	delays, leaders [2]atomic.Int64
}

// newDelayedCluster returns a cluster that host 1 leads, with a client whose budget is copyCount second copies.
func newDelayedCluster(t *testing.T, copyCount int) *delayedCluster {
	c := &delayedCluster{}
	var hosts []mockHost
	for index := range c.delays {
		c.leaders[index].Store(1)
		hosts = append(hosts, func(conn net.Conn, reply wireReply) {
			reply.Reply = Reply{Outcome: termraft.Committed, Index: 7}
			if reply.opcode == opcodeRegisterSession {
				reply.Value.Data = []byte{1}
			}
			reply.leader = termraft.HostID(c.leaders[index].Load())
			time.AfterFunc(time.Duration(c.delays[index].Load())+time.Duration(reply.id), func() {
				_, _ = conn.Write(appendReply(nil, &reply))
			})
		})
	}
	c.client, c.log, _ = newMockClient(t, ClientConfig{ReadFromAnyReplica: true}, hosts...)
	c.repeatRequest(t, mockRequest, copyCount*repliesPerCopy)
	return c
}

// repeatRequest sends request count times, 10 ms apart, and returns the number of attempts that ended on host 1.
func (c *delayedCluster) repeatRequest(t *testing.T, request Request, count int) int {
	isOnFirstHost := func(attempt Attempt) bool { return attempt.Host == 1 }
	previousCount := c.log.countAttempts(isOnFirstHost)
	for range count {
		require.NoError(t, c.client.Do(t.Context(), request).Err)
		time.Sleep(10 * time.Millisecond)
	}
	return c.log.countAttempts(isOnFirstHost) - previousCount
}

var mockRead = Request{Group: testGroup, Operation: OperationRead}

const slowHostDelay = 100 * time.Millisecond

func TestOnlyIdempotentRequestsAreHedged(t *testing.T) {
	largeRequest := mockRequest
	largeRequest.Data = make([]byte, maxCopyBytes+1)
	for name, test := range map[string]struct {
		request  Request
		expected time.Duration
	}{
		"harmless command":       {mockRequest, minHedgeDelay},
		"large harmless command": {largeRequest, slowHostDelay},
		"exactly-once command":   {Request{Group: testGroup}, minHedgeDelay},
		"idempotent command":     {Request{Group: testGroup, Operation: OperationProposeIdempotent}, slowHostDelay},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newDelayedCluster(t, 1)
			c.repeatRequest(t, test.request, 1)
			c.delays[0].Store(int64(slowHostDelay))
			start := time.Now()
			require.NoError(t, c.client.Do(t.Context(), test.request).Err)
			if elapsed := time.Since(start).Round(time.Millisecond); elapsed != test.expected {
				t.Errorf("%s took %v, expected %v", name, elapsed, test.expected)
			}
		})
	}
}

func TestHedgedRequestsKeepTheirBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newDelayedCluster(t, 5)
		c.delays[0].Store(int64(slowHostDelay))
		c.delays[1].Store(int64(slowHostDelay))
		responses := sendRequests(c.client, 1000)
		copyCount := 0
		for range 1000 {
			copyCount += (<-responses).AttemptCount - 1
		}
		if copyCount != 5 {
			t.Errorf("%d second copies, expected 5", copyCount)
		}
	})
}

func TestSlowHostIsAvoidedUntilItRecovers(t *testing.T) {
	for _, request := range []Request{mockRead, mockRequest} {
		synctest.Test(t, func(t *testing.T) {
			c := newDelayedCluster(t, 1)
			c.delays[0].Store(int64(slowHostDelay))
			c.leaders[1].Store(2) // the late replies of host 1 still name host 1
			if count := c.repeatRequest(t, request, 200); count != 1 {
				t.Errorf("operation %d: the slow host got %d requests, expected 1", request.Operation, count)
			}
			c.delays[0].Store(0)
			c.repeatRequest(t, mockRead, 100)
			if count := c.repeatRequest(t, mockRead, 100); count != 50 {
				t.Errorf("the recovered host got %d of 100 reads, expected 50", count)
			}
		})
	}
}
