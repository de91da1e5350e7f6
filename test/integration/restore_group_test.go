package termraft_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// restoreFixture has group 1 on the three highest hosts. Its backup lacks the group's last command.
type restoreFixture struct {
	*directoryCluster
	backup []byte
	voters []hostID
}

func runGroupRestoreTest(t *testing.T, hostCount int, test func(c *restoreFixture)) {
	runManagedDeployment(t, hostCount, func(cluster *directoryCluster) {
		c := &restoreFixture{directoryCluster: cluster, voters: cluster.hostIDs[hostCount-3:]}
		c.commitCommand(c.voters[0], 1, fileSizedCommand)
		c.saveBackup(c.voters[0], termraft.BackupOptions{})
		c.commitCommand(c.voters[0], 1, "after the backup")
		test(c)
	})
}

func (c *restoreFixture) saveBackup(host hostID, options termraft.BackupOptions) {
	c.Helper()
	var backup bytes.Buffer
	_, err := c.hosts[host].Backup(c.Context(), &backup, options)
	c.checkError(err)
	c.backup = backup.Bytes()
}

func (c *restoreFixture) restoreWith(host hostID, options termraft.GroupRestoreOptions) error {
	_, err := c.hosts[host].RestoreGroup(newTimeout(c.T, 2*recoveryBound), 1, bytes.NewReader(c.backup), options)
	return err
}

func (c *restoreFixture) restoreGroup(host hostID, voters ...hostID) error {
	return c.restoreWith(host, termraft.GroupRestoreOptions{Voters: voters, TrustClock: true})
}

func (c *restoreFixture) expectRestored(hosts ...hostID) {
	c.Helper()
	c.waitForVoters(hosts...)
	for _, host := range hosts {
		c.expectCommands(host, 1, "first", fileSizedCommand)
	}
}

func (c *restoreFixture) countSnapshotFiles(host hostID) int {
	names, err := c.disks[host].ListDirectory(filepath.Join(c.getDataDir(host), "snapshots"))
	c.checkError(err)
	return len(names)
}

func TestRestoreGroupReplacesOnlyADestroyedGroup(t *testing.T) {
	runGroupRestoreTest(t, 5, func(c *restoreFixture) {
		expectError(c.T, c.restoreGroup(3), termraft.ErrGroupExists)
		expectEqual(c.T, "number of snapshot files", c.countSnapshotFiles(3), 1)
		var usedTerm uint64
		for _, voters := range [][]hostID{{3, 4, 5}, {1}, {2, 3}} {
			c.checkError(c.hosts[1].DestroyGroup(c.newContext(), 1))
			c.checkError(c.restoreGroup(voters[0], voters...))
			c.expectRestored(voters...)
			term := c.getGroup(voters[0], 1).Status().Term
			expectTrue(c.T, term > usedTerm+1000, "term %d follows term %d", term, usedTerm)
			usedTerm = term
			c.commitCommand(voters[0], 1, "after the restore")
			expectError(c.T, c.restoreGroup(voters[0], voters...), termraft.ErrGroupExists)
			c.waitForLocation(5, 1, voters...)
		}
		c.stopAllHosts()
		c.startHosts(c.hostIDs...)
		c.waitForVoters(2, 3)
		c.expectCommands(3, 1, "first", fileSizedCommand, "after the restore")
	})
}

func TestRestoreGroupRefusesInvalidInput(t *testing.T) {
	runGroupRestoreTest(t, 4, func(c *restoreFixture) {
		c.checkError(c.hosts[1].DestroyGroup(c.newContext(), 1))
		c.expectErrorText(c.restoreGroup(1), "host 1 is not among the voters [2 3 4]")
		c.expectErrorText(c.restoreGroup(1, 1, 9), "host 9")
		c.expectErrorText(c.restoreWith(1, termraft.GroupRestoreOptions{LastIndex: 1, TrustClock: true}), "can end only at the indexes")
		_, err := c.hosts[1].RestoreGroup(c.Context(), 2, bytes.NewReader(c.backup), termraft.GroupRestoreOptions{TrustClock: true})
		c.expectErrorText(err, "does not hold this group")
		c.backup = c.backup[:len(c.backup)-1]
		expectError(c.T, c.restoreGroup(1, 1), termraft.ErrInvalidBackup)
		expectEqual(c.T, "number of snapshot files", c.countSnapshotFiles(1), 0)
		_, err = c.hosts[1].LocateGroup(c.Context(), 1)
		expectError(c.T, err, termraft.ErrGroupNotFound)
	})
}

