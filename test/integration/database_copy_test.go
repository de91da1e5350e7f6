package termraft_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// commandDatabase is a commandList without a hash, whose memory stands for a database that syncs every write.
type commandDatabase struct {
	commandList
	labelStore
	appliedIndex atomic.Uint64
	restoreCount atomic.Int32
}

type commandDatabaseSnapshot struct {
	AppliedIndex uint64
	Commands     []string
}

func (d *commandDatabase) Apply(entry termraft.Entry) any {
	d.appliedIndex.Store(entry.Index)
	d.storeTag()
	return d.commandList.Apply(entry)
}

func (d *commandDatabase) LoadAppliedIndex() (uint64, error) { return d.appliedIndex.Load(), nil }
func (d *commandDatabase) SyncState() (uint64, error)        { return d.LoadAppliedIndex() }

func (d *commandDatabase) Snapshot() (io.WriterTo, error) {
	content, err := json.Marshal(commandDatabaseSnapshot{d.appliedIndex.Load(), d.getCommands()})
	return strings.NewReader(string(content)), err
}

func (d *commandDatabase) Restore(reader io.Reader) error {
	var snapshot commandDatabaseSnapshot
	err := json.NewDecoder(reader).Decode(&snapshot)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.commands = snapshot.Commands
	d.appliedIndex.Store(snapshot.AppliedIndex)
	d.storeTag()
	d.restoreCount.Add(1)
	return err
}

func (d *commandDatabase) cloneDatabase() *commandDatabase {
	clone := &commandDatabase{commandList: commandList{commands: d.getCommands()}, labelStore: d.labelStore}
	clone.appliedIndex.Store(d.appliedIndex.Load())
	return clone
}

// databaseDeployment is a cluster that runs databaseGroup on databases that outlive their hosts.
type databaseDeployment struct {
	*directoryCluster
	databases map[hostID]*commandDatabase
}

func runDatabaseDeployment(t *testing.T, test func(c *databaseDeployment)) {
	runDeployment(t, 3, nil, func(cluster *directoryCluster) {
		c := &databaseDeployment{cluster, map[hostID]*commandDatabase{1: {}, 2: {}, 3: {}}}
		c.startDatabaseGroups(c.hostIDs...)
		c.commitToDatabases("first")
		test(c)
	})
}

func (c *databaseDeployment) startDatabaseGroups(hosts ...hostID) {
	c.Helper()
	for _, host := range hosts {
		database := c.databases[host]
		group, err := c.hosts[host].StartGroup(termraft.GroupConfig{
			ID: databaseGroup, InitialVoters: listHosts(1, 3), StateMachine: database,
		})
		c.checkError(err)
		c.machines[group] = &database.commandList
	}
}

func (c *databaseDeployment) startDatabaseHosts(hosts ...hostID) {
	c.Helper()
	c.startHosts(hosts...)
	c.startDatabaseGroups(hosts...)
}

func (c *databaseDeployment) commitToDatabases(commands ...string) {
	c.Helper()
	c.waitForVoters(c.hostIDs...)
	for _, command := range commands {
		c.commitCommand(1, databaseGroup, command)
	}
	time.Sleep(electionTimeout)
}

// copyDeployment returns a running copy of the hosts and their databases, at addresses that begin with prefix.
func (c *databaseDeployment) copyDeployment(prefix string) *databaseDeployment {
	c.stopAllHosts()
	copied := &databaseDeployment{c.copyCluster(), map[hostID]*commandDatabase{}}
	for host, database := range c.databases {
		copied.databases[host] = database.cloneDatabase()
		copied.addresses[host] = fmt.Sprintf("%s%d.invalid:1", prefix, host)
	}
	copied.startDatabaseHosts(c.hostIDs...)
	return copied
}

