package termraft_test

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
)

// Each test shows a known issue that loses data or gives a wrong answer. See journal/remaining-losses.md.

// expectCommandOrNoAnswer fails if host serves a linearizable read of group 1 that lacks command.
func (c *directoryCluster) expectCommandOrNoAnswer(host hostID, command string) {
	c.Helper()
	time.Sleep(2 * recoveryBound)
	if c.getGroup(host, 1).ReadBarrier(c.Context()) == nil && !slices.Contains(c.readCommands(host, 1), command) {
		c.Fatalf("host %d serves a read without the committed command %q", host, command)
	}
}

// expectLostCommand runs test on group 1 with hosts 1 to 3 as its voters. test ends with expectCommandOrNoAnswer.
func expectLostCommand(t *testing.T, test func(c *directoryCluster)) {
	knownissue.ExpectFailure(t, "serves a read without the committed command", func(t *testing.T) {
		runDeployment(t, 3, placement{1: {1, 2, 3}}, test)
	})
}

// rollBackWithoutAWitness commits "second" on hosts 1 and 3, stops all hosts, and gives host 3 an earlier image.
func (c *directoryCluster) rollBackWithoutAWitness() {
	c.stopHosts(2)
	time.Sleep(recoveryBound)
	image := c.cloneDisk(3)
	c.commitCommand(1, 1, "second")
	c.stopHosts(1, 3)
	c.disks[3] = image
}

func TestRollbackOfOneVolumeLosesNoCommittedEntry(t *testing.T) {
	expectLostCommand(t, func(c *directoryCluster) {
		c.rollBackWithoutAWitness()
		c.startHosts(2, 3)
		c.expectCommandOrNoAnswer(2, "second")
	})
}

func TestAdoptionOfAnOutdatedCopyLosesNoCommittedEntry(t *testing.T) {
	expectLostCommand(t, func(c *directoryCluster) {
		c.rollBackWithoutAWitness()
		c.addresses[3] = "moved3.invalid:1"
		c.adoptHosts(3)
		c.startHosts(2, 3)
		c.expectCommandOrNoAnswer(2, "second")
	})
}

func TestRecoveryBesideHostsThatAreOnlyCutOffLosesNoCommittedEntry(t *testing.T) {
	expectLostCommand(t, func(c *directoryCluster) {
		c.partitionHosts([]hostID{1}, listHosts(2, 3))
		c.recoverSurvivors([]hostID{1}, 2, 3)
		time.Sleep(recoveryBound)
		c.commitCommand(2, 1, "second")
		c.expectCommandOrNoAnswer(1, "second")
	})
}

func TestRecoveryLosesNoEntryThatOnlyTheLostHostsHad(t *testing.T) {
	expectLostCommand(t, func(c *directoryCluster) {
		c.stopHosts(1)
		time.Sleep(recoveryBound)
		c.commitCommand(2, 1, "second")
		c.wipeHosts(2, 3)
		c.recoverSurvivors([]hostID{1}, 2, 3)
		c.expectCommandOrNoAnswer(1, "second")
	})
}

func TestInitOnAnEmptiedHostThatIsCutOffBeginsNoSecondCluster(t *testing.T) {
	expectLostCommand(t, func(c *directoryCluster) {
		c.wipeHosts(1)
		c.partitionHosts([]hostID{1}, listHosts(2, 3))
		c.hostIDs, c.placement = []hostID{1}, placement{1: {1}}
		c.startHosts(1)
		_ = c.hosts[1].InitCluster(c.newContext()) // a refusal is correct
		c.expectCommandOrNoAnswer(1, "first")
	})
}

func TestEmptyHostDoesNotJoinRetiredHostsThatHaveNotMetTheirSuccessor(t *testing.T) {
	knownissue.ExpectFailure(t, "host 7 serves a read of group 1", func(t *testing.T) {
		runRetiredHosts(t, func(c *directoryCluster) {
			c.startHosts(5, 6, 7)
			time.Sleep(2 * recoveryBound)
			c.expectNoAnswers(1, 7)
		})
	})
}

func TestCopyWithRejoinAtNewAddressDoesNotWriteToTheOriginal(t *testing.T) {
	knownissue.ExpectFailure(t, `has the commands ["first" "drill"]`, func(t *testing.T) {
		runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
			c.stopHosts(3)
			copied := c.takeImages()
			copied.addresses = map[hostID]string{3: copied.getAddress(3)}
			copied.configure = func(config *termraft.Config) { config.RejoinAtNewAddress = true }
			copied.startHosts(3)
			time.Sleep(recoveryBound)
			_, _ = copied.getGroup(3, 1).Propose(c.Context(), []byte("drill")) // a refusal is correct
			c.expectCommands(1, 1, "first")
		})
	})
}

