package termraft_test

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
)

// A rolling change of the election timeout passes through this configuration.
func TestLeaderWithALongerElectionTimeoutKeepsItsFollowers(t *testing.T) {
	knownissue.ExpectFailure(t, "the number of elections", func(t *testing.T) {
		o := options{electionTimeout: 300 * time.Millisecond, configure: func(config *termraft.Config) {
			if config.HostID == 1 {
				config.ElectionTimeout = 3 * time.Second
			}
		}}
		runCluster(t, o, func(t *testing.T, c *fixture) {
			c.SetLeader(1, 1)
			electionCount := c.countElections()
			time.Sleep(20 * time.Second)
			expectEqual(t, "the number of elections without a fault", c.countElections()-electionCount, 0)
		})
	})
}
