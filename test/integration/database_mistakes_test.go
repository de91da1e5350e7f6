package termraft_test

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

func (c *databaseCluster) waitForErrorText(host hostID, text string) {
	c.t.Helper()
	c.WaitUntil("the status reports "+text, func() bool {
		return strings.Contains(fmt.Sprint(c.GetGroup(host, databaseGroup).Status().Err), text)
	})
}

// restartWithOtherDatabase gives host a database with the same index, another state and a changed label.
func (c *databaseCluster) restartWithOtherDatabase(host hostID, changeLabel func(string) string) {
	c.StopHost(host)
	m := c.machines[host]
	m.label = changeLabel(m.label)
	m.state.EntryCount = 100
	c.StartHost(host)
	c.startDatabaseGroup(host)
}

func TestDatabaseOfAnotherOwnerHaltsTheReplicaAndIsKept(t *testing.T) {
	for name, replacer := range map[string]*strings.Replacer{
		"group":   strings.NewReplacer("group 2", "group 22"),
		"cluster": strings.NewReplacer(`cluster "`, `cluster "other-`),
	} {
		t.Run(name, func(t *testing.T) {
			runDatabaseCluster(t, func(t *testing.T, c *databaseCluster) {
				c.restartWithOtherDatabase(3, replacer.Replace)
				c.commitCommands(1, 1)
				c.waitForErrorText(3, "the database belongs to")
				time.Sleep(4 * electionTimeout)
				expectError(t, c.GetGroup(3, databaseGroup).ReadBarrier(t.Context()), termraft.ErrHalted)
				expectEqual(t, "entry count", c.machines[3].getState().EntryCount, 100)

				requireNoError(t, c.GetHost(3).RebuildReplica(t.Context(), databaseGroup))
				c.RestartHost(3)
				c.startDatabaseGroup(3)
				c.commitCommands(3, 0)
				expectEqual(t, "state", c.machines[3].getState(), c.machines[1].getState())
			})
		})
	}
}

func TestDatabaseOfAnEarlierGroupWithTheSameIDIsRestored(t *testing.T) {
	runDatabaseCluster(t, func(_ *testing.T, c *databaseCluster) {
		c.restartWithOtherDatabase(3, func(label string) string { return strings.TrimRight(label, "0123456789") + "7" })
		c.expectCounts(3, 5, 1)
	})
}

func (c *databaseCluster) backUpDatabase(host hostID) *bytes.Buffer {
	c.t.Helper()
	var backup bytes.Buffer
	selection := termraft.BackupOptions{Groups: []groupID{databaseGroup}, AllowStale: true}
	_, err := c.GetHost(host).Backup(c.t.Context(), &backup, selection)
	requireNoError(c.t, err)
	return &backup
}

// restoreDatabaseGroup leaves the databases of the destroyed group in place.
func (c *databaseCluster) restoreDatabaseGroup(backup *bytes.Buffer, lastIndex uint64) {
	c.t.Helper()
	requireNoError(c.t, c.GetHost(1).ForceDestroyGroup(c.t.Context(), databaseGroup))
	for _, host := range c.GetHostIDs() {
		c.WaitUntil("the replica is deleted", func() bool {
			_, isRunning := c.GetHost(host).Group(databaseGroup)
			return !isRunning
		})
		_, err := c.GetHost(host).StartGroup(termraft.GroupConfig{ID: databaseGroup, StateMachine: c.machines[host]})
		requireNoError(c.t, err)
	}
	restoreOptions := termraft.GroupRestoreOptions{LastIndex: lastIndex, TrustClock: true}
	_, err := c.GetHost(1).RestoreGroup(newTimeout(c.t, 2*recoveryBound), databaseGroup, backup, restoreOptions)
	requireNoError(c.t, err)
}

func TestEntryThatHaltsEveryDatabaseCanBeDropped(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted=", isRestarted), func(t *testing.T) {
			runDatabaseCluster(t, func(t *testing.T, c *databaseCluster) {
				client, err := c.GetGroup(1, databaseGroup).RegisterClient(t.Context(), 2)
				requireNoError(t, err)
				proposeOnce := func(sequence uint64) (termraft.Result, error) {
					return c.GetGroup(1, databaseGroup).ProposeOnce(t.Context(), client, sequence, []byte("command"))
				}
				last, err := proposeOnce(1)
				requireNoError(t, err)
				for host, m := range c.machines {
					c.commitCommands(host, 0)
					m.setHook(stepApply, func() error { panic("injected") })
				}
				_, err = proposeOnce(2)
				expectError(t, err, termraft.ErrHalted)
				if isRestarted {
					c.RestartHost(1)
					c.startDatabaseGroup(1)
				}
				for _, host := range c.GetHostIDs() {
					c.waitForError(host, databaseGroup, termraft.ErrHalted)
					c.machines[host].setHook(stepApply, func() error { return nil })
				}

				c.restoreDatabaseGroup(c.backUpDatabase(1), last.Index)
				c.expectCounts(1, 6, 1)
				_, err = proposeOnce(1)
				expectError(t, err, termraft.ErrValueUnavailable)
				_, err = proposeOnce(2)
				requireNoError(t, err)
				c.expectCounts(3, 7, 1)
			})
		})
	}
}

