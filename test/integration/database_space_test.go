package termraft_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// The volume holds all states, but not all snapshots beside them.
func TestConcurrentRestoresOfDatabasesDoNotFillTheVolume(t *testing.T) {
	const groupCount, stateBytes = 6, 4 << 20
	o := options{configure: func(config *termraft.Config) { config.SnapshotLogBytes = 1 }}
	runCluster(t, o, func(t *testing.T, c *fixture) {
		var restoreCount atomic.Int32
		startGroups := func(host hostID) {
			for offset := range groupID(groupCount) {
				database := &databaseMachine{}
				database.setHook(stepRestore, func() error {
					time.Sleep(electionTimeout)
					defer restoreCount.Add(1)
					c.createFile(3, fmt.Sprint("/table-", offset), stateBytes)
					time.Sleep(2 * time.Second) // the host measures its volume meanwhile
					return nil
				})
				_, err := c.GetHost(host).StartGroup(termraft.GroupConfig{
					ID: databaseGroup + offset, InitialVoters: c.GetHostIDs(), StateMachine: database,
				})
				requireNoError(t, err)
			}
		}
		for _, host := range c.GetHostIDs() {
			startGroups(host)
		}
		requireNoError(t, c.GetHost(1).WaitReady(newTimeout(t, recoveryBound)))
		for offset := range groupID(groupCount) {
			_, err := c.GetGroup(1, databaseGroup+offset).Propose(t.Context(), newPaddingCommand(stateBytes))
			requireNoError(t, err)
		}
		time.Sleep(6 * electionTimeout) // for a checkpoint and a compaction
		c.GetDisk(3).SetCapacity(128 << 20)
		c.leaveAvailableSpace(10*stateBytes, 3)
		c.RestartHost(3)
		time.Sleep(2 * time.Second)
		startGroups(3)
		c.waitWithin(time.Minute, "all databases are restored", func() bool {
			availableBytes := c.GetHost(3).Stats().DiskAvailableBytes
			expectTrue(t, availableBytes > 0, "%d bytes are available after %d restores", availableBytes, restoreCount.Load())
			return restoreCount.Load() == groupCount
		})
	})
}

// The database takes twice the size of its snapshot, as the host's own estimate expects, but reserves nothing. The test
// would pass if the host postponed that restore.
func TestTemporaryFilesOfADatabaseDoNotFillTheVolume(t *testing.T) {
	const pieceBytes, temporaryBytes = 1 << 20, 16 << 20
	knownissue.ExpectFailure(t, "0 bytes are available", func(t *testing.T) {
		runWithPendingRestore(t, 20<<20, func(c *fixture, _ io.Reader) error {
			file, err := c.GetDisk(3).Create("/temporary")
			requireNoError(c.t, err)
			for size := int64(0); size < temporaryBytes && err == nil; size += pieceBytes {
				err = vfs.ExtendFile(file, size, pieceBytes)
			}
			time.Sleep(2 * time.Second) // the host measures its volume meanwhile
			return errors.Join(err, file.Close(), c.GetDisk(3).Remove("/temporary"))
		}, func(t *testing.T, c *fixture) {
			for range 600 {
				time.Sleep(100 * time.Millisecond)
				availableBytes := c.GetHost(3).Stats().DiskAvailableBytes
				expectTrue(t, availableBytes > 0, "%d bytes are available", availableBytes)
			}
		})
	})
}

func (c *fixture) createFile(host hostID, path string, byteCount int64) {
	file, err := c.GetDisk(host).Create(path)
	requireNoError(c.t, err)
	requireNoError(c.t, errors.Join(vfs.ExtendFile(file, 0, byteCount), file.Close()))
}

