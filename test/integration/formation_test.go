package termraft_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// addVoters adds hosts to group 1, whose leader is host 1, and commits entries.
func (c *fixture) addVoters(hosts ...hostID) {
	c.t.Helper()
	leader := c.setLeader(1)
	for _, host := range hosts {
		requireNoError(c.t, leader.AddMember(c.t.Context(), host))
		c.WaitUntil(fmt.Sprintf("host %d votes", host), func() bool {
			status := c.getStatus(host)
			return status.Leader != 0 && status.Role == termraft.Follower && len(status.Members) > 0
		})
	}
	c.commit(10, 0)
}

// expectNoSecondGroup checks that the empty replica on host serves neither a read nor a proposal for a long time.
func (c *fixture) expectNoSecondGroup(host hostID) {
	c.t.Helper()
	for range 5 {
		if c.getReplica(host).ReadBarrier(c.t.Context()) == nil {
			c.t.Fatalf("host %d serves a read from an empty state: %+v", host, c.getStatus(host))
		}
		result, err := c.getReplica(host).Propose(c.t.Context(), newPayload(0))
		expectOutcome(c.t, result, err, termraft.NotLeader)
	}
}

func TestF29SoleInitialVoterReturnsEmptyDuringACut(t *testing.T) {
	runCluster(t, options{hostCount: 3, voterCount: 1}, func(t *testing.T, c *fixture) {
		c.addVoters(2, 3)
		c.IsolateHost(1)
		c.WipeHost(1)
		c.expectNoSecondGroup(1)
		expectMessage(t, c.getStatus(1).Err, "hosts [2 3] do not answer", "never run it for a cluster that has had data")
		c.expectLog("level=WARN", "hosts [2 3]")
		c.expectRecovery(2)
		c.HealNetwork()
		c.waitForVoters(1, 2, 3)
		c.expectSameState(1, 2, 3)
	})
}

// Only one of the three voters loses its disk. The two replaced hosts return empty with their old configuration.
func TestF29InitialVotersReturnEmptyWhileTheirSuccessorsAreCutOff(t *testing.T) {
	runCluster(t, options{disablesRelays: true, hostCount: 5, voterCount: 3}, func(t *testing.T, c *fixture) {
		c.addVoters(4, 5)
		for _, host := range []hostID{2, 3} {
			requireNoError(t, c.getReplica(1).RemoveMember(t.Context(), host))
		}
		for host := hostID(1); host <= 3; host++ {
			c.CutLink(host, 4)
			c.CutLink(host, 5)
			c.CrashHost(host)
		}
		for host := hostID(1); host <= 3; host++ {
			c.WipeHost(host)
		}
		c.expectNoSecondGroup(1)
		expectMessage(t, c.getStatus(1).Err, "hosts [4 5]")
		c.expectRecovery(4)
		c.HealNetwork()
		c.waitForVoters(1, 4, 5)
		c.expectSameState(1, 4, 5)
	})
}

// The empty host has nobody to ask, so only the other members' own messages reveal the group.
func TestF29SoleInitialVoterReturnsEmptyWithoutAddresses(t *testing.T) {
	var peers map[hostID]string
	o := options{hostCount: 3, voterCount: 1, configure: func(config *termraft.Config) {
		if config.HostID == 1 && peers == nil {
			peers = config.Peers
		} else if config.HostID == 1 {
			config.Peers = nil
		}
	}}
	runCluster(t, o, func(t *testing.T, c *fixture) {
		c.addVoters(2, 3)
		c.setLeader(2)
		c.WipeHost(1)
		time.Sleep(electionTimeout)
		c.IsolateHost(1)
		c.expectNoSecondGroup(1)
		c.HealNetwork()
		for id, address := range peers {
			requireNoError(t, c.GetHost(1).SetPeerAddress(id, address))
		}
		c.waitForVoters(1, 2, 3)
		c.expectSameState(1, 2, 3)
	})
}

func TestGroupFormsWhileARetiredHostStillHasAnAddress(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		leader, host := c.setLeader(1), c.GetHost(1)
		c.CrashHost(3)
		config := c.NewGroupConfig(1, 2)
		config.InitialVoters = []hostID{1}
		group, err := host.StartGroup(config)
		requireNoError(t, err)
		_, err = group.Propose(t.Context(), newPayload(0))
		requireNoError(t, err)
		expectMessage(t, host.RemovePeerAddress(3), "host 3", "member of group 1")
		requireNoError(t, leader.RemoveMember(t.Context(), 3))
		requireNoError(t, host.RemovePeerAddress(3))
		expectError(t, leader.AddMember(t.Context(), 3), termraft.ErrInvalidChange)
	})
}

