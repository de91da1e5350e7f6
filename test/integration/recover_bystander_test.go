package termraft_test

import (
	"testing"
	"time"
)

// runRefusedRecovery runs test once hosts 2 and 3 have objected to a recovery of group 1, which has promoted host 1 and
// changed no replica of hosts 4 to 6.
func runRefusedRecovery(t *testing.T, groups placement, test func(c *directoryCluster)) {
	groups[1] = listHosts(1, 3)
	runDeployment(t, 6, groups, func(c *directoryCluster) {
		c.restartHosts(2, 3) // a fence takes no vote from a host that still runs its first boot
		c.waitForVoters(c.hostIDs...)
		c.recoverSurvivors([]hostID{1, 4, 5, 6}, 2, 3)
		time.Sleep(2 * recoveryBound)
		test(c)
	})
}

func (c *directoryCluster) rejoinEmpty(host hostID) {
	c.Helper()
	c.wipeHosts(host)
	c.startHosts(host)
	c.waitForVoters(c.hostIDs...)
}

func TestRefusedRecoveryDoesNotBlockALaterOneOnAnotherSurvivor(t *testing.T) {
	runVariants(t, map[string][]hostID{"hosts 2 and 3 run": nil, "they are down": {2, 3}}, func(t *testing.T, downHosts []hostID) {
		runRefusedRecovery(t, placement{2: {4, 5, 6}}, func(c *directoryCluster) {
			c.rejoinEmpty(1)
			c.stopHosts(5, 6)
			c.stopHosts(downHosts...)
			c.recoverSurvivors([]hostID{4}, 5, 6)
			time.Sleep(recoveryBound)
			c.startHosts(downHosts...)
			time.Sleep(3 * recoveryBound)
			err := c.getGroup(4, 2).ReadBarrier(c.Context())
			expectTrue(c.T, err == nil, "the later recovery does not serve: %v", c.getGroup(4, 2).Status().Err)
			for _, host := range listHosts(2, 3) {
				expectEqual(c.T, "identity resets", c.hosts[host].Stats().IdentityResets, 0)
			}
		})
	})
}

func TestSurvivorOfARefusedRecoveryWitnessesARollback(t *testing.T) {
	runRefusedRecovery(t, placement{}, func(c *directoryCluster) {
		c.rejoinEmpty(1)
		c.placement[2] = []hostID{2, 5, 6}
		for _, host := range c.placement[2] {
			c.startGroup(host, 2, c.placement[2])
		}
		c.waitForVoters(c.hostIDs...)
		c.stopHosts(6)
		time.Sleep(recoveryBound)
		image := c.cloneDisk(2)
		c.commitCommand(2, 2, "acknowledged")
		time.Sleep(electionTimeout)
		c.stopAllHosts()

		c.disks[2] = image
		c.placement[2] = []hostID{2, 6} // host 5 is only a witness
		c.startHosts(5)
		c.placement[2] = []hostID{2, 5, 6}
		c.startHosts(2, 6)
		time.Sleep(recoveryBound)
		c.expectNoAnswers(2, 6)
		c.waitForCommands(5, 2, "acknowledged")
	})
}

func TestRepetitionOfARefusedRecoveryFencesTheLostHostsAtEverySurvivor(t *testing.T) {
	runRefusedRecovery(t, placement{}, func(c *directoryCluster) {
		survivors := []hostID{1, 4, 5, 6}
		c.recoverSurvivors(survivors, 2, 3) // which object again
		time.Sleep(2 * recoveryBound)
		c.expectNoIdentityResets()

		c.stopHosts(2, 3)
		c.recoverSurvivors(survivors, 2, 3)
		c.waitForCommands(1, 1, "first")
		time.Sleep(electionTimeout)
		c.stopAllHosts()
		c.startHosts(4, 2, 3)
		c.expectNoAnswers(1, 2, 3)
	})
}

// The record of the first recovery outlasts its check, because host 1 does not start group 2.
func TestSecondRecoveryKeepsTheFencesOfTheFirst(t *testing.T) {
	runDeployment(t, 6, placement{1: listHosts(1, 3), 2: listHosts(1, 3)}, func(c *directoryCluster) {
		c.stopHosts(2, 3)
		delete(c.placement, 2)
		c.recoverSurvivors([]hostID{1}, 2, 3)
		c.waitForCommands(1, 1, "first")
		for _, host := range listHosts(2, 3) {
			c.checkError(c.getGroup(1, 1).RemoveMember(c.Context(), host))
		}
		c.commitCommand(1, 1, "recovered")
		c.stopAllHosts()

		c.recoverSurvivors([]hostID{1}, 2, 3, 6)
		c.startHosts(2, 3)
		c.expectNoAnswers(1, 2, 3)
	})
}
