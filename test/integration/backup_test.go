package termraft_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"reflect"
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/vfs"
)

func (c *directoryCluster) takeBackup(host termraft.HostID, options termraft.BackupOptions) []byte {
	c.Helper()
	var backup bytes.Buffer
	info, err := c.hosts[host].Backup(c.Context(), &backup, options)
	c.checkError(err)
	verified, err := termraft.VerifyBackup(bytes.NewReader(backup.Bytes()))
	c.checkError(err)
	if !reflect.DeepEqual(info, verified) {
		c.Fatalf("VerifyBackup gave %+v, expected %+v", verified, info)
	}
	return backup.Bytes()
}

func (c *directoryCluster) restoreHost(id termraft.HostID, backups ...[]byte) error {
	var readers []io.Reader
	for _, backup := range backups {
		readers = append(readers, bytes.NewReader(backup))
	}
	_, err := termraft.RestoreDataDir(termraft.RestoreOptions{
		DataDir: c.getDataDir(id), ClusterID: c.clusterID, HostID: id, Voters: c.hostIDs, FS: c.disks[id], TrustClock: true,
	}, readers...)
	return err
}

func TestRestoreSeedsNewClusterFromSeveralBackups(t *testing.T) {
	runRecoveryTest(t, 3, 3, func(c *directoryCluster) {
		c.proposeToGroups(1, fileSizedCommand)
		older := c.takeBackup(2, termraft.BackupOptions{})
		client, err := c.getGroup(1, 3).RegisterClient(c.Context(), 1)
		c.checkError(err)
		original, err := c.getGroup(1, 3).ProposeOnce(c.Context(), client, 1, []byte("once"))
		c.checkError(err)
		newer := c.takeBackup(3, termraft.BackupOptions{Groups: []termraft.GroupID{3}})
		c.proposeToGroups(1, "after the backups")

		// Host 2 gets the backups in the other order, and host 3 loses its disk.
		restored := newDirectoryCluster(c.T, "restored", 3, 3)
		c.checkError(errors.Join(restored.restoreHost(1, older, newer), restored.restoreHost(2, newer, older)))
		reports := restored.inspectHosts(1, 2)
		c.stopHosts(1)
		for i, replica := range c.inspectHosts(1)[0].Replicas[1:] { // a backup omits the catalog
			lineage := reports[0].Replicas[i].Lineage
			if lineage == replica.Lineage || lineage != reports[1].Replicas[i].Lineage {
				c.Fatalf("group %d must have one new lineage on both hosts", replica.Group)
			}
		}
		restored.startHosts(1, 2)
		restored.startEmptyAfterRestore(3, older, newer)
		restored.waitForVoters(1, 2, 3)
		duplicate, err := restored.getGroup(3, 3).ProposeOnce(c.Context(), client, 1, []byte("once"))
		if !errors.Is(err, termraft.ErrValueUnavailable) || duplicate.Index != original.Index {
			c.Fatalf("the retry gave %+v and %v, expected a duplicate of %+v", duplicate, err, original)
		}
		restored.proposeToGroups(3, "new")
		for _, id := range restored.hostIDs {
			restored.expectCommands(id, 1, "first", fileSizedCommand, "new")
			restored.expectCommands(id, 3, "first", fileSizedCommand, "once", "new")
		}
	})
}

func TestBackupUnderLoadCoversCommittedEntries(t *testing.T) {
	runRecoveryTest(t, 3, 1, func(c *directoryCluster) {
		c.proposeToGroups(1, fileSizedCommand)
		ctx, cancel := context.WithCancel(c.Context())
		defer cancel()
		committed, proposer, source := make(chan uint64), c.getGroup(1, 1), c.getGroup(2, 1)
		go func() {
			defer close(committed)
			for i := 0; ctx.Err() == nil; i++ {
				result, _ := proposer.Propose(ctx, fmt.Append(nil, i))
				select {
				case committed <- result.Index:
				default:
				}
				_, _ = source.Snapshot(ctx) // replaces the file that a backup is reading
			}
		}()
		for range 10 {
			index := <-committed
			info, err := termraft.VerifyBackup(bytes.NewReader(c.takeBackup(2, termraft.BackupOptions{})))
			if err != nil || info.Groups[0].Index < index {
				c.Fatalf("the backup is %+v with the error %v, expected it to cover index %d", info, err, index)
			}
		}
	})
}

func TestBackupNeedsMajorityUnlessStale(t *testing.T) {
	runRecoveryTest(t, 3, 1, func(c *directoryCluster) {
		c.stopHosts(2, 3)
		var output bytes.Buffer
		_, err := c.hosts[1].Backup(c.Context(), &output, termraft.BackupOptions{})
		c.expectErrorText(err, "the catalog cannot list the cluster's groups")
		_, err = c.hosts[1].Backup(c.Context(), &output, termraft.BackupOptions{Groups: []termraft.GroupID{1}})
		c.expectErrorText(err, "Group 1: host 1: read barrier")
		_, err = c.hosts[1].Backup(c.Context(), &output, termraft.BackupOptions{Groups: []termraft.GroupID{9}})
		if c.expectErrorText(err, "Group 9: host 1: the replica is not running"); output.Len() > 0 {
			c.Fatalf("the failed backups wrote %d bytes, expected 0", output.Len())
		}
		restored := newDirectoryCluster(c.T, "restored", 1, 1)
		c.checkError(restored.restoreHost(1, c.takeBackup(1, termraft.BackupOptions{AllowStale: true})))
		restored.startHosts(1)
		restored.expectCommandsEverywhere("first")
	})
}

