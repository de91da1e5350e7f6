package termraft_test

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// getTermAheadOfClock returns a term like those after a restore on a machine whose clock was a day ahead.
func getTermAheadOfClock() uint64 { return uint64(time.Now().Add(24 * time.Hour).UnixMicro()) }

// expectGroupTermAbove commits a command in group id through host, and returns its term, which must exceed usedTerm.
func (c *directoryCluster) expectGroupTermAbove(host hostID, id groupID, usedTerm uint64) uint64 {
	c.Helper()
	time.Sleep(recoveryBound)
	term := c.commitCommand(host, id, "fenced").Term
	expectTrue(c.T, term > usedTerm, "group %d has term %d, expected one above %d", id, term, usedTerm)
	return term
}

// Only host 1 is restored. The other hosts begin empty, so they have the bound from its messages alone.
func TestGroupsThatAreCreatedAfterARestoreExceedUsedTerm(t *testing.T) {
	runDeployment(t, 1, placement{1: {1}}, func(c *directoryCluster) {
		usedTerm := getTermAheadOfClock()
		restored, err := restoreWithUsedTerm(c.T, "restored", c.takeBackup(1, termraft.BackupOptions{}), usedTerm)
		c.checkError(err)
		restored.startHosts(1)
		restored.waitForVoters(1)
		restored.hostIDs, restored.groupCount, restored.usesCallback = listHosts(1, 3), 0, true
		restored.startHosts(2, 3)
		restored.waitForVoters(2, 3)
		restored.createGroup(2, 2, 2)
		restored.expectGroupTermAbove(2, 2, usedTerm)
		restored.startGroup(3, 3, []hostID{3})
		restored.expectGroupTermAbove(3, 3, usedTerm)
	})
}

// recoverFirstHost continues the cluster from host 1, and starts hosts 2 and 3 on empty disks.
func (c *directoryCluster) recoverFirstHost(usedTerm uint64) {
	c.Helper()
	c.stopAllHosts()
	c.wipeHosts(2, 3)
	_, err := termraft.RecoverDataDir(termraft.RecoveryOptions{
		DataDir: c.getDataDir(1), FS: c.disks[1], LostHosts: listHosts(2, 3), UsedTerm: usedTerm,
	})
	c.checkError(err)
	c.startHosts(1)
	time.Sleep(recoveryBound)
	c.startHosts(2, 3)
	time.Sleep(2 * recoveryBound)
}

func TestGroupThatIsCreatedAfterARecoveryExceedsUsedTerm(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
		usedTerm := getTermAheadOfClock()
		c.usesCallback = true
		c.recoverFirstHost(usedTerm)
		c.createGroup(2, 2, 2, 3)
		c.expectGroupTermAbove(2, 2, usedTerm)
	})
}

func TestGroupWhoseLossIsAcceptedAfterARecoveryExceedsUsedTerm(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}, 2: {2, 3}}, func(c *directoryCluster) {
		usedTerm := getTermAheadOfClock()
		c.recoverFirstHost(usedTerm)
		c.stopHosts(2)
		c.checkError(termraft.AcceptDataLossFS(c.disks[2], c.getDataDir(2)))
		c.startHosts(2)
		time.Sleep(recoveryBound)
		c.expectGroupTermAbove(2, 2, usedTerm)
	})
}

// Host 1 has the only surviving copy of the catalog, which lacks group 3. A rebuild takes no UsedTerm.
func TestGroupThatARebuiltCatalogHasForgottenReusesNoTermAheadOfTheClock(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
		usedTerm := getTermAheadOfClock()
		c.usesCallback = true
		c.recoverFirstHost(usedTerm)
		c.stopHosts(1)
		time.Sleep(recoveryBound)
		c.createGroup(2, 3, 2, 3)
		usedTerm = c.expectGroupTermAbove(2, 3, usedTerm)

		c.wipeHosts(2, 3)
		c.startHosts(1)
		c.checkError(c.hosts[1].RebuildCatalog(c.newContext(), 2, 3))
		c.checkError(c.requestGroup(1, 3, 1))
		c.expectGroupTermAbove(1, 3, usedTerm)
	})
}

