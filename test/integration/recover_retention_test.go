package termraft_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

// runWithRetainedLog runs test once hosts 1 and 2 of five are recovered. The source of group 1 is host 2.
func runWithRetainedLog(t *testing.T, test func(c *directoryCluster)) {
	runRecoveryTest(t, 5, 1, func(c *directoryCluster) {
		c.wipeHosts(3, 4, 5)
		time.Sleep(electionTimeout)
		c.stopHosts(1, 2)
		reports := c.inspectHosts(1, 2)
		c.expectRecovery(1, reports, listHosts(3, 5), 0, 1)
		c.expectRecovery(2, reports, listHosts(3, 5), 1, 0)
		test(c)
	})
}

func TestRecoveryKeepsBothSurvivingLogsUntilTheGroupHasServed(t *testing.T) {
	runWithRetainedLog(t, func(c *directoryCluster) {
		c.startHosts(1)
		time.Sleep(2 * recoveryBound)
		c.expectErrorText(c.getGroup(1, 1).Status().Err, "keeps its own until")
		c.stopHosts(1)
		replica := c.inspectReplica(1, 1)
		expectTrue(c.T, replica.Retained && replica.Last.Index > 0, "host 1 has the replica %+v, expected a retained log", replica)

		c.startHosts(c.hostIDs...)
		c.waitForVoters(c.hostIDs...)
		c.expectCommandsEverywhere("first")
		c.stopHosts(1)
		expectEqual(c.T, "Retained", c.inspectReplica(1, 1).Retained, false)
	})
}

func TestRepeatedRecoveryPromotesARetainedLog(t *testing.T) {
	runWithRetainedLog(t, func(c *directoryCluster) {
		c.wipeHosts(2)
		c.expectRecovery(1, nil, listHosts(2, 5), 1, 0)
		c.startHosts(c.hostIDs...)
		c.waitForVoters(c.hostIDs...)
		c.expectCommandsEverywhere("first")
	})
}

// A report cannot show whether the source has served, or has only campaigned.
func TestRepeatedRecoveryKeepsARetainedLog(t *testing.T) {
	runWithRetainedLog(t, func(c *directoryCluster) {
		reports := c.inspectHosts(1, 2)
		reports[1].Replicas[1].Term++
		c.expectRecovery(1, reports, listHosts(3, 5), 0, 0)
		expectEqual(c.T, "Retained", c.inspectReplica(1, 1).Retained, true)
	})
}

// runWithRetainedFormerMember runs test once hosts 1 and 2 of three are recovered. Host 1 has left group 1 before host 2,
// the source, joined it.
func runWithRetainedFormerMember(t *testing.T, test func(c *directoryCluster)) {
	runRecoveryTest(t, 3, 1, func(c *directoryCluster) {
		for _, host := range []hostID{2, 1} {
			c.checkError(c.getGroup(3, 1).RemoveMember(c.newContext(), host))
		}
		time.Sleep(electionTimeout)
		c.stopHosts(1)
		c.checkError(c.getGroup(3, 1).AddMember(c.newContext(), 2))
		time.Sleep(electionTimeout) // AddMember returns before host 2 has the entry
		c.wipeHosts(3)
		c.stopHosts(2)
		reports := c.inspectHosts(1, 2)
		c.expectRecovery(1, reports, []hostID{3}, 0, 1)
		c.expectRecovery(2, reports, []hostID{3}, 1, 0)
		test(c)
	})
}

func (c *directoryCluster) expectReleaseOfRetainedLog() {
	c.startHosts(1, 2, 3)
	time.Sleep(4 * recoveryBound)
	c.stopHosts(1)
	expectEqual(c.T, "last index", c.inspectReplica(1, 1).Last.Index, 0)
}

func TestFormerMemberReleasesItsRetainedLogThroughAFollower(t *testing.T) {
	runWithRetainedFormerMember(t, (*directoryCluster).expectReleaseOfRetainedLog)
}

