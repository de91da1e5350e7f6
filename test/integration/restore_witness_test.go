package termraft_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
)

// The silent voter may have committed with an earlier restore of another. See journal/bugs/restore-waits-for-every-voter.md.
func TestRestoredMajorityServesWithoutItsThirdVoter(t *testing.T) {
	knownissue.ExpectFailure(t, "start hosts [3]", func(t *testing.T) {
		runRecoveryTest(t, 3, 1, func(original *directoryCluster) {
			backup := original.takeBackup(1, termraft.BackupOptions{})
			c := newDirectoryCluster(original.T, "restored", 3, 1)
			for _, id := range listHosts(1, 2) {
				c.checkError(c.restoreHost(id, backup))
			}
			c.startHosts(1, 2)
			time.Sleep(recoveryBound)
			c.expectCommands(1, 1, "first")
		})
	})
}

func TestHostWithoutItsVolumeIsNoWitnessOfARestore(t *testing.T) {
	runRecoveryTest(t, 3, 1, func(original *directoryCluster) {
		backup := original.takeBackup(1, termraft.BackupOptions{})
		c := original.startRestoredCluster(backup)
		c.commitCommand(1, 1, "second")
		time.Sleep(electionTimeout)
		c.stopHosts(1)
		c.wipeHosts(2, 3)
		for _, id := range listHosts(2, 3) {
			c.checkError(c.restoreHost(id, backup))
		}
		c.startHosts(2, 3)
		c.startWithoutVolumes(1)
		c.expectNoAnswers(1, 2)
	})
}

// Hosts 4 to 7 found the catalog, so the empty directory of host 1 joins the cluster.
func TestJoinedHostWithoutItsVolumeIsNoWitnessOfARestore(t *testing.T) {
	runDeployment(t, 7, placement{1: listHosts(1, 3), 2: listHosts(4, 7)}, func(c *directoryCluster) {
		c.restoreToNewDisks()
		c.startHosts(listHosts(4, 7)...)
		mountVolumes := c.startWithoutVolumes(1)
		time.Sleep(2 * recoveryBound)
		c.describeCluster(1)
		c.startHosts(2, 3)
		c.expectNoAnswers(1, 2)
		expectMessage(c.T, c.getGroup(2, 1).Status().Err, "start hosts [1] on their restored directories")
		mountVolumes()
		c.waitForCommands(2, 1, "first")
	})
}

// Host 3 has met the restored directory of host 1, which is then lost, and restarts while it waits for host 5.
func TestWitnessOfARestoreSurvivesARestart(t *testing.T) {
	runDeployment(t, 5, placement{1: listHosts(1, 3), 2: listHosts(3, 5)}, func(c *directoryCluster) {
		c.restoreToNewDisks()
		c.startHosts(1, 2, 5) // so that only host 3 has yet to meet host 5
		time.Sleep(2 * electionTimeout)
		c.stopHosts(5)
		c.startHosts(3, 4)
		c.waitForCommands(2, 1, "first")
		c.commitCommand(2, 1, "second")
		c.wipeHosts(1)
		c.startHosts(1)
		c.restartHosts(3)
		time.Sleep(recoveryBound)
		expectMessage(c.T, c.getGroup(3, 1).Status().Err, "start hosts [5] on their restored directories")
		c.startHosts(5)
		c.waitForCommands(3, 1, "first", "second")
	})
}

func TestCatalogOfARestoreSurvivesALostDiskWhileAHostIsLate(t *testing.T) {
	knownissue.ExpectFailure(t, "while waiting until the catalog has five voters", func(t *testing.T) {
		runDeployment(t, 5, placement{1: listHosts(1, 3), 2: listHosts(3, 5)}, func(c *directoryCluster) {
			c.restoreToNewDisks()
			c.startHosts(1, 2, 3, 4)
			time.Sleep(recoveryBound)
			c.wipeHosts(1)
			c.startHosts(1, 5)
			c.waitForCatalogVoterSet("the catalog has five voters", 1, 2, 3, 4, 5)
		})
	})
}

// runRestoredCluster runs test on three hosts that have been restored from backup, and have not started.
func runRestoredCluster(t *testing.T, test func(c *directoryCluster, backup []byte)) {
	runRecoveryTest(t, 3, 1, func(original *directoryCluster) {
		backup := original.takeBackup(1, termraft.BackupOptions{})
		c := newDirectoryCluster(original.T, "restored", 3, 1)
		for _, id := range c.hostIDs {
			c.checkError(c.restoreHost(id, backup))
		}
		test(c, backup)
	})
}

