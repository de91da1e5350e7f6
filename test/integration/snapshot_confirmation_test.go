package termraft_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

func TestSnapshotsLeaveASlowHasherTimeToApply(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		const duration = 40 * electionTimeout
		for _, m := range c.startHashedMachines() {
			m.hashDelay.Store(int64(electionTimeout * 7 / 10))
		}
		var blockedTime time.Duration
		for startedAt := time.Now(); time.Since(startedAt) < duration; time.Sleep(electionTimeout / 20) {
			proposedAt := time.Now()
			_, err := c.GetGroup(1, databaseGroup).Propose(t.Context(), newPayload(32<<10))
			requireNoError(t, err)
			if latency := time.Since(proposedAt); latency > electionTimeout/10 {
				blockedTime += latency
			}
		}
		expectTrue(t, blockedTime < duration/5, "HashState has blocked proposals for %v of %v", blockedTime, duration)
		savedCount := c.GetHost(1).Stats().SnapshotsSaved
		expectTrue(t, savedCount >= 3, "host 1 has saved %d snapshots, expected at least 3", savedCount)
	})
}

func TestBackupHoldsTheLogOfADisputedGroup(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		machines := c.startHashedMachines()
		c.commitThrough(1, databaseGroup)
		c.compactHashedLog(1)
		c.compactHashedLog(2)
		c.StopHost(3)
		machines[1].corruptChecksum()
		c.commitThrough(1, databaseGroup)
		time.Sleep(15 * electionTimeout)
		c.expectLog("replicas differ", "host=1")
		commitIndex := c.GetGroup(1, databaseGroup).Status().CommitIndex
		info, err := c.GetHost(1).Backup(t.Context(), &bytes.Buffer{}, termraft.BackupOptions{Groups: []groupID{databaseGroup}})
		requireNoError(t, err)
		group := info.Groups[0]
		expectTrue(t, !group.Stale && group.Index >= commitIndex,
			"the backup holds %+v, expected a current log up to index %d", group, commitIndex)
	})
}
