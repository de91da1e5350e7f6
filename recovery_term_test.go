package termraft_test

import (
	"bytes"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// Each synctest bubble starts at the same time, so a later one has a clock that is behind an earlier one that slept.

// restoreWithUsedTerm restores backup into a new cluster of one host.
func restoreWithUsedTerm(t *testing.T, clusterID string, backup []byte, usedTerm uint64) (*directoryCluster, error) {
	c := newDirectoryCluster(t, clusterID, 1, 1)
	_, err := termraft.RestoreDataDir(termraft.RestoreOptions{
		DataDir: c.getDataDir(1), ClusterID: clusterID, HostID: 1, Voters: c.hostIDs, UsedTerm: usedTerm,
	}, bytes.NewReader(backup))
	return c, err
}

func TestRestoreRefusesAClockThatIsBehindTheBackup(t *testing.T) {
	var backup []byte
	var usedTerm uint64
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Hour)
		c := newDirectoryCluster(t, "original", 1, 1)
		c.startHosts(1)
		c.waitForVoters(1)
		backup = c.takeBackup(1, termraft.BackupOptions{})
		restored, err := restoreWithUsedTerm(t, "second", backup, 0)
		c.checkError(err)
		restored.startHosts(1)
		usedTerm = restored.expectTermAbove(1, 0)
	})
	synctest.Test(t, func(t *testing.T) {
		_, err := restoreWithUsedTerm(t, "third", backup, 0)
		expectMessage(t, err, "clock (2000-01-01T00:00:00Z)", "2000-01-01T01:00:0", "--used-term")
		_, err = restoreWithUsedTerm(t, "third", backup, math.MaxUint64)
		expectMessage(t, err, "UsedTerm is 18446744073709551615")
		restored, err := restoreWithUsedTerm(t, "third", backup, usedTerm)
		requireNoError(t, err)
		restored.startHosts(1)
		restored.expectTermAbove(1, usedTerm)
	})
}

// The terms are those of a recovery on a clock that was a year ahead. A fixed increment would repeat itself.
func TestRestoreAndRecoveryRefuseAClockThatIsBehindTheTerms(t *testing.T) {
	runRecoveryTest(t, 3, 1, func(c *directoryCluster) {
		usedTerm := uint64(time.Now().AddDate(1, 0, 0).UnixMicro())
		options := termraft.RecoveryOptions{DataDir: c.getDataDir(1), LostHosts: []hostID{2, 3}, UsedTerm: usedTerm}
		for range 2 {
			c.stopHosts(1)
			c.wipeHosts(2, 3)
			_, err := termraft.RecoverDataDir(options)
			c.checkError(err)
			c.startHosts(c.hostIDs...)
			c.waitForVoters(c.hostIDs...)
			options.UsedTerm = c.expectTermAbove(1, options.UsedTerm) + 5_000_000
		}
		_, err := restoreWithUsedTerm(c.T, "restored", c.takeBackup(1, termraft.BackupOptions{}), 0)
		expectMessage(c.T, err, "group 1", "2001-01-01", "--used-term")
		c.stopHosts(c.hostIDs...)
		_, err = c.recoverHost(1, nil, 2, 3)
		expectMessage(c.T, err, "group 1", "2001-01-01", "--used-term")
	})
}

func TestHostsThatRestoreAtDifferentTimesFormOneCluster(t *testing.T) {
	runRecoveryTest(t, 3, 1, func(c *directoryCluster) {
		backup := c.takeBackup(1, termraft.BackupOptions{})
		c.stopHosts(c.hostIDs...)
		restored := newDirectoryCluster(c.T, "restored", 3, 1)
		for _, host := range []hostID{1, 2} {
			time.Sleep(time.Hour)
			c.checkError(restored.restoreHost(host, backup))
		}
		restored.startHosts(1, 2)
		usedTerm := restored.expectTermAbove(1, uint64(time.Now().UnixMicro()))
		c.checkError(restored.restoreHost(3, backup))
		restored.startHosts(3)
		restored.waitForVoters(1, 2, 3)
		restored.expectTermAbove(3, usedTerm)
		restored.expectCommandsEverywhere("first", "next", "next")
	})
}
