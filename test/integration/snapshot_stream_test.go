package termraft_test

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

const streamedStateBytes = 6 << 20

// stagingMachine is a databaseMachine that stages its snapshots, and reserves their space.
type stagingMachine struct {
	*databaseMachine
	disk atomic.Pointer[termraft.Disk]
	// readDelay precedes each MiB that StageSnapshot reads. beforeCommit, if set, may fail CommitStaged.
	readDelay    time.Duration
	stageErr     error
	beforeCommit func() error

	stageCount, activeStageCount, commitCount atomic.Int32
	stagedMutex                               sync.Mutex
	staged                                    map[uint64][]byte
	committedID                               uint64
}

func (m *stagingMachine) SetDisk(disk *termraft.Disk) { m.disk.Store(disk) }

func (m *stagingMachine) StageSnapshot(id uint64, _ int64, reader io.Reader) error {
	m.stageCount.Add(1)
	m.activeStageCount.Add(1)
	defer m.activeStageCount.Add(-1)
	reservation, err := m.disk.Load().ReserveSpace("/", streamedStateBytes)
	if err != nil {
		return err
	}
	defer reservation.Release()
	var payload bytes.Buffer
	for err = m.stageErr; err == nil; _, err = io.CopyN(&payload, reader, 1<<20) {
		time.Sleep(m.readDelay)
	}
	if !errors.Is(err, io.EOF) {
		return err
	}
	m.stagedMutex.Lock()
	defer m.stagedMutex.Unlock()
	m.staged[id] = payload.Bytes()
	return nil
}

func (m *stagingMachine) CommitStaged(id uint64) error {
	if m.beforeCommit != nil {
		if err := m.beforeCommit(); err != nil {
			return err
		}
	}
	m.stagedMutex.Lock()
	defer m.stagedMutex.Unlock()
	payload, isStaged := m.staged[id]
	switch {
	case id == m.committedID:
		return nil
	case !isStaged:
		return fs.ErrNotExist
	}
	delete(m.staged, id)
	m.committedID = id
	m.commitCount.Add(1)
	return m.Restore(bytes.NewReader(payload))
}

func (m *stagingMachine) ListStaged() ([]uint64, error) {
	m.stagedMutex.Lock()
	defer m.stagedMutex.Unlock()
	return slices.Collect(maps.Keys(m.staged)), nil
}

func (m *stagingMachine) DiscardStaged(id uint64) error {
	m.stagedMutex.Lock()
	defer m.stagedMutex.Unlock()
	delete(m.staged, id)
	return nil
}

// streamCluster has a database group that host 1 leads. Host 3 has lost its database, and has yet to start the group.
type streamCluster struct {
	*databaseCluster
	receiver *stagingMachine
	// viewCounts counts the calls of Snapshot, and closeCounts those of the views' Close, by host.
	viewCounts, closeCounts [4]atomic.Int64
}

func runStreamCluster(t *testing.T, test func(t *testing.T, c *streamCluster)) {
	runDatabaseCluster(t, func(t *testing.T, databases *databaseCluster) {
		c := &streamCluster{databaseCluster: databases}
		c.transferLeadership(1)
		_, err := c.GetGroup(1, databaseGroup).Propose(t.Context(), newPaddingCommand(streamedStateBytes))
		requireNoError(t, err)
		time.Sleep(6 * electionTimeout) // for a checkpoint and a compaction
		c.RestartHost(3)
		c.emptyDatabase(3)
		c.receiver = &stagingMachine{databaseMachine: c.machines[3], staged: map[uint64][]byte{}}
		for host, m := range c.machines {
			m.setHook(stepSnapshot, countCalls(&c.viewCounts[host]))
			m.setHook(stepClose, countCalls(&c.closeCounts[host]))
		}
		test(t, c)
		time.Sleep(10 * electionTimeout)
		for host := range c.machines {
			expectEqual(t, "number of closed views", c.closeCounts[host].Load(), c.viewCounts[host].Load())
		}
		staged, _ := c.receiver.ListStaged()
		expectEqual(t, "number of staged snapshots", len(staged), 0)
	})
}

