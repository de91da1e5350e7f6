package remote

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/access"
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
		c.serverStoppers[1]()
		c.startServer(1)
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
		_, err := c.newClient(ClientConfig{}, 1).Propose(t.Context(), 9, nil)
		if !errors.Is(err, ErrGroupNotFound) || !errors.Is(err, termraft.ErrNotLeader) {
			t.Errorf("the error is %v, expected ErrGroupNotFound and ErrNotLeader", err)
		}
		c.options.Authorize = nil // the in-memory network is not loopback
		c.serverStoppers[1]()
		c.startServer(1)
		if _, err = c.newClient(ClientConfig{}, 1).Read(t.Context(), testGroup, nil); !errors.Is(err, access.ErrForbidden) {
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
