package remote

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

type querierFunc func(query []byte) (Value, error)

func (f querierFunc) Query(query []byte) (Value, error) { return f(query) }

// pipeServer is the Server of a sole host, with one connection that has no buffer and has completed its handshake.
type pipeServer struct {
	*Server
	clientEnd net.Conn
	frames    frameReader
}

func startPipeServer(t *testing.T, querier querierFunc) *pipeServer {
	c := startTestCluster(t, termrafttest.Config[*commandList]{HostCount: 1})
	c.options.FindReplica = func(id termraft.GroupID) (Replica, bool) {
		return Replica{Group: c.GetGroup(1, id), Querier: querier}, true
	}
	clientEnd, serverEnd := net.Pipe()
	s := &pipeServer{Server: NewServer(c.GetHost(1), c.options), clientEnd: clientEnd, frames: newFrameReader(clientEnd)}
	set := s.startConnectionSet()
	set.startConnection(serverEnd)
	set.releaseSocket()
	t.Cleanup(func() {
		_ = clientEnd.Close()
		_ = s.Shutdown(t.Context())
	})
	_, writeErr := clientEnd.Write(appendHandshake(nil, 1))
	reply, err := s.frames.readReply()
	require.NoError(t, writeErr, err, reply.Err)
	return s
}

func (s *pipeServer) sendReads(t *testing.T, count int, query []byte) {
	for id := range uint64(count) {
		_, err := s.clientEnd.Write(appendRequest(nil, &wireRequest{id: id + 1, group: testGroup, opcode: opcodeRead, data: query}))
		require.NoError(t, err)
	}
}

// expectClosed ends the test unless the server has closed the connection.
func (s *pipeServer) expectClosed(t *testing.T) {
	t.Helper()
	_ = s.clientEnd.SetReadDeadline(time.Now().Add(time.Second))
	if _, err := s.clientEnd.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Fatalf("a read from the connection has error %v, expected EOF", err)
	}
}

func measureLiveHeapBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestValuesForAClientThatDoesNotReadAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const valueBytes, maxGrowthBytes = 2 << 20, 48 << 20
		s := startPipeServer(t, func([]byte) (Value, error) {
			time.Sleep(slowQueryDuration)
			return Value{Data: make([]byte, valueBytes)}, nil
		})
		initialBytes := measureLiveHeapBytes()
		s.sendReads(t, maxRunningQueries, nil)
		time.Sleep(time.Second)
		if growth := measureLiveHeapBytes() - initialBytes; growth > maxGrowthBytes {
			t.Errorf("the heap has grown by %d bytes, expected at most %d", growth, maxGrowthBytes)
		}
		isAnswered := map[uint64]bool{}
		for range maxRunningQueries {
			reply, err := s.frames.readReply()
			require.NoError(t, err, reply.Err)
			if isAnswered[reply.id] || len(reply.Value.Data) != valueBytes {
				t.Fatalf("request %d has a second reply, or a value of %d bytes", reply.id, len(reply.Value.Data))
			}
			isAnswered[reply.id] = true
		}
	})
}

func TestSlowQueriesWithLargeValuesRunConcurrently(t *testing.T) {
	checkConcurrentLargeValues(t, 20*time.Millisecond)
}

func TestSlowQueriesWithLargeValuesRunConcurrentlyOnASlowLink(t *testing.T) {
	checkConcurrentLargeValues(t, 200*time.Millisecond)
}

// checkConcurrentLargeValues runs queries that end together, for a client that takes transferTime for each value.
func checkConcurrentLargeValues(t *testing.T, transferTime time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		value := Value{Data: make([]byte, 2<<20)}
		s := startPipeServer(t, func([]byte) (Value, error) {
			time.Sleep(time.Second)
			return value, nil
		})
		startedAt := time.Now()
		s.sendReads(t, maxRunningQueries, nil)
		for range maxRunningQueries {
			reply, err := s.frames.readReply()
			require.NoError(t, err, reply.Err)
			time.Sleep(transferTime)
		}
		if elapsed, limit := time.Since(startedAt), 2*time.Second+maxRunningQueries*transferTime; elapsed > limit {
			t.Errorf("the replies took %v, expected at most %v", elapsed, limit)
		}
	})
}

func TestClientThatDoesNotReadIsDisconnected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startPipeServer(t, func([]byte) (Value, error) { return Value{}, nil })
		s.sendReads(t, 1, nil)
		time.Sleep(time.Minute)
		s.expectClosed(t)
	})
}

func TestBytesOfWaitingQueriesAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startPipeServer(t, func([]byte) (Value, error) {
			time.Sleep(slowQueryDuration)
			return Value{}, nil
		})
		const queryCount = 9 // one more than fits
		for range 2 {
			s.sendReads(t, queryCount, make([]byte, MaxRequestBytes))
			for index := range queryCount {
				reply, err := s.frames.readReply()
				if require.NoError(t, err); errors.Is(reply.Err, termraft.ErrOverloaded) != (index == 0) {
					t.Errorf("reply %d has error %v, expected ErrOverloaded for the first reply only", index, reply.Err)
				}
			}
		}
	})
}

func TestLengthOfAFrameAllocatesNoBody(t *testing.T) {
	frames := newFrameReader(bytes.NewReader(binary.LittleEndian.AppendUint32(nil, maxFrameBytes)))
	if body, err := frames.readFrame(); err == nil || cap(body) > maxFrameBytes/100 {
		t.Fatalf("the buffer has %d bytes with error %v, expected an error and at most %d", cap(body), err, maxFrameBytes/100)
	}
}

func TestUnfinishedFrameTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startPipeServer(t, nil)
		_, err := s.clientEnd.Write(binary.LittleEndian.AppendUint32(nil, maxFrameBytes))
		require.NoError(t, err)
		time.Sleep(time.Minute)
		s.expectClosed(t)
	})
}

func TestSlowAndIdleClientsStayConnected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startPipeServer(t, func(query []byte) (Value, error) { return Value{Data: query}, nil })
		s.clientEnd = slowConn{s.clientEnd, &slowLink{bytesPerSecond: 16 << 10}}
		s.frames = newFrameReader(s.clientEnd)
		query := bytes.Repeat([]byte("abcdefg"), 1<<16)
		for range 2 {
			s.sendReads(t, 1, query)
			if reply, err := s.frames.readReply(); err != nil || !bytes.Equal(reply.Value.Data, query) {
				t.Fatalf("the value has %d bytes with error %v, expected the query", len(reply.Value.Data), err)
			}
			time.Sleep(time.Minute)
		}
	})
}

func TestGoexitInAQueryClosesOnlyItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startPipeServer(t, func([]byte) (Value, error) {
			runtime.Goexit()
			return Value{}, nil
		})
		s.sendReads(t, 1, nil)
		s.expectClosed(t)
		require.NoError(t, s.Shutdown(t.Context()))
	})
}
