package termraft_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
)

// compactHashedLog makes host 1 replace its log of databaseGroup with a snapshot.
func (c *fixture) compactHashedLog() {
	_, err := c.GetGroup(1, databaseGroup).Snapshot(c.t.Context())
	requireNoError(c.t, err)
	time.Sleep(5 * electionTimeout)
}

func TestDivergedLeaderSendsNoSnapshotWhileTheOtherVoterIsDown(t *testing.T) {
	knownissue.ExpectFailure(t, "host 3 has the diverged state", func(t *testing.T) {
		runCluster(t, options{}, func(t *testing.T, c *fixture) {
			machines := c.startHashedMachines()
			c.StopHost(3)
			c.commitThrough(1, databaseGroup)
			time.Sleep(3 * electionTimeout) // for the check of this change
			c.CrashHost(2)
			machines[1].corruptChecksum()
			c.compactHashedLog()
			c.StartHost(3)
			receiver := &delayedHashMachine{}
			c.startHashedGroup(3, receiver)
			time.Sleep(30 * electionTimeout)
			expectTrue(t, receiver.getState() != machines[1].getState(), "host 3 has the diverged state")
		})
	})
}

// The leader cannot tell whether its own state or that of host 2 is wrong.
func TestCorrectLeaderSendsASnapshotAfterItsObjectorHasCrashed(t *testing.T) {
	knownissue.ExpectFailure(t, "host 3 has received no snapshot", func(t *testing.T) {
		runCluster(t, options{}, func(t *testing.T, c *fixture) {
			machines := c.startHashedMachines()
			c.StopHost(3)
			machines[2].corruptChecksum()
			c.commitThrough(1, databaseGroup)
			c.compactHashedLog()
			time.Sleep(15 * electionTimeout)
			c.expectLog("replicas differ", "host=1")
			c.CrashHost(2)
			c.StartHost(3)
			c.startHashedGroup(3, &delayedHashMachine{})
			time.Sleep(60 * electionTimeout)
			receivedCount := c.GetHost(3).Stats().SnapshotsReceived

			c.RestartHost(1) // the documented remedy
			c.startHashedGroup(1, &delayedHashMachine{})
			time.Sleep(20 * electionTimeout)
			c.commitThrough(3, databaseGroup)
			expectTrue(t, receivedCount > 0, "host 3 has received no snapshot")
		})
	})
}

func TestUntaggedDatabaseOfACopyWithTheSameLabelIsRestored(t *testing.T) {
	knownissue.ExpectFailure(t, "[first drill", func(t *testing.T) {
		runDeployment(t, 3, nil, func(c *directoryCluster) {
			databases, foreign := c.runDrill()
			databases[0] = foreign
			c.startHosts(c.hostIDs...)
			for i, host := range c.hostIDs {
				untagged := databases[i].commandDatabase
				group, err := c.hosts[host].StartGroup(termraft.GroupConfig{ID: databaseGroup, InitialVoters: c.hostIDs, StateMachine: untagged})
				c.checkError(err)
				c.machines[group] = &untagged.commandList
			}
			time.Sleep(20 * electionTimeout)
			c.stopAllHosts()
			expectEqual(t, "commands", fmt.Sprint(foreign.getCommands()), "[first second]")
		})
	})
}
