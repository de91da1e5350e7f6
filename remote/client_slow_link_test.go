package remote

import (
	"context"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

// slowLink is the bandwidth that all connections of a client share.
type slowLink struct {
	bytesPerSecond int
	mutex          sync.Mutex
	idleAt         time.Time
}

func (l *slowLink) waitForTransfer(byteCount int) {
	l.mutex.Lock()
	delay := max(time.Until(l.idleAt), 0) + time.Duration(byteCount)*time.Second/time.Duration(l.bytesPerSecond)
	l.idleAt = time.Now().Add(delay)
	l.mutex.Unlock()
	time.Sleep(delay)
}

const slowLinkSegmentBytes = 16 << 10

type slowConn struct {
	net.Conn
	link *slowLink
}

func (c slowConn) Read(output []byte) (int, error) {
	count, err := c.Conn.Read(output[:min(len(output), slowLinkSegmentBytes)])
	c.link.waitForTransfer(count)
	return count, err
}

func (c slowConn) Write(data []byte) (total int, err error) {
	for total < len(data) && err == nil {
		var count int
		count, err = c.Conn.Write(data[total:min(len(data), total+slowLinkSegmentBytes)])
		c.link.waitForTransfer(count)
		total += count
	}
	return total, err
}

func TestLargeTransferOverASlowLinkHasOneAttempt(t *testing.T) {
	largeRequest := mockRequest
	largeRequest.Data = make([]byte, MaxRequestBytes)
	// The delay is that of the bytes in the socket buffers, and of the commit.
	slowCommit := acceptSessions(delayHost(time.Second, commitRequest))
	largeValue := acceptSessions(func(conn net.Conn, reply wireReply) {
		reply.Reply = Reply{Outcome: termraft.Committed, Value: Value{Data: make([]byte, MaxValueBytes)}}
		_, _ = conn.Write(appendReply(nil, &reply))
	})
	for name, test := range map[string]struct {
		request Request
		host    mockHost
	}{"request": {largeRequest, slowCommit}, "reply": {mockRead, largeValue}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				client, _, _ := newMockClient(t, ClientConfig{}, test.host, test.host, test.host)
				link, dial := &slowLink{bytesPerSecond: 1 << 20}, client.config.Dial
				client.config.Dial = func(ctx context.Context, host termraft.HostID, address string) (net.Conn, error) {
					conn, err := dial(ctx, host, address)
					return slowConn{conn, link}, err
				}
				if response := client.Do(t.Context(), test.request); response.Err != nil || response.AttemptCount != 1 {
					t.Errorf("the error is %v after %d attempts, expected the success of attempt 1",
						response.Err, response.AttemptCount)
				}
			})
		})
	}
}

func TestLargeRequestLeavesASilentHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, _, _ := newMockClient(t, ClientConfig{}, ignoreRequest, commitRequest)
		request, startedAt := mockRequest, time.Now()
		request.Data = make([]byte, 1<<20)
		require.NoError(t, client.Do(t.Context(), request).Err)
		if elapsed := time.Since(startedAt); elapsed > time.Second {
			t.Errorf("the request took %v, expected at most 1s", elapsed)
		}
	})
}