// Only hosts 1 and 2 have the second command. Host 2 is restored again, while host 1 lacks its current directory.
func TestRepeatedRestoreWaitsForTheCurrentDirectoryOfAnEarlierWitness(t *testing.T) {
	runVariants(t, map[string]bool{"host 1 is down": false, "it runs on an outdated copy": true}, func(t *testing.T, startsCopy bool) {
		runRestoredCluster(t, func(c *directoryCluster, backup []byte) {
			copyDirectory := filepath.Join(c.TempDir(), "copy")
			c.checkError(os.CopyFS(copyDirectory, os.DirFS(c.getDataDir(1))))
			c.startHosts(1, 2)
			c.runHostBriefly(3)
			c.waitForCommands(1, 1, "first")
			c.commitCommand(1, 1, "second")
			c.stopHosts(1)
			c.wipeHosts(2, 3)
			c.checkError(errors.Join(c.restoreHost(2, backup), c.restoreHost(3, backup)))
			c.startHosts(2, 3)
			if startsCopy {
				c.checkError(os.Rename(c.getDataDir(1), filepath.Join(c.TempDir(), "current")))
				c.checkError(os.Rename(copyDirectory, c.getDataDir(1)))
				c.startHosts(1)
			}
			c.expectNoAnswers(1, 2, 3)
		})
	})
}

// The copy may be outdated, as in the previous test. See journal/bugs/restore-waits-for-every-voter.md.
func TestRestoredMajorityServesBesideACopiedVoter(t *testing.T) {
	knownissue.ExpectFailure(t, "start hosts [3]", func(t *testing.T) {
		runWithCopiedWitness(t, func(c *directoryCluster) { c.expectCommands(1, 1, "first") })
	})
}

func TestAdoptionOfACopiedVoterEndsTheWaitOfARestore(t *testing.T) {
	runWithCopiedWitness(t, func(c *directoryCluster) {
		expectMessage(c.T, c.getGroup(1, 1).Status().Err, "termraft adopt")
		c.stopHosts(3)
		c.checkError(termraft.AdoptDataDir(c.getDataDir(3)))
		c.startHosts(3)
		c.waitForCommands(1, 1, "first")
	})
}

// runWithCopiedWitness runs test once all hosts have started, host 3 on a copy of its restored directory.
func runWithCopiedWitness(t *testing.T, test func(c *directoryCluster)) {
	runRestoredCluster(t, func(c *directoryCluster, _ []byte) {
		restoredDirectory := filepath.Join(c.TempDir(), "restored")
		c.checkError(os.Rename(c.getDataDir(3), restoredDirectory))
		c.checkError(os.CopyFS(c.getDataDir(3), os.DirFS(restoredDirectory)))
		c.startHosts(1, 2, 3)
		time.Sleep(recoveryBound)
		test(c)
	})
}

// Host 2 may have committed with an earlier restore of host 3. See journal/bugs/restore-waits-for-every-voter.md.
func TestRestoredMajorityServesIfOnlyOneHasMetTheThirdVoter(t *testing.T) {
	knownissue.ExpectFailure(t, "start hosts [2]", func(t *testing.T) {
		runWithLostWitness(t, func(c *directoryCluster, _ []byte) { c.expectCommands(3, 1, "first") })
	})
}

// The catalog has begun with the empty directory of host 2 as one of its two voters, so that directory must return.
func TestNewRestoreOfALostVoterEndsTheWaitOfARestore(t *testing.T) {
	runWithLostWitness(t, func(c *directoryCluster, backup []byte) {
		expectMessage(c.T, c.getGroup(3, 1).Status().Err, "start its host on a new restore of the backup, and keep both")
		expectMessage(c.T, c.getGroup(3, 1).Status().Err, "only if the catalog has no majority and all groups of that host commit")
		currentDirectory := filepath.Join(c.TempDir(), "current")
		c.stopHosts(2)
		c.checkError(os.Rename(c.getDataDir(2), currentDirectory))
		c.checkError(c.restoreHost(2, backup))
		c.startHosts(2)
		c.waitForCommands(3, 1, "first")
		c.commitCommand(3, 1, "second")
		time.Sleep(recoveryBound)
		c.wipeHosts(2)
		c.checkError(os.Rename(currentDirectory, c.getDataDir(2)))
		c.startHosts(2)
		c.waitForVoters(1, 2, 3)
		c.expectCommandsOn(c.hostIDs, 1, "first", "second")
	})
}

// runWithLostWitness runs test once host 2 has met host 1, and has restarted empty before the first start of host 3.
func runWithLostWitness(t *testing.T, test func(c *directoryCluster, backup []byte)) {
	runRestoredCluster(t, func(c *directoryCluster, backup []byte) {
		c.startHosts(1, 2)
		time.Sleep(recoveryBound)
		c.wipeHosts(2)
		c.startHosts(2, 3)
		time.Sleep(recoveryBound)
		test(c, backup)
	})
}
