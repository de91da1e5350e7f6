package termraft_test

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

func TestRetainedLogStaysWithinItsLimitAcrossRestarts(t *testing.T) {
	runCluster(t, options{hostCount: 1, configure: limitRetentionToOneMebibyte}, func(t *testing.T, c *fixture) {
		var positions [4]termraft.Position // 400 KiB apart
		for i := range positions {
			positions[i] = c.commitAndGetPosition()
			c.commit(1, 0)
			requireNoError(t, readFirstCommand(t, c.getReplica(1), positions[i]))
			c.commit(8, 50<<10)
			c.compactLog(100)
			c.RestartHost(1)
			c.WaitForReplicas(1)
			time.Sleep(10 * electionTimeout)
		}
		expectRetainedEntry(t, readFirstCommand(t, c.getReplica(1), positions[2]))
		expectError(t, readFirstCommand(t, c.getReplica(1), positions[0]), termraft.ErrCompacted)
	})
}

// The reader stays within 700 KiB of the end, although most entries follow its position.
func TestRetentionWeighsRecoveredEntriesByTheirSize(t *testing.T) {
	o := options{hostCount: 1, configure: limitRetentionWithoutAutomaticSnapshots}
	for name, hasSnapshot := range map[string]bool{"before the snapshot": true, "after the snapshot": false} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, o, func(t *testing.T, c *fixture) {
				for range 18 {
					c.commit(1, 50<<10)
				}
				position := c.commitAndGetPosition()
				requireNoError(t, readFirstCommand(t, c.getReplica(1), termraft.Position{}))
				time.Sleep(2 * electionTimeout) // the host stores that the group has a reader
				c.commit(300, 0)
				if hasSnapshot {
					c.compactLog(100)
				}
				c.RestartHost(1)
				c.WaitForReplicas(1)
				time.Sleep(10 * electionTimeout)
				c.commit(12, 50<<10)
				c.compactLog(100)
				expectRetainedEntry(t, readFirstCommand(t, c.getReplica(1), position))
				expectError(t, readFirstCommand(t, c.getReplica(1), termraft.Position{}), termraft.ErrCompacted)
			})
		})
	}
}

func TestRetentionIgnoresARecoveredLogThatASnapshotHasReplaced(t *testing.T) {
	runCluster(t, options{configure: limitRetentionWithoutAutomaticSnapshots}, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		c.commit(18, 50<<10)
		requireNoError(t, readFirstCommand(t, c.getReplica(3), termraft.Position{}))
		c.compactLog(100)
		c.StopHost(3)
		c.commit(40, 50<<10)
		time.Sleep(20 * electionTimeout)
		c.compactLog(100)
		c.StartHost(3)
		c.WaitForReplicas(1)
		expectEqual(t, "snapshots that host 3 has received", c.GetHost(3).Stats().SnapshotsReceived, 1)
		position := c.commitAndGetPosition()
		c.commit(12, 50<<10)
		requireNoError(t, readFirstCommand(t, c.getReplica(3), position))
		c.compactLog(100)
		expectRetainedEntry(t, readFirstCommand(t, c.getReplica(3), position))
	})
}

func TestFirstReaderOfAnIdleGroupSurvivesACrash(t *testing.T) {
	runCluster(t, options{configure: limitRetentionWithoutAutomaticSnapshots}, func(_ *testing.T, c *fixture) {
		c.setLeader(1)
		c.expectRetentionAfterCrash(c.commitAndGetPosition(), 3*electionTimeout)
	})
}

// expectRetentionAfterCrash crashes host 3 when delay has passed since its first reader.
func (c *fixture) expectRetentionAfterCrash(position termraft.Position, delay time.Duration) {
	requireNoError(c.t, readFirstCommand(c.t, c.getReplica(3), termraft.Position{}))
	time.Sleep(delay)
	c.CrashHost(3)
	c.RepairDisk(3)
	c.StartHost(3)
	c.WaitForReplicas(1)
	c.compactLog(100)
	expectRetainedEntry(c.t, readFirstCommand(c.t, c.getReplica(3), position))
}

