package termraft_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// largeCommand exceeds the window of a backup's stream, so that its source is still needed after the first bytes.
var largeCommand = strings.Repeat("large;", 1<<20)

// restoreCluster starts a new cluster from backup, with the same hosts and no Voters.
func (c *directoryCluster) restoreCluster(backup []byte) *directoryCluster {
	restored := newDirectoryCluster(c.T, "restored", len(c.hostIDs), 0)
	restored.usesCallback = true
	restored.configure = restored.configureZone
	for _, id := range restored.hostIDs {
		_, err := termraft.RestoreDataDir(termraft.RestoreOptions{
			DataDir: restored.getDataDir(id), ClusterID: restored.clusterID, HostID: id, TrustClock: true,
		}, bytes.NewReader(backup))
		if err != nil {
			c.expectErrorText(err, "is a voter of none")
		}
	}
	restored.startHosts(restored.hostIDs...)
	restored.waitForVoters(restored.hostIDs...)
	return restored
}

// hookWriter calls hook once, when it has got 256 KiB.
type hookWriter struct {
	bytes.Buffer
	hook func()
}

func (w *hookWriter) Write(data []byte) (int, error) {
	if w.hook != nil && w.Len() >= 256<<10 {
		w.hook()
		w.hook = nil
	}
	return w.Buffer.Write(data)
}

func TestBackupOnAnyHostRestoresEveryGroupAndItsPlacement(t *testing.T) {
	runManagedCluster(t, 6, func(c *directoryCluster) {
		c.checkError(c.hosts[1].PinGroup(c.newContext(), 1))
		var progress termraft.BackupProgress
		backup := c.takeBackup(6, termraft.BackupOptions{Progress: func(latest termraft.BackupProgress) { progress = latest }})
		expectEqual(c.T, "finished groups", progress.FinishedGroupCount, managedGroupCount)
		expectEqual(c.T, "listed groups", progress.GroupCount, managedGroupCount)

		restored := c.restoreCluster(backup)
		restored.waitWithin(recoveryBound, "the new catalog is filled", func() bool {
			return restored.hosts[1].GetCatalogStatus().Err == nil && len(restored.describeCluster(1).Groups) == managedGroupCount
		})
		expectEqual(c.T, "the groups", fmt.Sprint(restored.describeCluster(1).Groups), fmt.Sprint(c.describeCluster(1).Groups))
		restored.expectIntactGroups()
	})
}

func TestBackupFailsWithoutAGroupUnlessThatIsExcluded(t *testing.T) {
	runDeployment(t, 7, placement{1: {1, 2, 3}, 2: {7}}, func(c *directoryCluster) {
		c.stopHosts(7)
		for _, allowStale := range []bool{false, true} {
			var output bytes.Buffer
			_, err := c.hosts[1].Backup(c.Context(), &output, termraft.BackupOptions{AllowStale: allowStale})
			expectMessage(c.T, err, "1 of 2 groups", "Group 2: ", "host 7: the source sent no chunk")
			expectEqual(c.T, "bytes written", output.Len(), 0)
		}
		info, err := c.hosts[1].Backup(c.Context(), io.Discard, termraft.BackupOptions{ExcludedGroups: []groupID{2}})
		c.checkError(err)
		expectTrue(c.T, !info.Complete && len(info.Groups) == 1, "the backup is %+v, expected only group 1", info)
	})
}

func TestBackupTurnsToAnotherReplicaIfItsSourceStops(t *testing.T) {
	runDeployment(t, 5, placement{1: {3, 4, 5}}, func(c *directoryCluster) {
		c.commitCommand(3, 1, largeCommand)
		c.checkError(c.getGroup(3, 1).TransferLeadership(c.newContext(), 3))
		// The large command makes snapshots due. Once those have ended, only the backup's source saves one.
		time.Sleep(5 * electionTimeout)
		c.commitCommand(3, 1, "last")
		savedCounts := map[hostID]uint64{}
		for _, id := range c.hostIDs {
			savedCounts[id] = c.hosts[id].Stats().SnapshotsSaved
		}
		output := &hookWriter{hook: func() {
			i := slices.IndexFunc(c.hostIDs, func(id hostID) bool { return c.hosts[id].Stats().SnapshotsSaved > savedCounts[id] })
			c.stopHosts(c.hostIDs[i])
		}}
		info, err := c.hosts[1].Backup(c.Context(), output, termraft.BackupOptions{})
		c.checkError(err)
		expectTrue(c.T, uint64(output.Len()) > info.Groups[0].Bytes+256<<10, "the first source has supplied the whole group")

		restored := c.restoreCluster(output.Bytes())
		restored.expectCommandsOn([]hostID{3, 4, 5}, 1, "first", largeCommand, "last")
		_, err = restored.hosts[3].RestoreGroup(c.newContext(), 1, bytes.NewReader(output.Bytes()), termraft.GroupRestoreOptions{TrustClock: true})
		expectMessage(c.T, err, `the backup is of cluster "original", but this is cluster "restored"`)
		c.checkError(restored.hosts[3].DestroyGroup(c.newContext(), 1))
		_, err = restored.hosts[3].RestoreGroup(c.newContext(), 1, output, termraft.GroupRestoreOptions{AllowOtherCluster: true, TrustClock: true})
		c.checkError(err)
		restored.expectCommands(3, 1, "first", largeCommand, "last")
	})
}