// restartWithDatabase checks that host has the commands of host 1 afterwards, and has restored database restoreCount times.
func (c *databaseDeployment) restartWithDatabase(host hostID, database *commandDatabase, restoreCount int32) {
	c.Helper()
	c.stopHosts(host)
	c.databases[host] = database.cloneDatabase()
	c.startDatabaseHosts(host)
	c.waitForVoters(c.hostIDs...)
	c.expectCommands(host, databaseGroup, c.readCommands(1, databaseGroup)...)
	expectEqual(c.T, "restore count", c.databases[host].restoreCount.Load(), restoreCount)
}

func (c *databaseDeployment) expectNoRestores() {
	c.Helper()
	for host, database := range c.databases {
		expectEqual(c.T, fmt.Sprint("restore count of host ", host), database.restoreCount.Load(), 0)
	}
}

// commitDivergingCommands leaves the databases of drill at an index that lies within the logs of c.
func (c *databaseDeployment) commitDivergingCommands(drill *databaseDeployment) {
	c.Helper()
	drill.commitToDatabases("drill")
	drill.stopAllHosts()
	c.startDatabaseHosts(c.hostIDs...)
	c.commitToDatabases("second", "third", "fourth", "fifth")
}

func TestDatabaseOfACopiedClusterIsRestored(t *testing.T) {
	runVariants(t, map[string]func(c *databaseDeployment) (original, drill *databaseDeployment){
		"the original has never moved": func(c *databaseDeployment) (_, _ *databaseDeployment) {
			return c, c.copyDeployment("drill")
		},
		"both are copies of one image": func(c *databaseDeployment) (_, _ *databaseDeployment) {
			moved := c.copyDeployment("moved")
			moved.commitToDatabases()
			moved.stopAllHosts()
			return moved, c.copyDeployment("drill")
		},
		"the drill has the former addresses": func(c *databaseDeployment) (_, _ *databaseDeployment) {
			moved := c.copyDeployment("moved")
			moved.commitToDatabases()
			moved.stopAllHosts()
			c.startDatabaseHosts(c.hostIDs...)
			return moved, c
		},
		"the drill is adopted at the same addresses": func(c *databaseDeployment) (_, _ *databaseDeployment) {
			drill := c.copyDeployment("host")
			drill.adoptHosts(drill.hostIDs...)
			drill.startDatabaseHosts(drill.hostIDs...)
			return c, drill
		},
	}, func(t *testing.T, split func(*databaseDeployment) (_, _ *databaseDeployment)) {
		runDatabaseDeployment(t, func(c *databaseDeployment) {
			original, drill := split(c)
			original.commitDivergingCommands(drill)
			original.restartWithDatabase(3, drill.databases[3], 1)
			original.restartWithDatabase(2, drill.databases[1], 1)
			original.restartWithDatabase(2, original.databases[2], 0)
		})
	})
}

func TestDatabaseOfAHostThatHasJoinedACopiedClusterIsRestored(t *testing.T) {
	runDatabaseDeployment(t, func(c *databaseDeployment) {
		drill := c.copyDeployment("drill")
		drill.commitToDatabases()
		drill.wipeHosts(3)
		drill.databases[3] = &commandDatabase{}
		drill.startDatabaseHosts(3)
		c.commitDivergingCommands(drill)
		c.commitToDatabases("sixth", "seventh", "eighth")
		// The history tag would cause the restore too.
		expectTrue(c.T, drill.databases[3].label != c.databases[3].label, "both databases have the label %q", c.databases[3].label)
		c.restartWithDatabase(3, drill.databases[3], 1)
	})
}

func TestGroupWithOnlyTheDatabasesOfACopyWaitsForItsOwn(t *testing.T) {
	runDatabaseDeployment(t, func(c *databaseDeployment) {
		drill := c.copyDeployment("drill")
		c.commitDivergingCommands(drill)
		c.stopAllHosts()
		c.databases, drill.databases = drill.databases, c.databases
		c.startDatabaseHosts(c.hostIDs...)
		time.Sleep(recoveryBound)
		for _, host := range c.hostIDs {
			group := c.getGroup(host, databaseGroup)
			expectMessage(t, group.Status().Err, "another copy of this cluster")
			expectTrue(t, group.ReadBarrier(c.newContext()) != nil, "host %d serves a read", host)
		}
		c.stopAllHosts()
		c.databases = drill.databases
		c.startDatabaseHosts(c.hostIDs...)
		c.commitToDatabases()
		c.expectCommandsEverywhere("first", "second", "third", "fourth", "fifth")
		c.expectNoRestores()
	})
}

