package termraft_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

// databaseGroup runs on state machines that outlive their hosts, beside the fixture's own group.
const databaseGroup = 2

// databaseMachine is a machine with a hash, whose memory stands for a database that syncs every write.
type databaseMachine struct {
	machine
	restoreCount atomic.Int32
	syncErr      atomic.Pointer[error]
	labelStore
}

// labelStore holds a database's label and history tag. Its owner calls storeTag in Apply and Restore.
type labelStore struct{ label, nextTag, storedTag string }

func (s *labelStore) SetHistoryTag(tag string)        { s.nextTag = tag }
func (s *labelStore) LoadHistoryTag() (string, error) { return s.storedTag, nil }
func (s *labelStore) storeTag()                       { s.storedTag = s.nextTag }

func (s *labelStore) LoadLabel() (string, error) { return s.label, nil }

func (s *labelStore) StoreLabel(label string) error {
	s.label = label
	return nil
}

func (m *databaseMachine) Apply(entry termraft.Entry) any {
	m.storeTag()
	return m.machine.Apply(entry)
}

func (m *databaseMachine) Restore(reader io.Reader) error {
	m.storeTag()
	return m.machine.Restore(reader)
}

func (m *databaseMachine) LoadAppliedIndex() (uint64, error) { return m.getState().LastIndex, nil }
func (m *databaseMachine) HashState() uint64                 { return 1 + m.getState().Checksum }

func (m *databaseMachine) SyncState() (uint64, error) {
	if err := m.syncErr.Load(); err != nil {
		return 0, *err
	}
	return m.LoadAppliedIndex()
}

type databaseCluster struct {
	*fixture
	machines map[hostID]*databaseMachine
}

func runDatabaseCluster(t *testing.T, test func(t *testing.T, c *databaseCluster)) {
	runDatabaseHosts(t, 3, test)
}

func runDatabaseHosts(t *testing.T, hostCount int, test func(t *testing.T, c *databaseCluster)) {
	o := options{hostCount: hostCount, configure: func(config *termraft.Config) { config.SnapshotLogBytes = 1 }}
	runCluster(t, o, func(t *testing.T, f *fixture) {
		c := &databaseCluster{fixture: f, machines: map[hostID]*databaseMachine{}}
		for _, host := range c.GetHostIDs() {
			c.emptyDatabase(host)
			c.startDatabaseGroup(host)
		}
		c.commitCommands(1, 5)
		time.Sleep(6 * electionTimeout) // for a checkpoint and a compaction
		test(t, c)
	})
}

func (c *databaseCluster) emptyDatabase(host hostID) {
	m := &databaseMachine{}
	m.setHook(stepRestore, func() error {
		m.restoreCount.Add(1)
		return nil
	})
	c.machines[host] = m
}

func (c *databaseCluster) startDatabaseGroup(host hostID) {
	_, err := c.GetHost(host).StartGroup(termraft.GroupConfig{
		ID: databaseGroup, InitialVoters: c.GetHostIDs(), StateMachine: c.machines[host],
	})
	requireNoError(c.t, err)
}

func (c *databaseCluster) commitCommands(host hostID, count int) {
	c.t.Helper()
	group := c.GetGroup(host, databaseGroup)
	c.WaitUntil("the replica serves", func() bool { return group.ReadBarrier(c.t.Context()) == nil })
	for range count {
		_, err := group.Propose(c.t.Context(), newPayload(0))
		requireNoError(c.t, err)
	}
}

func (c *databaseCluster) expectCounts(host hostID, entryCount uint64, restoreCount int32) {
	c.t.Helper()
	c.commitCommands(host, 0)
	expectEqual(c.t, "entry count", c.machines[host].getState().EntryCount, entryCount)
	expectEqual(c.t, "restore count", c.machines[host].restoreCount.Load(), restoreCount)
}

func (c *fixture) waitForError(host hostID, group groupID, expected error) {
	c.t.Helper()
	c.WaitUntil("the status reports "+expected.Error(), func() bool {
		return errors.Is(c.GetGroup(host, group).Status().Err, expected)
	})
}

func TestDatabaseIsRestoredOnlyIfItIsLost(t *testing.T) {
	runDatabaseCluster(t, func(t *testing.T, c *databaseCluster) {
		requireNoError(t, c.GetGroup(2, databaseGroup).Stop(t.Context()))
		c.startDatabaseGroup(2)
		c.commitCommands(2, 1)
		c.RestartHost(2)
		c.startDatabaseGroup(2)
		c.expectCounts(2, 6, 0)

		c.RestartHost(2)
		c.emptyDatabase(2)
		c.startDatabaseGroup(2)
		c.expectCounts(2, 6, 1)
	})
}