func TestGroupThatHasMovedToASkippedHostDoesNotServeTwice(t *testing.T) {
	knownissue.ExpectFailure(t, "serves a read without the committed command", func(t *testing.T) {
		runManagedDeployment(t, 5, func(c *directoryCluster) {
			c.createGroup(1, 2, listHosts(1, 5)...) // keeps these hosts as the catalog's voters
			c.moveGroupBehindPartition()
			c.stopHosts(3)
			_, err := termraft.RecoverDataDir(termraft.RecoveryOptions{
				DataDir: c.getDataDir(3), FS: c.disks[3], LostHosts: listHosts(4, 5), SkippedHosts: []hostID{6}, TrustClock: true,
			})
			c.checkError(err)
			c.startHosts(3)
			time.Sleep(recoveryBound)
			c.commitCommand(6, 1, "on the skipped host")
			c.expectCommandOrNoAnswer(3, "on the skipped host")
		})
	})
}

func TestGroupThatIsDestroyedByForceAcknowledgesNoWrite(t *testing.T) {
	knownissue.ExpectFailure(t, "host 4 serves a read of group 1", func(t *testing.T) {
		runDeployment(t, 4, placement{1: {4}, 2: {1, 2, 3}}, func(c *directoryCluster) {
			c.partitionHosts(listHosts(1, 3), []hostID{4})
			time.Sleep(recoveryBound)
			c.checkError(c.hosts[1].ForceDestroyGroup(c.newContext(), 1))
			c.expectNoAnswers(1, 4)
		})
	})
}

func TestRestoreWithTrustClockExceedsTheTermsOfOneWhoseClockWasAhead(t *testing.T) {
	knownissue.ExpectFailure(t, "expected one above", func(t *testing.T) {
		backup, usedTerm := restoreWithClockAhead(t)
		synctest.Test(t, func(t *testing.T) { startRestoredHost(t, "third", backup, 0).expectTermAbove(1, usedTerm) })
	})
}

// Host 1 has the only surviving copy of the catalog, which lacks the restore.
func TestSuccessorOfAForgottenGroupExceedsTheUsedTermOfItsRestore(t *testing.T) {
	knownissue.ExpectFailure(t, "group 2 has term", func(t *testing.T) {
		runDeployment(t, 3, placement{1: {1}, 2: {2, 3}}, func(c *directoryCluster) {
			backup, usedTerm := c.takeBackup(1, termraft.BackupOptions{}), getTermAheadOfClock()
			c.usesCallback, c.placement = true, placement{1: {1}}
			c.restartHosts(2, 3)
			c.checkError(c.hosts[2].DestroyGroup(c.newContext(), 2))
			time.Sleep(recoveryBound)
			c.stopHosts(1)
			time.Sleep(recoveryBound)
			options := termraft.GroupRestoreOptions{UsedTerm: usedTerm, SkippedHosts: []hostID{1}}
			c.checkError(getError(c.hosts[2].RestoreGroup(c.newContext(), 2, bytes.NewReader(backup), options)))
			c.wipeHosts(2, 3)
			c.startHosts(1)
			c.checkError(c.hosts[1].RebuildCatalog(c.newContext(), 2, 3))
			c.checkError(c.requestGroup(1, 2, 1))
			c.expectGroupTermAbove(1, 2, usedTerm)
		})
	})
}

func TestRestoreExceedsTheTermsOfRecreationsAfterTheBackup(t *testing.T) {
	knownissue.ExpectFailure(t, "group 7 has term", func(t *testing.T) {
		runDeployment(t, 1, placement{1: {1}}, func(c *directoryCluster) {
			backup := c.takeBackup(1, termraft.BackupOptions{})
			c.expectRestoredSuccessorAbove(backup, c.recreateGroup())
		})
	})
}

// An item is added to the last group only after its removal from the first has committed.
func TestBackupCapturesAllGroupsAtOneInstant(t *testing.T) {
	knownissue.ExpectFailure(t, "the backup has the addition without the removal", func(t *testing.T) {
		const lastGroup = 20
		runRecoveryTest(t, 1, lastGroup, func(c *directoryCluster) {
			var backup bytes.Buffer
			_, err := c.hosts[1].Backup(c.Context(), &backup, termraft.BackupOptions{Progress: func(progress termraft.BackupProgress) {
				if progress.FinishedGroupCount == 1 {
					c.commitCommand(1, 1, "remove")
					c.commitCommand(1, lastGroup, "add")
				}
			}})
			c.checkError(err)
			restored := newDirectoryCluster(c.T, "restored", 1, lastGroup)
			c.checkError(restored.restoreHost(1, backup.Bytes()))
			restored.startHosts(1)
			restored.waitForVoters(1)
			isAdded, isRemoved := slices.Contains(restored.readCommands(1, lastGroup), "add"), slices.Contains(restored.readCommands(1, 1), "remove")
			expectTrue(c.T, isRemoved || !isAdded, "the backup has the addition without the removal")
		})
	})
}

func TestDivergedReplicaServesNoReadBeforeTheNextHashCheck(t *testing.T) {
	knownissue.ExpectFailure(t, "host 3 serves a read of a diverged state", func(t *testing.T) {
		runCluster(t, options{}, func(t *testing.T, c *fixture) {
			machines := c.startHashedMachines()
			c.commitThrough(1, databaseGroup)
			time.Sleep(2 * electionTimeout) // a check that was due has ended
			machines[3].corruptChecksum()
			c.commitThrough(1, databaseGroup)
			expectTrue(t, c.GetGroup(3, databaseGroup).ReadBarrier(t.Context()) != nil, "host 3 serves a read of a diverged state")
		})
	})
}
