package remote

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/access"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

func TestPermanentFailuresAreNotRetried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, termrafttest.Config[*commandList]{HostCount: 1})
		c.options.Validate = func(_ Operation, data []byte) error {
			if string(data) == "invalid" {
				return errors.New("unknown verb")
			}
			return nil
		}
		c.restartServer(1)
		client := c.newClient(ClientConfig{}, 1)
		for _, test := range []struct {
			operation       Operation
			data            string
			expectedOutcome termraft.Outcome
			expectedErr     error
			expectedText    string
		}{
			{OperationPropose, "invalid", termraft.NotLeader, ErrInvalidRequest, "unknown verb"},
			{OperationRead, "invalid", termraft.NotLeader, ErrInvalidRequest, "unknown verb"},
			{OperationRead + 1, "", termraft.NotLeader, ErrInvalidRequest, "unknown operation"},
			{OperationPropose, strings.Repeat("a", MaxRequestBytes+1), termraft.NotLeader, termraft.ErrTooLarge, "at most"},
			{OperationPropose, "error", termraft.Committed, ErrApplication, "the quota is used up"},
			{OperationProposeIdempotent, "integer", termraft.Committed, ErrApplication, "EncodeResult"},
			{OperationRead, "error", termraft.Committed, ErrApplication, "no such key"},
			{OperationRead, "panic", termraft.Committed, ErrApplication, "panic"},
			{OperationRead, "oversize", termraft.Committed, ErrApplication, "at most"},
		} {
			response := client.Do(t.Context(), Request{Group: testGroup, Operation: test.operation, Data: []byte(test.data)})
			if response.Outcome != test.expectedOutcome || !errors.Is(response.Err, test.expectedErr) ||
				!strings.Contains(response.Err.Error(), test.expectedText) || response.AttemptCount > 1 {
				t.Errorf("%.10q gave %+v after %d attempts, expected %v with %q and %q after at most 1",
					test.data, response.Reply, response.AttemptCount, test.expectedOutcome, test.expectedErr, test.expectedText)
			}
		}
	})
}

func TestAuthorizeRequestSeesEveryRequestWithItsCallerAndGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, termrafttest.Config[*commandList]{HostCount: 1})
		c.options.AuthorizeRequest = func(caller *Caller, request Request) error {
			return fmt.Errorf("%s, group %d, operation %d, %q", caller.Address, request.Group, request.Operation, request.Data)
		}
		c.restartServer(1)
		client := c.newClient(ClientConfig{}, 1)
		for operation, expectedText := range map[Operation]string{
			OperationPropose:           `, group 1, operation 3, ""`,
			OperationProposeIdempotent: `, group 1, operation 1, "a"`,
			OperationRead:              `, group 1, operation 2, "a"`,
		} {
			startedAt := time.Now()
			response := client.Do(t.Context(), Request{Group: testGroup, Operation: operation, Data: []byte("a")})
			if !errors.Is(response.Err, access.ErrForbidden) || !errors.Is(response.Err, termraft.ErrNotLeader) ||
				!strings.Contains(response.Err.Error(), ": forbidden, and not applied") ||
				!strings.Contains(response.Err.Error(), clientAddress+expectedText) || time.Since(startedAt) > time.Second {
				t.Errorf("operation %d gave %v after %v, expected ErrForbidden with %s at once",
					operation, response.Err, time.Since(startedAt), expectedText)
			}
		}
		if commands := c.getCommands(); len(commands) > 0 {
			t.Errorf("the group has applied %q, expected nothing", commands)
		}
	})
}

func TestSlowQueriesDelayNoOtherRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startTestCluster(t, termrafttest.Config[*commandList]{HostCount: 1}).newClient(ClientConfig{}, 1)
		proposeCommand(t, client, "first")
		var pending sync.WaitGroup
		defer pending.Wait()
		for _, slowCount := range []int{8, 2 * maxRunningQueries} {
			for range slowCount {
				pending.Go(func() {
					if _, err := client.Read(t.Context(), testGroup, []byte("slow")); err != nil {
						t.Error(err)
					}
				})
			}
			time.Sleep(slowQueryDuration / 10)
			startedAt := time.Now()
			proposeCommand(t, client, "next")
			if slowCount < maxRunningQueries {
				_, err := client.Read(t.Context(), testGroup, []byte("quick"))
				require.NoError(t, err)
			}
			if elapsed := time.Since(startedAt); elapsed > slowQueryDuration/10 {
				t.Errorf("the requests beside %d slow queries took %v, expected no wait for them", slowCount, elapsed)
			}
		}
	})
}

func TestClientThatReadsNothingDelaysNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, termrafttest.Config[*commandList]{HostCount: 1})
		clientEnd, serverEnd := net.Pipe()
		server := NewServer(c.GetHost(1), c.options)
		set := server.startConnectionSet()
		set.startConnection(serverEnd)
		go func() {
			_, _ = clientEnd.Write(appendRequest(appendHandshake(nil, 1), &wireRequest{id: 1, group: testGroup}))
		}()
		_, err := newFrameReader(clientEnd).readReply()
		require.NoError(t, err)
		time.Sleep(time.Second)
		client := newTestClient(t, ClientConfig{
			Seeds: []string{"pipe"},
			Dial: func(context.Context, termraft.HostID, string) (net.Conn, error) {
				clientEnd, serverEnd := net.Pipe()
				set.startConnection(serverEnd)
				return clientEnd, nil
			},
		})
		if reply := proposeCommand(t, client, "a"); string(reply.Value.Data) != "2" {
			t.Errorf("the value is %q, expected 2", reply.Value.Data)
		}
		set.releaseSocket()
		require.NoError(t, client.Close(), clientEnd.Close(), server.Shutdown(t.Context()))
	})
}

func TestLookupsOfManyClientsShareTheCatalogsAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, termrafttest.Config[*commandList]{HostCount: 1})
		var fetchCount atomic.Int64
		cache := lookupCache[int]{server: NewServer(c.GetHost(1), c.options)}
		cache.fetch = func(context.Context, int) ([]byte, error) {
			time.Sleep(10 * time.Millisecond)
			switch count := fetchCount.Add(1); count {
			case 3:
				return nil, termraft.ErrTimeout
			case 4:
				return nil, ErrGroupNotFound
			default:
				return fmt.Append(nil, count), nil
			}
		}
		// Each answer but the first is that of the previous round's fetch. A timeout keeps the answer.
		for round, expected := range []string{"1", "1", "2", "2"} {
			var pending sync.WaitGroup
			for range 1000 {
				pending.Go(func() {
					if data, err := cache.getAnswer(7, true); string(data) != expected || err != nil {
						t.Errorf("round %d gave %q and %v, expected %q", round, data, err, expected)
					}
				})
			}
			pending.Wait()
			if round < 3 {
				time.Sleep(time.Second)
			}
		}
		time.Sleep(20 * time.Millisecond)
		if _, err := cache.getAnswer(7, true); !errors.Is(err, ErrGroupNotFound) || fetchCount.Load() != 4 {
			t.Errorf("the error is %v after %d fetches, expected ErrGroupNotFound after 4", err, fetchCount.Load())
		}
	})
}

func TestQueriesArriveWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startTestCluster(t, termrafttest.Config[*commandList]{HostCount: 1}).newClient(ClientConfig{}, 1)
		for _, query := range []string{"", "\x00", "\x01", "\x02key", "\x03key", strings.Repeat("k", 255)} {
			reply, err := client.Read(t.Context(), testGroup, []byte(query))
			if int(reply.Value.Code) != len(query) || err != nil {
				t.Errorf("the query %q gave %+v, expected its length as the code", query, reply)
			}
		}
	})
}

func TestSeedReportsAMissingGroupAndARefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, termrafttest.Config[*commandList]{HostCount: 1})
		for _, client := range []*Client{
			c.newClient(ClientConfig{}, 1),
			c.newClient(ClientConfig{Addresses: map[termraft.HostID]string{1: getServerAddress(1)}}),
		} {
			for _, operation := range []Operation{OperationPropose, OperationRead} {
				startedAt := time.Now()
				err := client.Do(t.Context(), Request{Group: 9, Operation: operation}).Err
				if elapsed := time.Since(startedAt); !errors.Is(err, ErrGroupNotFound) ||
					!errors.Is(err, termraft.ErrNotLeader) || elapsed > 5*time.Second {
					t.Errorf("the error is %v after %v, expected ErrGroupNotFound and ErrNotLeader within 5s", err, elapsed)
				}
			}
		}
		c.options.Authorize = nil // the in-memory network is not loopback
		c.restartServer(1)
		if _, err := c.newClient(ClientConfig{}, 1).Read(t.Context(), testGroup, nil); !errors.Is(err, access.ErrForbidden) {
			t.Errorf("the error is %v, expected ErrForbidden", err)
		}
	})
}

func FuzzFrames(f *testing.F) {
	f.Add(appendRequest(nil, &wireRequest{id: 1, group: 2, opcode: opcodeProposeOnce, client: 3, sequence: 4}))
	f.Add(appendRequest(nil, &wireRequest{id: 1, group: 2, opcode: opcodeShortRead1, data: []byte("\x01key")}))
	f.Add(appendReply(nil, &wireReply{id: 1, Reply: newFailure(termraft.Unknown, termraft.ErrTimeout)}))
	f.Add(appendReply(nil, &wireReply{id: 1, Reply: Reply{Value: Value{Code: 255, Data: []byte("value")}}}))
	f.Fuzz(func(t *testing.T, input []byte) {
		if request, err := newFrameReader(bytes.NewReader(input)).readRequest(); err == nil {
			if encoded := appendRequest(nil, &request); len(encoded) > len(input) {
				t.Errorf("the request %q encodes to the longer %q", input, encoded)
			}
		}
		if reply, err := newFrameReader(bytes.NewReader(input)).readReply(); err == nil {
			encoded := appendReply(nil, &reply)
			decoded, err := newFrameReader(bytes.NewReader(encoded)).readReply()
			if err != nil || !bytes.Equal(appendReply(nil, &decoded), encoded) {
				t.Errorf("%+v decodes to %+v with error %v", reply, decoded, err)
			}
		}
	})
}
