package termraft_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// manageGroup makes group 1 a managed one, whose voters stay where they are, and saves its backup again.
func (c *restoreFixture) manageGroup() {
	c.Helper()
	c.checkError(c.hosts[1].SetGroupPlacement(c.newContext(), 1, termraft.Placement{VoterCount: 3}))
	time.Sleep(recoveryBound)
	c.waitForLocation(1, 1, c.voters...)
	c.saveBackup(1, termraft.BackupOptions{})
}

func TestPlacementKeepsTheVotersOfAPendingRestore(t *testing.T) {
	runGroupRestoreTest(t, 5, func(c *restoreFixture) {
		c.manageGroup()
		c.checkError(c.hosts[1].DestroyGroup(c.newContext(), 1))
		c.stopHosts(5)
		for range 3 {
			expectError(c.T, c.restoreGroup(3), termraft.ErrOutcomeUnknown)
		}
		c.startHosts(5)
		c.checkError(c.restoreGroup(3))
		c.expectCommands(3, 1, "first", fileSizedCommand, "after the backup")
	})
}

func TestRestoreOfAManagedGroupNeverOmitsTheOldMajority(t *testing.T) {
	runGroupRestoreTest(t, 5, func(c *restoreFixture) {
		c.manageGroup()
		c.stopHosts(4, 5)
		time.Sleep(3 * electionTimeout)
		c.checkError(c.hosts[1].ForceDestroyGroup(c.newContext(), 1))
		expectTrue(c.T, c.restoreGroup(3) != nil, "the restore has succeeded without the voters 4 and 5")
		time.Sleep(4 * recoveryBound)
		c.expectErrorText(c.restoreGroup(3, 1, 2, 3), "hosts [4 5] are a majority")
	})
}

// A restored cluster, like an upgraded one, has drawn no incarnation.
func TestRestoreGroupRefusesAnotherClusterThatWasNeverInitialized(t *testing.T) {
	runManagedDeployment(t, 3, func(c *directoryCluster) {
		firstBackup := c.takeBackup(1, termraft.BackupOptions{})
		c.commitCommand(1, 1, "second")
		secondBackup := c.takeBackup(1, termraft.BackupOptions{})
		other := c.restoreCluster(secondBackup)
		otherBackup := other.takeBackup(1, termraft.BackupOptions{})
		own := c.restoreCluster(firstBackup)
		ownBackup := own.takeBackup(1, termraft.BackupOptions{})
		restoreGroup := func(backup []byte, options termraft.GroupRestoreOptions) error {
			_, err := own.hosts[1].RestoreGroup(own.newContext(), 1, bytes.NewReader(backup), options)
			return err
		}

		own.checkError(own.hosts[1].DestroyGroup(own.newContext(), 1))
		expectError(c.T, restoreGroup(otherBackup, termraft.GroupRestoreOptions{TrustClock: true}), termraft.ErrInvalidChange)
		own.checkError(restoreGroup(ownBackup, termraft.GroupRestoreOptions{TrustClock: true}))
		own.checkError(own.hosts[1].DestroyGroup(own.newContext(), 1))
		own.checkError(restoreGroup(otherBackup, termraft.GroupRestoreOptions{AllowOtherCluster: true, TrustClock: true}))
		own.expectCommands(1, 1, "first", "second")
	})
}

// Group 1 replaces host 3 by host 6 while the catalog cannot hear of it.
func TestRestoreGroupFollowsTheVotersThatTheCatalogHasMissed(t *testing.T) {
	runVariants(t, map[string]bool{"host 4 keeps running": false, "host 4 restarts": true}, func(t *testing.T, isRestarted bool) {
		runGroupRestoreTest(t, 5, func(c *restoreFixture) {
			c.createGroup(1, 2, listHosts(1, 5)...) // keeps these hosts as the catalog's voters
			c.hostIDs = listHosts(1, 6)
			c.startHosts(6)
			c.waitForVoters(6)
			time.Sleep(recoveryBound)
			c.partitionHosts(listHosts(1, 3), listHosts(4, 6))
			time.Sleep(recoveryBound)
			c.checkError(c.getGroup(4, 1).ReplaceMember(c.Context(), 3, 6))
			c.waitForMembers(1, 4, 5, 6)
			c.checkError(c.hosts[1].ForceDestroyGroup(c.newContext(), 1))
			c.stopHosts(5, 6)
			c.network.HealAll()
			c.waitWithin(4*recoveryBound, "host 4 has deleted its replica", func() bool { return c.getGroup(4, 1) == nil })
			if isRestarted {
				c.restartHosts(4)
			}
			c.expectErrorText(c.restoreGroup(3, 1, 3, 4), "hosts [5 6] are a majority")

			c.startHosts(6)
			c.waitForDeletion(1, 6)
			c.expectErrorText(c.restoreGroup(3, 1, 3, 4), "hosts [5] do not answer")
			c.declareHostsLost(1, 5)
			c.checkError(c.restoreGroup(3, 1, 3, 4))
			c.expectCommandsOn([]hostID{1, 3, 4}, 1, "first", fileSizedCommand)
		})
	})
}
