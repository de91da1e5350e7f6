package termraft_test

import (
	"io"
	"sync"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// runWithDestroyedSuccessor runs test once host 2 has returned with the forgotten group 1. Only group 2 exists.
func runWithDestroyedSuccessor(t *testing.T, test func(c *directoryCluster)) {
	runWithForgottenGroup(t, func(c *directoryCluster) {
		c.checkError(c.hosts[1].DestroyGroup(c.newContext(), 1))
		c.startHosts(2)
		time.Sleep(recoveryBound)
		test(c)
	})
}

func TestBackupWithoutAllowStaleIgnoresAForgottenGroup(t *testing.T) {
	runWithDestroyedSuccessor(t, func(c *directoryCluster) {
		info, err := c.hosts[2].Backup(c.Context(), io.Discard, termraft.BackupOptions{})
		if err != nil || !info.Complete || len(info.Groups) != 1 || info.Groups[0].ID != 2 {
			c.Fatalf("Backup returned %+v and the error %v, expected a complete backup with group 2", info, err)
		}
	})
}

func TestStaleBackupKeepsThePlacementOfAGroupThatIsCreatedMeanwhile(t *testing.T) {
	runManagedDeployment(t, 3, func(c *directoryCluster) {
		for id := groupID(2); id < 30; id++ {
			var calls sync.WaitGroup
			for _, host := range c.hosts {
				calls.Go(func() {
					for range 30 {
						// The call fails while the group does not exist.
						info, err := host.Backup(c.Context(), io.Discard, termraft.BackupOptions{Groups: []groupID{id}, AllowStale: true})
						if err == nil {
							if count := info.Groups[0].VoterCount; count != 3 {
								c.Errorf("group %d has VoterCount %d in the backup, expected 3", id, count)
							}
							return
						}
					}
				})
			}
			c.checkError(c.hosts[1].CreateGroup(c.newContext(), id, termraft.Placement{VoterCount: 3}))
			calls.Wait()
		}
	})
}
