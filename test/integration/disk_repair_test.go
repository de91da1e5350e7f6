package termraft_test

import (
	"errors"
	"io/fs"
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/vfs"
)

func TestRecordRepairedAtRunTimeCostsNoVoteAtTheNextStart(t *testing.T) {
	runCluster(t, options{groupCount: 2}, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		c.CrashHost(3)
		payload := newPayload(0)
		c.Propose(1, payload)
		for range 10 {
			c.Propose(1, newPayload(0))
			c.Propose(2, newPayload(0))
		}
		time.Sleep(5 * electionTimeout)
		c.flipBit(1, payload)
		c.StartHost(3)
		c.expectLog("stored data is damaged", "host=1")
		c.expectSameState(3)
		time.Sleep(5 * time.Second)
		c.RestartHost(1)
		c.expectRecovery(1)
		expectEqual(t, "identity resets", c.GetHost(1).Stats().IdentityResets, 0)
	})
}

func TestQuarantinedFilesDoNotKeepAHostFull(t *testing.T) {
	o := options{groupCount: 2, configure: func(config *termraft.Config) { config.SnapshotLogBytes = 1 << 30 }}
	runCluster(t, o, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		c.limitVolumes()
		for range 52 {
			c.commit(1, 256<<10)
		}
		payload := newPayload(0)
		c.Propose(2, payload)
		time.Sleep(5 * time.Second)
		if c.GetHost(3).Stats().DiskFull {
			t.Fatal("host 3 is full before the damage")
		}
		c.StopHost(3)
		c.damageRecord(3, payload)
		c.StartHost(3)
		c.waitForVoters(1, 2, 3)
		time.Sleep(10 * time.Second)
		c.takeFreeSpace(3) // the quarantine holds over a third of the volume
		time.Sleep(time.Minute)
		expectTrue(t, !c.GetHost(3).Stats().DiskFull, "host 3 is full after the repair")
	})
}

func TestDamagedRecordOfAStoppedGroupPinsNoSegments(t *testing.T) {
	runCluster(t, options{hostCount: 1, groupCount: 2}, func(t *testing.T, c *fixture) {
		c.limitVolumes()
		payload := newPayload(0)
		c.Propose(2, payload)
		c.GetStateMachine(1, 2).setHook(stepSnapshot, func() error { return errInjected })
		_ = c.GetGroup(1, 2).Stop(t.Context()) // without a final snapshot, the record stays live
		c.flipBit(1, payload)
		c.expectSpaceForCommands(2*volumeBytes, 256<<10)
	})
}

// expectSpaceForCommands commits totalBytes to group 1 through host 1, in commands of commandBytes.
func (c *fixture) expectSpaceForCommands(totalBytes, commandBytes int) {
	c.t.Helper()
	for sentBytes := 0; sentBytes < totalBytes; sentBytes += commandBytes {
		_, err := c.getReplica(1).Propose(c.t.Context(), newPayload(commandBytes))
		if errors.Is(err, termraft.ErrDiskFull) {
			c.t.Fatalf("group 1 is refused for lack of space after %d bytes", sentBytes)
		}
		requireNoError(c.t, err)
		time.Sleep(electionTimeout)
	}
}

// The old snapshot must stay until the new one is durable, so the host reserves space for both.
func TestStateOfHalfTheVolumeRefusesCommandsUntilTheVolumeGrows(t *testing.T) {
	runCluster(t, options{hostCount: 1}, func(t *testing.T, c *fixture) {
		const commandBytes = 64 << 10
		c.GetDisk(1).SetCapacity(2 * largeStateBytes)
		c.compactLog(largeStateBytes)
		var err error
		for sentBytes := 0; err == nil && sentBytes < 2*largeStateBytes; sentBytes += commandBytes {
			_, err = c.getReplica(1).Propose(t.Context(), newPayload(commandBytes))
			time.Sleep(electionTimeout)
		}
		expectError(t, err, termraft.ErrNotLeader)
		expectError(t, err, termraft.ErrDiskFull)

		c.GetDisk(1).SetCapacity(8 * largeStateBytes)
		c.RestartHost(1)
		time.Sleep(recoveryBound)
		c.expectSpaceForCommands(commandBytes, commandBytes)
		c.CheckReplicas()
	})
}

// The hook fails the creation of files as a deleted snapshot directory does.
func TestFollowerCatchesUpWhileTheLeaderLacksItsSnapshotDirectory(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		c.CrashHost(3)
		c.compactLog(2 << 20)
		for _, path := range c.listFiles(1, "snapshots") {
			requireNoError(t, c.GetDisk(1).Remove(path))
		}
		c.SetDiskHook(1, func(operation vfs.Operation, path string) error {
			if operation == vfs.OperationCreate && strings.Contains(path, "snapshots") {
				return fs.ErrNotExist
			}
			return nil
		})
		index := c.Propose(1, newPayload(0)).Index
		c.StartHost(3)
		time.Sleep(time.Minute)
		expectTrue(t, c.getStatus(3).AppliedIndex >= index, "host 3 has not caught up")
	})
}

func TestLeaderThatCannotReadItsLogHandsOver(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		c.CrashHost(3)
		index := c.Propose(1, newPayload(0)).Index
		time.Sleep(5 * electionTimeout) // for the eviction of the entry
		c.SetDiskHook(1, func(operation vfs.Operation, _ string) error {
			if operation == vfs.OperationRead {
				return fs.ErrPermission
			}
			return nil
		})
		c.StartHost(3)
		time.Sleep(10 * electionTimeout)
		expectTrue(t, c.getStatus(3).AppliedIndex >= index, "host 3 has not caught up")
		expectError(t, c.getStatus(1).Err, fs.ErrPermission)
		time.Sleep(15 * electionTimeout)
		requireNoError(t, c.getStatus(1).Err)
	})
}