func (c *streamCluster) transferLeadership(host hostID) {
	requireNoError(c.t, c.GetGroup(host, databaseGroup).TransferLeadership(c.t.Context(), host))
}

func (c *streamCluster) startReceiver() { c.startDatabaseReplica(3, databaseGroup, c.receiver) }

func (c *streamCluster) waitForStage() {
	c.WaitUntil("StageSnapshot runs", func() bool { return c.receiver.activeStageCount.Load() > 0 })
}

func (c *streamCluster) expectStateOf(source hostID) {
	c.t.Helper()
	c.commitCommands(3, 1)
	c.commitCommands(source, 0)
	expectEqual(c.t, "state of host 3", c.receiver.getState(), c.machines[source].getState())
}

func TestSnapshotIsStreamedFromAFollowerWithoutAFile(t *testing.T) {
	runStreamCluster(t, func(t *testing.T, c *streamCluster) {
		c.receiver.readDelay = electionTimeout / 4
		c.startReceiver()
		epoch := c.GetGroup(3, databaseGroup).GetStateEpoch()
		c.WaitUntil("the staged state is committed", func() bool {
			for _, host := range c.GetHostIDs() {
				expectEqual(t, "number of snapshot files", len(c.listFiles(host, "snapshots")), 0)
			}
			return c.receiver.commitCount.Load() == 1
		})
		c.expectStateOf(1)
		expectEqual(t, "views of the leader and the follower", [2]int64{c.viewCounts[1].Load(), c.viewCounts[2].Load()}, [2]int64{0, 1})
		expectEqual(t, "SnapshotsStreamed", c.GetHost(3).Stats().SnapshotsStreamed, 1)
		expectTrue(t, c.GetGroup(3, databaseGroup).CheckStateEpoch(epoch) != nil, "the commit has left the StateEpoch unchanged")
	})
}

// Each new leader hears from host 3 before its slow follower has stored the term's first entry.
func TestStreamSurvivesLeaderChanges(t *testing.T) {
	runStreamCluster(t, func(t *testing.T, c *streamCluster) {
		c.receiver.readDelay = 4 * electionTimeout
		c.delaySyncs(1, electionTimeout/16)
		c.delaySyncs(2, electionTimeout/16)
		c.startReceiver()
		c.waitForStage()
		for turn := 0; c.receiver.commitCount.Load() == 0 && turn < 40; turn++ {
			leader := hostID(1 + turn%2)
			c.transferLeadership(leader)
			c.commitCommands(leader, 3)
			time.Sleep(electionTimeout)
		}
		c.expectStateOf(1)
		expectEqual(t, "calls of StageSnapshot", c.receiver.stageCount.Load(), 1)
		expectEqual(t, "number of views", c.viewCounts[1].Load()+c.viewCounts[2].Load(), 1)
	})
}

func TestStreamTurnsToAnotherSource(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*streamCluster) (repair func()){
		"view fails": func(c *streamCluster) func() {
			c.machines[2].setHook(stepWrite, func() error { return io.EOF })
			return func() {}
		},
		"view panics": func(c *streamCluster) func() {
			c.machines[2].setHook(stepWrite, func() error { panic(errInjected) })
			return func() {}
		},
		"view blocks": func(c *streamCluster) func() {
			wait, open := newGate(c.t)
			c.machines[2].setHook(stepWrite, func() error { wait(); return nil })
			return open
		},
	} {
		t.Run(name, func(t *testing.T) {
			runStreamCluster(t, func(t *testing.T, c *streamCluster) {
				defer injectFault(c)()
				c.startReceiver()
				c.expectStateOf(1)
				expectEqual(t, "SnapshotsStreamed", c.GetHost(3).Stats().SnapshotsStreamed, 1)
			})
		})
	}
}

// The other two voters dispute the state, so neither may pass on its own.
func TestUnconfirmedStreamIsNotCommitted(t *testing.T) {
	runStreamCluster(t, func(t *testing.T, c *streamCluster) {
		source := c.machines[2]
		source.mutex.Lock()
		source.state.Checksum++
		source.mutex.Unlock()
		c.startReceiver()
		time.Sleep(30 * electionTimeout)
		expectTrue(t, c.viewCounts[2].Load() > 0, "host 2 has not been asked for its state")
		expectEqual(t, "state of host 3", c.receiver.getState(), state{})
	})
}