// Hosts 1 to 5 hold the catalog.
func TestGroupFormsOnlyWhileTheCatalogHasAMajority(t *testing.T) {
	runCases(t, options{hostCount: 8}, map[string][]hostID{
		"one voter": {8}, "three voters": {6, 7, 8}, "five voters": {4, 5, 6, 7, 8},
	}, func(t *testing.T, c *fixture, voters []hostID) {
		c.waitForLeaders()
		for host := hostID(1); host <= 3; host++ {
			c.StopHost(host)
		}
		c.startGroup(voters...)
		time.Sleep(10 * electionTimeout)
		for _, host := range voters {
			expectMessage(t, c.GetGroup(host, 2).Status().Err, "catalog is unavailable", "hosts [1 2 3 4 5]")
		}
		c.StartHost(3) // which answers without running group 2
		c.waitWithin(2*electionTimeout, "group 2 has a leader", func() bool {
			status := c.GetGroup(8, 2).Status()
			return status.Leader != 0 && status.Err == nil
		})
	})
}

func TestDeletedReplicaThatIsStartedAgainCountsAsRemoved(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		requireNoError(t, c.setLeader(1).RemoveMember(t.Context(), 3))
		requireNoError(t, c.GetHost(3).DeleteGroup(t.Context(), 1))
		c.RestartHost(3)
		requireNoError(t, c.GetHost(3).WaitReady(newTimeout(t, 3*electionTimeout)))
		expectTrue(t, c.getStatus(3).Removed && c.getStatus(3).Err == nil, "the status is %+v", c.getStatus(3))
	})
}

// An empty replica with a tombstone is what a deletion leaves, but also damage, or a restart early in a rebuild.
func TestEmptyMemberWithATombstoneIsNotReady(t *testing.T) {
	runCluster(t, options{disablesRelays: true}, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		c.commit(10, 0)
		requireNoError(t, c.GetHost(3).DeleteGroup(t.Context(), 1))
		c.CutOneWay(3, 1) // the leader's heartbeats arrive, but it cannot rebuild the replica
		_, err := c.GetHost(3).StartGroup(c.NewGroupConfig(3, 1))
		requireNoError(t, err)
		time.Sleep(time.Microsecond)
		expectError(t, c.GetHost(3).WaitReady(newTimeout(t, 5*electionTimeout)), context.DeadlineExceeded)
		c.HealNetwork()
		requireNoError(t, c.GetHost(3).WaitReady(t.Context()))
		c.waitForVoters(1, 2, 3)
	})
}

// Host 4 creates group 2 while hosts 1 and 2 wait for their third initial voter.
func TestWaitingInitialVotersYieldToAnotherCreation(t *testing.T) {
	runCluster(t, options{hostCount: 6, voterCount: 3}, func(t *testing.T, c *fixture) {
		startGroup := func(host hostID) {
			_, err := c.GetHost(host).StartGroup(c.NewGroupConfig(host, 2))
			requireNoError(t, err)
			time.Sleep(10 * electionTimeout)
		}
		startGroup(1)
		startGroup(2)
		expectMessage(t, c.GetGroup(1, 2).Status().Err, "waiting for hosts [3]")
		c.startGroup(4)
		requireNoError(t, c.GetGroup(4, 2).ReadBarrier(t.Context()))
		startGroup(3)
		for host := hostID(1); host <= 3; host++ {
			expectError(t, c.GetGroup(host, 2).ReadBarrier(t.Context()), termraft.ErrRemoved)
		}
	})
}

// Host 4 has the only copy of the first group. The others were wiped, and initialized again by mistake.
func TestSecondGroupIsReportedWhenItMeetsTheFirst(t *testing.T) {
	runRecoveryTest(t, 3, 1, func(c *directoryCluster) {
		initialVoters := c.initialVoters
		c.stopHosts(initialVoters...)
		c.hostIDs = []hostID{1, 2, 3, 4}
		c.startHosts(c.hostIDs...)
		c.waitForVoters(initialVoters...)
		c.checkError(c.getGroup(1, 1).AddMember(c.Context(), 4))
		c.waitForVoters(4)
		c.stopHosts(4)
		c.wipeHosts(initialVoters...)
		c.hostIDs = initialVoters
		c.startNewCluster(initialVoters...)
		c.waitForVoters(initialVoters...)
		c.proposeToGroups(1, "second")

		c.hostIDs = []hostID{1, 2, 3, 4}
		c.startHosts(4)
		time.Sleep(5 * electionTimeout)
		c.expectErrorText(c.getGroup(4, 1).Status().Err, "different clusters")
		c.expectErrorText(c.getGroup(4, 1).Status().Err, "backup --allow-stale")
		for _, host := range []hostID{1, 4} {
			expectTrue(c.T, c.logs.hasLine("different clusters", fmt.Sprintf(" host=%d ", host)),
				"host %d has not logged the other cluster:\n%s", host, c.logs.String())
		}
		c.expectCommands(1, 1, "second")
		restored := newDirectoryCluster(c.T, "restored", 1, 1)
		c.checkError(restored.restoreHost(1, c.takeBackup(4, termraft.BackupOptions{AllowStale: true})))
		restored.startHosts(1)
		restored.expectCommands(1, 1, "first")
	})
}
