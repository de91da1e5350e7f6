package termraft_test

import (
	"bytes"
	"sync"
	"testing"

	"github.com/lorimer-scheduling/termraft"
	hostcore "github.com/lorimer-scheduling/termraft/internal/host"
	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/transport"
)

// The previous release cannot read a state that a program has changed since the finalization, such as the scheduler's.
func TestRestoreGroupOfAFinalizedBackupRequiresTheFinalization(t *testing.T) {
	runDeployment(t, 3, placement{1: listHosts(1, 3), 2: listHosts(1, 3)}, func(original *directoryCluster) {
		finalized := original.takeBackup(1, termraft.BackupOptions{})
		c := original.startUnfinalizedCluster(finalized)
		unfinalized := c.takeBackup(1, termraft.BackupOptions{})
		c.usesCallback = true
		c.restartHosts(c.hostIDs...)
		c.waitForVoters(c.hostIDs...)
		for _, id := range []groupID{1, 2} {
			c.checkError(c.hosts[1].DestroyGroup(c.newContext(), id))
		}
		restoreGroup := func(id groupID, backup []byte) error {
			options := termraft.GroupRestoreOptions{AllowOtherCluster: true, TrustClock: true}
			_, err := c.hosts[1].RestoreGroup(c.newContext(), id, bytes.NewReader(backup), options)
			return err
		}
		err := restoreGroup(1, finalized)
		expectError(c.T, err, termraft.ErrUpgradeNotFinalized)
		expectMessage(c.T, err, "finalize-upgrade")
		c.checkError(restoreGroup(2, unfinalized))
		c.checkError(c.hosts[1].FinalizeUpgrade(c.newContext()))
		c.checkError(restoreGroup(1, finalized))
		c.expectCommands(1, 1, "first")
	})
}

func TestRestoreGroupOfAProtocol7BackupIsRefusedUnderProtocol6(t *testing.T) {
	runDeployment(t, 3, placement{1: listHosts(1, 3)}, func(original *directoryCluster) {
		backup := original.takeBackup(1, termraft.BackupOptions{})
		c := original.startUnfinalizedCluster(backup)
		c.usesCallback = true
		c.stopHosts(c.hostIDs...)
		c.checkError(storage.FinalizeUpgrade(hostcore.NewLogOptions(c.disks[1], c.getDataDir(1))))
		c.startHosts(c.hostIDs...)
		c.expectFinalization(6)
		c.checkError(c.hosts[1].DestroyGroup(c.newContext(), 1))
		options := termraft.GroupRestoreOptions{AllowOtherCluster: true, TrustClock: true}
		_, err := c.hosts[1].RestoreGroup(c.newContext(), 1, bytes.NewReader(backup), options)
		expectError(c.T, err, termraft.ErrUpgradeNotFinalized)
	})
}

func TestBackupFailsIfTheUpgradeIsFinalizedMeanwhile(t *testing.T) {
	runUnfinalizedCluster(t, func(c *directoryCluster) {
		var backup bytes.Buffer
		finalize := sync.OnceFunc(func() { c.checkError(c.hosts[4].FinalizeUpgrade(c.newContext())) })
		_, err := c.hosts[1].Backup(c.newContext(), &backup, termraft.BackupOptions{Progress: func(termraft.BackupProgress) { finalize() }})
		c.expectErrorText(err, "finalized during the backup")
		_, err = termraft.VerifyBackup(&backup)
		expectError(c.T, err, termraft.ErrInvalidBackup)
		c.expectFinalization(transport.ProtocolVersion)
	})
}
