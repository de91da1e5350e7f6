package termraft_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// laggingDatabase is durable only up to durableIndex.
type laggingDatabase struct {
	commandDatabase
	durableIndex atomic.Uint64
}

func (d *laggingDatabase) SyncState() (uint64, error) { return d.durableIndex.Load(), nil }

// See journal/bugs/lagging-checkpoint-pins-the-log.md.
func TestCheckpointReachesTheLastCommandOnceAnIdleDatabaseHasSynced(t *testing.T) {
	runDeployment(t, 1, nil, func(c *directoryCluster) {
		c.snapshotLogBytes = len(fileSizedCommand)
		c.restartHosts(1)
		database := &laggingDatabase{}
		group, err := c.hosts[1].StartGroup(termraft.GroupConfig{ID: databaseGroup, InitialVoters: c.hostIDs, StateMachine: database})
		c.checkError(err)
		c.machines[group] = &database.commandList
		c.waitForVoters(1)
		var lastIndexes []uint64
		for range 2 {
			c.commitCommand(1, databaseGroup, fileSizedCommand)
			c.commitCommand(1, databaseGroup, fileSizedCommand)
			lastIndexes = append(lastIndexes, database.appliedIndex.Load())
			time.Sleep(recoveryBound)
		}
		for _, index := range lastIndexes {
			database.durableIndex.Store(index)
			time.Sleep(recoveryBound)
		}
		c.stopAllHosts()
		replica := c.inspectDisks(1)[0].Replicas[1] // after the catalog
		expectEqual(t, "group", replica.Group, databaseGroup)
		expectEqual(t, "index of the checkpoint", replica.SnapshotIndex, database.appliedIndex.Load())
	})
}
