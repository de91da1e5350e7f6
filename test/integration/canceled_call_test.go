package termraft_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// A call that has ended keeps its data in a queue or an attempt, so it must keep its part of MaxPendingBytes.
func TestCanceledCallsStayWithinMaxPendingBytes(t *testing.T) {
	const groupCount, callBytes, limitBytes = 40, 64 << 10, 1 << 20
	runVariants(t, map[string]func(*fixture){
		"waiting for a leader": func(c *fixture) {
			c.IsolateHost(1)
			time.Sleep(3 * electionTimeout)
		},
		"attempted": func(c *fixture) {
			for group := range termraft.GroupID(groupCount) {
				c.SetLeader(group+1, 2)
			}
			c.IsolateHost(1)
		},
	}, func(t *testing.T, beginFault func(*fixture)) {
		runCluster(t, options{groupCount: groupCount, configure: limitPendingBytes}, func(t *testing.T, c *fixture) {
			for group := range termraft.GroupID(groupCount) {
				c.WaitForLeader(group + 1)
			}
			beginFault(c)
			admittedBytes := 0
			for group := range termraft.GroupID(groupCount) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
				if _, err := c.GetGroup(1, group+1).Propose(ctx, newPayload(callBytes)); !errors.Is(err, termraft.ErrOverloaded) {
					admittedBytes += callBytes
				}
				cancel()
			}
			expectTrue(t, admittedBytes > 0 && admittedBytes <= limitBytes, "%d bytes were admitted, expected 1 to %d", admittedBytes, limitBytes)
			c.HealNetwork()
			c.WaitUntil("no byte is charged", func() bool { return c.GetHost(1).Stats().PendingBytes == 0 })
		})
	})
}
