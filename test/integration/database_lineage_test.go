package termraft_test

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/host"
	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// newOriginReplacer replaces the lineage of database by that of an unrelated group with the same counter.
func (c *databaseDeployment) newOriginReplacer(database *commandDatabase) *strings.Replacer {
	c.Helper()
	var lineage uint64
	_, numbers, _ := strings.Cut(database.label, ", lineage ")
	_, err := fmt.Sscanf(numbers, "%d", &lineage)
	c.checkError(err)
	return strings.NewReplacer(fmt.Sprint(lineage), fmt.Sprint(wire.InheritOrigin(lineage, ^lineage)))
}

func TestDatabaseWithAnAdjacentCounterIsNotResumedAfterARecovery(t *testing.T) {
	runDatabaseDeployment(t, func(c *databaseDeployment) {
		c.stopAllHosts()
		_, err := c.recoverHost(1, nil, 2, 3)
		c.checkError(err)
		ownDatabase := c.databases[1]
		c.databases[1] = ownDatabase.cloneDatabase()
		c.databases[1].label = c.newOriginReplacer(ownDatabase).Replace(ownDatabase.label)
		c.databases[1].commands = []string{"destroyed"}
		for range 3 { // the first run ends the recovery
			c.startDatabaseHosts(1)
			time.Sleep(recoveryBound)
			err := c.getGroup(1, databaseGroup).Status().Err
			expectTrue(t, err != nil, "the replica serves the database of another group")
			expectMessage(t, err, "not from this log")
			c.stopHosts(1)
		}
		c.hostIDs, c.databases[1] = []hostID{1}, ownDatabase
		c.startDatabaseHosts(1)
		c.waitForVoters(1)
		c.expectCommandsEverywhere("first")
	})
}

// recoverWithoutOrigin recovers host 1. As with fd99a5c, the label and the replaced lineage have another origin than the log.
func (c *databaseDeployment) recoverWithoutOrigin() {
	c.Helper()
	options := host.NewLogOptions(c.disks[1], c.getDataDir(1))
	options.ClusterID, options.HostID = c.hosts[1].Info().ClusterID, 1
	options.Logger = slog.New(slog.DiscardHandler)
	c.stopAllHosts()
	_, err := c.recoverHost(1, nil, 2, 3)
	c.checkError(err)
	replacer := c.newOriginReplacer(c.databases[1])
	c.databases[1].label = replacer.Replace(c.databases[1].label)
	c.checkError(storage.UpdateHostState(options, func(stored *wire.StoredHost) error {
		stored.State.Registry = []byte(replacer.Replace(string(stored.State.Registry)))
		return nil
	}))
	c.hostIDs = []hostID{1}
}

func TestDatabaseIsResumedAfterARecoveryThatKeptNoOrigin(t *testing.T) {
	runDatabaseDeployment(t, func(c *databaseDeployment) {
		c.recoverWithoutOrigin()
		c.startDatabaseHosts(1)
		c.waitForVoters(1)
		c.expectCommandsEverywhere("first")
	})
}

// See journal/bugs/own-database-refused-after-two-recoveries.md.
func TestDatabaseIsResumedAfterRecoveriesByTwoReleases(t *testing.T) {
	knownissue.ExpectFailure(t, "keep the database, which may be the only copy", func(t *testing.T) {
		runDatabaseDeployment(t, func(c *databaseDeployment) {
			c.configure = func(config *termraft.Config) { config.SnapshotLogBytes = 1 }
			c.stopAllHosts()
			c.startDatabaseHosts(c.hostIDs...)
			c.commitToDatabases("second")
			time.Sleep(6 * electionTimeout) // for a checkpoint and a compaction
			c.recoverWithoutOrigin()
			ownDatabase := c.databases[1]
			c.databases[1] = &commandDatabase{}
			c.startDatabaseHosts(1)
			time.Sleep(recoveryBound)
			c.stopHosts(1)
			c.disks[1], c.databases[1] = c.cloneDisk(1).CloneWithNewIdentity(), ownDatabase
			_, err := c.recoverHost(1, nil, 2, 3)
			c.checkError(err)
			c.startDatabaseHosts(1)
			time.Sleep(recoveryBound)
			c.checkError(c.getGroup(1, databaseGroup).Status().Err)
			c.expectCommandsEverywhere("first", "second")
		})
	})
}
