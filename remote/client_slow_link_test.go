package remote

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/termrafttest"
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
				limitBandwidth(client, 1<<20)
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

// proxiedConn accepts writes at once, as a local proxy with large socket buffers does.
type proxiedConn struct {
	net.Conn
	writes chan []byte
}

func (c proxiedConn) Write(data []byte) (int, error) {
	c.writes <- slices.Clone(data)
	return len(data), nil
}

func (c proxiedConn) forwardWrites(ctx context.Context) {
	for {
		select {
		case data := <-c.writes:
			// After a failure, the client's read fails too.
			_, _ = c.Conn.Write(data)
		case <-ctx.Done():
			return
		}
	}
}

func TestLargeRequestThroughABufferingProxyHasOneAttempt(t *testing.T) {
	for _, test := range []struct{ megabitsPerSecond, requestBytes int }{{10, 4 << 20}, {5, 1 << 20}, {2, 512 << 10}} {
		synctest.Test(t, func(t *testing.T) {
			c := startTestCluster(t, termrafttest.Config[*commandList]{})
			c.SetLeader(testGroup, 1)
			var proxies sync.WaitGroup
			t.Cleanup(proxies.Wait)
			client := c.newClient(ClientConfig{}, 1)
			link, dial := &slowLink{bytesPerSecond: test.megabitsPerSecond * 1e6 / 8}, client.config.Dial
			client.config.Dial = func(ctx context.Context, host termraft.HostID, address string) (net.Conn, error) {
				conn, err := dial(ctx, host, address)
				proxied := proxiedConn{slowConn{conn, link}, make(chan []byte, 1024)}
				proxies.Go(func() { proxied.forwardWrites(ctx) })
				return proxied, err
			}
			response := client.Do(t.Context(), Request{Group: testGroup, Data: make([]byte, test.requestBytes)})
			if response.Err != nil || response.AttemptCount != 1 {
				t.Errorf("%+v: the error is %v after %d attempts, expected the success of attempt 1",
					test, response.Err, response.AttemptCount)
			}
		})
	}
}

func TestServerReportsNoProgressUnlessAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startPipeServer(t, func([]byte) (Value, error) { return Value{}, nil })
		s.sendReads(t, 1, make([]byte, 4*chunkBytes))
		if reply, err := s.frames.readReply(); err != nil || reply.id != 1 || reply.opcode != opcodeRead {
			t.Errorf("the first reply is %+v with error %v, expected that of the read", reply, err)
		}
	})
}

// limitBandwidth puts the later connections of client on one slowLink.
func limitBandwidth(client *Client, bytesPerSecond int) {
	link, dial := &slowLink{bytesPerSecond: bytesPerSecond}, client.config.Dial
	client.config.Dial = func(ctx context.Context, host termraft.HostID, address string) (net.Conn, error) {
		conn, err := dial(ctx, host, address)
		return slowConn{conn, link}, err
	}
}

func TestLargeReplyAtOneMegabitHasOneAttempt(t *testing.T) {
	host := acceptSessions(func(conn net.Conn, reply wireReply) {
		reply.Reply = Reply{Outcome: termraft.Committed, Value: Value{Data: make([]byte, 1<<20)}}
		_, _ = conn.Write(appendReply(nil, &reply))
	})
	synctest.Test(t, func(t *testing.T) {
		client, _, _ := newMockClient(t, ClientConfig{}, host, host, host)
		limitBandwidth(client, 1e6/8)
		if count := client.Do(t.Context(), mockRead).AttemptCount; count != 1 {
			t.Errorf("the read has taken %d attempts, expected 1", count)
		}
	})
}

func TestReplyBelowOneChunkArrivesOverAVerySlowLink(t *testing.T) {
	host := acceptSessions(func(conn net.Conn, reply wireReply) {
		reply.Reply = Reply{Outcome: termraft.Committed, Value: Value{Data: make([]byte, 60_000)}}
		_, _ = conn.Write(appendReply(nil, &reply))
	})
	synctest.Test(t, func(t *testing.T) {
		client, _, _ := newMockClient(t, ClientConfig{}, host)
		limitBandwidth(client, 128e3/8)
		require.NoError(t, client.Do(t.Context(), mockRead).Err)
	})
}
