package termraft_test

import (
	"fmt"
	"hash/crc32"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
)

// Each test shows a wrong answer that needs a faulty state machine. See journal/remaining-losses.md.

func TestMajorityWithAWrongStateServesNoRead(t *testing.T) {
	knownissue.ExpectFailure(t, "host 2 serves a read of a diverged state", func(t *testing.T) {
		runCluster(t, options{}, func(t *testing.T, c *fixture) {
			machines := c.startHashedMachines()
			machines[2].corruptChecksum()
			machines[3].corruptChecksum()
			c.commitThrough(1, databaseGroup)
			time.Sleep(40 * electionTimeout)
			expectTrue(t, c.GetGroup(2, databaseGroup).ReadBarrier(t.Context()) != nil, "host 2 serves a read of a diverged state")
		})
	})
}

func TestDisputedReplicaServesNoReadAfterARestartWithoutItsObjector(t *testing.T) {
	knownissue.ExpectFailure(t, "host 2 serves a read of a disputed state", func(t *testing.T) {
		runCluster(t, options{}, func(t *testing.T, c *fixture) {
			machines := c.startHashedMachines()
			c.StopHost(3)
			machines[2].corruptChecksum()
			c.commitThrough(1, databaseGroup)
			c.compactHashedLog(2) // the restart restores the wrong state
			time.Sleep(25 * electionTimeout)
			c.expectDispute(2)
			c.CrashHost(1)
			c.StopHost(2)
			restarted := c.restartHashedHost(2)
			time.Sleep(25 * electionTimeout)
			group := c.GetGroup(2, databaseGroup)
			_, err := group.ReadBarrierAtAsync(group.Status().AppliedIndex).Wait()
			expectTrue(t, err != nil || restarted.getState() == machines[1].getState(), "host 2 serves a read of a disputed state")
		})
	})
}

// divergingList is a commandList with a hash. If isFaulty is set, it stores and emits "wrong" instead of each command.
type divergingList struct {
	commandList
	isFaulty bool
}

func (l *divergingList) Apply(entry termraft.Entry) any {
	if l.isFaulty {
		entry.Data = []byte("wrong")
	}
	return l.commandList.Apply(entry)
}

func (l *divergingList) HashState() uint64 {
	return 1 + uint64(crc32.ChecksumIEEE(fmt.Append(nil, l.getCommands())))
}

func TestWatcherOfADivergedReplicaIsResetOnACorrectOne(t *testing.T) {
	knownissue.ExpectFailure(t, `the watcher keeps the value "wrong"`, func(t *testing.T) {
		runCluster(t, options{}, func(t *testing.T, c *fixture) {
			for _, host := range c.GetHostIDs() {
				c.startHashedGroup(host, &divergingList{isFaulty: host == 3})
			}
			requireNoError(t, c.GetHost(3).WaitReady(newTimeout(t, recoveryBound)))
			time.Sleep(15 * electionTimeout)
			var last termraft.Event
			for event, err := range c.GetGroup(3, databaseGroup).WatchEvents(newTimeout(t, recoveryBound), termraft.KeySet{}, termraft.Cursor{}) {
				requireNoError(t, err)
				if last = event; event.Kind == termraft.EventSynced {
					c.commitThrough(1, databaseGroup)
				} else if event.Kind == termraft.EventChange {
					break
				}
			}
			time.Sleep(40 * electionTimeout)
			expectError(t, c.GetGroup(3, databaseGroup).Status().Err, termraft.ErrDiverged)
			c.commitThrough(1, databaseGroup)
			for event, err := range c.GetGroup(1, databaseGroup).WatchEvents(newTimeout(t, recoveryBound), termraft.KeySet{}, last.Cursor) {
				requireNoError(t, err)
				expectTrue(t, event.Kind == termraft.EventReset, "the watcher keeps the value %q", last.Data)
				break
			}
		})
	})
}