// Host 1 knows only host 3 as a member, and does not run with it until the second recovery. That one continues from a term
// after the jump of the first.
func TestFormerMemberReleasesItsRetainedLogAfterTwoRecoveries(t *testing.T) {
	runWithRetainedFormerMember(t, func(c *directoryCluster) {
		c.startHosts(1, 2)
		time.Sleep(4 * recoveryBound)
		c.stopHosts(1)
		c.startHosts(3)
		time.Sleep(4 * recoveryBound)
		c.waitForCommands(3, 1, "first")
		c.wipeHosts(3)
		c.stopHosts(2)
		reports := c.inspectHosts(1, 2)
		for _, host := range []hostID{1, 2} {
			_, err := c.recoverWith(host, termraft.RecoveryOptions{LostHosts: []hostID{3}, Reports: reports})
			c.checkError(err)
		}
		expectEqual(c.T, "Retained", c.inspectReplica(1, 1).Retained, true)
		c.expectReleaseOfRetainedLog()
		c.waitForCommands(2, 1, "first")
	})
}

// The source loses its disk at several delays after the survivor has given up its own lineage.
func TestSurvivorKeepsACopyUntilItHasCaughtUp(t *testing.T) {
	const pollInterval = 100 * time.Microsecond
	for delay := time.Duration(0); delay < 2*electionTimeout; delay = 2*delay + pollInterval {
		t.Run(delay.String(), func(t *testing.T) {
			runWithRetainedLog(t, func(c *directoryCluster) {
				c.startHosts(1)
				time.Sleep(electionTimeout)
				retained := c.getGroup(1, 1).Status()
				c.startHosts(2)
				for deadline := time.Now().Add(2 * recoveryBound); ; time.Sleep(pollInterval) {
					if status := c.getGroup(1, 1).Status(); len(status.Members) == 0 || status.Term > retained.Term {
						break
					}
					expectTrue(c.T, time.Now().Before(deadline), "host 1 does not join the recovered group")
				}
				time.Sleep(delay)
				c.wipeHosts(2)
				time.Sleep(electionTimeout)
				c.stopHosts(1)
				c.expectRecovery(1, nil, listHosts(2, 5), 1, 0)
				c.startHosts(c.hostIDs...)
				c.waitForVoters(c.hostIDs...)
				c.expectCommandsEverywhere("first")
			})
		})
	}
}

func TestStaleBackupSavesARetainedLog(t *testing.T) {
	runWithRetainedLog(t, func(c *directoryCluster) {
		c.startHosts(1)
		time.Sleep(recoveryBound)
		var backup bytes.Buffer
		_, err := c.hosts[1].Backup(c.newContext(), &backup, termraft.BackupOptions{AllowStale: true, Groups: []groupID{1}})
		c.checkError(err)
		restored := newDirectoryCluster(c.T, "restored", 1, 1)
		c.checkError(restored.restoreHost(1, backup.Bytes()))
		restored.startHosts(1)
		restored.waitForCommands(1, 1, "first")
	})
}

// The recovery cannot see that the source has lost its database since its last run.
func TestRetainedDatabaseOutlastsASourceWithoutItsDatabase(t *testing.T) {
	runDatabaseHosts(t, 4, func(t *testing.T, c *databaseCluster) {
		reports := c.startRecoveryWithoutDatabase(1)
		reports[0].Replicas[databaseGroup].DatabaseLost = false
		recoverSurvivors := func() {
			for _, host := range []hostID{1, 2} {
				requireNoError(t, c.recoverWithReports(host, reports))
				c.StartHost(host)
				c.startDatabaseGroup(host)
			}
		}
		recoverSurvivors()
		time.Sleep(4 * recoveryBound)
		expectMessage(t, c.GetGroup(1, databaseGroup).Status().Err, "database")
		c.StopHost(1)
		c.StopHost(2)
		for i, host := range []hostID{1, 2} {
			var err error
			reports[i], err = termraft.InspectDataDirFS(c.GetDisk(host), termrafttest.DataDir)
			requireNoError(t, err)
		}
		recoverSurvivors()
		c.expectCounts(2, 5, 0)
		c.expectCounts(1, 5, 1)
	})
}

func TestRecoveryWithARetainedLogRequiresTheFinalization(t *testing.T) {
	runRecoveryTest(t, 5, 1, func(c *directoryCluster) {
		c.wipeHosts(3, 4, 5)
		c.stopHosts(1, 2)
		options := termraft.RecoveryOptions{LostHosts: listHosts(3, 5), Reports: c.inspectHosts(1, 2)}
		options.Reports[0].UpgradeFinalized = false
		_, err := c.recoverWith(2, options)
		expectError(c.T, err, termraft.ErrUpgradeNotFinalized)
		expectMessage(c.T, err, "host 1", "--finalize")
		options.FinalizeUpgrade = true
		c.expectRecoveredCommands(options, "first")
	})
}
