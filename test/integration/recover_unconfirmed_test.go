package termraft_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
)

// runMissedMove runs test after host 1 has missed that group 1 moved from hosts 1 to 3 to newVoters, and committed
// "second" there. Hosts 2 and 3 are then lost. With five hosts the catalog keeps its majority, and with three it does not.
func runMissedMove(t *testing.T, hostCount int, replacedHost hostID, test func(c *directoryCluster)) {
	groups := placement{1: listHosts(1, 3)}
	if hostCount == 5 {
		groups[2] = []hostID{1, 4, 5}
	}
	runDeployment(t, hostCount, groups, func(c *directoryCluster) {
		if hostCount == 3 {
			c.hostIDs = listHosts(1, 4)
			c.startHosts(4)
			c.waitForVoters(4)
			time.Sleep(3 * electionTimeout)
		}
		c.stopHosts(1)
		c.startGroup(4, 1, nil)
		time.Sleep(3 * electionTimeout)
		c.checkError(c.getGroup(2, 1).ReplaceMember(c.Context(), replacedHost, 4))
		c.commitCommand(4, 1, "second")
		time.Sleep(electionTimeout)
		c.stopHosts(2, 3)
		test(c)
	})
}

// inspectDisks returns the reports of stopped hosts that have in-memory disks.
func (c *directoryCluster) inspectDisks(ids ...hostID) (reports []termraft.DataDirReport) {
	c.Helper()
	for _, id := range ids {
		report, err := termraft.InspectDataDirFS(c.disks[id], c.getDataDir(id))
		c.checkError(err)
		reports = append(reports, report)
	}
	return reports
}

// recoverSurvivors stops survivors, recovers each with all their reports, and starts them.
func (c *directoryCluster) recoverSurvivors(survivors []hostID, lostHosts ...hostID) {
	c.Helper()
	c.stopHosts(survivors...)
	reports := c.inspectDisks(survivors...)
	for _, id := range survivors {
		for range 2 {
			_, err := c.recoverHost(id, reports, lostHosts...)
			c.checkError(err)
		}
	}
	c.startHosts(survivors...)
}

// waitForCommands waits until host serves group id, and checks its commands.
func (c *directoryCluster) waitForCommands(host hostID, id groupID, expected ...string) {
	c.Helper()
	if c.getGroup(host, id) == nil {
		c.startGroup(host, id, nil)
	}
	c.waitWithin(2*recoveryBound, "the group has a leader", func() bool { return c.getGroup(host, id).Status().Leader != 0 })
	c.expectCommands(host, id, expected...)
}

func TestSnapshotDoesNotConfirmARecovery(t *testing.T) {
	runVariants(t, map[string]int{"one recovery": 1, "a second recovery after a loss of the ids": 2}, func(t *testing.T, recoveryCount int) {
		runMissedMove(t, 3, 1, func(c *directoryCluster) {
			c.expectRecovery(1, nil, []hostID{2, 3}, 1, 0)
			if recoveryCount == 2 {
				reports := c.inspectDisks(1)
				reports[0].Condition = termraft.ConditionCopied
				c.expectRecovery(1, reports, []hostID{2, 3}, 1, 0)
			}
			c.startHosts(1)
			time.Sleep(electionTimeout)
			_, err := c.getGroup(1, 1).Snapshot(c.newContext())
			c.checkError(err)
			for range 2 {
				c.expectNoAnswers(1, 1)
				expectMessage(c.T, c.getGroup(1, 1).Status().Err, "hosts [4]", "later")
				c.restartHosts(1)
			}
		})
	})
}

func TestRecoveryThatMissedAMoveWaitsForTheReportOfTheNewMember(t *testing.T) {
	type variant struct {
		hostCount    int
		replacedHost hostID
		isMemberDown bool
	}
	runVariants(t, map[string]variant{
		"catalog kept, survivor is a member":      {5, 3, false},
		"catalog kept, survivor was replaced":     {5, 1, false},
		"catalog kept, new member is not started": {5, 1, true},
		"catalog recovered":                       {3, 1, false},
	}, func(t *testing.T, v variant) {
		runMissedMove(t, v.hostCount, v.replacedHost, func(c *directoryCluster) {
			if v.isMemberDown {
				c.checkError(c.getGroup(4, 1).Stop(c.Context()))
			}
			c.expectRecovery(1, nil, []hostID{2, 3}, 1, 0)
			c.startHosts(1)
			c.expectNoAnswers(1, 1)
			expectMessage(c.T, c.getGroup(1, 1).Status().Err, "hosts [4]", "report")

			c.recoverSurvivors([]hostID{1, 4}, 2, 3)
			c.waitForCommands(4, 1, "first", "second")
		})
	})
}

