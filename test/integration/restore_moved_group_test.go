package termraft_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
)

// mixedRestore describes two backups between which group 1 has moved from oldVoters to newVoters. newerHosts get the
// newer one.
type mixedRestore struct{ oldVoters, newVoters, newerHosts, startedHosts []hostID }

func expectOlderBackupDoesNotServe(t *testing.T, v mixedRestore) {
	groups := placement{1: v.oldVoters}
	for _, host := range listHosts(1, 6) {
		groups[groupID(10+host)] = []hostID{host}
	}
	runDeployment(t, 6, groups, func(c *directoryCluster) {
		older := c.takeBackup(1, termraft.BackupOptions{})
		c.moveGroup(1, v.oldVoters, slices.DeleteFunc(slices.Clone(v.newVoters), func(host hostID) bool {
			return slices.Contains(v.oldVoters, host)
		}))
		c.commitCommand(4, 1, "second")
		newer := c.takeBackup(4, termraft.BackupOptions{})
		restored := newDirectoryCluster(c.T, "restored", 6, 0)
		var olderVoters []hostID
		for _, host := range v.startedHosts {
			backup, voters := older, v.oldVoters
			if slices.Contains(v.newerHosts, host) {
				backup, voters = newer, v.newVoters
			} else if slices.Contains(voters, host) {
				olderVoters = append(olderVoters, host)
			}
			options := termraft.RestoreOptions{DataDir: restored.getDataDir(host), ClusterID: restored.clusterID, HostID: host, TrustClock: true}
			_, err := termraft.RestoreDataDir(options, bytes.NewReader(backup))
			c.checkError(err)
			restored.startHosts(host)
			restored.startGroup(host, groupID(10+host), nil)
			if slices.Contains(voters, host) {
				restored.startGroup(host, 1, nil)
			}
		}
		for range 10 {
			for _, host := range olderVoters {
				if restored.getGroup(host, 1).ReadBarrier(c.Context()) == nil {
					c.Fatalf("host %d serves the older backup", host)
				}
			}
			time.Sleep(electionTimeout)
		}
		for _, host := range olderVoters {
			expectMessage(c.T, restored.getGroup(host, 1).Status().Err, "halted", "different backup")
			restored.waitForCommands(host, groupID(10+host), "first")
		}
	})
}

func TestOlderBackupOfAMovedGroupDoesNotServe(t *testing.T) {
	voters, allHosts := listHosts(1, 3), listHosts(1, 6)
	runVariants(t, map[string]mixedRestore{
		"the former voter has the newer backup": {voters, listHosts(2, 4), []hostID{1}, voters},
		"the new voter has the newer backup":    {voters, listHosts(2, 4), []hostID{4}, allHosts},
		"all voters were replaced":              {voters, listHosts(4, 6), listHosts(4, 6), allHosts},
		"the sole voter was replaced":           {[]hostID{1}, []hostID{4}, []hostID{4}, allHosts},
	}, expectOlderBackupDoesNotServe)
}

// No running host has seen the newer backup. See journal/bug-older-backup-of-a-moved-group-serves.md.
func TestOlderBackupDoesNotServeBeforeTheHostsWithTheNewerOneStart(t *testing.T) {
	knownissue.ExpectFailure(t, "serves the older backup", func(t *testing.T) {
		expectOlderBackupDoesNotServe(t, mixedRestore{listHosts(1, 3), listHosts(4, 6), listHosts(4, 6), listHosts(1, 3)})
	})
}
