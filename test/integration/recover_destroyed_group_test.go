package termraft_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
)

// runRecoveryOfDestroyedGroup runs test once host 1 has recovered group 1, whose destruction it has missed. Only host 5 has the
// catalog's record of that, and it has just started, long after host 1. Host 1 does not wait for skippedHosts.
func runRecoveryOfDestroyedGroup(t *testing.T, skippedHosts []hostID, test func(c *directoryCluster)) {
	runDeployment(t, 5, placement{1: {1, 2, 3}, 2: listHosts(1, 5), 3: {1, 2, 3}}, func(c *directoryCluster) {
		c.recoverAfterDestruction([]hostID{1}, skippedHosts)
		c.startHosts(1)
		time.Sleep(recoveryBound)
		c.startHosts(5)
		test(c)
	})
}

// recoverAfterDestruction destroys group 1 while outdatedHosts are stopped. It then recovers those and host 5, without hosts 2 to 4.
func (c *directoryCluster) recoverAfterDestruction(outdatedHosts, skippedHosts []hostID) {
	c.Helper()
	c.stopHosts(outdatedHosts...)
	c.checkError(c.hosts[5].DestroyGroup(c.newContext(), 1))
	time.Sleep(electionTimeout)
	c.stopAllHosts()
	c.wipeHosts(2, 3, 4)
	reports := c.inspectDisks(append([]hostID{5}, outdatedHosts...)...)
	for _, host := range outdatedHosts {
		_, err := termraft.RecoverDataDir(termraft.RecoveryOptions{
			DataDir: c.getDataDir(host), FS: c.disks[host], LostHosts: listHosts(2, 4), SkippedHosts: skippedHosts,
			Reports: reports, TrustClock: true,
		})
		c.checkError(err)
	}
	_, err := c.recoverHost(5, reports, 2, 3, 4)
	c.checkError(err)
}

// expectNoCommitOfDestroyedGroup proposes to group 1 on host for the given duration.
func (c *directoryCluster) expectNoCommitOfDestroyedGroup(host hostID, duration time.Duration) {
	c.Helper()
	group := c.getGroup(host, 1)
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(electionTimeout / 10) {
		if result, _ := group.Propose(c.newContext(), []byte("lost")); result.Outcome == termraft.Committed {
			c.Fatal("the destroyed group 1 has committed a command")
		}
	}
}

func TestRecoveryOfADestroyedGroupStaysHaltedAfterARestartWithoutTheCatalog(t *testing.T) {
	runVariants(t, map[string][]hostID{"has not led": nil, "has led": {5}}, func(t *testing.T, skippedHosts []hostID) {
		runRecoveryOfDestroyedGroup(t, skippedHosts, func(c *directoryCluster) {
			time.Sleep(2 * recoveryBound)
			c.expectNoAnswers(1, 1)
			c.stopHosts(5)
			for restartCount := range 300 { // the replica's start races with the catalog agent's first step
				c.restartHosts(1)
				if c.getGroup(1, 1).ReadBarrier(c.Context()) == nil {
					c.Fatalf("host 1 serves a read of group 1 after %d earlier restarts", restartCount)
				}
			}
			c.expectNoAnswers(1, 1)
		})
	})
}

func TestRecoveryOfADestroyedGroupAcknowledgesNoWriteBeforeTheCatalogAnswers(t *testing.T) {
	runRecoveryOfDestroyedGroup(t, nil, func(c *directoryCluster) {
		c.expectNoCommitOfDestroyedGroup(1, recoveryBound)
		c.waitForCommands(1, 3, "first")
	})
}

// Host 5 does not announce the recovered catalog, because it waits for host 6, which only host 1 skips.
func TestRecoveryOfADestroyedGroupAcknowledgesNoWriteWhileTheCatalogIsDown(t *testing.T) {
	runDeployment(t, 5, placement{1: {1, 2, 3}, 2: listHosts(1, 5), 3: {1, 2, 3}}, func(c *directoryCluster) {
		c.recoverAfterDestruction([]hostID{1}, []hostID{6})
		c.hostIDs = listHosts(1, 6)
		c.startHosts(1, 5)
		c.expectNoCommitOfDestroyedGroup(1, 4*recoveryBound)
		c.expectErrorText(c.getGroup(1, 1).Status().Err, "the copies of the catalog on hosts [5] show that its group was destroyed")
		c.commitCommand(1, 3, "second")
	})
}

// Host 1 does not wait for host 5, so it serves until the catalog answers.
func TestRecoveryOfADestroyedGroupAcknowledgesNoWriteWithoutAWitness(t *testing.T) {
	knownissue.ExpectFailure(t, "the destroyed group 1 has committed a command", func(t *testing.T) {
		runRecoveryOfDestroyedGroup(t, []hostID{5}, func(c *directoryCluster) {
			c.expectNoCommitOfDestroyedGroup(1, recoveryBound)
		})
	})
}

// The destruction is in no surviving log, so the recovered catalog lists the group.
func TestRecoveryDoesNotReviveAGroupWhoseDestructionNoSurvivorHasStored(t *testing.T) {
	knownissue.ExpectFailure(t, "the destroyed group 1 has committed a command", func(t *testing.T) {
		runDeployment(t, 3, placement{1: listHosts(1, 3)}, func(c *directoryCluster) {
			c.stopHosts(1)
			c.checkError(c.hosts[2].DestroyGroup(c.newContext(), 1))
			c.wipeHosts(2, 3)
			c.recoverSurvivors([]hostID{1}, 2, 3)
			c.expectNoCommitOfDestroyedGroup(1, 2*recoveryBound)
		})
	})
}

// Host 1 and the non-voter 6 have both missed the destruction. If they skip host 5, host 6 joins the recovered group.
func TestDeletionOfTheHaltedReplicasFreesTheIDOfARecoveredDestroyedGroup(t *testing.T) {
	runVariants(t, map[string][]hostID{"has not led": nil, "has led": {5}}, func(t *testing.T, skippedHosts []hostID) {
		outdatedHosts := []hostID{1, 6}
		runDeployment(t, 6, placement{1: {1, 2, 3}, 2: listHosts(1, 6)}, func(c *directoryCluster) {
			c.startGroup(6, 1, nil)
			c.checkError(c.getGroup(1, 1).AddNonVoter(c.newContext(), 6))
			time.Sleep(electionTimeout)
			c.recoverAfterDestruction(outdatedHosts, skippedHosts)
			c.usesCallback = true
			c.startHosts(outdatedHosts...)
			time.Sleep(recoveryBound)
			c.startHosts(5)
			time.Sleep(2 * recoveryBound)
			c.expectErrorText(c.getGroup(1, 1).Status().Err, "saves it unless its group was destroyed")
			for _, host := range outdatedHosts {
				if group := c.getGroup(host, 1); group != nil && errors.Is(group.Status().Err, termraft.ErrHalted) {
					c.checkError(c.hosts[host].DeleteGroup(c.newContext(), 1))
				}
			}
			c.createGroup(5, 1, 1, 5, 6)
			c.commitCommand(6, 1, "successor")
			c.expectCommandsOn([]hostID{1, 5, 6}, 1, "successor")
		})
	})
}
