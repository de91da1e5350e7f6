package termraft_test

import (
	"bytes"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

func TestSecondRestoreOfOneBackupReusesNoTerm(t *testing.T) {
	runRecoveryTest(t, 1, 1, func(c *directoryCluster) {
		backup, usedTerm := c.takeBackup(1, termraft.BackupOptions{}), c.getGroup(1, 1).Status().Term
		for _, clusterID := range []string{"second", "third"} {
			restored := newDirectoryCluster(c.T, clusterID, 1, 1)
			c.checkError(restored.restoreHost(1, backup))
			for range 3 {
				restored.startHosts(1)
				usedTerm = restored.expectTermAbove(1, usedTerm)
				restored.stopHosts(1)
			}
		}
	})
}

// expectTermAbove commits an entry through host, and returns its term, which must exceed usedTerm.
func (c *directoryCluster) expectTermAbove(host hostID, usedTerm uint64) uint64 {
	c.Helper()
	c.proposeToGroups(host, "next")
	term := c.getGroup(host, 1).Status().Term
	if term <= usedTerm {
		c.Fatalf("the term is %d, expected one above %d", term, usedTerm)
	}
	return term
}

// Host 1 is recovered, serves and is lost. Then the old disk of host 2 is recovered.
func TestSecondRecoveryFromOneHistoryReusesNoTerm(t *testing.T) {
	runRecoveryTest(t, 3, 1, func(c *directoryCluster) {
		c.stopHosts(c.hostIDs...)
		c.expectRecovery(1, nil, []hostID{2, 3}, 1, 0)
		var usedTerm uint64
		for range 5 {
			c.startHosts(1)
			c.waitForVoters(1)
			usedTerm = c.expectTermAbove(1, usedTerm)
			c.stopHosts(1)
		}
		c.expectRecovery(2, nil, []hostID{1, 3}, 1, 0)
		c.startHosts(2)
		c.waitForVoters(2)
		c.expectTermAbove(2, usedTerm)
		c.stopHosts(2)
		// Each has entries that the other lacks, so the higher term must not decide.
		_, err := c.recoverHost(1, c.inspectHosts(1, 2), 3)
		c.expectErrorText(err, "unrelated groups")
	})
}

// Each synctest bubble starts at the same time, so a later one has a clock that is behind an earlier one that slept.

// restoreWithUsedTerm restores backup into a new cluster of one host.
func restoreWithUsedTerm(t *testing.T, clusterID string, backup []byte, usedTerm uint64) (*directoryCluster, error) {
	c := newDirectoryCluster(t, clusterID, 1, 1)
	_, err := termraft.RestoreDataDir(termraft.RestoreOptions{
		DataDir: c.getDataDir(1), ClusterID: clusterID, HostID: 1, Voters: c.hostIDs, UsedTerm: usedTerm, TrustClock: true,
	}, bytes.NewReader(backup))
	return c, err
}

func TestRestoreRefusesAClockThatIsBehindTheBackup(t *testing.T) {
	var backup []byte
	var usedTerm uint64
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Hour)
		c := newDirectoryCluster(t, "original", 1, 1)
		c.startNewCluster(1)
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
		options := termraft.RecoveryOptions{DataDir: c.getDataDir(1), LostHosts: []hostID{2, 3}, UsedTerm: usedTerm, TrustClock: true}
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
		startedAt := time.Now()
		time.Sleep(recoveryBound)
		c.checkError(restored.restoreHost(3, backup))
		restored.runHostWithoutGroups(3, 2*electionTimeout)
		usedTerm := restored.expectTermAbove(1, uint64(startedAt.UnixMicro()))
		restored.startHosts(3)
		restored.waitForVoters(1, 2, 3)
		restored.expectTermAbove(3, usedTerm)
		restored.expectCommandsEverywhere("first", "next", "next")
	})
}
