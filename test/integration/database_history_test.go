package termraft_test

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// taggedDatabase is a commandDatabase that implements termraft.HistoryTagger.
type taggedDatabase struct {
	*commandDatabase
	nextTag, storedTag string
}

func (d *taggedDatabase) SetHistoryTag(tag string)        { d.nextTag = tag }
func (d *taggedDatabase) LoadHistoryTag() (string, error) { return d.storedTag, nil }

func (d *taggedDatabase) Apply(entry termraft.Entry) any {
	d.storedTag = d.nextTag
	return d.commandDatabase.Apply(entry)
}

func (d *taggedDatabase) Restore(reader io.Reader) error {
	d.storedTag = d.nextTag
	return d.commandDatabase.Restore(reader)
}

func (d *taggedDatabase) cloneTagged() *taggedDatabase {
	return &taggedDatabase{commandDatabase: d.cloneDatabase(), storedTag: d.storedTag}
}

func (c *directoryCluster) startTaggedGroups(databases []*taggedDatabase) {
	for i, host := range c.hostIDs {
		group, err := c.hosts[host].StartGroup(termraft.GroupConfig{ID: databaseGroup, InitialVoters: c.hostIDs, StateMachine: databases[i]})
		c.checkError(err)
		c.machines[group] = &databases[i].commandList
	}
}

// runTagged starts all hosts, commits commands, and stops the hosts again.
func (c *directoryCluster) runTagged(databases []*taggedDatabase, commands ...string) {
	c.startHosts(c.hostIDs...)
	c.startTaggedGroups(databases)
	c.waitForVoters(c.hostIDs...)
	for _, command := range commands {
		c.commitCommand(1, databaseGroup, command)
	}
	time.Sleep(6 * electionTimeout) // for a checkpoint and a compaction, if those are due
	c.stopAllHosts()
}

// runDrill returns the databases of c, and that of host 1 in a copy of c. Both have committed one command since the
// copy, and c also laterCommands. All have the same label, as if the copy had run at the same addresses.
func (c *directoryCluster) runDrill(laterCommands ...string) (databases []*taggedDatabase, foreign *taggedDatabase) {
	var copies []*taggedDatabase
	c.stopAllHosts()
	for range c.hostIDs {
		databases = append(databases, &taggedDatabase{commandDatabase: &commandDatabase{}})
	}
	c.runTagged(databases, "first")
	drill := c.copyCluster()
	for i, host := range c.hostIDs {
		copies = append(copies, databases[i].cloneTagged())
		drill.addresses[host] = fmt.Sprintf("drill%d.invalid:1", host)
	}
	drill.runTagged(copies, "drill")
	c.runTagged(databases, append([]string{"second"}, laterCommands...)...)
	copies[0].label = databases[0].label
	return databases, copies[0].cloneTagged()
}

func TestDatabaseOfACopyWithTheSameLabelIsRestored(t *testing.T) {
	runVariants(t, map[string][]string{"same index": nil, "earlier index": {"third", "fourth", "fifth", "sixth"}},
		func(t *testing.T, laterCommands []string) {
			runDeployment(t, 3, nil, func(c *directoryCluster) {
				databases, foreign := c.runDrill(laterCommands...)
				databases[0], databases[1] = foreign, databases[2].cloneTagged()
				c.runTagged(databases)
				c.runTagged(databases)
				for i, expectedCount := range []int32{1, 0, 0} {
					expectEqual(t, "commands", fmt.Sprint(databases[i].getCommands()), fmt.Sprint(append([]string{"first", "second"}, laterCommands...)))
					expectEqual(t, "restore count", databases[i].restoreCount.Load(), expectedCount)
				}
			})
		})
}

func TestSoleVoterWithTheDatabaseOfACopyWaitsForItsOwn(t *testing.T) {
	runVariants(t, map[string]int{"whole log": 0, "compacted log": 1}, func(t *testing.T, snapshotLogBytes int) {
		runDeployment(t, 1, nil, func(c *directoryCluster) {
			c.configure = func(config *termraft.Config) { config.SnapshotLogBytes = snapshotLogBytes }
			databases, foreign := c.runDrill()
			for range 10 { // more terms follow the last command than a replica otherwise remembers
				c.runTagged(databases)
			}
			c.startHosts(1)
			c.startTaggedGroups([]*taggedDatabase{foreign})
			time.Sleep(recoveryBound)
			group := c.getGroup(1, databaseGroup)
			expectTrue(t, group.ReadBarrier(c.newContext()) != nil, "the replica serves %q", foreign.getCommands())
			expectMessage(t, group.Status().Err, "another copy of this cluster")
			c.stopAllHosts()
			c.runTagged(databases, "third")
			expectEqual(t, "commands", fmt.Sprint(databases[0].getCommands()), "[first second third]")
		})
	})
}
