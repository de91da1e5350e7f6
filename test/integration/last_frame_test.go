package termraft_test

import (
	"bytes"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// cutPower ends a host and drops all its unsynced blocks, some of which CrashHost alone may keep.
func (c *fixture) cutPower(host hostID) {
	c.GetDisk(host).Crash(nil)
	c.CrashHost(host)
}

func TestSoleVoterRestoresItsDamagedLastFrameAfterAPowerLoss(t *testing.T) {
	runCluster(t, options{hostCount: 1}, func(t *testing.T, c *fixture) {
		payload := newPayload(0)
		c.Propose(1, payload)
		expected := c.GetStateMachine(1, 1).getState().EntryCount
		c.cutPower(1)
		c.flipBit(1, payload)
		c.StartHost(1)
		c.expectRecovery(1)
		expectEqual(t, "entry count", c.GetStateMachine(1, 1).getState().EntryCount, expected+1)
	})
}

func TestSoleVoterReportsDamageToALastFrameWithoutACopyAfterAPowerLoss(t *testing.T) {
	runCluster(t, options{hostCount: 1}, func(_ *testing.T, c *fixture) {
		c.SetDiskHook(1, func(operation vfs.Operation, path string) error {
			if operation == vfs.OperationWrite && filepath.Base(path) == "frame-copies" {
				return syscall.ENOSPC
			}
			return nil
		})
		payload := newPayload(0)
		c.Propose(1, payload)
		c.cutPower(1)
		c.flipBit(1, payload)
		c.StartHost(1)
		c.expectLog("the data directory may lack data that was durable", "damaged=true")
	})
}

// Host 3 has never seen the entry, and host 1 stays down.
func TestOneOfThreeVotersRestoresItsDamagedLastFrameAfterAPowerLoss(t *testing.T) {
	runCases(t, options{}, map[string]hostID{"follower": 1, "leader": 2}, func(t *testing.T, c *fixture, leader hostID) {
		c.setLeader(leader)
		c.CrashHost(3)
		payload := newPayload(0)
		_, err := c.getReplica(leader).Propose(t.Context(), payload)
		requireNoError(t, err)
		expected := c.GetStateMachine(leader, 1).getState().EntryCount
		c.cutPower(2)
		c.cutPower(1)
		c.flipBit(2, payload)
		c.StartHost(2)
		c.StartHost(3)
		c.expectRecovery(2)
		expectEqual(t, "entry count", c.GetStateMachine(2, 1).getState().EntryCount, expected+1)
	})
}

// With two voters, each has the entry once it has committed.
func TestSealEveryWriteRestoresTheLastFrameOfEveryVoter(t *testing.T) {
	o := options{hostCount: 2, voterCount: 2, configure: func(config *termraft.Config) { config.SealEveryWrite = true }}
	runCases(t, o, map[string]int{"small entry": 100, "large entry": 3 << 20}, func(t *testing.T, c *fixture, payloadBytes int) {
		c.setLeader(1)
		for range 20 {
			c.Propose(1, newPayload(0))
		}
		for _, id := range c.GetHostIDs() { // so that the power fails before a later write has ended
			c.SetDiskHook(id, func(operation vfs.Operation, _ string) error {
				if operation == vfs.OperationSync {
					time.Sleep(time.Millisecond)
				}
				return nil
			})
		}
		payload := newPayload(payloadBytes)
		_, err := c.getReplica(1).Propose(t.Context(), payload)
		requireNoError(t, err)
		synctest.Wait()
		expected := c.GetStateMachine(1, 1).getState().EntryCount
		expectEqual(t, "unsealed syncs", c.sumStats(func(s termraft.Stats) uint64 { return s.UnsealedSyncs }), 0)
		for _, id := range c.GetHostIDs() {
			c.cutPower(id)
		}
		for _, id := range c.GetHostIDs() {
			c.flipBit(id, payload)
			c.StartHost(id)
		}
		c.expectRecovery(1)
		expectEqual(t, "entry count", c.GetStateMachine(1, 1).getState().EntryCount, expected+1)
		expectEqual(t, "identity resets", c.sumStats(func(s termraft.Stats) uint64 { return s.IdentityResets }), 0)
	})
}

// damageFrameHeader flips a bit in the header of the frame of at most one block that holds content. It also damages
// content in the frame's copy, from which a start can restore the frame.
func (c *fixture) damageFrameHeader(host hostID, content []byte) {
	const blockBytes = 4096
	isInSegment := false
	for _, path := range c.listFiles(host, "") {
		data, _ := vfs.ReadFile(c.GetDisk(host), path) // a directory has no content
		offset := bytes.Index(data, content)
		if offset < 0 {
			continue
		}
		if strings.Contains(path, "segment") {
			offset, isInSegment = offset-offset%blockBytes, true
		}
		requireNoError(c.t, c.GetDisk(host).FlipBit(path, int64(offset)*8))
	}
	if !isInSegment {
		c.t.Fatalf("the log of host %d does not contain %q", host, content)
	}
}

func adoptMemoryDirectory(t *testing.T, disk *vfs.Memory, directory string) {
	requireNoError(t, storage.Adopt(wal.Options{FS: disk, Directory: directory, Random: rand.New(rand.NewPCG(1, 1))}, identity.AdoptDirectory))
}

func TestAdoptionAfterAStartGivesAnIncompleteCopyNoVote(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		c.CrashHost(3)
		payload := newPayload(0)
		_, err := c.getReplica(1).Propose(t.Context(), payload)
		requireNoError(t, err)
		disk := c.GetDisk(2).CloneWithNewIdentity()
		c.CrashHost(1)
		c.ReplaceDisk(2, disk)
		c.damageFrameHeader(2, payload)
		c.StartHost(2)
		time.Sleep(3 * electionTimeout)
		c.StopHost(2)
		adoptMemoryDirectory(t, c.GetDisk(2), "/data")
		c.expectNoMajorityWithoutLeader()
	})
}