func TestRepeatedRecoveryTakesTheNewerLogOfADiskThatWasFound(t *testing.T) {
	runVariants(t, map[string]bool{"the survivor has not run": false, "the survivor has waited for host 6": true}, func(t *testing.T, hasRun bool) {
		runDeployment(t, 5, placement{1: listHosts(1, 5), 2: {2}}, func(c *directoryCluster) {
			c.hostIDs = listHosts(1, 6)
			c.startHosts(6)
			c.waitForVoters(6)
			time.Sleep(3 * electionTimeout)
			c.stopHosts(1)
			time.Sleep(3 * electionTimeout)
			c.commitCommand(2, 1, "second")
			c.checkError(c.hosts[2].DestroyGroup(c.newContext(), 2))
			delete(c.placement, 2)
			time.Sleep(electionTimeout)
			c.stopAllHosts()
			c.expectRecovery(1, nil, listHosts(2, 5), 1, 0)
			if hasRun {
				c.startHosts(1)
				c.expectNoAnswers(1, 1)
			}
			c.recoverSurvivors([]hostID{1, 2}, 3, 4, 5)
			c.startHosts(6)
			c.waitForCommands(2, 1, "first", "second")
			c.waitForCommands(1, 1, "first", "second")
			expectEqual(c.T, "identity resets of host 2", c.hosts[2].Stats().IdentityResets, 0)
			_, err := c.hosts[1].LocateGroup(c.newContext(), 2)
			expectError(c.T, err, termraft.ErrGroupNotFound)
		})
	})
}

// The first recovery has overwritten the commit index that would decide between the two logs.
func TestRepeatedRecoveryRefusesLogsThatItCannotOrder(t *testing.T) {
	runDeployment(t, 5, placement{1: listHosts(1, 5)}, func(c *directoryCluster) {
		c.stopAllHosts()
		original := c.inspectDisks(1)[0].Replicas[1] // after the catalog
		c.expectRecovery(1, nil, listHosts(2, 5), 1, 0)
		reports := c.inspectDisks(1, 2)
		other := &reports[1].Replicas[1]
		other.Last, other.TermStarts = original.Last, original.TermStarts
		other.CommitIndex = other.Last.Index - 1
		other.Last.Term += 5
		other.TermStarts = append(other.TermStarts, other.Last)
		_, err := c.recoverHost(1, reports, 3, 4, 5)
		expectMessage(c.T, err, "host 1 was recovered without host 2", "declare one of the hosts lost")
	})
}

func TestBackupDoesNotTakeAnUnconfirmedRecoveryForAMajority(t *testing.T) {
	runMissedMove(t, 3, 1, func(c *directoryCluster) {
		c.expectRecovery(1, nil, []hostID{2, 3}, 1, 0)
		c.startHosts(1)
		c.expectNoAnswers(1, 1)
		options := termraft.BackupOptions{Groups: []groupID{1}}
		_, err := c.hosts[4].Backup(c.Context(), &bytes.Buffer{}, options)
		expectMessage(c.T, err, "no replica that is known to hold every committed entry")

		options.AllowStale = true
		restored := newDirectoryCluster(c.T, "restored", 4, 0)
		_, err = termraft.RestoreDataDir(termraft.RestoreOptions{
			DataDir: restored.getDataDir(4), ClusterID: "restored", HostID: 4, Voters: []hostID{4}, TrustClock: true,
		}, bytes.NewReader(c.takeBackup(4, options)))
		c.checkError(err)
		restored.hostIDs = []hostID{4}
		restored.startHosts(4)
		restored.waitForCommands(4, 1, "first", "second")
	})
}

