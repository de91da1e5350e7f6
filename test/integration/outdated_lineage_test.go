package termraft_test

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// runWithOutdatedMajority runs test once host 5 has recovered group 1, and that group is destroyed. Hosts 5 to 7 are
// stopped. Hosts 6 and 7 have their votes from before the recovery, in a lineage with another origin than the destroyed one.
func runWithOutdatedMajority(t *testing.T, test func(c *directoryCluster)) {
	const originBit = 1 << (wire.LineageCounterShift - 1)
	variants := map[string]uint64{"recovery by an earlier release": originBit, "forgotten group": originBit | 1<<62}
	runVariants(t, variants, func(t *testing.T, invertedBits uint64) {
		runManagedDeployment(t, 7, func(c *directoryCluster) {
			c.createGroup(1, 2, listHosts(1, 7)...) // keeps a majority of the catalog on hosts 1 to 4
			time.Sleep(recoveryBound)
			c.stopHosts(5, 6, 7)
			for _, host := range []hostID{6, 7} {
				c.changeLineage(host, 1, func(lineage uint64) uint64 { return lineage ^ invertedBits })
			}
			c.recoverSurvivors([]hostID{5}, 6, 7)
			c.waitForVoters(5)
			c.commitCommand(5, 1, "recovered")
			c.checkError(c.hosts[1].DestroyGroup(c.newContext(), 1))
			c.stopHosts(5)
			test(c)
		})
	})
}

// expectOutdatedReplicas checks that hosts serve nothing of group 1, and that a stale backup still saves their logs.
func (c *directoryCluster) expectOutdatedReplicas(hosts ...hostID) {
	c.Helper()
	time.Sleep(2 * recoveryBound)
	c.expectNoAnswers(1, hosts...)
	for _, host := range hosts {
		restored := newDirectoryCluster(c.T, "restored", 1, 1)
		backup := c.takeBackup(host, termraft.BackupOptions{Groups: []groupID{1}, AllowStale: true})
		c.checkError(restored.restoreHost(1, backup))
		restored.startHosts(1)
		restored.waitForCommands(1, 1, "first")
	}
}

func TestMajorityThatIsOlderThanADestroyedGroupServesNothing(t *testing.T) {
	runWithOutdatedMajority(t, func(c *directoryCluster) {
		c.startHosts(6, 7)
		c.expectOutdatedReplicas(6, 7)
		c.createGroup(1, 1, 1, 2, 3)
		c.commitCommand(1, 1, "successor")
		c.expectOutdatedReplicas(6, 7)

		c.checkError(c.hosts[6].DeleteGroup(c.newContext(), 1))
		c.checkError(c.getGroup(1, 1).AddMember(c.Context(), 6))
		c.waitForMembers(1, 1, 2, 3, 6)
		c.waitForCommands(6, 1, "successor")
	})
}

func TestOutdatedMajorityServesNothingAfterARestartWithoutTheCatalog(t *testing.T) {
	runWithOutdatedMajority(t, func(c *directoryCluster) {
		c.startHosts(6, 7)
		time.Sleep(recoveryBound)
		c.stopHosts(1, 2, 3)
		c.restartHosts(6, 7)
		c.expectOutdatedReplicas(6, 7)
	})
}

func TestRecoveryDoesNotReviveAnOutdatedReplica(t *testing.T) {
	runVariants(t, map[string][]hostID{"it has halted": {6}, "it has not run": nil}, func(t *testing.T, startedHosts []hostID) {
		runWithOutdatedMajority(t, func(c *directoryCluster) {
			c.startHosts(startedHosts...)
			time.Sleep(recoveryBound)
			c.recoverSurvivors([]hostID{6}, 5, 7)
			c.expectOutdatedReplicas(6)
			c.createGroup(1, 1, 1, 2, 3)
			c.commitCommand(1, 1, "successor")
			c.expectOutdatedReplicas(6)
			c.expectCommands(1, 1, "successor")
		})
	})
}