func TestStaleBackupOfADatabaseNeedsNoLeader(t *testing.T) {
	runDatabaseCluster(t, func(t *testing.T, c *databaseCluster) {
		c.commitCommands(3, 1)
		c.CrashHost(3) // before it stores the commit index
		c.IsolateHost(3)
		c.StartHost(3)
		c.startDatabaseGroup(3)
		time.Sleep(5 * electionTimeout)
		_, err := c.GetGroup(3, databaseGroup).Snapshot(t.Context())
		expectTrue(t, err != nil, "the replica has stored its commit index")
		backup := c.backUpDatabase(3)
		c.HealNetwork()
		c.commitCommands(3, 1)
		c.restoreDatabaseGroup(backup, 0)
		c.expectCounts(2, 6, 1)
	})
}

func TestBackupOfAGroupThatNeverExistedNamesTheCause(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		_, err := c.GetHost(1).StartGroup(termraft.GroupConfig{ID: 9, StateMachine: &machine{}})
		requireNoError(t, err)
		_, err = c.GetHost(1).Backup(t.Context(), io.Discard, termraft.BackupOptions{Groups: []groupID{9}})
		expectError(t, err, termraft.ErrGroupNotFound)
	})
}

// startRecoveryWithoutDatabase leaves hosts 1 and 2 of four voters, of which lossHost has run without its database.
func (c *databaseCluster) startRecoveryWithoutDatabase(lossHost hostID) (reports []termraft.DataDirReport) {
	for _, host := range c.GetHostIDs() {
		c.IsolateHost(host)
	}
	for _, host := range c.GetHostIDs() {
		c.StopHost(host)
	}
	c.emptyDatabase(lossHost)
	c.StartHost(lossHost)
	c.startDatabaseGroup(lossHost)
	time.Sleep(electionTimeout)
	c.StopHost(lossHost)
	c.HealNetwork()
	for _, host := range []hostID{1, 2} {
		report, err := termraft.InspectDataDirFS(c.GetDisk(host), termrafttest.DataDir)
		requireNoError(c.t, err)
		reports = append(reports, report)
	}
	return reports
}

func (c *databaseCluster) recoverWithReports(host hostID, reports []termraft.DataDirReport) error {
	_, err := termraft.RecoverDataDir(termraft.RecoveryOptions{
		DataDir: termrafttest.DataDir, LostHosts: []hostID{3, 4}, FS: c.GetDisk(host), Reports: reports, TrustClock: true,
	})
	return err
}

func TestRecoverPromotesTheSurvivorThatHasItsDatabase(t *testing.T) {
	for _, lossHost := range []hostID{1, 2} {
		t.Run(fmt.Sprint("host ", lossHost), func(t *testing.T) {
			runDatabaseHosts(t, 4, func(t *testing.T, c *databaseCluster) {
				reports := c.startRecoveryWithoutDatabase(lossHost)
				for _, host := range []hostID{1, 2} {
					requireNoError(t, c.recoverWithReports(host, reports))
					c.StartHost(host)
					c.startDatabaseGroup(host)
				}
				c.expectCounts(lossHost, 5, 1)
			})
		})
	}
}

func TestRecoverRefusesToDiscardTheOnlyDatabase(t *testing.T) {
	runDatabaseHosts(t, 4, func(t *testing.T, c *databaseCluster) {
		c.IsolateHost(2)
		c.commitCommands(1, 1)
		err := c.recoverWithReports(2, c.startRecoveryWithoutDatabase(1))
		expectMessage(t, err, "host 1 has entries up to", "but not its database", "--accept-loss 2")
	})
}

// unlabeledDatabase has only the methods that a PersistentStateMachine needed before labels were required.
type unlabeledDatabase struct{ termraft.StateMachine }

func (unlabeledDatabase) LoadAppliedIndex() (uint64, error) { return 0, nil }
func (unlabeledDatabase) SyncState() (uint64, error)        { return 0, nil }

// untaggedDatabase has only those that it needed before tags were required.
type untaggedDatabase struct {
	unlabeledDatabase
	termraft.DatabaseLabeler
}

type labelDiscardingDatabase struct {
	unlabeledDatabase
	termraft.HistoryTagger
}

func (labelDiscardingDatabase) LoadLabel() (string, error) { return "", nil }
func (labelDiscardingDatabase) StoreLabel(string) error    { return nil }

func TestDatabaseThatStoresNoLabelIsRefused(t *testing.T) {
	runCluster(t, options{hostCount: 1}, func(t *testing.T, c *fixture) {
		database := unlabeledDatabase{&machine{}}
		config := termraft.GroupConfig{ID: databaseGroup, InitialVoters: []hostID{1}, StateMachine: database}
		_, err := c.GetHost(1).StartGroup(config)
		expectMessage(t, err, "lacks LoadLabel or StoreLabel")

		config.StateMachine = untaggedDatabase{database, &labelStore{}}
		_, err = c.GetHost(1).StartGroup(config)
		expectMessage(t, err, "lacks SetHistoryTag or LoadHistoryTag")

		config.StateMachine = labelDiscardingDatabase{database, &labelStore{}}
		_, err = c.GetHost(1).StartGroup(config)
		requireNoError(t, err)
		c.waitForError(1, databaseGroup, termraft.ErrHalted)
	})
}
