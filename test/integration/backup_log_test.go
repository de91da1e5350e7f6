package termraft_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// startRestoredCluster restores backup on hosts 1 and 2. Host 3 catches up from them.
func (c *directoryCluster) startRestoredCluster(backup []byte) *directoryCluster {
	restored := newDirectoryCluster(c.T, "restored", 3, c.groupCount)
	c.checkError(errors.Join(restored.restoreHost(1, backup), restored.restoreHost(2, backup)))
	restored.startHosts(1, 2)
	restored.startEmptyAfterRestore(3, backup)
	restored.waitForVoters(1, 2, 3)
	return restored
}

func (c *directoryCluster) expectStaleFlags(backup []byte, expected ...bool) {
	c.Helper()
	info, err := termraft.VerifyBackup(bytes.NewReader(backup))
	c.checkError(err)
	expectEqual(c.T, "group count", len(info.Groups), len(expected))
	for i, group := range info.Groups {
		expectEqual(c.T, "Stale", group.Stale, expected[i])
	}
}

func TestBackupTakesAGroupThatIsStoppedHereFromAnotherHost(t *testing.T) {
	runRecoveryTest(t, 3, 2, func(c *directoryCluster) {
		c.checkError(c.getGroup(1, 2).Stop(c.Context()))
		backup := c.takeBackup(1, termraft.BackupOptions{})
		c.expectStaleFlags(backup, false, false)
		c.startRestoredCluster(backup).expectCommandsEverywhere("first")
	})
}

func TestBackupIncludesUnstartedGroupOfSoleVoter(t *testing.T) {
	runRecoveryTest(t, 1, 2, func(c *directoryCluster) {
		c.stopHosts(1)
		c.groupCount = 1
		c.startHosts(1)
		c.groupCount = 2
		backup := c.takeBackup(1, termraft.BackupOptions{})
		c.expectStaleFlags(backup, false, false)
		c.startRestoredCluster(backup).expectCommandsEverywhere("first")
	})
}

func TestBackupHoldsRemovedGroupWhetherRunningOrNot(t *testing.T) {
	runRecoveryTest(t, 3, 2, func(c *directoryCluster) {
		c.checkError(c.getGroup(2, 2).TransferLeadership(c.Context(), 2))
		c.checkError(c.getGroup(2, 2).RemoveMember(c.Context(), 1))
		time.Sleep(5 * time.Second)
		c.expectStaleFlags(c.takeBackup(1, termraft.BackupOptions{}), false, false)
		c.checkError(c.getGroup(1, 2).Stop(c.Context()))
		c.expectStaleFlags(c.takeBackup(1, termraft.BackupOptions{}), false, false)
	})
}

// Host 1 is down during its removal, so its stored membership still lists it.
func TestBackupHoldsStoppedGroupThatMissedItsRemoval(t *testing.T) {
	runRecoveryTest(t, 3, 2, func(c *directoryCluster) {
		c.stopHosts(1)
		c.checkError(c.getGroup(2, 2).TransferLeadership(c.Context(), 2))
		c.checkError(c.getGroup(2, 2).RemoveMember(c.Context(), 1))
		time.Sleep(5 * time.Second)
		c.startHosts(1)
		time.Sleep(5 * time.Second)
		c.checkError(c.getGroup(1, 2).Stop(c.Context()))
		c.expectStaleFlags(c.takeBackup(1, termraft.BackupOptions{}), false, false)
	})
}

// The stored commit index lags the log. Only group 1 has an earlier snapshot, and both logs change the membership.
func TestStaleBackupAfterRestartHasLastAcknowledgedWrite(t *testing.T) {
	for name, startedGroupCount := range map[string]int{"running": 2, "not started": 0} {
		t.Run(name, func(t *testing.T) {
			runRecoveryTest(t, 3, 2, func(c *directoryCluster) {
				c.proposeToGroups(1, fileSizedCommand)
				_, err := c.getGroup(1, 1).Snapshot(c.Context())
				c.checkError(err)
				for _, group := range c.hosts[1].Groups() {
					c.checkError(group.RemoveMember(c.Context(), 3))
				}
				c.proposeToGroups(1, "last")
				c.stopHosts(3)
				c.network.Cut(c.getAddress(1), c.getAddress(2)) // a handover would store the commit index
				c.network.Cut(c.getAddress(2), c.getAddress(1))
				c.stopHosts(1, 2)
				c.groupCount = startedGroupCount
				c.startHosts(1)
				c.groupCount = 2
				restored := c.startRestoredCluster(c.takeBackup(1, termraft.BackupOptions{AllowStale: true}))
				restored.proposeToGroups(3, "new")
				restored.expectCommandsEverywhere("first", fileSizedCommand, "last", "new")
			})
		})
	}
}

func TestBackupIncludesHaltedGroup(t *testing.T) {
	for name, haltedHosts := range map[string][]termraft.HostID{"one replica": {1}, "all replicas": {1, 2, 3}} {
		t.Run(name, func(t *testing.T) {
			runRecoveryTest(t, 3, 2, func(c *directoryCluster) {
				for _, host := range haltedHosts {
					c.replaceMachine(host, 2, newPanickingList())
				}
				_, err := c.getGroup(1, 2).Propose(c.Context(), []byte("panic"))
				expectError(c.T, err, termraft.ErrHalted)
				time.Sleep(10 * time.Second)
				backup := c.takeBackup(1, termraft.BackupOptions{})
				c.expectStaleFlags(backup, false, false)
				restored := c.startRestoredCluster(backup)
				restored.expectCommands(3, 1, "first")
				restored.expectCommands(3, 2, "first", "panic")

				c.stopHosts(2, 3)
				time.Sleep(10 * time.Second)
				_, err = c.hosts[1].Backup(c.Context(), &bytes.Buffer{}, termraft.BackupOptions{Groups: []groupID{2}})
				c.expectErrorText(err, "no replica that is known to hold every committed entry")
			})
		})
	}
}
