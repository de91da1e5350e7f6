package termraft_test

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

func TestRetainedLogStaysWithinItsLimitAcrossRestarts(t *testing.T) {
	runCluster(t, options{hostCount: 1, configure: limitRetentionToOneMebibyte}, func(t *testing.T, c *fixture) {
		var positions [4]termraft.Position // 400 KiB apart
		for i := range positions {
			positions[i] = c.commitAndGetPosition()
			c.commit(1, 0)
			requireNoError(t, readFirstCommand(t, c.getReplica(1), positions[i]))
			c.commit(8, 50<<10)
			c.compactLog(100)
			c.RestartHost(1)
			c.WaitForReplicas(1)
			time.Sleep(10 * electionTimeout)
		}
		expectRetainedEntry(t, readFirstCommand(t, c.getReplica(1), positions[2]))
		expectError(t, readFirstCommand(t, c.getReplica(1), positions[0]), termraft.ErrCompacted)
	})
}
