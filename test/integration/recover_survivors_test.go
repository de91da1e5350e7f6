package termraft_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

func TestRecoveryTakesTheNewerLogOfARemovedSurvivor(t *testing.T) {
	runDeployment(t, 4, placement{1: listHosts(1, 3)}, func(c *directoryCluster) {
		c.checkError(c.getGroup(1, 1).Stop(c.Context()))
		time.Sleep(3 * electionTimeout)
		c.commitCommand(2, 1, "second")
		c.startGroup(4, 1, nil)
		c.checkError(c.getGroup(3, 1).ReplaceMember(c.Context(), 2, 4))
		time.Sleep(3 * electionTimeout)
		c.stopAllHosts()
		c.recoverSurvivors([]hostID{1, 2}, 3, 4)
		c.waitForCommands(1, 1, "first", "second")
	})
}

func TestSurvivorThatPromotesNothingFencesTheLostHosts(t *testing.T) {
	runDeployment(t, 5, placement{2: listHosts(1, 5)}, func(c *directoryCluster) {
		c.hostIDs = listHosts(1, 7)
		c.placement[1] = []hostID{3, 6, 7}
		c.startHosts(6, 7)
		c.startGroup(3, 1, c.placement[1])
		c.waitForVoters(3, 6, 7)
		c.commitCommand(3, 1, "first")
		c.stopHosts(6, 7)
		c.recoverSurvivors(listHosts(1, 5), 6, 7)
		c.waitForCommands(3, 1, "first")
		c.commitCommand(3, 1, "recovered")
		c.stopAllHosts()

		c.startHosts(1, 2, 6, 7)
		c.expectNoAnswers(1, 6, 7)
	})
}

func TestRecoveryKeepsThePredecessorOfARecreatedGroup(t *testing.T) {
	runRecoveryOfRecreatedGroup(t, func(*directoryCluster) {})
}

func TestUnservedRecoveryOfADestroyedGroupDoesNotOutrankItsSuccessor(t *testing.T) {
	runRecoveryOfRecreatedGroup(t, func(c *directoryCluster) { c.expectRecovery(1, nil, listHosts(2, 5), 2, 0) })
}

// runRecoveryOfRecreatedGroup calls prepare before the recovery of hosts 1 and 2, of which host 1 has missed a destruction.
func runRecoveryOfRecreatedGroup(t *testing.T, prepare func(c *directoryCluster)) {
	runDeployment(t, 5, placement{1: listHosts(1, 5), 2: listHosts(1, 5)}, func(c *directoryCluster) {
		c.stopHosts(1)
		time.Sleep(3 * electionTimeout)
		c.checkError(c.hosts[2].DestroyGroup(c.newContext(), 1))
		delete(c.placement, 1)
		c.usesCallback = true
		c.restartHosts(2, 3, 4)
		c.createGroup(2, 1, 2, 3, 4)
		c.commitCommand(2, 1, "successor")
		time.Sleep(electionTimeout)
		c.stopAllHosts()

		prepare(c)
		c.recoverSurvivors([]hostID{1, 2}, 3, 4, 5)
		c.waitForVoters(2)
		c.waitForCommands(2, 1, "successor")
		c.waitForCommands(2, 2, "first")
	})
}

func TestRecoveryPrefersAVoterToANonVoterWithTheSameLog(t *testing.T) {
	runDeployment(t, 4, placement{1: listHosts(1, 3), 2: listHosts(1, 3)}, func(c *directoryCluster) {
		for id := range c.placement {
			c.startGroup(4, id, nil)
			c.checkError(c.getGroup(1, id).AddNonVoter(c.Context(), 4))
		}
		time.Sleep(3 * electionTimeout)
		c.stopHosts(1, 4)
		c.expectRecovery(1, c.inspectDisks(1, 4), []hostID{2, 3}, 2, 0)
	})
}

// Two releases may choose different sources, and each would discard the other's.
func TestRecoveryRefusesTheReportOfAnotherRelease(t *testing.T) {
	runDeployment(t, 5, placement{1: listHosts(1, 5)}, func(c *directoryCluster) {
		c.stopAllHosts()
		reports := c.inspectDisks(1, 2)
		reports[1].RecoveryVersion = 0
		_, err := c.recoverHost(1, reports, 3, 4, 5)
		expectMessage(c.T, err, "report 2 has the recovery version 0", "the same release")
	})
}