func TestFailedStageIsFollowedByARestore(t *testing.T) {
	runStreamCluster(t, func(t *testing.T, c *streamCluster) {
		c.receiver.stageErr = syscall.ENOSPC
		c.startReceiver()
		c.expectStateOf(1)
		expectEqual(t, "calls of StageSnapshot and CommitStaged", [2]int32{c.receiver.stageCount.Load(), c.receiver.commitCount.Load()}, [2]int32{1, 0})
	})
}

func TestStopEndsAStageAndWaitsForIt(t *testing.T) {
	runStreamCluster(t, func(t *testing.T, c *streamCluster) {
		c.receiver.readDelay = 5 * electionTimeout
		c.startReceiver()
		c.waitForStage()
		requireNoError(t, c.GetGroup(3, databaseGroup).Stop(t.Context()))
		expectEqual(t, "calls of StageSnapshot in progress", c.receiver.activeStageCount.Load(), 0)
	})
}

func TestStagedSnapshotSurvivesAPowerLossBeforeItsCommit(t *testing.T) {
	t.Parallel()
	for name, isLost := range map[string]bool{"kept": false, "lost": true} {
		t.Run(name, func(t *testing.T) {
			runStreamCluster(t, func(t *testing.T, c *streamCluster) {
				var hasTried atomic.Bool
				c.receiver.beforeCommit = func() error { hasTried.Store(true); return errInjected }
				c.startReceiver()
				c.WaitUntil("CommitStaged is called", hasTried.Load)
				c.CrashHost(3)
				c.receiver.beforeCommit = nil
				expectedStageCount := int32(1)
				if isLost {
					clear(c.receiver.staged)
					expectedStageCount++
				}
				c.receiver.staged[1] = nil // as from a stream that the log has not named
				c.StartHost(3)
				c.startReceiver()
				c.expectStateOf(1)
				expectEqual(t, "calls of StageSnapshot", c.receiver.stageCount.Load(), expectedStageCount)
			})
		})
	}
}

// The file would need twice the space that is freed: once for itself, and once for the Restore.
func TestSnapshotIsStagedOnceSpaceIsFreed(t *testing.T) {
	runStreamCluster(t, func(t *testing.T, c *streamCluster) {
		c.GetDisk(3).SetCapacity(128 << 20)
		time.Sleep(time.Minute) // the log frees its unused files
		c.leaveAvailableSpace(streamedStateBytes, 3)
		c.startReceiver()
		for range 60 {
			time.Sleep(electionTimeout)
			expectTrue(t, !c.GetHost(3).Stats().DiskFull, "host 3 is full")
		}
		expectEqual(t, "state of host 3", c.receiver.getState(), state{})
		requireNoError(t, c.GetDisk(3).Remove(foreignPath))
		c.expectStateOf(1)
		expectEqual(t, "DiskReservedBytes", c.GetHost(3).Stats().DiskReservedBytes, 0)
	})
}

func TestReservationsShareTheSpareSpace(t *testing.T) {
	runStreamCluster(t, func(t *testing.T, c *streamCluster) {
		const headroomBytes, reservedBytes = 8 << 20, 10 << 20
		c.startReceiver()
		c.expectStateOf(1)
		c.GetDisk(3).SetCapacity(128 << 20)
		time.Sleep(time.Minute)
		c.leaveAvailableSpace(headroomBytes+3*reservedBytes/2, 3)
		disk := c.receiver.disk.Load()
		first, err := disk.ReserveSpace("/", reservedBytes)
		requireNoError(t, err)
		_, err = disk.ReserveSpace("/", reservedBytes)
		expectError(t, err, syscall.ENOSPC)
		first.RecordWritten(1 << 20)
		expectEqual(t, "DiskReservedBytes", c.GetHost(3).Stats().DiskReservedBytes, reservedBytes-1<<20)
		first.Release()
		second, err := disk.ReserveSpace("/", reservedBytes)
		requireNoError(t, err)
		second.Release()
	})
}