func TestDatabaseOfACopiedClusterIsNotResumedAfterARecovery(t *testing.T) {
	runDatabaseDeployment(t, func(c *databaseDeployment) {
		drill := c.copyDeployment("drill")
		c.commitDivergingCommands(drill)
		c.stopAllHosts()
		_, err := c.recoverHost(1, nil, 2, 3)
		c.checkError(err)
		ownDatabase := c.databases[1]
		c.databases[1] = drill.databases[1]
		c.startDatabaseHosts(1)
		time.Sleep(recoveryBound)
		expectMessage(t, c.getGroup(1, databaseGroup).Status().Err, "another copy of this cluster")
		c.hostIDs = []hostID{1}
		c.restartWithDatabase(1, ownDatabase, 0)
		c.expectCommandsEverywhere("first", "second", "third", "fourth", "fifth")
	})
}

func TestMovedClusterResumesItsDatabases(t *testing.T) {
	runDatabaseDeployment(t, func(c *databaseDeployment) {
		for earlierMoveCount, prefix := range []string{"moved", "again"} {
			earlier := c
			c = c.copyDeployment(prefix)
			c.commitToDatabases()
			c.expectNoRestores()
			c.restartWithDatabase(3, earlier.databases[3], 0)
			c.restartWithDatabase(2, earlier.databases[1], int32(earlierMoveCount)) // only a peer's latest id is stored
			c.restartWithDatabase(2, c.databases[2], 0)
			c.commitToDatabases(prefix)
			c.restartWithDatabase(3, c.databases[2], 0)
			c.restartWithDatabase(3, c.databases[3], 0)
		}
		c.expectCommandsEverywhere("first", "moved", "again")
	})
}

func TestMovedHostAndItsPeersResumeEachOthersDatabases(t *testing.T) {
	runDatabaseDeployment(t, func(c *databaseDeployment) {
		c.rejoinHosts(3)
		c.addresses[3] = "moved3.invalid:1"
		c.restartWithDatabase(3, c.databases[3], 0)
		c.commitToDatabases("second")
		c.restartWithDatabase(2, c.databases[3], 0)
		c.restartWithDatabase(3, c.databases[1], 0)
	})
}

// addressObserver sets wasAsked at the first call of Addr, which Open makes after the recovery and before the first batch.
type addressObserver struct {
	net.Listener
	wasAsked *atomic.Bool
}

func (o addressObserver) Addr() net.Addr {
	o.wasAsked.Store(true)
	return o.Listener.Addr()
}

func TestMovedHostThatCrashesBeforeItsFirstWriteResumesItsDatabase(t *testing.T) {
	runDatabaseDeployment(t, func(c *databaseDeployment) {
		c.stopHosts(3)
		c.rejoinHosts(3)
		image := c.cloneDisk(3)
		var isOpen atomic.Bool
		resumed := make(chan struct{})
		c.disks[3] = vfs.WithFaults(c.disks[3], func(operation vfs.Operation, _ string) error {
			if operation == vfs.OperationWrite && isOpen.Load() {
				<-resumed
			}
			return nil
		})
		c.configure = func(config *termraft.Config) { config.Listener = addressObserver{config.Listener, &isOpen} }
		c.addresses[3] = "moved3.invalid:1"
		c.startDatabaseHosts(3)
		time.Sleep(electionTimeout)
		database := c.databases[3].cloneDatabase()
		close(resumed)
		c.stopHosts(3)
		c.disks[3] = image
		c.restartWithDatabase(3, database, 0)
	})
}