func TestRecoveryWaitsForTheAddressOfALostHost(t *testing.T) {
	runDeployment(t, 3, placement{1: listHosts(1, 3)}, func(c *directoryCluster) {
		c.stopHosts(1)
		time.Sleep(3 * electionTimeout)
		c.commitCommand(2, 1, "second")
		c.expectRecovery(1, nil, []hostID{2, 3}, 1, 0)
		c.adoptHosts(1)
		c.addresses[1], c.hostIDs = "moved.invalid:1", []hostID{1}
		c.startHosts(1)
		c.expectNoAnswers(1, 1)
		expectMessage(c.T, c.getGroup(1, 1).Status().Err, "no address of hosts [2 3]")

		c.stopHosts(2, 3)
		c.hostIDs = listHosts(1, 3)
		c.restartHosts(1)
		c.waitForCommands(1, 1, "first")
	})
}

// See journal/bugs/survivor-that-missed-its-removal.md.
func TestSurvivorThatMissedItsRemovalIsReadyAfterARecovery(t *testing.T) {
	runMissedMove(t, 3, 1, func(c *directoryCluster) {
		c.expectRecovery(1, nil, []hostID{2, 3}, 1, 0)
		c.startHosts(1)
		c.expectNoAnswers(1, 1)
		c.recoverSurvivors([]hostID{1, 4}, 2, 3)
		c.waitForCommands(4, 1, "first", "second")
		if err := c.hosts[1].WaitReady(newTimeout(c.T, 6*recoveryBound)); err != nil {
			c.Errorf("host 1 is not ready although group 1 serves: %v", err)
		}
	})
}

// See journal/bugs/recovery-after-a-move-to-lost-hosts.md.
func TestRecoveredGroupServesAfterAMoveToHostsThatAreLost(t *testing.T) {
	runDeployment(t, 5, placement{1: listHosts(1, 5), 2: {4}}, func(c *directoryCluster) {
		c.moveGroupToLostHost()
		c.startHosts(3)
		c.recoverSurvivors([]hostID{1, 3}, 2, 4, 5)
		c.startGroup(3, 2, nil)
		c.waitForCommands(3, 2, "first")
	})
}

func TestRecoveredGroupServesAfterAMoveToLostHostsBeforeTheFinalization(t *testing.T) {
	knownissue.ExpectFailure(t, "different group with this id", func(t *testing.T) {
		runDeployment(t, 5, placement{1: listHosts(1, 5), 2: {4}}, func(original *directoryCluster) {
			c := original.startUnfinalizedCluster(original.takeBackup(1, termraft.BackupOptions{}))
			c.moveGroupToLostHost()
			c.stopHosts(1)
			reports := c.inspectDisks(1, 3)
			for _, host := range []hostID{1, 3} { // FinalizeUpgrade finalizes only the upgrade to 0.5.0
				c.checkError(getError(termraft.RecoverDataDir(termraft.RecoveryOptions{
					DataDir: c.getDataDir(host), FS: c.disks[host], LostHosts: []hostID{2, 4, 5}, Reports: reports,
					TrustClock: true, FinalizeUpgrade: true,
				})))
			}
			c.startHosts(1, 3)
			c.startGroup(3, 2, nil)
			time.Sleep(2 * recoveryBound)
			c.expectCommands(3, 2, "first")
		})
	})
}

// moveGroupToLostHost moves group 2 to host 2 while its voter 3 is stopped, and then stops all hosts but host 1.
func (c *directoryCluster) moveGroupToLostHost() {
	c.startGroup(5, 2, nil)
	c.checkError(c.getGroup(4, 2).AddMember(c.newContext(), 5))
	time.Sleep(recoveryBound)
	c.startGroup(3, 2, nil)
	c.checkError(c.getGroup(4, 2).AddMember(c.newContext(), 3))
	time.Sleep(recoveryBound)
	c.stopHosts(3)
	c.startGroup(2, 2, nil)
	c.checkError(c.getGroup(4, 2).AddMember(c.newContext(), 2))
	time.Sleep(recoveryBound)
	for _, host := range listHosts(3, 5) {
		c.checkError(c.getGroup(2, 2).RemoveMember(c.newContext(), host))
	}
	time.Sleep(recoveryBound)
	c.stopHosts(2, 4, 5)
}
