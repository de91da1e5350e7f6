package termraft_test

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/vfs"
)

// See journal/bugs/watermarks-drain-the-reserve.md. Another program takes each byte that host 3 releases.
func TestFullHostKeepsItsReserveForDeleteGroup(t *testing.T) {
	runCluster(t, options{groupCount: 2}, func(t *testing.T, c *fixture) {
		c.limitVolumes()
		c.waitForLeaders()
		c.setLeader(1)
		c.SetLeader(2, 1)
		host := c.GetHost(3)
		for endAt := time.Now().Add(90 * time.Second); time.Now().Before(endAt) && host.Stats().DiskErr == nil; {
			c.takeFreeSpace(3)
			c.commit(1, 0)
			time.Sleep(electionTimeout / 10)
		}
		err := host.DeleteGroup(newTimeout(t, 3*callBound), 2)
		if diskErr := host.Stats().DiskErr; err != nil && errors.Is(diskErr, syscall.ENOSPC) {
			t.Fatalf("DeleteGroup has failed on the host without a reserve: %v; DiskErr is %v", err, diskErr)
		}
		requireNoError(t, err)
	})
}

// See journal/bugs/watermarks-drain-the-reserve.md.
func TestFullHostRemainsAWitnessAfterItsRestart(t *testing.T) {
	runDeployment(t, 3, placement{1: listHosts(1, 3)}, func(c *directoryCluster) {
		c.disks[2].(*vfs.Memory).SetCapacity(volumeBytes)
		time.Sleep(recoveryBound)
		file, err := c.disks[2].Create(foreignPath)
		c.checkError(err)
		expectError(c.T, vfs.ExtendFile(file, 0, volumeBytes), syscall.ENOSPC)
		c.checkError(errors.Join(file.Sync(), file.Close()))
		c.waitWithin(recoveryBound, "host 2 is full", func() bool { return c.hosts[2].Stats().DiskFull })
		time.Sleep(recoveryBound)
		image := c.cloneDisk(3)
		c.commitCommand(1, 1, "second")
		time.Sleep(electionTimeout)
		witness := c.cloneDisk(2)
		c.stopAllHosts()
		c.checkError(witness.Remove(foreignPath))
		c.disks[2], c.disks[3] = witness, image
		c.startHosts(2, 3)
		c.expectNoAnswers(1, 2, 3)
		c.startHosts(1)
		c.waitForCommands(3, 1, "first", "second")
	})
}

// See journal/bugs/slow-directory-syncs-stop-measurements.md.
func TestVolumeIsMeasuredDespiteSlowDirectorySyncs(t *testing.T) {
	const writeDuration, directorySyncDuration, timeout = 2 * time.Millisecond, 250 * time.Millisecond, 3 * time.Second
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		c.limitVolumes()
		leader := c.setLeader(1)
		for _, host := range c.GetHostIDs() {
			c.SetDiskHook(host, func(operation vfs.Operation, _ string) error {
				switch operation {
				case vfs.OperationSync:
					time.Sleep(writeDuration)
				case vfs.OperationSyncDirectory:
					time.Sleep(directorySyncDuration)
				default:
				}
				return nil
			})
		}
		runLoad := func(duration time.Duration) {
			for endAt := time.Now().Add(duration); time.Now().Before(endAt); time.Sleep(time.Millisecond) {
				leader.ProposeAsync(newPayload(0))
			}
		}
		runLoad(2 * time.Second)
		// A host's maintenance can catch up by chance, so each host has several rounds.
		for capacityBytes := int64(2 * volumeBytes); capacityBytes <= 5*volumeBytes; capacityBytes += volumeBytes {
			for _, host := range c.GetHostIDs() {
				c.GetDisk(host).SetCapacity(capacityBytes)
			}
			runLoad(timeout)
			for _, host := range c.GetHostIDs() {
				if actual := c.GetHost(host).Stats().DiskCapacityBytes; actual != capacityBytes {
					t.Fatalf("host %d has not measured its volume for %v: DiskCapacityBytes is %d, expected %d", host, timeout, actual, capacityBytes)
				}
			}
		}
	})
}