func TestFailedSyncStateHaltsTheReplica(t *testing.T) {
	runDatabaseCluster(t, func(t *testing.T, c *databaseCluster) {
		c.machines[3].syncErr.Store(&errInjected)
		c.commitCommands(1, 1)
		c.waitForError(3, databaseGroup, errInjected)
		c.waitForError(3, databaseGroup, termraft.ErrHalted)
		c.machines[3].syncErr.Store(nil)
		requireNoError(t, c.GetHost(3).RebuildReplica(t.Context(), databaseGroup))
		c.commitCommands(3, 1)
		c.expectCounts(3, 7, 1)
	})
}

func TestBackupHoldsTheStateOfADatabase(t *testing.T) {
	runDatabaseCluster(t, func(t *testing.T, c *databaseCluster) {
		var backup bytes.Buffer
		selection := termraft.BackupOptions{Groups: []groupID{1, databaseGroup}}
		c.commit(1, 0)
		c.GetStateMachine(2, 1).setHook(stepWrite, func() error {
			time.Sleep(10 * electionTimeout) // a checkpoint of the other group becomes due
			return nil
		})
		info, err := c.GetHost(2).Backup(t.Context(), &backup, selection)
		requireNoError(t, err)
		expectTrue(t, info.Groups[1].Bytes > 32, "the snapshot has %d bytes", info.Groups[1].Bytes)

		time.Sleep(6 * electionTimeout)
		for _, host := range c.GetHostIDs() {
			requireNoError(t, c.GetGroup(host, databaseGroup).Stop(t.Context()))
		}
		info, err = c.GetHost(2).Backup(t.Context(), &backup, selection)
		requireNoError(t, err)
		expectTrue(t, info.Groups[1].Bytes > 32 && !info.Groups[1].Stale, "the stopped group is %+v", info.Groups[1])

		for _, host := range c.GetHostIDs() {
			c.startDatabaseGroup(host)
		}
		time.Sleep(6 * electionTimeout) // a checkpoint replaces each snapshot
		for _, host := range c.GetHostIDs() {
			c.RestartHost(host)
		}
		selection.AllowStale = true
		_, err = c.GetHost(2).Backup(t.Context(), &backup, selection)
		expectTrue(t, err != nil && strings.Contains(err.Error(), "database"), "the backup gave %v", err)
	})
}

func (c *databaseCluster) recoverHost1() error {
	_, err := termraft.RecoverDataDir(termraft.RecoveryOptions{
		DataDir: termrafttest.DataDir, LostHosts: []hostID{2, 3}, FS: c.GetDisk(1), TrustClock: true,
	})
	return err
}

func TestRecoverKeepsOnlyTheSurvivorsDatabase(t *testing.T) {
	runDatabaseCluster(t, func(t *testing.T, c *databaseCluster) {
		c.CrashHost(1)
		c.commitCommands(2, 1) // the recovery loses this entry, and uses its index again
		c.CrashHost(2)
		c.CrashHost(3)
		requireNoError(t, c.recoverHost1())

		survivor := c.machines[1]
		c.machines[1] = c.machines[2]
		for range 4 { // each start extends the log
			c.StartHost(1)
			c.startDatabaseGroup(1)
			time.Sleep(6 * electionTimeout)
			err := c.GetGroup(1, databaseGroup).Status().Err
			expectTrue(t, err != nil && strings.Contains(err.Error(), "not from this log"), "the status has %v", err)
			c.CrashHost(1)
		}
		c.machines[1] = survivor
		c.StartHost(1)
		c.startDatabaseGroup(1)
		c.WipeHost(2)
		c.startDatabaseGroup(2)
		c.expectCounts(1, 5, 0)
		requireNoError(t, c.GetGroup(1, databaseGroup).AddMember(t.Context(), 2)) // a restart has ended the recovery's invitation
		c.expectCounts(2, 5, 1)
	})
}

func (c *databaseCluster) injectDivergence(host hostID) {
	m := c.machines[host]
	m.mutex.Lock()
	m.state.Checksum++
	m.mutex.Unlock()
	c.commitCommands(2, 1)
	c.waitForError(host, databaseGroup, termraft.ErrDiverged)
}

