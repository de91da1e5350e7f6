package remote

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

func TestFloodingConnectionDelaysOnlyItsOwnPriority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, termrafttest.Config[*commandList]{})
		c.options.SelectPriority = func(_ *Caller, request Request) termraft.Priority {
			if string(request.Data) == "renewal" {
				return termraft.PriorityHigh
			}
			return termraft.PriorityNormal
		}
		for _, host := range c.GetHostIDs() {
			c.restartServer(host)
		}
		leader := c.WaitForLeader(testGroup)
		var refusalCount atomic.Int64
		flooder := c.newClient(ClientConfig{ObserveAttempt: func(attempt Attempt) {
			if errors.Is(attempt.Err, termraft.ErrOverloaded) {
				refusalCount.Add(1)
			}
		}}, leader)
		other := c.newClient(ClientConfig{}, leader)
		sendCommand := func(client *Client, command string) func() error {
			return func() error {
				result := make(chan error, 1)
				request := Request{Group: testGroup, Operation: OperationProposeIdempotent, Data: []byte(command)}
				request.IsUrgent = command == "renewal"
				client.Send(request, func(response Response) { result <- response.Err })
				return <-result
			}
		}
		calls := map[string]func() error{
			"a high command of the flooder": sendCommand(flooder, "renewal"),
			"another client's command":      sendCommand(other, "other"),
			"an embedded proposal": func() error {
				_, err := c.GetGroup(leader, testGroup).Propose(t.Context(), nil)
				return err
			},
		}
		for range 10 {
			for range 1000 { // a second of work
				flooder.Send(Request{Group: testGroup, Operation: OperationProposeIdempotent, Data: []byte("slow")}, func(Response) {})
			}
			for name, call := range calls {
				startedAt := time.Now()
				require.NoError(t, call())
				if elapsed := time.Since(startedAt); elapsed > 250*time.Millisecond {
					t.Fatalf("%s took %v of virtual time, expected at most 250ms", name, elapsed)
				}
			}
		}
		if refusalCount.Load() == 0 {
			t.Error("no command of the flood was refused")
		}
	})
}