func TestOneOfConcurrentGroupRestoresSucceeds(t *testing.T) {
	runGroupRestoreTest(t, 5, func(c *restoreFixture) {
		for _, requests := range [][][]hostID{{{1}, {2}, {3, 4, 5}, {4, 3, 5}}, {{3, 4, 5}, {3, 4, 5}}} {
			c.checkError(c.hosts[1].DestroyGroup(c.newContext(), 1))
			results := make(chan []hostID)
			for _, voters := range requests {
				go func() {
					if err := c.restoreGroup(voters[0], voters...); err != nil {
						expectError(c.T, err, termraft.ErrGroupExists)
						voters = nil
					}
					results <- voters
				}()
			}
			var restoredVoters []hostID
			for range requests {
				restoredVoters = append(restoredVoters, <-results...)
			}
			c.waitForLocation(1, 1, slices.Sorted(slices.Values(restoredVoters))...)
			c.expectRestored(restoredVoters...)
		}
	})
}

func TestReplicasThatReturnAfterAGroupRestoreNeverServe(t *testing.T) {
	t.Parallel()
	for name, absent := range map[string][]hostID{"minority": {7}, "majority": {6, 7}} {
		t.Run(name, func(t *testing.T) {
			runGroupRestoreTest(t, 7, func(c *restoreFixture) {
				c.stopHosts(absent...)
				c.checkError(c.hosts[1].ForceDestroyGroup(c.newContext(), 1))
				c.expectErrorText(c.restoreGroup(5, 1, 2, 5), "hosts [6 7] are a majority")
				voters := []hostID{1, 5, 6}
				if len(absent) > 1 {
					voters[2] = 2
					c.checkError(c.hosts[1].DeclareHostLost(c.newContext(), 7))
				}
				c.expectErrorText(c.restoreGroup(5, voters...), fmt.Sprint("hosts ", absent[:1], " do not answer"))
				c.checkError(c.restoreWith(5, termraft.GroupRestoreOptions{Voters: voters, SkippedHosts: absent[:1], TrustClock: true}))
				c.startHosts(absent...)
				for _, host := range absent {
					c.startGroup(host, 1, nil)
				}
				c.expectNoService(absent)
				c.expectRestored(voters...)
				old := c.getGroup(absent[0], 1)
				expectTrue(c.T, old == nil || old.Status().CommitIndex == 0, "host %d keeps the old log", absent[0])
			})
		})
	}
}

// expectNoService checks that no call on group 1 of hosts succeeds for several election timeouts.
func (c *restoreFixture) expectNoService(hosts []hostID) {
	var futures []*termraft.Future
	for range 500 {
		for _, host := range hosts {
			if group := c.getGroup(host, 1); group != nil {
				futures = append(futures, group.ProposeAsync([]byte("old group")), group.ReadBarrierAsync())
			}
		}
		time.Sleep(electionTimeout / 100)
	}
	for _, future := range futures {
		if result, err := future.Wait(); err == nil || result.Outcome == termraft.Committed {
			c.Fatalf("a call on the old group has the result %+v", result)
		}
	}
}

func TestInterruptedGroupRestoreServesNothingUntilItIsRepeated(t *testing.T) {
	runGroupRestoreTest(t, 5, func(c *restoreFixture) {
		c.checkError(c.hosts[1].DestroyGroup(c.newContext(), 1))
		c.stopHosts(5)
		expectError(c.T, c.restoreGroup(3), termraft.ErrOutcomeUnknown, context.DeadlineExceeded)
		c.startHosts(5)
		time.Sleep(2 * recoveryBound)
		c.expectNoService(c.voters)
		c.expectErrorText(c.getGroup(4, 1).Status().Err, "restore a backup")
		c.expectErrorText(c.restoreGroup(4), "host 3 has not finished its restore")
		c.checkError(c.restoreGroup(3))
		c.expectRestored(c.voters...)
	})
}

func TestGroupRestoreSurvivesAPowerLossAtEveryStep(t *testing.T) {
	t.Parallel()
	const stepCount = 120
	for step := range int64(stepCount) {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			runGroupRestoreTest(t, 3, func(c *restoreFixture) {
				isInterrupted := c.restoreUntilPowerLoss(step)
				expectTrue(c.T, step < stepCount-1 || !isInterrupted, "the restore has more than %d steps", step)
				c.startHosts(1)
				if err := c.restoreGroup(1); !errors.Is(err, termraft.ErrGroupExists) {
					c.checkError(err)
					expectTrue(c.T, isInterrupted, "a finished restore was repeated")
				}
				c.expectRestored(c.voters...)
			})
		})
	}
}

// restoreUntilPowerLoss destroys the group, and restores it on host 1, whose disk performs only operationCount
// writes and syncs. It reports whether the restore has failed.
func (c *restoreFixture) restoreUntilPowerLoss(operationCount int64) bool {
	c.stopHosts(1)
	disk := c.disks[1].(*vfs.Memory)
	var remainingCount atomic.Int64
	remainingCount.Store(math.MaxInt64)
	c.disks[1] = vfs.WithFaults(disk, func(operation vfs.Operation, _ string) error {
		if (operation == vfs.OperationWrite || operation == vfs.OperationSync) && remainingCount.Add(-1) < 0 {
			return errInjected
		}
		return nil
	})
	c.startHosts(1)
	c.waitForVoters(1)
	c.checkError(c.hosts[2].DestroyGroup(c.newContext(), 1))
	c.waitForDeletion(1, c.voters...)
	remainingCount.Store(operationCount)
	err := c.restoreGroup(1)
	_ = c.hosts[1].Close() // fails with the disk
	disk.Crash(rand.New(rand.NewPCG(uint64(operationCount), 1)))
	c.disks[1] = disk
	return err != nil
}

