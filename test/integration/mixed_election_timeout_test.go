package termraft_test

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// A rolling change of the election timeout passes through this configuration.
func TestLeaderWithALongerElectionTimeoutKeepsItsFollowers(t *testing.T) {
	o := options{electionTimeout: 300 * time.Millisecond, configure: func(config *termraft.Config) {
		if config.HostID == 1 {
			config.ElectionTimeout = 3 * time.Second
		}
	}}
	runCluster(t, o, func(t *testing.T, c *fixture) {
		// The first heartbeat of a term races with the followers' timeout. The exchanges of the hosts replace the later ones.
		c.waitWithin(time.Minute, "host 1 leads beyond its first heartbeat", func() bool {
			c.SetLeader(1, 1)
			time.Sleep(400 * time.Millisecond)
			return c.getStatus(2).Leader == 1
		})
		electionCount := c.countElections()
		time.Sleep(20 * time.Second)
		expectEqual(t, "the number of elections without a fault", c.countElections()-electionCount, 0)
	})
}

func TestFollowersWaitForTheFirstHeartbeatOfALeaderWithALongerElectionTimeout(t *testing.T) {
	o := options{electionTimeout: 300 * time.Millisecond, configure: func(config *termraft.Config) {
		config.DisableLeaderBalancing = true
		if config.HostID == 1 {
			config.ElectionTimeout = 10 * time.Second
		}
	}}
	runCluster(t, o, func(t *testing.T, c *fixture) {
		time.Sleep(5 * time.Second) // a heartbeat frame has told the followers the election timeout
		for range 5 {
			c.SetLeader(1, 2)
			c.SetLeader(1, 1)
			term := c.getStatus(1).Term
			time.Sleep(2100 * time.Millisecond) // the next transfer falls into another phase of the ticks
			expectEqual(t, "the term", c.getStatus(2).Term, term)
		}
	})
}
