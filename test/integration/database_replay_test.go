package termraft_test

import (
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// blockedReplayDatabase blocks its replay at the first entry of a term other than that of loadedTag, until resumed is closed.
type blockedReplayDatabase struct {
	*commandDatabase
	loadedTag string
	resumed   chan struct{}
}

func (d blockedReplayDatabase) SetHistoryTag(tag string) {
	if tag != d.loadedTag {
		<-d.resumed
	}
	d.commandDatabase.SetHistoryTag(tag)
}

// Host 3 installs a snapshot before its replay reaches the term of the last command, and is then the source of the other
// databases. See journal/bugs/forgotten-term-admits-a-copy.md.
func TestDatabasesFromAHostWhoseReplayASnapshotEndedAreResumed(t *testing.T) {
	runDeployment(t, 3, nil, func(c *directoryCluster) {
		c.configure = func(config *termraft.Config) { config.SnapshotLogBytes = 1 << 30 }
		c.stopAllHosts()
		databases := []*commandDatabase{{}, {}, {}}
		commands := make([]string, 24) // more bytes than a replay reads ahead
		for i := range commands {
			commands[i] = strings.Repeat("x", 512<<10)
		}
		c.runTagged(databases, commands...)
		earlierTag := databases[0].storedTag
		c.runTagged(databases, "last")
		image := c.cloneDisk(3)
		c.configure = func(config *termraft.Config) { config.SnapshotLogBytes = 1 }
		c.runIdleTerms(databases, 3)
		c.disks[3] = image

		startHost := func(host hostID, machine termraft.StateMachine) {
			c.startHosts(host)
			_, err := c.hosts[host].StartGroup(termraft.GroupConfig{ID: databaseGroup, InitialVoters: c.hostIDs, StateMachine: machine})
			c.checkError(err)
		}
		startHost(1, databases[0])
		startHost(2, databases[1])
		time.Sleep(recoveryBound)
		resumed := make(chan struct{})
		startHost(3, blockedReplayDatabase{databases[2], databases[2].storedTag, resumed})
		time.Sleep(recoveryBound)
		close(resumed)
		time.Sleep(2 * recoveryBound)
		for _, host := range listHosts(1, 2) {
			c.wipeHosts(host)
			time.Sleep(recoveryBound)
			databases[host-1] = &commandDatabase{}
			startHost(host, databases[host-1])
			time.Sleep(2 * recoveryBound)
		}
		c.stopAllHosts()
		for i, database := range databases {
			expectTrue(c.T, database.storedTag != earlierTag, "host %d has the tag of a term that ended before its last command", i+1)
		}

		c.runTagged(databases, "after the restart")
		for i, expectedCount := range []int32{1, 1, 0} {
			expectEqual(c.T, "restore count", databases[i].restoreCount.Load(), expectedCount)
			expectEqual(c.T, "command count", len(databases[i].getCommands()), len(commands)+2)
		}
	})
}