// panickingList panics on the command "poison".
type panickingList struct{ *commandList }

func (l panickingList) Apply(entry termraft.Entry) any {
	if string(entry.Data) == "poison" {
		panic(errInjected)
	}
	return l.commandList.Apply(entry)
}

func TestHaltedGroupIsRestoredWithoutItsLastEntries(t *testing.T) {
	runManagedDeployment(t, 3, func(cluster *directoryCluster) {
		c := &restoreFixture{directoryCluster: cluster}
		c.configure = func(config *termraft.Config) {
			startGroup := config.OnUnknownGroup
			config.OnUnknownGroup = func(id groupID) (termraft.GroupConfig, bool) {
				group, _ := startGroup(id)
				group.StateMachine = panickingList{group.StateMachine.(*commandList)}
				return group, true
			}
		}
		c.stopAllHosts()
		c.startHosts(c.hostIDs...)
		c.waitForVoters(c.hostIDs...)
		c.commitCommand(1, 1, "second")
		client, err := c.getGroup(1, 1).RegisterClient(c.Context(), 1)
		c.checkError(err)
		index := c.getGroup(1, 1).Status().AppliedIndex + 1
		_, err = c.getGroup(1, 1).ProposeOnce(c.Context(), client, 1, []byte("poison"))
		c.expectErrorText(err, fmt.Sprint("apply entry ", index))
		time.Sleep(recoveryBound)

		entries, err := c.hosts[2].ReadStoredEntries(1, index-1, index)
		c.checkError(err)
		isExpected := len(entries) == 2 && !entries[0].IsCommand && entries[1].Client == client
		expectTrue(c.T, isExpected && string(entries[1].Data) == "poison", "the stored entries are %+v", entries)

		c.saveBackup(2, termraft.BackupOptions{AllowStale: true})
		c.checkError(c.hosts[1].ForceDestroyGroup(c.newContext(), 1))
		expectError(c.T, c.restoreGroup(1), termraft.ErrHalted)
		c.checkError(c.hosts[1].ForceDestroyGroup(c.newContext(), 1))
		c.checkError(c.restoreWith(1, termraft.GroupRestoreOptions{LastIndex: index - 1, TrustClock: true}))
		c.waitForVoters(c.hostIDs...)
		_, err = c.getGroup(2, 1).ProposeOnce(c.Context(), client, 1, []byte("third"))
		c.checkError(err)
		c.expectCommandsEverywhere("first", "second", "third")
	})
}

// persistentList is a commandList whose state outlasts its replica, like a database. The index is its last command.
type persistentList struct {
	*commandList
	*labelStore
}

func (l persistentList) Apply(entry termraft.Entry) any {
	l.storeTag()
	entry.Data = fmt.Append(nil, entry.Index)
	return l.commandList.Apply(entry)
}

func (l persistentList) LoadAppliedIndex() (uint64, error) {
	commands := append([]string{"0"}, l.getCommands()...)
	return strconv.ParseUint(commands[len(commands)-1], 10, 64)
}

func (l persistentList) SyncState() (uint64, error) { return l.LoadAppliedIndex() }

// Each run starts without a label, like the database of a release that did not require one.
func TestRestoreGroupReplacesTheDatabasesOfTheOldGroup(t *testing.T) {
	runEmptyDeployment(t, 3, func(cluster *directoryCluster) {
		c := &restoreFixture{directoryCluster: cluster}
		c.configure = func(config *termraft.Config) {
			config.OnUnknownGroup = func(id groupID) (termraft.GroupConfig, bool) {
				database, _ := c.callbackMachines.LoadOrStore(replicaKey{config.HostID, id}, newCommandList())
				return termraft.GroupConfig{ID: id, StateMachine: persistentList{database.(*commandList), new(labelStore)}}, true
			}
		}
		c.deployGroups(nil)
		c.createGroup(1, 1, c.hostIDs...)
		c.commitCommand(1, 1, "first")
		expected := c.readCommands(1, 1)
		c.saveBackup(1, termraft.BackupOptions{})
		c.commitCommand(1, 1, "after the backup")
		c.checkError(c.hosts[1].DestroyGroup(c.newContext(), 1))
		c.checkError(c.restoreGroup(2))
		c.waitForVoters(c.hostIDs...)
		c.expectCommandsEverywhere(expected...)
	})
}
