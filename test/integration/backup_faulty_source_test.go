package termraft_test

import (
	"bytes"
	"io"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// installSyncFault gives a host that has not started a disk whose writes and syncs fail while the result is true.
func (c *directoryCluster) installSyncFault(host hostID) *atomic.Bool {
	isFailing := new(atomic.Bool)
	c.disks[host] = vfs.WithFaults(vfs.NewMemory(), func(operation vfs.Operation, _ string) error {
		if isFailing.Load() && (operation == vfs.OperationWrite || operation == vfs.OperationSync) {
			return syscall.EIO
		}
		return nil
	})
	c.Cleanup(func() { isFailing.Store(false) })
	return isFailing
}

// A backup prefers the replica of its own host.
func TestBackupAvoidsAReplicaWhoseWritesFail(t *testing.T) {
	variants := map[string]bool{"before the backup": true, "during the backup": false}
	runVariants(t, variants, func(t *testing.T, hasEarlierWrite bool) {
		runEmptyDeployment(t, 3, func(c *directoryCluster) {
			isFailing := c.installSyncFault(1)
			c.deployGroups(placement{1: {1, 2, 3}})
			c.checkError(c.getGroup(2, 1).TransferLeadership(c.Context(), 2))
			time.Sleep(electionTimeout)
			isFailing.Store(true)
			expected, timeout := []string{"first"}, 20*electionTimeout
			if hasEarlierWrite {
				c.commitCommand(2, 1, "second")
				time.Sleep(electionTimeout)
				expected, timeout = append(expected, "second"), 2*electionTimeout
			}
			var output bytes.Buffer
			_, err := c.hosts[1].Backup(newTimeout(c.T, timeout), &output, termraft.BackupOptions{})
			c.checkError(err)
			c.expectStaleFlags(output.Bytes(), false)
			c.restoreCluster(output.Bytes()).expectCommandsOn(c.hostIDs, 1, expected...)
		})
	})
}

func TestBackupAvoidsAReplicaWhoseSnapshotBlocks(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		c.setLeader(2)
		c.commit(1, 0)
		c.WaitForReplicas(1)
		wait, open := newGate(t)
		defer open()
		c.GetStateMachine(1, 1).setHook(stepSnapshot, func() error {
			wait()
			return nil
		})
		_, err := c.GetHost(1).Backup(newTimeout(t, 200*electionTimeout), io.Discard, termraft.BackupOptions{})
		expectTrue(t, err == nil, "the backup has failed, although two replicas work: %v", err)
	})
}

// rejectingBatchList is a commandList whose ApplyBatch fails at the command "invalid".
type rejectingBatchList struct{ *commandList }

func (l rejectingBatchList) ApplyBatch(entries []termraft.Entry, values []any) error {
	for i, entry := range entries {
		if string(entry.Data) == "invalid" {
			return errInjected
		}
		values[i] = l.Apply(entry)
	}
	return nil
}

func TestGroupThatAnApplyBatchErrorHasHaltedIsRestoredWithoutTheEntry(t *testing.T) {
	runEmptyDeployment(t, 3, func(c *directoryCluster) {
		c.configure = func(config *termraft.Config) {
			config.OnUnknownGroup = func(id groupID) (termraft.GroupConfig, bool) {
				list := newCommandList()
				c.callbackMachines.Store(replicaKey{config.HostID, id}, list)
				return termraft.GroupConfig{ID: id, StateMachine: rejectingBatchList{list}}, true
			}
		}
		c.deployGroups(nil)
		c.createGroup(1, 1, c.hostIDs...)
		lastIndex := c.commitCommand(1, 1, "first").Index
		_, err := c.getGroup(1, 1).Propose(c.Context(), []byte("invalid"))
		expectError(c.T, err, termraft.ErrHalted)
		time.Sleep(recoveryBound)

		backup := c.takeBackup(1, termraft.BackupOptions{})
		c.expectStaleFlags(backup, false)
		c.checkError(c.hosts[1].ForceDestroyGroup(c.newContext(), 1))
		_, err = c.hosts[1].RestoreGroup(c.newContext(), 1, bytes.NewReader(backup), termraft.GroupRestoreOptions{LastIndex: lastIndex, TrustClock: true})
		c.checkError(err)
		c.expectCommands(1, 1, "first")
	})
}

func TestGroupThatRequiresALaterAppVersionIsBackedUp(t *testing.T) {
	runEmptyDeployment(t, 1, func(c *directoryCluster) {
		c.configure = func(config *termraft.Config) { config.AppVersion = 2 }
		c.deployGroups(placement{1: {1}})
		term, _ := c.getGroup(1, 1).CurrentTerm()
		c.checkError(term.RequireAppVersion(c.Context(), 2))
		c.commitCommand(1, 1, "second")
		c.configure = nil
		c.restartHosts(1)
		time.Sleep(recoveryBound)
		expectError(c.T, c.getGroup(1, 1).Status().Err, termraft.ErrAppVersion)

		backup := c.takeBackup(1, termraft.BackupOptions{})
		c.configure = func(config *termraft.Config) { config.AppVersion = 2 }
		c.usesCallback, c.placement = true, nil
		c.restartHosts(1)
		c.checkError(c.hosts[1].ForceDestroyGroup(c.newContext(), 1))
		_, err := c.hosts[1].RestoreGroup(c.newContext(), 1, bytes.NewReader(backup), termraft.GroupRestoreOptions{TrustClock: true})
		c.checkError(err)
		c.expectCommands(1, 1, "first", "second")
	})
}
