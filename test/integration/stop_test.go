package termraft_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// A read of the log for the state machine can complete in the step that stops the group.
func TestStopDuringReplay(t *testing.T) {
	runCluster(t, options{hostCount: 1, voterCount: 1, isRealTime: true, configure: func(config *termraft.Config) {
		config.SnapshotLogBytes = 1 << 30
	}}, func(t *testing.T, c *fixture) {
		c.commit(20, 100)
		host := c.GetHost(1)
		requireNoError(t, c.getReplica(1).Stop(t.Context()))
		for i := range 50_000 {
			group, err := host.StartGroup(termraft.GroupConfig{ID: 1, StateMachine: &machine{}})
			requireNoError(t, err)
			for startedAt := time.Now(); time.Since(startedAt) < time.Duration(i%200)*time.Microsecond; {
				continue // a sleep cannot be this short
			}
			requireNoError(t, group.Stop(t.Context()))
		}
	})
}

func TestStopWaitsForSnapshotWriter(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		c.commit(1, 0)
		replica := c.setLeader(1)
		var isWriting atomic.Bool
		c.GetStateMachine(1, 1).setHook(stepWrite, func() error {
			isWriting.Store(true)
			defer isWriting.Store(false)
			time.Sleep(electionTimeout / 2)
			return nil
		})
		go func() { _, _ = replica.Snapshot(t.Context()) }() // Stop may end the call with an error
		c.WaitUntil("WriteTo runs", isWriting.Load)
		requireNoError(t, replica.Stop(t.Context()))
		expectTrue(t, !isWriting.Load(), "Stop returned while WriteTo was running")
	})
}
