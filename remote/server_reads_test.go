package remote

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

// serialQuerier runs 200 queries a second, and ignores their contexts.
type serialQuerier struct{ slot chan struct{} }

func (q serialQuerier) Query([]byte) (Value, error) {
	q.slot <- struct{}{}
	time.Sleep(5 * time.Millisecond)
	<-q.slot
	return Value{}, nil
}

// blockingQuerier waits for the end of each query's context.
type blockingQuerier struct {
	Querier
	runningCount, deadlineCount atomic.Int32
}

func (q *blockingQuerier) QueryContext(ctx context.Context, _ *Caller, _ []byte) (Value, error) {
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		q.deadlineCount.Add(1)
	}
	q.runningCount.Add(1)
	defer q.runningCount.Add(-1)
	<-ctx.Done()
	return Value{}, ctx.Err()
}

func startClusterWithQuerier(t *testing.T, querier Querier) *testCluster {
	c := startTestCluster(t, termrafttest.Config[*commandList]{HostCount: 1})
	c.options.FindReplica = func(id termraft.GroupID) (Replica, bool) {
		return Replica{Group: c.GetGroup(1, id), Querier: querier}, true
	}
	c.restartServer(1)
	return c
}

func TestHostRecoversAtOnceFromABacklogOfAbandonedReads(t *testing.T) {
	for name, read := range map[string]func(*Client){
		"deadline": func(client *Client) {
			client.Send(Request{Group: testGroup, Operation: OperationRead, Deadline: time.Now().Add(time.Second)}, func(Response) {})
		},
		"cancellation": func(client *Client) {
			ctx, cancel := context.WithCancel(context.Background())
			time.AfterFunc(time.Second, cancel)
			_, _ = client.Read(ctx, testGroup, nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				client := startClusterWithQuerier(t, serialQuerier{make(chan struct{}, 1)}).newClient(ClientConfig{}, 1)
				var readers sync.WaitGroup
				for range 4000 {
					readers.Go(func() { read(client) })
					time.Sleep(time.Second / 2000)
				}
				time.Sleep(time.Second)
				readers.Wait()
				startedAt := time.Now()
				if _, err := client.Read(t.Context(), testGroup, nil); err != nil || time.Since(startedAt) > time.Second/2 {
					t.Errorf("the first read after the overload has taken %v with error %v, expected at most 500ms", time.Since(startedAt), err)
				}
			})
		})
	}
}

func TestContextOfAQueryEndsWithItsRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		querier := new(blockingQuerier)
		client := startClusterWithQuerier(t, querier).newClient(ClientConfig{}, 1)
		expectEnd := func(ctx context.Context, request Request, expected error) {
			t.Helper()
			request.Group, request.Operation, request.Data = testGroup, OperationRead, []byte{byte(opcodeShortRead1)}
			time.AfterFunc(100*time.Millisecond, func() {
				if querier.runningCount.Load() != 1 {
					t.Errorf("%d queries are running, expected 1", querier.runningCount.Load())
				}
			})
			err := client.Do(ctx, request).Err
			if time.Sleep(10 * time.Millisecond); !errors.Is(err, expected) || querier.runningCount.Load() != 0 {
				t.Errorf("the read has ended with %v and left %d queries, expected %v and none", err, querier.runningCount.Load(), expected)
			}
		}
		expectEnd(t.Context(), Request{Deadline: time.Now().Add(200 * time.Millisecond)}, context.DeadlineExceeded)
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(200*time.Millisecond, cancel)
		expectEnd(ctx, Request{}, context.Canceled)
		time.AfterFunc(200*time.Millisecond, func() { _ = client.Close() })
		expectEnd(t.Context(), Request{}, ErrClientClosed)
		if count := querier.deadlineCount.Load(); count != 1 {
			t.Errorf("%d queries have had a deadline, expected 1", count)
		}
	})
}

func TestReadAtAnIndexNeedsNoMajorityAndSeesThatIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, termrafttest.Config[*commandList]{})
		c.SetLeader(testGroup, 1)
		writer := c.newClient(ClientConfig{}, 1)
		first := proposeCommand(t, writer, "a")
		c.WaitForReplicas(testGroup)
		c.IsolateHost(3)
		second := proposeCommand(t, writer, "b")
		for index, expected := range map[uint64]string{first.Index: "1", second.Index: "2"} {
			response := c.newClientOfHost(3).Do(t.Context(), Request{Group: testGroup, Operation: OperationRead, MinIndex: index, MinTerm: first.Term})
			if index == second.Index && errors.Is(response.Err, termraft.ErrTimeout) {
				continue // host 3 cannot name the other hosts
			}
			require.NoError(t, response.Err)
			if string(response.Value.Data) != expected || response.Index < index {
				t.Errorf("the read at index %d has returned %q at index %d, expected %q", index, response.Value.Data, response.Index, expected)
			}
		}
		if err := writer.Do(t.Context(), Request{Group: testGroup, Operation: OperationRead, MinIndex: 1 << 40}).Err; !errors.Is(err, ErrInvalidRequest) {
			t.Errorf("a read at an index that has not committed has ended with %v, expected ErrInvalidRequest", err)
		}
	})
}
