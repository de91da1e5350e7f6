package termraft_test

import "testing"

func runWithDistantSuccessor(t *testing.T, handOver func(t *testing.T, c *fixture) error) {
	o := withDistantHost(3, 3)
	runCluster(t, o, func(t *testing.T, c *fixture) {
		c.startSteadyLoadOnLeader()
		requireNoError(t, c.GetHost(2).Drain(t.Context()))
		c.commit(1, 0) // its acknowledgement tells the leader of the drain
		requireNoError(t, handOver(t, c))
		expectEqual(t, "the leader", c.WaitForLeader(1), 3)
	})
}

func TestDrainChoosesADistantVoterUnderLoad(t *testing.T) {
	runWithDistantSuccessor(t, func(t *testing.T, c *fixture) error {
		return c.GetHost(1).Drain(newTimeout(t, 2*electionTimeout))
	})
}

func TestStepDownChoosesADistantVoterUnderLoad(t *testing.T) {
	runWithDistantSuccessor(t, func(t *testing.T, c *fixture) error {
		return c.getReplica(1).StepDown(t.Context())
	})
}