func TestFormerMemberThatTakesPartInARecoveryRejoins(t *testing.T) {
	runVariants(t, map[string]bool{"the callback starts it": true, "the program starts it": false}, func(t *testing.T, usesCallback bool) {
		runDeployment(t, 6, placement{1: listHosts(4, 6), 2: listHosts(1, 6)}, func(c *directoryCluster) {
			c.checkError(c.getGroup(5, 1).RemoveMember(c.Context(), 4))
			c.commitCommand(5, 1, "second")
			time.Sleep(recoveryBound)
			c.stopHosts(6)
			if c.usesCallback = usesCallback; usesCallback {
				c.placement[1] = listHosts(5, 6)
			}
			c.recoverSurvivors([]hostID{4, 5}, 6)
			c.waitForVoters(5)
			c.checkError(c.hosts[4].WaitReady(c.newContext()))
			c.checkError(c.getGroup(5, 1).RemoveMember(c.Context(), 6))
			c.checkError(c.getGroup(5, 1).AddMember(c.Context(), 4))
			c.waitForMembers(1, 4, 5)
			c.expectCommands(4, 1, "first", "second")
		})
	})
}

func TestRecoveryWithTheReportsOfReplacementDisksKeepsTheirVotes(t *testing.T) {
	runRecoveryBesideReplacementDisks(t, func(c *directoryCluster) {
		c.stopHosts(2, 3)
		c.recoverSurvivors(listHosts(1, 3))
	})
}

func TestRecoveryKeepsTheVotesOfRunningReplacementDisks(t *testing.T) {
	runRecoveryBesideReplacementDisks(t, func(c *directoryCluster) {
		c.restartHosts(2, 3) // no fence takes an id that was drawn in the current run
		c.recoverSurvivors([]hostID{1}, 2, 3)
		time.Sleep(2 * recoveryBound)
		c.restartHosts(1, 2, 3)
	})
}

// See journal/bugs/refilled-disk-does-not-rejoin-a-recovery.md.
func TestDisksThatWereRefilledWithoutAMajorityRejoinARecoveredGroup(t *testing.T) {
	runDeployment(t, 3, placement{1: listHosts(1, 3)}, func(c *directoryCluster) {
		c.usesCallback = true
		c.restartHosts(1, 2, 3)
		time.Sleep(recoveryBound)
		c.checkError(c.getGroup(1, 1).TransferLeadership(c.newContext(), 1))
		c.wipeHosts(2, 3)
		c.startHosts(2, 3)
		time.Sleep(2 * recoveryBound)
		if status := c.getGroup(2, 1).Status(); !status.Recovering || status.CommitIndex == 0 {
			c.Fatalf("host 2 has the status %+v, expected a refilled replica without a vote", status)
		}
		c.recoverSurvivors([]hostID{1}, 2, 3)
		time.Sleep(4 * recoveryBound)
		for _, host := range c.hostIDs {
			c.checkError(c.hosts[host].WaitReady(newTimeout(c.T, 6*recoveryBound)))
		}
		c.stopHosts(1)
		c.waitForCommands(2, 1, "first")
	})
}

func TestRefilledDatabasesRejoinARecoveredGroup(t *testing.T) {
	runDatabaseDeployment(t, func(c *databaseDeployment) {
		c.checkError(c.getGroup(1, databaseGroup).TransferLeadership(c.newContext(), 1))
		c.wipeHosts(2, 3)
		c.databases[2], c.databases[3] = &commandDatabase{}, &commandDatabase{}
		c.startDatabaseHosts(2, 3)
		time.Sleep(2 * recoveryBound)
		if status := c.getGroup(2, databaseGroup).Status(); !status.Recovering || status.CommitIndex == 0 {
			c.Fatalf("host 2 has the status %+v, expected a refilled replica without a vote", status)
		}
		c.recoverSurvivors([]hostID{1}, 2, 3)
		c.startDatabaseGroups(1)
		time.Sleep(4 * recoveryBound)

		// The log stays on the disk until the recovered group's snapshot replaces it.
		c.stopHosts(3)
		if !slices.ContainsFunc(c.inspectDisks(3)[0].Replicas, func(r termraft.ReplicaReport) bool {
			return r.Group == databaseGroup && r.CommitIndex > 0
		}) {
			c.Error("host 3 has deleted its log while the recovered group had one copy")
		}
		c.startDatabaseHosts(3)
		time.Sleep(2 * recoveryBound)
		c.startDatabaseGroups(2, 3)
		c.commitToDatabases("second")
		c.expectCommandsEverywhere("first", "second")
	})
}

// See journal/bugs/recovery-keeps-no-copy-of-a-moved-group.md.
func TestRecoveryPromotesAFormerMemberIfAllItsSuccessorsAreLost(t *testing.T) {
	runVariants(t, map[string]bool{"first removal": false, "after a manual removal": true}, func(t *testing.T, wasRemoved bool) {
		runManagedDeployment(t, 7, func(c *directoryCluster) {
			if wasRemoved {
				c.checkError(c.getGroup(6, 1).RemoveMember(c.Context(), 5))
				time.Sleep(recoveryBound)
				c.checkError(c.hosts[1].SetGroupPlacement(c.newContext(), 1, termraft.Placement{Voters: listHosts(5, 7)}))
				time.Sleep(2 * recoveryBound)
				c.waitForMembers(1, 5, 6, 7)
			}
			c.checkError(c.hosts[1].SetGroupPlacement(c.newContext(), 1, termraft.Placement{Voters: listHosts(6, 7)}))
			c.waitWithin(2*recoveryBound, "host 5 knows of its removal", func() bool { return c.getGroup(5, 1).Status().Removed })
			c.stopHosts(5, 6, 7)
			c.expectRecovery(5, nil, listHosts(6, 7), 1, 0)
			c.startHosts(5)
			time.Sleep(4 * recoveryBound)
			c.waitForCommands(5, 1, "first")
		})
	})
}

