package termraft_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
	"github.com/lorimer-scheduling/termraft/internal/wal"
)

func (c *directoryCluster) startTaggedGroups(databases []*commandDatabase) {
	for i, host := range c.hostIDs {
		group, err := c.hosts[host].StartGroup(termraft.GroupConfig{ID: databaseGroup, InitialVoters: c.hostIDs, StateMachine: databases[i]})
		c.checkError(err)
		c.machines[group] = &databases[i].commandList
	}
}

// runTagged starts all hosts, commits commands, and stops the hosts again.
func (c *directoryCluster) runTagged(databases []*commandDatabase, commands ...string) {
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
func (c *directoryCluster) runDrill(laterCommands ...string) (databases []*commandDatabase, foreign *commandDatabase) {
	var copies []*commandDatabase
	c.stopAllHosts()
	for range c.hostIDs {
		databases = append(databases, &commandDatabase{})
	}
	c.runTagged(databases, "first")
	drill := c.copyCluster()
	for i, host := range c.hostIDs {
		copies = append(copies, databases[i].cloneDatabase())
		drill.addresses[host] = fmt.Sprintf("drill%d.invalid:1", host)
	}
	drill.runTagged(copies, "drill")
	c.runTagged(databases, append([]string{"second"}, laterCommands...)...)
	copies[0].label = databases[0].label
	return databases, copies[0].cloneDatabase()
}

func TestDatabaseOfACopyWithTheSameLabelIsRestored(t *testing.T) {
	runVariants(t, map[string][]string{"same index": nil, "earlier index": {"third", "fourth", "fifth", "sixth"}},
		func(t *testing.T, laterCommands []string) {
			runDeployment(t, 3, nil, func(c *directoryCluster) {
				databases, foreign := c.runDrill(laterCommands...)
				databases[0], databases[1] = foreign, databases[2].cloneDatabase()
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
			c.expectRefusedDatabase(foreign, "another copy of this cluster")
			c.runTagged(databases, "third")
			expectEqual(t, "commands", fmt.Sprint(databases[0].getCommands()), "[first second third]")
		})
	})
}

// runDrillOnAnImage commits "first" on the sole voter, and then "drill" on an image of it, after idleRunCount runs. The
// image runs without an adoption, so its labels are the original's. It returns both databases.
func (c *directoryCluster) runDrillOnAnImage(idleRunCount int) (drill *directoryCluster, own, foreign []*commandDatabase) {
	c.configure = func(config *termraft.Config) { config.SnapshotLogBytes = 1 }
	c.stopAllHosts()
	own = []*commandDatabase{{}}
	c.runTagged(own, "first")
	drill, foreign = c.takeImages(), []*commandDatabase{own[0].cloneDatabase()}
	clear(drill.addresses)
	drill.runIdleTerms(foreign, idleRunCount)
	drill.runTagged(foreign, "drill")
	return drill, own, foreign
}

func (c *directoryCluster) runIdleTerms(databases []*commandDatabase, count int) {
	for range count {
		c.runTagged(databases)
	}
}

// forgottenTermCount exceeds the number of terms whose starts a replica remembers after their compaction.
const forgottenTermCount = 12

// The original no longer remembers the start of the term in which the drill has written. See
// journal/bugs/forgotten-term-admits-a-copy.md.
func TestDatabaseOfACopyIsRefusedAfterManyTermsWithoutACommand(t *testing.T) {
	runVariants(t, map[string][]string{
		"the last command has an earlier index": {"second"},
		"the last command has the same index":   {"second", "third"},
		"no command follows the copy":           nil,
	}, func(t *testing.T, commands []string) {
		runDeployment(t, 1, nil, func(c *directoryCluster) {
			_, own, foreign := c.runDrillOnAnImage(1)
			c.runTagged(own, commands...)
			c.runIdleTerms(own, forgottenTermCount)
			c.expectRefusedDatabase(foreign[0], "another copy of this cluster")
			c.runTagged(own, "last")
			expectEqual(t, "commands", fmt.Sprint(own[0].getCommands()), fmt.Sprint(slices.Concat([]string{"first"}, commands, []string{"last"})))
			expectEqual(t, "restore count", own[0].restoreCount.Load(), 0)
		})
	})
}

// Release 0.5.0 records no tag in a checkpoint.
func TestDatabaseOfACopyIsRefusedBesideACheckpointOfAnEarlierRelease(t *testing.T) {
	knownissue.ExpectFailure(t, "the replica serves [first drill]", func(t *testing.T) {
		runDeployment(t, 1, nil, func(c *directoryCluster) {
			_, own, foreign := c.runDrillOnAnImage(1)
			c.runIdleTerms(own, 1+forgottenTermCount)
			log, stored, err := wal.Open(wal.Options{FS: c.disks[1], Directory: c.getDataDir(1), Random: rand.New(rand.NewPCG(1, 1))})
			c.checkError(err)
			snapshot, inline, err := log.ReadSnapshot(databaseGroup)
			c.checkError(err)
			snapshot.DatabaseTagID = 0
			var batch wal.Batch
			batch.PutSnapshot(databaseGroup, snapshot, inline, false, stored.Groups[len(stored.Groups)-1].SnapshotStarts...)
			c.checkError(errors.Join(log.Write(&batch), log.Close()))
			c.expectRefusedDatabase(foreign[0], "another copy of this cluster")
		})
	})
}

// Release 0.4.0 stores no tag, and no replica requires one before the finalization. See journal/bugs/forgotten-term-admits-a-copy.md.
func TestUntaggedDatabaseOfACopyIsRefusedBeforeTheFinalization(t *testing.T) {
	knownissue.ExpectFailure(t, "the replica serves [first drill]", func(t *testing.T) {
		runDeployment(t, 1, placement{1: {1}}, func(original *directoryCluster) {
			c := original.startUnfinalizedCluster(original.takeBackup(1, termraft.BackupOptions{}))
			c.usesMemory = true
			_, own, foreign := c.runDrillOnAnImage(0)
			c.runTagged(own, "second")
			foreign[0].storedTag = ""
			c.expectRefusedDatabase(foreign[0], "no history tag")
		})
	})
}

// restoreDatabase returns a new database, into which the sole voter has restored a snapshot of database in a new term.
func (c *directoryCluster) restoreDatabase(database *commandDatabase) []*commandDatabase {
	c.Helper()
	c.startHosts(1)
	c.startTaggedGroups([]*commandDatabase{database})
	c.waitForVoters(1)
	c.checkError(getError(c.getGroup(1, databaseGroup).Snapshot(c.newContext())))
	c.stopAllHosts()
	restored := []*commandDatabase{{}}
	c.runTagged(restored)
	expectEqual(c.T, "restore count", restored[0].restoreCount.Load(), 1)
	return restored
}

func TestRestoredDatabaseOfACopyWithTheSameIndexIsRefusedAfterManyTerms(t *testing.T) {
	runDeployment(t, 1, nil, func(c *directoryCluster) {
		drill, own, foreign := c.runDrillOnAnImage(0)
		foreign = drill.restoreDatabase(foreign[0])
		c.runTagged(own, "second")
		own = c.restoreDatabase(own[0])
		c.runIdleTerms(own, forgottenTermCount)
		expectEqual(t, "applied index of the copy", foreign[0].appliedIndex.Load(), own[0].appliedIndex.Load())
		c.expectRefusedDatabase(foreign[0], "another copy of this cluster")
		c.runTagged(own, "third")
		expectEqual(t, "commands", fmt.Sprint(own[0].getCommands()), "[first second third]")
		expectEqual(t, "restore count", own[0].restoreCount.Load(), 1)
	})
}

// restoreDatabaseFromAPeer restores the database of host 3, whose log ends before the term of the last command, and then
// runs many terms without a command.
func (c *directoryCluster) restoreDatabaseFromAPeer() []*commandDatabase {
	c.configure = func(config *termraft.Config) { config.SnapshotLogBytes = 1 }
	c.stopAllHosts()
	databases := []*commandDatabase{{}, {}, {}}
	c.runTagged(databases, "first")
	image, database := c.cloneDisk(3), databases[2].cloneDatabase()
	c.runTagged(databases, "second")
	c.runIdleTerms(databases, forgottenTermCount)
	c.disks[3], databases[2] = image, database
	c.runIdleTerms(databases, 1+forgottenTermCount)
	return databases
}

func TestDatabaseThatWasRestoredFromAPeerIsResumedAfterManyTerms(t *testing.T) {
	runDeployment(t, 3, nil, func(c *directoryCluster) {
		database := c.restoreDatabaseFromAPeer()[2]
		expectEqual(c.T, "commands", fmt.Sprint(database.getCommands()), "[first second]")
		expectEqual(c.T, "restore count", database.restoreCount.Load(), 1)
	})
}

func TestHostThatWasRestoredFromAPeerRefusesAnotherForgottenTag(t *testing.T) {
	runDeployment(t, 3, nil, func(c *directoryCluster) {
		databases := c.restoreDatabaseFromAPeer()
		foreign := databases[2].cloneDatabase()
		foreign.storedTag = foreign.storedTag[:len(foreign.storedTag)-2] + "\xff\x01" // another id for the same term
		expectTrue(c.T, foreign.storedTag != databases[2].storedTag, "the tag %q has not changed", foreign.storedTag)
		databases[2] = foreign
		c.runTagged(databases)
		expectEqual(c.T, "restore count", foreign.restoreCount.Load(), 1)
	})
}

func TestRecoveredHostRefusesTheDatabaseOfACopyWithTheSameLabel(t *testing.T) {
	runDeployment(t, 3, nil, func(c *directoryCluster) {
		c.configure = func(config *termraft.Config) { config.SnapshotLogBytes = 1 }
		databases, foreign := c.runDrill()
		_, err := c.recoverHost(1, nil, 2, 3)
		c.checkError(err)
		c.hostIDs = []hostID{1}
		c.expectRefusedDatabase(foreign, "another copy of this cluster")
		c.runTagged(databases, "third")
		expectEqual(c.T, "commands", fmt.Sprint(databases[0].getCommands()), "[first second third]")
		expectEqual(c.T, "restore count", databases[0].restoreCount.Load(), 0)
	})
}

// A Restore stores the tag of its snapshot's term, which can begin after the last command. See
// journal/bugs/forgotten-term-admits-a-copy.md.
func TestDatabaseThatAnEarlierReleaseRestoredInACopyIsRefusedAfterManyTerms(t *testing.T) {
	runDeployment(t, 1, nil, func(c *directoryCluster) {
		drill, own, foreign := c.runDrillOnAnImage(0)
		drill.runIdleTerms(foreign, 1)
		foreign[0].storeTag()
		c.runTagged(own, "second")
		c.runIdleTerms(own, forgottenTermCount)
		c.expectRefusedDatabase(foreign[0], "another copy of this cluster")
	})
}

// The replica has forgotten the term of the tag, as in TestDatabaseThatAnEarlierReleaseRestoredInACopyIsRefusedAfterManyTerms.
func TestRestoredDatabaseIsResumedAfterManyTerms(t *testing.T) {
	runDeployment(t, 1, nil, func(c *directoryCluster) {
		_, own, _ := c.runDrillOnAnImage(0)
		c.runIdleTerms(own, 1)
		own[0].storeTag()
		c.runIdleTerms(own, forgottenTermCount)
		c.runTagged(own, "second")
		expectEqual(c.T, "commands", fmt.Sprint(own[0].getCommands()), "[first second]")
	})
}

// An earlier release has run the drill.
func TestUntaggedDatabaseOfACopyWithTheSameLabelIsRestored(t *testing.T) {
	runDeployment(t, 3, nil, func(c *directoryCluster) {
		databases, foreign := c.runDrill()
		databases[0], foreign.storedTag = foreign, ""
		c.runTagged(databases)
		expectEqual(c.T, "commands", fmt.Sprint(foreign.getCommands()), "[first second]")
	})
}

// removeTags gives the stopped host 1 the log and the database that a release without tags would have left.
func (c *directoryCluster) removeTags(database *commandDatabase) {
	log, stored, err := wal.Open(wal.Options{FS: c.disks[1], Directory: c.getDataDir(1), Random: rand.New(rand.NewPCG(1, 1))})
	c.checkError(err)
	var batch wal.Batch
	for _, group := range stored.Groups {
		group.HardState.DatabaseTagged = false
		batch.PutHardState(group.ID, group.HardState)
	}
	c.checkError(errors.Join(log.Write(&batch), log.Close()))
	database.storedTag = ""
}

// expectRefusedDatabase runs the sole voter with database, which must serve nothing and keep its commands.
func (c *directoryCluster) expectRefusedDatabase(database *commandDatabase, expectedMessage string) {
	c.Helper()
	commands := fmt.Sprint(database.getCommands())
	c.startHosts(1)
	c.startTaggedGroups([]*commandDatabase{database})
	time.Sleep(recoveryBound)
	group := c.getGroup(1, databaseGroup)
	expectTrue(c.T, group.ReadBarrier(c.newContext()) != nil, "the replica serves %s", commands)
	expectMessage(c.T, group.Status().Err, expectedMessage)
	c.stopAllHosts()
	expectEqual(c.T, "commands of the refused database", fmt.Sprint(database.getCommands()), commands)
}

func TestIdleDatabaseOfAnEarlierReleaseIsTaggedAtItsFirstStart(t *testing.T) {
	runVariants(t, map[string]int{"whole log": 0, "compacted log": 1}, func(t *testing.T, snapshotLogBytes int) {
		runDeployment(t, 1, nil, func(c *directoryCluster) {
			c.configure = func(config *termraft.Config) { config.SnapshotLogBytes = snapshotLogBytes }
			databases, foreign := c.runDrill()
			c.removeTags(databases[0])
			foreign.storedTag = ""
			c.runTagged(databases)
			c.expectRefusedDatabase(foreign, "no history tag")
			c.runTagged(databases)
			c.runTagged(databases, "third")
			expectEqual(t, "commands", fmt.Sprint(databases[0].getCommands()), "[first second third]")
			expectEqual(t, "restore count", databases[0].restoreCount.Load(), 0)
		})
	})
}

type tagDiscardingDatabase struct{ *commandDatabase }

func (tagDiscardingDatabase) SetHistoryTag(string) {}

func TestDatabaseThatStoresNoTagHaltsAndIsResumedByTheCorrectedProgram(t *testing.T) {
	runDeployment(t, 1, nil, func(c *directoryCluster) {
		databases, _ := c.runDrill()
		databases[0].nextTag = ""
		c.removeTags(databases[0])
		c.startHosts(1)
		group, err := c.hosts[1].StartGroup(termraft.GroupConfig{ID: databaseGroup, StateMachine: tagDiscardingDatabase{databases[0]}})
		c.checkError(err)
		time.Sleep(recoveryBound)
		c.commitCommand(1, databaseGroup, "third")
		time.Sleep(recoveryBound)
		expectMessage(c.T, group.Status().Err, "LoadHistoryTag returns no tag")
		c.stopAllHosts()
		c.runTagged(databases, "fourth")
		expectEqual(c.T, "commands", fmt.Sprint(databases[0].getCommands()), "[first second third fourth]")
	})
}