func TestRecoverRefusesADivergedSurvivor(t *testing.T) {
	runDatabaseCluster(t, func(t *testing.T, c *databaseCluster) {
		c.injectDivergence(1)
		c.StopHost(1)
		err := c.recoverHost1()
		expectTrue(t, err != nil && strings.Contains(err.Error(), "differs from the majority"), "recovery gave %v", err)
	})
}

func TestDivergedReplicaIsRebuilt(t *testing.T) {
	runDatabaseCluster(t, func(t *testing.T, c *databaseCluster) {
		c.injectDivergence(3)
		c.IsolateHost(3) // so that no other replica can supply the group
		selection := termraft.BackupOptions{Groups: []groupID{databaseGroup}, AllowStale: true}
		_, err := c.GetHost(3).Backup(t.Context(), &bytes.Buffer{}, selection)
		expectTrue(t, errors.Is(err, termraft.ErrDiverged), "the backup gave %v", err)
		c.HealNetwork()
		requireNoError(t, c.GetHost(3).RebuildReplica(t.Context(), databaseGroup))
		requireNoError(t, c.GetGroup(3, databaseGroup).Status().Err)
		expectEqual(t, "state", c.machines[3].getState(), c.machines[1].getState())
	})
}

func TestInterruptedRebuildLeavesTheReplicaServing(t *testing.T) {
	runDatabaseCluster(t, func(t *testing.T, c *databaseCluster) {
		c.IsolateHost(3)
		err := c.GetHost(3).RebuildReplica(newTimeout(t, electionTimeout), databaseGroup)
		expectTrue(t, errors.Is(err, context.DeadlineExceeded), "the rebuild gave %v", err)
		time.Sleep(electionTimeout)
		c.HealNetwork()
		c.expectCounts(3, 5, 0)
	})
}

func TestCallsDuringARebuildAreRetryable(t *testing.T) {
	runDatabaseCluster(t, func(t *testing.T, c *databaseCluster) {
		c.IsolateHost(3)
		result := make(chan error)
		go func() { result <- c.GetHost(3).RebuildReplica(t.Context(), databaseGroup) }()
		time.Sleep(electionTimeout)
		_, proposeErr := c.GetGroup(3, databaseGroup).Propose(t.Context(), newPayload(0))
		readErr := c.GetGroup(3, databaseGroup).ReadBarrier(t.Context())
		c.HealNetwork()
		requireNoError(t, <-result)
		for _, err := range []error{proposeErr, readErr} {
			expectError(t, err, termraft.ErrRebuilding)
			expectTrue(t, termraft.IsRetryable(err), "%v is not retryable", err)
		}
	})
}

func TestOlderHostNeitherAppliesNorJoinsAfterRequireAppVersion(t *testing.T) {
	versions := map[hostID]uint64{1: 2, 2: 2, 3: 1, 4: 1}
	o := options{hostCount: 4, voterCount: 3, configure: func(config *termraft.Config) {
		config.AppVersion = versions[config.HostID]
	}}
	runCluster(t, o, func(t *testing.T, c *fixture) {
		restartWithVersion := func(host hostID, version uint64) {
			versions[host] = version
			c.RestartHost(host)
		}
		leader := c.setLeader(1)
		err := c.getTerm(1).RequireAppVersion(t.Context(), 2)
		expectTrue(t, errors.Is(err, termraft.ErrAppVersion), "with an older member the call gave %v", err)
		restartWithVersion(3, 2)
		c.WaitUntil("the call succeeds", func() bool { return c.getTerm(1).RequireAppVersion(t.Context(), 2) == nil })
		requireNoError(t, c.getTerm(1).RequireAppVersion(t.Context(), 1))
		c.commit(3, 0)
		c.WaitForReplicas(1)

		restartWithVersion(3, 1) // it finds the requirement in its log, and host 4 in a snapshot
		_, err = leader.Snapshot(t.Context())
		requireNoError(t, err)
		time.Sleep(4 * electionTimeout)
		requireNoError(t, leader.AddMember(t.Context(), 4))
		time.Sleep(4 * electionTimeout)
		for _, host := range []hostID{3, 4} {
			c.waitForError(host, 1, termraft.ErrAppVersion)
			expectEqual(t, "entry count", c.GetStateMachine(host, 1).getState().EntryCount, 0)
		}
		expectEqual(t, "snapshots received", c.GetHost(4).Stats().SnapshotsReceived > 0, true)
		expectEqual(t, "role of host 4", c.getStatus(4).Role, termraft.Learner)
		restartWithVersion(3, 2)
		restartWithVersion(4, 3)
		c.waitForVoters(1, 2, 3, 4)
	})
}
