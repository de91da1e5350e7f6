package termraft_test

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
)

// No running host has seen host 6 join. See journal/bug-restore-misses-unrecorded-voters.md.
func TestRestoreGroupFindsAVoterOfWhichOnlyLostHostsKnow(t *testing.T) {
	knownissue.ExpectFailure(t, "host 6 serves a read of group 1", func(t *testing.T) {
		runGroupRestoreTest(t, 5, func(c *restoreFixture) {
			c.createGroup(1, 2, listHosts(1, 5)...) // keeps these hosts as the catalog's voters
			c.moveGroupBehindPartition()
			c.checkError(c.hosts[1].ForceDestroyGroup(c.newContext(), 1))
			for _, host := range listHosts(4, 5) {
				c.checkError(c.hosts[1].DeclareHostLost(c.newContext(), host))
			}
			if c.restoreGroup(3, 3) == nil {
				c.expectNoAnswers(1, 6)
			}
		})
	})
}

// See journal/bug-restore-misses-unrecorded-voters.md.
func TestRecoveryFindsAMoveOfWhichTheCatalogHasNotHeard(t *testing.T) {
	knownissue.ExpectFailure(t, "host 3 serves a read of group 1", func(t *testing.T) {
		runManagedDeployment(t, 5, func(c *directoryCluster) {
			c.createGroup(1, 2, listHosts(1, 5)...)
			c.moveGroupBehindPartition()
			c.recoverSurvivors([]hostID{3}, 4, 5)
			time.Sleep(2 * recoveryBound)
			c.expectNoAnswers(1, 3)
		})
	})
}

// moveGroupBehindPartition moves group 1 from hosts 3 to 5 to a new host 6, unknown to hosts 1 to 3. It stops hosts 4 and 5.
func (c *directoryCluster) moveGroupBehindPartition() {
	c.hostIDs = listHosts(1, 6)
	c.startHosts(6)
	c.waitForVoters(6)
	time.Sleep(recoveryBound)
	c.partitionHosts(listHosts(1, 3), listHosts(4, 6))
	time.Sleep(recoveryBound)
	c.checkError(c.getGroup(4, 1).ReplaceMember(c.Context(), 3, 6))
	c.waitForMembers(1, 4, 5, 6)
	for _, host := range listHosts(4, 5) {
		c.checkError(c.getGroup(6, 1).RemoveMember(c.Context(), host))
		c.waitForMembers(1, listHosts(host+1, 6)...)
	}
	c.commitCommand(6, 1, "moved")
	c.stopHosts(4, 5)
}
