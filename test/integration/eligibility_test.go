package termraft_test

import (
	"testing"
	"time"
)

const slowRestoreTime = 8 * electionTimeout

// restartWithSlowRestore returns once the host has joined its groups again, whose state machines it is still restoring.
func (c *fixture) restartWithSlowRestore(host hostID, restoreTime time.Duration) {
	c.commit(1, 8)
	_, err := c.getReplica(host).Snapshot(c.t.Context())
	requireNoError(c.t, err)
	c.StopHost(host)
	c.startPrepared(host, func(m *machine) {
		m.setHook(stepRestore, func() error {
			time.Sleep(restoreTime)
			return nil
		})
	})
	time.Sleep(3 * electionTimeout / 10)
}

func TestReplicaThatIsBeingRestoredIsGivenNoLeadership(t *testing.T) {
	runCases(t, options{hostCount: 5, voterCount: 5}, map[string]func(c *fixture){
		"transfer":  func(c *fixture) { _ = c.getReplica(1).TransferLeadership(newTimeout(c.t, electionTimeout/4), 3) },
		"step-down": func(c *fixture) { requireNoError(c.t, c.getReplica(1).StepDown(c.t.Context())) },
		"crash":     func(c *fixture) { c.CrashHost(1) },
	}, func(t *testing.T, c *fixture, endLeadership func(*fixture)) {
		c.setLeader(1)
		for _, host := range []hostID{2, 3, 4} { // so that only host 5 can take over
			c.restartWithSlowRestore(host, slowRestoreTime)
		}
		endLeadership(c)
		for range 50 {
			time.Sleep(electionTimeout / 100)
			leader := c.getStatus(5).Leader
			expectTrue(t, leader == 0 || leader == 1 || leader == 5, "host %d leads during its restore", leader)
		}
		time.Sleep(slowRestoreTime)
	})
}

func TestDrainWaitsForASuccessorThatIsAboutToFinishItsRestore(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		c.restartWithSlowRestore(2, electionTimeout/2)
		c.StopHost(3)
		requireNoError(t, c.GetHost(1).Drain(t.Context()))
		expectEqual(t, "the leaderships of the drained host", c.GetHost(1).Stats().Leaders, 0)
	})
}