func TestSnapshotThatCannotBeRestoredDoesNotKeepTheHostFull(t *testing.T) {
	const stateBytes = 4 << 20
	o := options{configure: func(config *termraft.Config) { config.SnapshotLogBytes = 1 }}
	runCluster(t, o, func(t *testing.T, c *fixture) {
		startGroup := func(host hostID, database *databaseMachine) {
			_, err := c.GetHost(host).StartGroup(termraft.GroupConfig{
				ID: databaseGroup, InitialVoters: c.GetHostIDs(), StateMachine: database,
			})
			requireNoError(t, err)
		}
		for _, host := range c.GetHostIDs() {
			startGroup(host, &databaseMachine{})
		}
		requireNoError(t, c.GetHost(1).WaitReady(newTimeout(t, recoveryBound)))
		_, err := c.GetGroup(1, databaseGroup).Propose(t.Context(), newPaddingCommand(stateBytes))
		requireNoError(t, err)
		time.Sleep(6 * electionTimeout) // for a checkpoint and a compaction
		c.GetDisk(3).SetCapacity(128 << 20)
		c.RestartHost(3)
		time.Sleep(time.Minute) // the log frees its unused files
		c.leaveAvailableSpace(stateBytes/2, 3)
		expectTrue(t, !c.GetHost(3).Stats().DiskFull, "DiskFull is set before the transfer")

		var restoreCount atomic.Int32
		database := &databaseMachine{}
		database.setHook(stepRestore, func() error {
			restoreCount.Add(1)
			return syscall.ENOSPC
		})
		startGroup(3, database)
		for range 60 {
			time.Sleep(time.Second)
			expectTrue(t, !c.GetHost(3).Stats().DiskFull, "the host is full after %d failed restores", restoreCount.Load())
		}
		c.expectLog("not fetching a snapshot", "host=3")
		c.GetDisk(3).SetCapacity(140 << 20)
		c.WaitUntil("a restore has failed", func() bool { return restoreCount.Load() > 0 })
		time.Sleep(time.Minute)
		expectTrue(t, !c.GetHost(3).Stats().DiskFull, "the host is still full after %d failed restores", restoreCount.Load())
	})
}

// runDuringRestore is runWithPendingRestore, but calls check once restore has begun.
func runDuringRestore(t *testing.T, availableBytes int64, restore func(*fixture, io.Reader) error, check func(*testing.T, *fixture)) {
	var hasStarted atomic.Bool
	runWithPendingRestore(t, availableBytes, func(c *fixture, input io.Reader) error {
		hasStarted.Store(true)
		return restore(c, input)
	}, func(t *testing.T, c *fixture) {
		c.WaitUntil("the restore has started", hasStarted.Load)
		check(t, c)
	})
}

// runWithPendingRestore calls check once host 3 needs to restore databaseGroup with restore. It has availableBytes before it
// fetches that snapshot of 8 MiB. The group databaseGroup+1 has yet to start there, and needs a small snapshot.
func runWithPendingRestore(t *testing.T, availableBytes int64, restore func(*fixture, io.Reader) error, check func(*testing.T, *fixture)) {
	const stateBytes = 8 << 20
	o := options{configure: func(config *termraft.Config) { config.SnapshotLogBytes = 1 }}
	runCluster(t, o, func(t *testing.T, c *fixture) {
		for _, host := range c.GetHostIDs() {
			c.startDatabaseReplica(host, databaseGroup, &databaseMachine{})
			c.startDatabaseReplica(host, databaseGroup+1, &databaseMachine{})
		}
		requireNoError(t, c.GetHost(1).WaitReady(newTimeout(t, recoveryBound)))
		for offset, byteCount := range []int{stateBytes, stateBytes / 64} {
			_, err := c.GetGroup(1, databaseGroup+groupID(offset)).Propose(t.Context(), newPaddingCommand(byteCount))
			requireNoError(t, err)
		}
		time.Sleep(6 * electionTimeout) // for a checkpoint and a compaction
		c.GetDisk(3).SetCapacity(128 << 20)
		c.RestartHost(3)
		time.Sleep(time.Minute) // the log frees its unused files
		c.leaveAvailableSpace(availableBytes, 3)

		database := &peekingDatabase{}
		database.setHook(stepRestore, func() error { return restore(c, database.input) })
		c.startDatabaseReplica(3, databaseGroup, database)
		check(t, c)
	})
}

