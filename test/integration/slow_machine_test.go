package termraft_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

const slowCallDuration = 18 * time.Second

// The writes during the slow call are several times the memory limit. The follower must keep storing them, or the
// leader compacts its log and the follower needs a further snapshot.
func TestFollowerKeepsUpDuringSlowCall(t *testing.T) {
	o := options{configure: func(config *termraft.Config) { config.MaxPendingBytes = 1 << 20 }}
	steps := map[string]step{"Restore": stepRestore, "Snapshot": stepSnapshot, "WriteTo": stepWrite}
	runCases(t, o, steps, func(t *testing.T, c *fixture, slowStep step) {
		c.setLeader(1)
		_, err := c.getReplica(3).Snapshot(t.Context())
		requireNoError(t, err)
		c.StopHost(3)
		var callCount atomic.Int64
		returned := make(chan struct{})
		c.startPrepared(3, func(m *machine) {
			m.setHook(slowStep, func() error {
				if callCount.Add(1) == 1 {
					time.Sleep(slowCallDuration)
					close(returned)
				}
				return nil
			})
		})
		l := c.newLoad()
		l.addClient(1, 1, 20*time.Millisecond, 8<<10)
		<-returned
		ctx := newTimeout(t, 2*electionTimeout)
		readyErr := c.GetHost(3).WaitReady(ctx)
		_, proposeErr := c.getReplica(3).Propose(ctx, newPayload(0))
		expectTrue(t, readyErr == nil && proposeErr == nil, "WaitReady: %v; Propose: %v", readyErr, proposeErr)
		expectEqual(t, "error of the transfer", c.getReplica(3).TransferLeadership(ctx, 3), nil)
		c.WaitUntil("the job has run on host 3", func() bool { return c.getReplica(3).Jobs()[0].Term != 0 })
		expectEqual(t, "error of the context", ctx.Err(), nil)
		l.finishWithoutErrors(1, electionTimeout)
		expectEqual(t, "SnapshotsReceived", c.GetHost(3).Stats().SnapshotsReceived, 0)
		c.expectSameState(1, 2, 3)
	})
}