func TestVerifyBackupRefusesEveryTruncationAndBitFlip(t *testing.T) {
	runRecoveryTest(t, 1, 2, func(c *directoryCluster) {
		backup := c.takeBackup(1, termraft.BackupOptions{})
		for length := range backup {
			if _, err := termraft.VerifyBackup(bytes.NewReader(backup[:length])); !errors.Is(err, termraft.ErrInvalidBackup) {
				c.Fatalf("%d of %d bytes gave %v, expected ErrInvalidBackup", length, len(backup), err)
			}
		}
		for bit := range 8 * len(backup) {
			damaged := slices.Clone(backup)
			damaged[bit/8] ^= 1 << (bit % 8)
			if _, err := termraft.VerifyBackup(bytes.NewReader(damaged)); !errors.Is(err, termraft.ErrInvalidBackup) {
				c.Fatalf("a flip of bit %d gave %v, expected ErrInvalidBackup", bit, err)
			}
		}
		_, err := termraft.VerifyBackup(bytes.NewReader(slices.Concat(backup, backup)))
		c.expectErrorText(err, "data follows the end record")
		backup[len("termraft backup\n")] = 5
		_, err = termraft.VerifyBackup(bytes.NewReader(backup))
		c.expectErrorText(err, "format version 5")
	})
}

func TestRestoreRefusesBadInputAndLeavesDirectoryUsable(t *testing.T) {
	runRecoveryTest(t, 1, 2, func(c *directoryCluster) {
		c.proposeToGroups(1, fileSizedCommand)
		backup := c.takeBackup(1, termraft.BackupOptions{})
		c.expectErrorText(newDirectoryCluster(c.T, "original", 1, 2).restoreHost(1, backup), "original cluster")

		restored := newDirectoryCluster(c.T, "restored", 1, 2)
		c.expectErrorText(restored.restoreHost(2, backup), "host 2 is a voter of none")
		for _, length := range []int{len(backup) - 1, len(backup) - 1000} {
			if err := restored.restoreHost(1, backup[:length]); !errors.Is(err, termraft.ErrInvalidBackup) {
				c.Fatalf("a truncated backup gave %v, expected ErrInvalidBackup", err)
			}
		}
		if files := c.readFiles(restored.directory); len(files) > 0 {
			c.Fatalf("the refused restores left %v", slices.Collect(maps.Keys(files)))
		}
		c.checkError(restored.restoreHost(1, backup))
		files := c.readFiles(restored.directory)
		c.expectErrorText(restored.restoreHost(1, backup), "not empty")
		if !maps.Equal(files, c.readFiles(restored.directory)) {
			c.Fatal("the refused restore changed a file")
		}
	})
}

func TestRestoreStoresAllGroupsOrNoneAcrossCrashes(t *testing.T) {
	runRecoveryTest(t, 1, 2, func(c *directoryCluster) {
		c.proposeToGroups(1, fileSizedCommand)
		backup, restored := c.takeBackup(1, termraft.BackupOptions{}), newDirectoryCluster(c.T, "restored", 1, 2)
		runWithCrashes(vfs.NewMemory(), func(faulty vfs.FS) error {
			restored.disks[1] = faulty
			return restored.restoreHost(1, backup)
		}, func(crashed *vfs.Memory, runErr error) {
			restored.disks[1] = crashed
			restored.startHosts(1)
			initErr := restored.hosts[1].InitCluster(c.Context()) // succeeds only if nothing was restored
			restored.waitForVoters(1)
			if runErr != nil && initErr == nil {
				restored.expectCommandsEverywhere()
			} else {
				restored.expectCommandsEverywhere("first", fileSizedCommand)
			}
			restored.stopHosts(1)
		})
	})
}

// A group that started again empty counts its terms from 1, so they do not say which of two backups is the newer.
func TestRestoreRefusesUnrelatedGroupsWithOneID(t *testing.T) {
	runRecoveryTest(t, 3, 1, func(c *directoryCluster) {
		c.proposeToGroups(1, "second")
		original := c.takeBackup(1, termraft.BackupOptions{})
		c.stopHosts(c.hostIDs...)
		c.wipeHosts(2, 3)
		c.expectRecovery(1, nil, []termraft.HostID{2, 3}, 1, 0)
		c.startHosts(1)
		c.waitForVoters(1)
		c.proposeToGroups(1, "recovered")
		recovered := c.takeBackup(1, termraft.BackupOptions{})
		c.wipeHosts(1)
		c.startNewCluster(c.hostIDs...)
		c.waitForVoters(c.hostIDs...)
		c.proposeToGroups(1, "unrelated")
		unrelated := c.takeBackup(1, termraft.BackupOptions{})

		second := newDirectoryCluster(c.T, "second", 1, 1)
		c.expectErrorText(second.restoreHost(1, original, unrelated), "group 1 is unrelated")
		c.expectErrorText(second.restoreHost(1, unrelated, original), "group 1 is unrelated")
		c.checkError(second.restoreHost(1, recovered, original))
		second.startHosts(1)
		second.proposeToGroups(1, "restored")
		third := newDirectoryCluster(c.T, "third", 1, 1)
		c.checkError(third.restoreHost(1, original, second.takeBackup(1, termraft.BackupOptions{})))
		third.startHosts(1)
		third.expectCommands(1, 1, "first", "second", "recovered", "restored")
	})
}