func TestBackupFollowsGroupsThatMoveOrAreDestroyed(t *testing.T) {
	runManagedCluster(t, 6, func(c *directoryCluster) {
		groups := c.describeCluster(1).Groups
		c.commitCommand(groups[0].Voters[0], 1, largeCommand)
		moved := groups[managedGroupCount-1]
		otherHosts := slices.DeleteFunc(slices.Clone(c.hostIDs), func(id hostID) bool { return slices.Contains(moved.Voters, id) })
		output := &hookWriter{hook: func() {
			c.checkError(c.hosts[1].SetGroupPlacement(c.newContext(), moved.ID, termraft.Placement{Voters: otherHosts}))
			c.checkError(c.hosts[1].DestroyGroup(c.newContext(), moved.ID-1))
			c.waitForPlacement()
		}}
		_, err := c.hosts[1].Backup(c.Context(), output, termraft.BackupOptions{})
		c.checkError(err)
		info, err := termraft.VerifyBackup(output)
		c.checkError(err)
		expectTrue(c.T, info.Complete && len(info.Groups) == managedGroupCount-1, "the backup is %+v", info)
		expectEqual(c.T, "voters of the moved group", fmt.Sprint(info.Groups[managedGroupCount-2].Voters), fmt.Sprint(otherHosts))
	})
}

// Host 3 lacks the last entry, and host 1 is down, so only the vote of host 2 reveals that entry.
func TestBackupOfAStoppedGroupTakesTheNewestLogOfAMajority(t *testing.T) {
	runDeployment(t, 5, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
		c.checkError(c.getGroup(3, 1).Stop(c.Context()))
		c.commitCommand(1, 1, "last")
		c.checkError(errors.Join(c.getGroup(1, 1).Stop(c.Context()), c.getGroup(2, 1).Stop(c.Context())))
		c.stopHosts(1)
		backup := c.takeBackup(3, termraft.BackupOptions{})
		c.expectStaleFlags(backup, false)
		c.restoreCluster(backup).expectCommandsOn([]hostID{1, 2, 3}, 1, "first", "last")

		c.stopHosts(2)
		_, err := c.hosts[3].Backup(c.Context(), io.Discard, termraft.BackupOptions{Groups: []groupID{1}})
		expectMessage(c.T, err, "no replica that is known to hold every committed entry", "host 3: the replica is not running")
		c.expectStaleFlags(c.takeBackup(4, termraft.BackupOptions{Groups: []groupID{1}, AllowStale: true}), true)
	})
}

func TestFailedBackupEndsWithItsCause(t *testing.T) {
	runDeployment(t, 7, placement{1: {7}}, func(c *directoryCluster) {
		c.commitCommand(7, 1, largeCommand)
		output := &hookWriter{hook: func() { c.stopHosts(7) }}
		_, err := c.hosts[1].Backup(c.Context(), output, termraft.BackupOptions{})
		expectMessage(c.T, err, "group 1: host 7")
		_, err = termraft.VerifyBackup(output)
		expectError(c.T, err, termraft.ErrInvalidBackup)
		expectMessage(c.T, err, "group 1: host 7")
	})
}

func TestRestoreGroupKeepsThePlacement(t *testing.T) {
	runManagedCluster(t, 3, func(c *directoryCluster) {
		backup := c.takeBackup(1, termraft.BackupOptions{})
		c.checkError(c.hosts[1].DestroyGroup(c.newContext(), 1))
		_, err := c.hosts[1].RestoreGroup(c.newContext(), 1, bytes.NewReader(backup), termraft.GroupRestoreOptions{TrustClock: true})
		c.checkError(err)
		time.Sleep(electionTimeout)
		expectEqual(c.T, "managed groups", c.describePlacement().ManagedGroupCount, managedGroupCount)
	})
}