// peekingDatabase lets its hook read the snapshot from input, without consuming it.
type peekingDatabase struct {
	databaseMachine
	input io.Reader
}

func (d *peekingDatabase) Restore(reader io.Reader) error {
	var prefix bytes.Buffer
	d.input = io.TeeReader(reader, &prefix)
	return d.databaseMachine.Restore(io.MultiReader(&prefix, reader))
}

func (c *fixture) startDatabaseReplica(host hostID, group groupID, database termraft.StateMachine) {
	_, err := c.GetHost(host).StartGroup(termraft.GroupConfig{ID: group, InitialVoters: c.GetHostIDs(), StateMachine: database})
	requireNoError(c.t, err)
}

func (c *fixture) startSmallGroup() (isRestored *atomic.Bool) {
	isRestored = new(atomic.Bool)
	database := &databaseMachine{}
	database.setHook(stepRestore, func() error {
		isRestored.Store(true)
		return nil
	})
	c.startDatabaseReplica(3, databaseGroup+1, database)
	return isRestored
}

func expectSmallGroupIsRestored(t *testing.T, c *fixture) {
	isRestored := c.startSmallGroup()
	time.Sleep(time.Minute)
	expectTrue(t, isRestored.Load(), "the small group is not restored, with %d bytes available", c.GetHost(3).Stats().DiskAvailableBytes)
}

func TestFailedRestoreBlocksNoSnapshotOfAnotherGroup(t *testing.T) {
	runDuringRestore(t, 28<<20, func(*fixture, io.Reader) error { return syscall.ENOSPC }, expectSmallGroupIsRestored)
}

func TestHungRestoreBlocksNoSnapshotOfAnotherGroup(t *testing.T) {
	var isReleased atomic.Bool
	runDuringRestore(t, 28<<20, func(*fixture, io.Reader) error {
		for !isReleased.Load() {
			time.Sleep(electionTimeout)
		}
		return nil
	}, func(t *testing.T, c *fixture) {
		defer isReleased.Store(true)
		expectSmallGroupIsRestored(t, c)
	})
}

func TestSlowRestoreKeepsItsSpace(t *testing.T) {
	const readCount = 15
	runDuringRestore(t, 28<<20, func(c *fixture, input io.Reader) error {
		for range readCount {
			time.Sleep(4 * electionTimeout)
			_, err := io.CopyN(io.Discard, input, 1)
			requireNoError(c.t, err)
		}
		return nil
	}, func(t *testing.T, c *fixture) {
		isRestored := c.startSmallGroup()
		time.Sleep((readCount - 1) * 4 * electionTimeout)
		expectTrue(t, !isRestored.Load(), "the small group is restored beside the slow restore")
		c.waitWithin(time.Minute, "the small group is restored", isRestored.Load)
	})
}

func TestRetriesOfARestoreDoNotRefillTheVolume(t *testing.T) {
	runDuringRestore(t, 20<<20, func(c *fixture, _ io.Reader) error {
		c.createFile(3, "/partial", 7<<20)
		time.Sleep(2 * time.Second) // the host measures its volume meanwhile
		return errors.Join(syscall.ENOSPC, c.GetDisk(3).Remove("/partial"))
	}, func(t *testing.T, c *fixture) {
		time.Sleep(time.Minute)
		for range 60 {
			expectTrue(t, !c.GetHost(3).Stats().DiskFull, "a retry has filled the volume")
			time.Sleep(time.Second)
		}
		requireNoError(t, c.GetDisk(3).Remove(foreignPath))
		c.WaitUntil("the restore is repeated", func() bool { _, err := c.GetDisk(3).Stat("/partial"); return err == nil })
		requireNoError(t, c.GetGroup(3, databaseGroup).Stop(t.Context()))
	})
}
