package termraft_test

import "testing"

// cutPower ends a host and drops all its unsynced blocks, some of which CrashHost alone may keep.
func (c *fixture) cutPower(host hostID) {
	c.GetDisk(host).Crash(nil)
	c.CrashHost(host)
}

func TestSoleVoterRestoresItsDamagedLastFrameAfterAPowerLoss(t *testing.T) {
	runCluster(t, options{hostCount: 1}, func(t *testing.T, c *fixture) {
		payload := newPayload(0)
		c.Propose(1, payload)
		expected := c.GetStateMachine(1, 1).getState().EntryCount
		c.cutPower(1)
		c.flipBit(1, payload)
		c.StartHost(1)
		c.expectRecovery(1)
		expectEqual(t, "entry count", c.GetStateMachine(1, 1).getState().EntryCount, expected+1)
	})
}

// Host 3 has never seen the entry, and host 1 stays down.
func TestOneOfThreeVotersRestoresItsDamagedLastFrameAfterAPowerLoss(t *testing.T) {
	runCases(t, options{}, map[string]hostID{"follower": 1, "leader": 2}, func(t *testing.T, c *fixture, leader hostID) {
		c.setLeader(leader)
		c.CrashHost(3)
		payload := newPayload(0)
		_, err := c.getReplica(leader).Propose(t.Context(), payload)
		requireNoError(t, err)
		expected := c.GetStateMachine(leader, 1).getState().EntryCount
		c.cutPower(2)
		c.cutPower(1)
		c.flipBit(2, payload)
		c.StartHost(2)
		c.StartHost(3)
		c.expectRecovery(2)
		expectEqual(t, "entry count", c.GetStateMachine(2, 1).getState().EntryCount, expected+1)
	})
}