// Hosts 6 and 7 have no copy of the catalog, and no replica of the group.
func TestSuccessorOfAForgottenGroupExceedsTheUsedTermThatASurvivorHasReceived(t *testing.T) {
	runDeployment(t, 7, placement{1: {1, 2, 3, 4, 5}, 2: {2, 3}}, func(c *directoryCluster) {
		backup, usedTerm := c.takeBackup(2, termraft.BackupOptions{Groups: []groupID{2}}), getTermAheadOfClock()
		c.usesCallback, c.placement = true, placement{1: {1, 2, 3, 4, 5}}
		c.restartHosts(c.hostIDs...)
		time.Sleep(recoveryBound)
		c.checkError(c.hosts[2].DestroyGroup(c.newContext(), 2))
		time.Sleep(recoveryBound)
		c.stopHosts(7)
		options := termraft.GroupRestoreOptions{UsedTerm: usedTerm}
		c.checkError(getError(c.hosts[2].RestoreGroup(c.newContext(), 2, bytes.NewReader(backup), options)))
		usedTerm = c.commitCommand(2, 2, "restored").Term
		c.createGroup(2, 3, 2)
		time.Sleep(recoveryBound)
		expectTrue(t, c.commitCommand(2, 3, "other").Term < usedTerm, "group 3 has a term ahead of the clock before a rebuild")

		c.wipeHosts(listHosts(1, 5)...)
		c.restartHosts(6)
		c.startHosts(7)
		c.checkError(c.hosts[7].RebuildCatalog(c.newContext(), listHosts(1, 5)...))
		c.checkError(c.requestGroup(7, 2, 7))
		c.expectGroupTermAbove(7, 2, usedTerm)
	})
}

// recreateGroup creates and destroys group 7 so often that its terms are ahead of the clock, and returns its last term.
func (c *directoryCluster) recreateGroup() (term uint64) {
	c.usesCallback = true
	c.restartHosts(1)
	c.waitForVoters(1)
	for range 60 {
		c.createGroup(1, 7, 1)
		term = c.commitCommand(1, 7, "fenced").Term
		c.checkError(c.hosts[1].DestroyGroup(c.newContext(), 7))
	}
	expectTrue(c.T, term > uint64(time.Now().Add(recoveryBound).UnixMicro()), "term %d is not ahead of the clock", term)
	return term
}

// startRestoredHost restores backup with TrustClock, and starts its only host.
func (c *directoryCluster) startRestoredHost(clusterID string, backup []byte) *directoryCluster {
	restored, err := restoreWithUsedTerm(c.T, clusterID, backup, 0)
	c.checkError(err)
	restored.usesCallback = true
	restored.startHosts(1)
	restored.waitForVoters(1)
	return restored
}

// expectRestoredSuccessorAbove restores backup, and creates group 7, whose term must exceed usedTerm.
func (c *directoryCluster) expectRestoredSuccessorAbove(backup []byte, usedTerm uint64) {
	restored := c.startRestoredHost("restored", backup)
	restored.createGroup(1, 7, 1)
	restored.expectGroupTermAbove(1, 7, usedTerm)
}

// The second backup does not have group 8, so only the clock bounds its terms.
func TestSecondRestoreExceedsTheTermsOfAGroupThatNoBackupHas(t *testing.T) {
	runDeployment(t, 1, placement{1: {1}}, func(c *directoryCluster) {
		recreatedTerm := c.recreateGroup()
		first := c.startRestoredHost("first", c.takeBackup(1, termraft.BackupOptions{}))
		time.Sleep(time.Until(time.UnixMicro(int64(recreatedTerm))) + recoveryBound)
		backup := first.takeBackup(1, termraft.BackupOptions{})
		first.createGroup(1, 8, 1)
		usedTerm := first.expectGroupTermAbove(1, 8, 0)
		second := first.startRestoredHost("second", backup)
		second.createGroup(1, 8, 1)
		second.expectGroupTermAbove(1, 8, usedTerm)
	})
}

