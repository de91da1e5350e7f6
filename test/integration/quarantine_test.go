package termraft_test

import (
	"bytes"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// damageFrameOf is damageHeadersOf for a host that also loses the first record of that frame, and the copies of its frames.
func (c *directoryCluster) damageFrameOf(host hostID, command string) {
	c.Helper()
	const frameHeaderBytes = 64
	path, frameOffset := c.damageHeadersOf(host, command)
	c.checkError(c.disks[host].(*vfs.Memory).FlipBit(path, (frameOffset+frameHeaderBytes)*8))
	c.checkError(c.disks[host].Remove(filepath.Join(c.getDataDir(host), "frame-copies")))
}

// damageHeadersOf stops host, and damages the headers of the frame that holds command and of the next one.
func (c *directoryCluster) damageHeadersOf(host hostID, command string) (path string, frameOffset int64) {
	c.Helper()
	const blockBytes = 4096
	c.stopHosts(host)
	disk, path := c.disks[host].(*vfs.Memory), filepath.Join(c.getDataDir(host), "segment-00000001")
	content, err := vfs.ReadFile(disk, path)
	c.checkError(err)
	frameOffset = int64(bytes.Index(content, []byte(command))) / blockBytes * blockBytes
	c.checkError(disk.FlipBit(path, frameOffset*8))
	c.checkError(disk.FlipBit(path, (frameOffset+blockBytes)*8))
	return path, frameOffset
}

func (c *directoryCluster) countQuarantinedFiles(host hostID) int {
	names, err := c.disks[host].ListDirectory(c.getDataDir(host))
	c.checkError(err)
	return len(slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "quarantined-") }))
}

// runOnFullVolume gives host the time to release its quarantine, and then leaves it no free space for a few seconds.
func (c *directoryCluster) runOnFullVolume(host hostID) {
	const unlimitedBytes = 1 << 40
	disk := c.disks[host].(*vfs.Memory)
	time.Sleep(200 * electionTimeout)
	synctest.Wait() // a measurement is due now too, and would create a reserve within the temporary capacity
	disk.SetCapacity(unlimitedBytes)
	space, err := vfs.MeasureSpace(disk, c.getDataDir(host))
	c.checkError(err)
	disk.SetCapacity(space.CapacityBytes - space.FreeBytes)
	time.Sleep(3 * time.Second)
	disk.SetCapacity(0)
}

func (c *directoryCluster) commitAround(command string) {
	for _, next := range []string{command, "second", "third", "fourth"} {
		c.commitCommand(1, 1, next)
	}
	time.Sleep(electionTimeout)
}

func TestSoleVoterKeepsItsQuarantinedLog(t *testing.T) {
	runVariants(t, map[string]func(*directoryCluster){
		"copied directory": func(c *directoryCluster) {
			c.stopHosts(1)
			c.disks[1] = c.disks[1].(*vfs.Memory).CloneWithNewIdentity()
			c.startHosts(1)
		},
		"full volume": func(c *directoryCluster) { c.runOnFullVolume(1) },
	}, func(t *testing.T, runVariant func(*directoryCluster)) {
		runDeployment(t, 3, placement{1: {1}, 2: {1, 2, 3}}, func(c *directoryCluster) {
			c.commitAround("damaged command")
			c.damageFrameOf(1, "damaged command")
			c.startHosts(1)
			c.waitForMembers(2, 1, 2, 3)
			time.Sleep(20 * electionTimeout)
			fileCount := c.countQuarantinedFiles(1)
			expectTrue(c.T, fileCount > 0, "the damage was not detected")
			runVariant(c)
			expectEqual(c.T, "quarantined file count", c.countQuarantinedFiles(1), fileCount)
		})
	})
}

func TestDamagedHeadersBesideTheCopiesAreReportedOrRestored(t *testing.T) {
	commands := []string{"damaged command", "second", "third", "fourth"}
	variants := map[string]string{}
	for _, command := range commands {
		variants[command] = command
	}
	runVariants(t, variants, func(t *testing.T, command string) {
		runDeployment(t, 3, placement{1: {1}, 2: {1, 2, 3}}, func(c *directoryCluster) {
			c.commitAround(commands[0])
			c.damageHeadersOf(1, command)
			c.startHosts(1)
			if c.countQuarantinedFiles(1) == 0 {
				c.waitForCommands(1, 1, append([]string{"first"}, commands...)...)
			}
		})
	})
}

// Host 2 lacks the last commands, so after a recovery only the quarantine of host 3 has them.
func TestRefillFromARecoveredGroupKeepsTheQuarantinedLog(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
		time.Sleep(electionTimeout)
		c.stopHosts(2)
		c.commitAround("damaged command")
		c.damageFrameOf(3, "damaged command")
		c.stopHosts(1)
		c.startHosts(2, 3)
		c.stopHosts(2, 3)
		options := termraft.RecoveryOptions{LostHosts: []hostID{1}, Reports: c.inspectDisks(2, 3), AcceptLoss: []groupID{1}}
		for _, host := range []hostID{2, 3} {
			_, err := c.recoverWith(host, options)
			c.checkError(err)
		}
		c.startHosts(2, 3)
		c.waitForCommands(2, 1, "first")
		c.waitForCommands(3, 1, "first")
		c.runOnFullVolume(3)
		expectTrue(c.T, c.countQuarantinedFiles(3) > 0, "the quarantined files are gone")
	})
}

func TestFullVolumeDeletesTheQuarantineOfAGroupThatNoLongerNeedsIt(t *testing.T) {
	runVariants(t, map[string]func(*directoryCluster){
		"refilled":  func(*directoryCluster) {},
		"removed":   func(c *directoryCluster) { c.checkError(c.getGroup(1, 1).RemoveMember(c.newContext(), 3)) },
		"destroyed": func(c *directoryCluster) { c.checkError(c.hosts[1].DestroyGroup(c.newContext(), 1)) },
	}, func(t *testing.T, changeGroup func(*directoryCluster)) {
		runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
			c.commitAround("damaged command")
			c.damageFrameOf(3, "damaged command")
			time.Sleep(5 * electionTimeout)
			changeGroup(c)
			c.startHosts(3)
			expectTrue(c.T, c.countQuarantinedFiles(3) > 0, "the damage was not detected")
			c.runOnFullVolume(3)
			expectEqual(c.T, "quarantined file count", c.countQuarantinedFiles(3), 0)
		})
	})
}

// Host 3 has no space for the entries that the damage has cost it, so it can neither catch up nor be promoted.
func TestFullHostDeletesItsQuarantineOnlyOnceTheOtherVotersHoldTheEntries(t *testing.T) {
	o := options{configure: func(config *termraft.Config) { config.SnapshotLogBytes = 1 << 30 }}
	runCluster(t, o, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		c.limitVolumes()
		c.takeFreeSpace(2) // it answers heartbeats, but stores no command
		c.waitForFullDisks(2)
		payload := newPayload(0)
		c.Propose(1, payload)
		for range 40 {
			c.commit(1, 256<<10)
		}
		c.StopHost(3)
		c.damageRecord(3, payload)
		c.StartHost(3)
		c.takeFreeSpace(3)
		time.Sleep(time.Minute)
		c.expectLog("the quarantined files are kept", "host=3")
		expectTrue(t, c.GetHost(3).Stats().DiskFull, "host 3 has deleted entries that host 2 lacks")
		requireNoError(t, errors.Join(c.GetDisk(2).Remove(foreignPath), c.GetDisk(2).SyncDirectory("/")))
		time.Sleep(time.Minute)
		c.expectLog("deleting the quarantined files", "host=3")
	})
}
