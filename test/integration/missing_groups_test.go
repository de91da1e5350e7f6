package termraft_test

import (
	"bytes"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/admin"
)

func (c *directoryCluster) expectMissingGroup(host hostID, id groupID) {
	c.Helper()
	time.Sleep(4 * recoveryBound)
	c.expectNoAnswers(id, host)
	expectMessage(c.T, c.getGroup(host, id).Status().Err, "may have had data", "restore-group", "groups create")
	var status admin.Status
	c.checkError(json.Unmarshal(sendAdminRequest(c.hosts[host], http.MethodGet, "/api/status").Body.Bytes(), &status))
	namesCause := func(problem admin.Problem) bool { return strings.Contains(problem.Summary, "may have had data") }
	expectTrue(c.T, slices.ContainsFunc(status.Problems, namesCause), "no problem names the missing group: %+v", status.Problems)
}

func TestGroupThatABackupExcludesDoesNotServeAnEmptyState(t *testing.T) {
	runRecoveryTest(t, 3, 4, func(c *directoryCluster) {
		usedTerm := c.getGroup(1, 3).Status().Term
		complete := c.takeBackup(1, termraft.BackupOptions{})
		c.checkError(c.hosts[1].DestroyGroup(c.newContext(), 4))
		partial := c.takeBackup(1, termraft.BackupOptions{ExcludedGroups: []groupID{2, 3}})
		var restored *directoryCluster
		for _, clusterID := range []string{"restored", "restored-again"} {
			restored = newDirectoryCluster(c.T, clusterID, 3, 4)
			for _, host := range restored.hostIDs {
				c.checkError(restored.restoreHost(host, partial))
			}
			restored.startHosts(restored.hostIDs...)
			for _, id := range []groupID{2, 3, 4} {
				restored.expectMissingGroup(1, id)
			}
			partial = restored.takeBackup(1, termraft.BackupOptions{})
		}

		options := termraft.GroupRestoreOptions{AllowOtherCluster: true, TrustClock: true}
		_, err := restored.hosts[1].RestoreGroup(c.newContext(), 2, bytes.NewReader(complete), options)
		c.checkError(err)
		restored.expectCommands(1, 2, "first")
		c.checkError(restored.requestGroup(1, 3, restored.hostIDs...))
		restored.startGroup(1, 5, []hostID{1})
		time.Sleep(recoveryBound)
		restored.commitCommand(1, 3, "empty group")
		expectTrue(c.T, restored.getGroup(1, 3).Status().Term > usedTerm, "group 3 uses term %d again", usedTerm)
		restored.commitCommand(1, 5, "unused id")
	})
}

func TestCatalogWithoutACopyCreatesGroupsOnlyOnRequest(t *testing.T) {
	runDeployment(t, 8, placement{1: listHosts(1, 5), 2: {8}, 5: listHosts(6, 8)}, func(c *directoryCluster) {
		time.Sleep(recoveryBound)
		lostHosts := listHosts(1, 5)
		c.wipeHosts(lostHosts...)
		c.checkError(c.hosts[8].RebuildCatalog(c.newContext(), lostHosts...))
		c.startGroup(8, 1, []hostID{8})
		c.expectMissingGroup(8, 1)
		c.checkError(c.requestGroup(8, 1, 8))
		time.Sleep(recoveryBound)
		c.commitCommand(8, 1, "empty group")

		c.wipeHosts(6, 7)
		c.checkError(c.hosts[8].RebuildCatalog(c.newContext(), listHosts(1, 7)...))
		c.startGroup(8, 3, []hostID{8})
		c.expectMissingGroup(8, 3)

		restored := newDirectoryCluster(c.T, "restored", 1, 4)
		c.checkError(restored.restoreHost(1, c.takeBackup(8, termraft.BackupOptions{Groups: []groupID{2}})))
		restored.startHosts(1)
		restored.expectMissingGroup(1, 4)
		restored.expectCommands(1, 2, "first")
	})
}

// The backup waits for the only voter of group 2, and then finds that the group has been destroyed.
func TestGroupThatIsDestroyedBeforeABackupHasItsSourceIsNotCreatedAgain(t *testing.T) {
	runDeployment(t, 4, placement{1: {1, 2, 3}, 2: {4}}, func(c *directoryCluster) {
		c.partitionHosts(listHosts(1, 3), []hostID{4})
		time.Sleep(recoveryBound)
		var backup bytes.Buffer
		backupErrors := make(chan error, 1)
		go func() { backupErrors <- getError(c.hosts[1].Backup(c.Context(), &backup, termraft.BackupOptions{})) }()
		time.Sleep(electionTimeout / 2)
		c.checkError(c.hosts[1].ForceDestroyGroup(c.newContext(), 2))
		c.checkError(<-backupErrors)

		restored := newDirectoryCluster(c.T, "restored", 1, 2)
		c.checkError(restored.restoreHost(1, backup.Bytes()))
		restored.startHosts(1)
		restored.expectMissingGroup(1, 2)
		restored.expectCommands(1, 1, "first")
	})
}
