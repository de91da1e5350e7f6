package termraft_test

import (
	"testing"
	"time"
)

func TestFormerMemberRejoinsARecoveredGroup(t *testing.T) {
	runWithFormerMemberOfRecoveredGroup(t, func(c *directoryCluster) {
		c.checkError(c.getGroup(5, 1).AddMember(c.Context(), 4))
		c.waitForMembers(1, 4, 5)
	})
}

func TestFormerMemberRejoinsARecoveredGroupOnceItsReplicaIsDeleted(t *testing.T) {
	runWithFormerMemberOfRecoveredGroup(t, func(c *directoryCluster) {
		c.checkError(c.hosts[4].DeleteGroup(c.newContext(), 1))
		c.checkError(c.getGroup(5, 1).AddMember(c.Context(), 4))
		c.waitForMembers(1, 4, 5)
	})
}

// runWithFormerMemberOfRecoveredGroup runs test once host 5 is the only member of group 1, which host 4 left before the recovery.
func runWithFormerMemberOfRecoveredGroup(t *testing.T, test func(c *directoryCluster)) {
	runManagedDeployment(t, 6, func(c *directoryCluster) {
		c.checkError(c.getGroup(5, 1).RemoveMember(c.Context(), 4))
		c.createGroup(1, 2, c.hostIDs...)
		time.Sleep(recoveryBound)
		c.stopHosts(5, 6)
		c.expectRecovery(5, nil, []hostID{6}, 1, 0)
		c.startHosts(5)
		c.waitForVoters(5)
		c.checkError(c.getGroup(5, 1).RemoveMember(c.Context(), 6))
		test(c)
	})
}