// The membership still lists host 5 among the manually removed hosts when the move begins.
func TestRecoveryPromotesAHostThatIsMovedAfterACanceledReplacement(t *testing.T) {
	runVariants(t, map[string][]hostID{"replacement": {4, 6, 7}, "removal": {6, 7}}, func(t *testing.T, voters []hostID) {
		runManagedDeployment(t, 7, func(c *directoryCluster) {
			c.createGroup(1, 2, listHosts(1, 3)...)
			time.Sleep(recoveryBound)
			c.stopHosts(3)
			c.checkError(c.getGroup(6, 1).ReplaceMember(c.newContext(), 5, 3))
			c.checkError(c.getGroup(6, 1).RemoveMember(c.newContext(), 3))
			c.startHosts(3)
			time.Sleep(2 * recoveryBound)
			c.checkError(c.hosts[1].SetGroupPlacement(c.newContext(), 1, termraft.Placement{Voters: voters}))
			c.waitWithin(4*recoveryBound, "host 5 knows of its removal", func() bool { return c.getGroup(5, 1).Status().Removed })
			c.stopHosts(4, 5, 6, 7)
			c.expectRecovery(5, nil, voters, 1, 0)
		})
	})
}

// runRecoveryAfterManualRemoval calls changeGroup once host 5 is removed from group 1. It then recovers host 5 without hosts 6
// and 7, which are the only voters that its log of group 1 names, and calls test.
func runRecoveryAfterManualRemoval(t *testing.T, changeGroup, test func(c *directoryCluster)) {
	runManagedDeployment(t, 7, func(c *directoryCluster) {
		c.createGroup(1, 2, 5, 6, 7)
		c.commitCommand(5, 2, "first")
		c.checkError(c.getGroup(6, 1).RemoveMember(c.Context(), 5))
		time.Sleep(recoveryBound)
		changeGroup(c)
		time.Sleep(recoveryBound)
		c.stopHosts(5, 6, 7)
		c.expectRecovery(5, c.inspectDisks(5), listHosts(6, 7), 1, 0)
		c.startHosts(5)
		c.waitForVoters(5)
		time.Sleep(4 * recoveryBound)
		c.waitForCommands(5, 2, "first")
		test(c)
	})
}

func TestRecoveryKeepsAManuallyRemovedReplicaOfAHealthyGroup(t *testing.T) {
	runRecoveryAfterManualRemoval(t, func(c *directoryCluster) {
		for _, host := range listHosts(1, 3) {
			c.checkError(c.getGroup(6, 1).AddMember(c.newContext(), host))
		}
	}, func(c *directoryCluster) {
		c.checkError(c.getGroup(1, 1).AddMember(c.newContext(), 5))
		c.waitForCommands(5, 1, "first")
	})
}

func TestManuallyRemovedReplicaOfALostGroupKeepsItsLogAfterARecovery(t *testing.T) {
	runRecoveryAfterManualRemoval(t, func(*directoryCluster) {}, func(c *directoryCluster) {
		restored := newDirectoryCluster(c.T, "restored", 1, 1)
		c.checkError(restored.restoreHost(1, c.takeBackup(5, termraft.BackupOptions{Groups: []groupID{1}, AllowStale: true})))
		restored.startHosts(1)
		restored.waitForCommands(1, 1, "first")
	})
}

// A replay of entries would replace the stored log with a prefix, while the recovered group has one copy.
func TestStoppedReplicaThatGivesWayWaitsForASnapshot(t *testing.T) {
	runDeployment(t, 3, placement{1: listHosts(1, 3)}, func(c *directoryCluster) {
		c.checkError(c.getGroup(1, 1).TransferLeadership(c.newContext(), 1))
		c.wipeHosts(2, 3)
		c.startHosts(2, 3)
		time.Sleep(2 * recoveryBound)
		c.recoverSurvivors([]hostID{1}, 2, 3)
		c.waitWithin(4*recoveryBound, "host 2 has stopped its replica", func() bool { return c.getGroup(2, 1) == nil })
		time.Sleep(recoveryBound)
		snapshotCount := c.hosts[2].Stats().SnapshotsReceived
		c.waitForCommands(2, 1, "first")
		expectEqual(c.T, "the number of snapshots that host 2 has received", c.hosts[2].Stats().SnapshotsReceived-snapshotCount, 1)
	})
}
