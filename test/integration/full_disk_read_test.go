package termraft_test

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
)

func TestFullFollowerServesReadsAfterACommit(t *testing.T) {
	knownissue.ExpectFailure(t, "ReadBarrier on host 3 returned", func(t *testing.T) {
		runCluster(t, options{}, func(t *testing.T, c *fixture) {
			c.limitVolumes()
			c.setLeader(1)
			c.takeFreeSpace(3)
			c.waitForFullDisks(3)
			requireNoError(t, c.getReplica(3).ReadBarrier(t.Context()))
			c.commit(1, 100)
			err := c.getReplica(3).ReadBarrier(t.Context())
			expectTrue(t, err == nil, "ReadBarrier on host 3 returned %v", err)
		})
	})
}