func TestRestoreExceedsTheTermsOfADestroyedGroup(t *testing.T) {
	runDeployment(t, 1, placement{1: {1}}, func(c *directoryCluster) {
		usedTerm := c.recreateGroup()
		c.expectRestoredSuccessorAbove(c.takeBackup(1, termraft.BackupOptions{}), usedTerm)
	})
}

// restartWithoutTermBounds gives all hosts the registry that a run of release 0.5.0 leaves, without the fields that it does not know.
func (c *directoryCluster) restartWithoutTermBounds() {
	c.stopAllHosts()
	for _, host := range c.hostIDs {
		options := wal.Options{FS: cmp.Or(c.disks[host], vfs.OS()), Directory: c.getDataDir(host), Random: rand.New(rand.NewPCG(1, 1))}
		c.checkError(storage.UpdateHostState(options, func(stored *wire.StoredHost) error {
			stored.State.Registry = bytes.ReplaceAll(stored.State.Registry, []byte(`"term_bound"`), []byte(`"unknown"`))
			return nil
		}))
	}
	c.startHosts(c.hostIDs...)
	c.waitForVoters(c.hostIDs...)
}

func TestUsedTermOfARecoveryOutlastsARollbackOfTheRelease(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
		usedTerm := getTermAheadOfClock()
		c.usesCallback = true
		c.recoverFirstHost(usedTerm)
		c.restartWithoutTermBounds()
		c.createGroup(2, 2, 2, 3)
		c.expectGroupTermAbove(2, 2, usedTerm)
	})
}

func TestUsedTermOfARestoreOutlastsARollbackOfTheRelease(t *testing.T) {
	runDeployment(t, 1, placement{1: {1}}, func(c *directoryCluster) {
		usedTerm := getTermAheadOfClock()
		restored, err := restoreWithUsedTerm(c.T, "restored", c.takeBackup(1, termraft.BackupOptions{}), usedTerm)
		c.checkError(err)
		restored.usesCallback = true
		restored.startHosts(1)
		restored.waitForVoters(1)
		time.Sleep(recoveryBound)
		restored.restartWithoutTermBounds()
		restored.createGroup(1, 2, 1)
		restored.expectGroupTermAbove(1, 2, usedTerm)
	})
}

func TestUsedTermAbove52BitsNeedsAllowLargeTerm(t *testing.T) {
	runDeployment(t, 1, placement{1: {1}}, func(c *directoryCluster) {
		const usedTerm, remedy = 1<<52 + 1, "--allow-large-term"
		backup := c.takeBackup(1, termraft.BackupOptions{})
		_, err := restoreWithUsedTerm(c.T, "refused", backup, usedTerm)
		expectMessage(c.T, err, remedy)
		_, err = restoreWithUsedTerm(c.T, "accepted", backup, usedTerm-1)
		c.checkError(err)

		c.usesCallback = true
		c.stopHosts(1)
		recovery := termraft.RecoveryOptions{DataDir: c.getDataDir(1), FS: c.disks[1], LostHosts: []hostID{2}, UsedTerm: usedTerm}
		expectMessage(c.T, getError(termraft.PlanRecovery(recovery)), remedy)
		expectMessage(c.T, getError(termraft.RecoverDataDir(recovery)), remedy)
		c.startHosts(1)
		c.waitForVoters(1)

		c.checkError(c.hosts[1].DestroyGroup(c.newContext(), 1))
		options := termraft.GroupRestoreOptions{UsedTerm: usedTerm}
		_, err = c.hosts[1].RestoreGroup(c.newContext(), 1, bytes.NewReader(backup), options)
		expectError(c.T, err, termraft.ErrInvalidChange)
		expectMessage(c.T, err, remedy)
		options.AllowLargeTerm = true
		c.checkError(getError(c.hosts[1].RestoreGroup(c.newContext(), 1, bytes.NewReader(backup), options)))
		c.expectGroupTermAbove(1, 1, usedTerm)
	})
}
