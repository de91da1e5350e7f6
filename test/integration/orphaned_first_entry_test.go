package termraft_test

import (
	"testing"
	"time"
)

// Host 7 stores an uncommitted entry 1 of a first group. A rebuilt catalog forgets that group's destruction, and records the next one's.
func TestCreateGroupFinishesBesideTheFirstEntryOfAForgottenGroup(t *testing.T) {
	runDeployment(t, 8, nil, func(c *directoryCluster) {
		c.usesCallback = true
		c.restartHosts(6, 8)
		c.stopHosts(7)
		expectMessage(c.T, c.requestGroup(1, 1, 6, 7), "waiting for hosts [7]")
		c.stopHosts(6)
		c.startHosts(7)
		time.Sleep(recoveryBound)
		c.stopHosts(7)
		c.checkError(c.hosts[1].ForceDestroyGroup(c.newContext(), 1))
		c.startHosts(6)
		c.createGroup(1, 1, 8)
		c.commitCommand(8, 1, "second group")

		lostHosts := listHosts(1, 5)
		c.stopHosts(lostHosts...)
		c.startHosts(7)
		c.checkError(c.hosts[8].RebuildCatalog(c.newContext(), lostHosts...))
		time.Sleep(recoveryBound)
		c.checkError(c.hosts[8].DestroyGroup(c.newContext(), 1))
		c.createGroup(8, 1, 6, 7, 8)
		c.commitCommand(7, 1, "third group")
	})
}