func TestFirstReaderSurvivesACrashBeforeHousekeeping(t *testing.T) {
	runCluster(t, options{configure: limitRetentionWithoutAutomaticSnapshots}, func(_ *testing.T, c *fixture) {
		c.setLeader(1)
		c.expectRetentionAfterCrash(c.commitAndGetPosition(), 10*time.Millisecond)
	})
}

func TestFirstReaderSurvivesACrashBeforeTheNextSync(t *testing.T) {
	runCluster(t, options{configure: limitRetentionWithoutAutomaticSnapshots}, func(_ *testing.T, c *fixture) {
		c.setLeader(1)
		position := c.commitAndGetPosition()
		time.Sleep(electionTimeout)
		c.StallDisk(3)
		c.expectRetentionAfterCrash(position, 10*time.Millisecond)
	})
}

// No other replica can supply the record of the reader, so the first ReadEntries waits for its sync.
func TestFirstReaderOfASoleReplicaSurvivesACrashBeforeTheNextSync(t *testing.T) {
	runCluster(t, options{hostCount: 1, configure: limitRetentionWithoutAutomaticSnapshots}, func(t *testing.T, c *fixture) {
		position := c.commitAndGetPosition()
		time.Sleep(electionTimeout)
		c.StallDisk(1)
		repair := time.AfterFunc(electionTimeout/2, func() { c.RepairDisk(1) })
		requireNoError(t, readFirstCommand(t, c.getReplica(1), termraft.Position{}))
		repair.Stop()
		c.CrashHost(1)
		c.RepairDisk(1)
		c.StartHost(1)
		c.WaitForReplicas(1)
		c.compactLog(100)
		expectRetainedEntry(t, readFirstCommand(t, c.getReplica(1), position))
	})
}

func TestFirstReaderOfASoleReplicaDoesNotWaitForADiskThatStaysStalled(t *testing.T) {
	runCluster(t, options{hostCount: 1, configure: limitRetentionWithoutAutomaticSnapshots}, func(t *testing.T, c *fixture) {
		c.commitAndGetPosition()
		time.Sleep(electionTimeout)
		c.StallDisk(1)
		defer c.RepairDisk(1)
		startedAt := time.Now()
		requireNoError(t, readFirstCommand(t, c.getReplica(1), termraft.Position{}))
		if elapsed := time.Since(startedAt); elapsed > recoveryBound {
			t.Errorf("the first entry has taken %v, expected at most %v", elapsed, recoveryBound)
		}
	})
}

func TestRetentionDoesNotCountTruncatedEntries(t *testing.T) {
	checkRetentionAfterTruncation(t, func(*fixture) {})
}

func TestRetentionDoesNotCountEntriesThatAreTruncatedAfterARestart(t *testing.T) {
	checkRetentionAfterTruncation(t, func(c *fixture) { c.RestartHost(1) })
}

// checkRetentionAfterTruncation leaves host 1 with an uncommitted entry of 4 MiB, which the next leader overwrites.
func checkRetentionAfterTruncation(t *testing.T, beforeTruncation func(*fixture)) {
	runCluster(t, options{configure: limitRetentionWithoutAutomaticSnapshots}, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		position := c.commitAndGetPosition()
		requireNoError(t, readFirstCommand(t, c.getReplica(1), termraft.Position{}))
		c.IsolateHost(1)
		_, err := c.getReplica(1).Propose(t.Context(), newPayload(4<<20))
		expectError(t, err, termraft.ErrOutcomeUnknown)
		time.Sleep(recoveryBound)
		beforeTruncation(c)
		c.HealNetwork()
		time.Sleep(recoveryBound)
		c.commit(12, 50<<10)
		c.compactLog(100)
		expectRetainedEntry(t, readFirstCommand(t, c.getReplica(1), position))
	})
}

func limitRetentionWithoutAutomaticSnapshots(config *termraft.Config) {
	limitRetentionToOneMebibyte(config)
	config.SnapshotLogBytes = 1 << 30
}
