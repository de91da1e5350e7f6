package termraft_test

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

func startRestoredHost(t *testing.T, clusterID string, backup []byte, usedTerm uint64) *directoryCluster {
	restored, err := restoreWithUsedTerm(t, clusterID, backup, usedTerm)
	requireNoError(t, err)
	restored.startHosts(1)
	restored.waitForVoters(1)
	return restored
}

// restoreWithClockAhead returns a backup, and the term of a restore of it that a later synctest bubble's clock is an hour
// behind, because each bubble starts at the same time.
func restoreWithClockAhead(t *testing.T) (backup []byte, usedTerm uint64) {
	synctest.Test(t, func(t *testing.T) {
		c := newDirectoryCluster(t, "original", 1, 1)
		c.startNewCluster(1)
		c.waitForVoters(1)
		backup = c.takeBackup(1, termraft.BackupOptions{})
		time.Sleep(time.Hour)
		usedTerm = startRestoredHost(t, "second", backup, 0).expectTermAbove(1, 0)
	})
	return backup, usedTerm
}

func TestSecondRestoreHasHigherTermsThanOneWhoseClockWasAhead(t *testing.T) {
	backup, usedTerm := restoreWithClockAhead(t)
	synctest.Test(t, func(t *testing.T) {
		options := termraft.RestoreOptions{DataDir: filepath.Join(t.TempDir(), "data"), ClusterID: "third", HostID: 1}
		_, err := termraft.RestoreDataDir(options, bytes.NewReader(backup))
		expectMessage(t, err, "--used-term", "--trust-clock")
		_, err = os.Stat(options.DataDir)
		expectError(t, err, fs.ErrNotExist)
		startRestoredHost(t, "third", backup, usedTerm).expectTermAbove(1, usedTerm)
	})
}

func TestRecoveryRequiresATermBound(t *testing.T) {
	runRecoveryTest(t, 3, 1, func(c *directoryCluster) {
		c.stopHosts(1, 2, 3)
		before := c.inspectHosts(1)
		options := termraft.RecoveryOptions{DataDir: c.getDataDir(1), FS: c.disks[1], LostHosts: []hostID{2, 3}}
		_, err := termraft.PlanRecovery(options)
		c.checkError(err)
		_, err = termraft.RecoverDataDir(options)
		expectMessage(c.T, err, "--used-term", "--trust-clock")
		expectTrue(c.T, reflect.DeepEqual(before, c.inspectHosts(1)), "the refused recovery has changed the directory")
		options.TrustClock = true
		_, err = termraft.RecoverDataDir(options)
		c.checkError(err)
		c.startHosts(1)
		c.waitForCommands(1, 1, "first")
	})
}

func TestRestoreGroupRequiresATermBound(t *testing.T) {
	runGroupRestoreTest(t, 3, func(c *restoreFixture) {
		c.checkError(c.hosts[1].DestroyGroup(c.newContext(), 1))
		err := c.restoreWith(1, termraft.GroupRestoreOptions{})
		expectError(c.T, err, termraft.ErrInvalidChange)
		expectMessage(c.T, err, "--used-term", "--trust-clock")
		c.checkError(c.restoreWith(1, termraft.GroupRestoreOptions{UsedTerm: 1}))
		c.expectRestored(1, 2, 3)
	})
}
