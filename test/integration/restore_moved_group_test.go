package termraft_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// mixedRestore describes two backups between which group 1 has moved from oldVoters to newVoters. newerHosts get the
// newer one. lateHosts start only after the others have waited for them.
type mixedRestore struct{ oldVoters, newVoters, newerHosts, startedHosts, lateHosts []hostID }

func (c *directoryCluster) restoreWithBackupVoters(host hostID, backup []byte) {
	c.Helper()
	options := termraft.RestoreOptions{DataDir: c.getDataDir(host), ClusterID: c.clusterID, HostID: host, TrustClock: true}
	_, err := termraft.RestoreDataDir(options, bytes.NewReader(backup))
	c.checkError(err)
}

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
		startRestoredHost := func(host hostID) {
			backup, voters := older, v.oldVoters
			if slices.Contains(v.newerHosts, host) {
				backup, voters = newer, v.newVoters
			} else if slices.Contains(voters, host) {
				olderVoters = append(olderVoters, host)
			}
			restored.restoreWithBackupVoters(host, backup)
			restored.startHosts(host)
			restored.startGroup(host, groupID(10+host), nil)
			if slices.Contains(voters, host) {
				restored.startGroup(host, 1, nil)
			}
		}
		startWithoutService := func(hosts []hostID) {
			for _, host := range hosts {
				startRestoredHost(host)
			}
			for range 10 {
				for _, host := range olderVoters {
					if restored.getGroup(host, 1).ReadBarrier(c.Context()) == nil {
						c.Fatalf("host %d serves the older backup", host)
					}
				}
				time.Sleep(electionTimeout)
			}
		}
		startWithoutService(v.startedHosts)
		if len(v.lateHosts) > 0 {
			expectMessage(c.T, restored.getGroup(2, 12).Status().Err, fmt.Sprint("waits for hosts ", v.lateHosts), "hosts declare-lost")
			startWithoutService(v.lateHosts)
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
		"the former voter has the newer backup": {voters, listHosts(2, 4), []hostID{1}, voters, listHosts(4, 6)},
		"the new voter has the newer backup":    {voters, listHosts(2, 4), []hostID{4}, allHosts, nil},
		"all voters were replaced":              {voters, listHosts(4, 6), listHosts(4, 6), allHosts, nil},
		"the sole voter was replaced":           {[]hostID{1}, []hostID{4}, []hostID{4}, allHosts, nil},
	}, expectOlderBackupDoesNotServe)
}

func TestOlderBackupDoesNotServeBeforeTheHostsWithTheNewerOneStart(t *testing.T) {
	older, newer := listHosts(1, 3), listHosts(4, 6)
	expectOlderBackupDoesNotServe(t, mixedRestore{older, newer, newer, older, newer})
}

// Three of six hosts found no catalog by themselves.
func TestRestoredGroupServesOnceTheSilentHostsAreDeclaredLost(t *testing.T) {
	type variant struct {
		hostCount, peerCount int
		caller               hostID
	}
	runVariants(t, map[string]variant{
		"most hosts run":                         {4, 4, 1},
		"half of the hosts run":                  {6, 6, 1},
		"the caller is not the lowest host":      {6, 6, 3},
		"only the backup names the silent hosts": {6, 3, 1},
	}, func(t *testing.T, v variant) {
		voters, silentHosts := listHosts(1, 3), listHosts(1, 6)[3:v.hostCount]
		runDeployment(t, v.hostCount, placement{1: voters, 2: silentHosts}, func(c *directoryCluster) {
			backup := c.takeBackup(1, termraft.BackupOptions{})
			restored := newDirectoryCluster(c.T, "restored", v.peerCount, 1)
			for _, host := range voters {
				restored.restoreWithBackupVoters(host, backup)
			}
			restored.startHosts(voters...)
			time.Sleep(recoveryBound)
			restored.restartHosts(voters...)
			for i, host := range silentHosts {
				time.Sleep(recoveryBound)
				restored.expectNoAnswers(1, voters...)
				expectMessage(c.T, restored.getGroup(1, 1).Status().Err, fmt.Sprint("waits for hosts ", silentHosts[i:]))
				restored.declareHostsLost(v.caller, host)
			}
			restored.waitForCommands(1, 1, "first")
		})
	})
}
