package termraft_test

import (
	"io"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// A rename stands for a mount, which needs privileges: both make the path of a running host lead to another directory.
func TestRunningHostLeavesAVolumeThatAppearsAtItsPathUntouched(t *testing.T) {
	runRecoveryTest(t, 3, 1, func(c *directoryCluster) {
		directory := c.getDataDir(3)
		c.stopHosts(3)
		c.checkError(os.Rename(directory, directory+".volume"))
		c.startHosts(3)
		c.waitForVoters(3)
		c.checkError(os.Rename(directory, directory+".hidden"))
		c.checkError(os.Rename(directory+".volume", directory))
		expected := c.readFiles(directory)
		for range 10 {
			_, _ = c.getGroup(1, 1).Propose(c.Context(), []byte(fileSizedCommand)) // host 3 may lead, and fail
			time.Sleep(electionTimeout)
		}
		_ = c.hosts[3].Close() // reports the disk
		delete(c.hosts, 3)
		expectTrue(c.T, maps.Equal(c.readFiles(directory), expected), "the running host has changed the volume's files")
		c.startHosts(3)
		c.waitForVoters(3)
	})
}

func TestDeletedDataDirectoryIsADiskFailure(t *testing.T) {
	runVariants(t, map[string]string{"directory": "", "content": "*"}, func(t *testing.T, pattern string) {
		runRecoveryTest(t, 3, 1, func(c *directoryCluster) {
			c.checkError(c.getGroup(1, 1).TransferLeadership(c.Context(), 1))
			paths, err := filepath.Glob(filepath.Join(c.getDataDir(1), pattern))
			c.checkError(err)
			for _, path := range paths {
				c.checkError(os.RemoveAll(path))
			}
			time.Sleep(recoveryBound)
			expectTrue(c.T, c.hosts[2].CheckSafeToStop(c.Context()) != nil, "host 2 is safe to stop, but host 1 has no disk")
			c.commitCommand(2, 1, "second")
			c.stopHosts(2)
			result, _ := c.getGroup(3, 1).Propose(c.Context(), []byte("third"))
			expectTrue(c.T, result.Outcome != termraft.Committed, "an entry is committed on one disk of three")
			_ = c.hosts[1].Close() // reports the disk
			delete(c.hosts, 1)
		})
	})
}

func TestHostResumesWhenItsDataDirectoryReturns(t *testing.T) {
	runRecoveryTest(t, 1, 1, func(c *directoryCluster) {
		directory := c.getDataDir(1)
		c.checkError(os.Rename(directory, directory+".moved"))
		time.Sleep(recoveryBound)
		expectTrue(c.T, c.getGroup(1, 1).Status().Err != nil, "the status has no error while the directory is missing")
		c.checkError(os.Rename(directory+".moved", directory))
		time.Sleep(recoveryBound)
		c.commitCommand(1, 1, "second")
		c.restartHosts(1)
		c.expectCommands(1, 1, "first", "second")
	})
}

func TestSnapshotDamageThatABackupFindsIsRepaired(t *testing.T) {
	runRecoveryTest(t, 1, 1, func(c *directoryCluster) {
		c.commitCommand(1, 1, fileSizedCommand)
		_, err := c.getGroup(1, 1).Snapshot(c.Context())
		c.checkError(err)
		time.Sleep(recoveryBound)
		paths, err := filepath.Glob(filepath.Join(c.getDataDir(1), "snapshots", "*"))
		if err != nil || len(paths) != 1 {
			c.Fatalf("the snapshot files are %q and the error is %v, expected one file", paths, err)
		}
		c.checkError(os.Truncate(paths[0], 1000))
		_, _ = c.hosts[1].Backup(c.newContext(), io.Discard, termraft.BackupOptions{}) // finds the damage
		_, err = c.getGroup(1, 1).Snapshot(c.Context())
		c.checkError(err)
		_, err = c.hosts[1].Backup(c.newContext(), io.Discard, termraft.BackupOptions{})
		c.checkError(err)
		c.restartHosts(1)
		c.expectCommands(1, 1, "first", fileSizedCommand)
	})
}
