package termraft_test

import (
	"context"
	"errors"
	"iter"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// expectRetainedEntry checks err, which a reader of a retained entry has received.
func expectRetainedEntry(t *testing.T, err error) {
	t.Helper()
	if errors.Is(err, termraft.ErrCompacted) {
		t.Fatal("ReadEntries returned ErrCompacted within the retention")
	}
	requireNoError(t, err)
}

// readFirstCommand opens a reader on replica, reads the command that follows position, and closes the reader.
func readFirstCommand(t *testing.T, replica *termraft.Group, position termraft.Position) error {
	for _, err := range replica.ReadEntries(newTimeout(t, recoveryBound), position) {
		return err
	}
	return errors.New("the sequence has ended without an error")
}

// commitAndGetPosition commits a command to group 1, and returns its position.
func (c *fixture) commitAndGetPosition() termraft.Position {
	c.t.Helper()
	position, err := c.getReplica(1).GetPosition(c.t.Context(), c.Propose(1, newPayload(0)).Index)
	requireNoError(c.t, err)
	return position
}

func limitRetentionToOneMebibyte(config *termraft.Config) {
	config.ChangeStreamBytes = 1 << 20
	config.SnapshotLogBytes = 64 << 10
}

func TestRetentionSurvivesARestartOfTheGroup(t *testing.T) {
	runCluster(t, options{hostCount: 1, configure: limitRetentionToOneMebibyte}, func(t *testing.T, c *fixture) {
		c.commit(1, 0)
		requireNoError(t, readFirstCommand(t, c.getReplica(1), termraft.Position{}))
		var position termraft.Position
		for range 20 {
			position = c.commitAndGetPosition()
			c.commit(1, 100<<10)
			time.Sleep(5 * electionTimeout)
		}
		requireNoError(t, readFirstCommand(t, c.getReplica(1), position))
		requireNoError(t, c.getReplica(1).Stop(t.Context()))
		replica, err := c.GetHost(1).StartGroup(c.NewGroupConfig(1, 1))
		requireNoError(t, err)
		time.Sleep(10 * electionTimeout)
		expectRetainedEntry(t, readFirstCommand(t, replica, position))
	})
}

// The log between two snapshots exceeds ChangeStreamBytes, but the reader needs only its last two entries.
func TestRetentionKeepsTheEndOfALargeLog(t *testing.T) {
	runCluster(t, options{hostCount: 1, configure: limitRetentionToOneMebibyte}, func(t *testing.T, c *fixture) {
		c.compactLog(4 << 20)
		position := c.commitAndGetPosition()
		c.commit(20, 100<<10)
		requireNoError(t, readFirstCommand(t, c.getReplica(1), position))
		position = c.commitAndGetPosition()
		c.commit(1, 0)
		c.compactLog(4 << 20)
		expectRetainedEntry(t, readFirstCommand(t, c.getReplica(1), position))
	})
}

func TestActiveReaderOfADatabaseKeepsItsLog(t *testing.T) {
	runCluster(t, options{hostCount: 1, configure: limitRetentionToOneMebibyte}, func(t *testing.T, c *fixture) {
		c.startHashedGroup(1, &commandDatabase{})
		c.waitForLeaders()
		replica := c.GetGroup(1, databaseGroup)
		next, stop := iter.Pull2(replica.ReadEntries(t.Context(), termraft.Position{}))
		defer stop()
		_, err, _ := next()
		requireNoError(t, err)
		for range 4 {
			_, err = replica.Propose(t.Context(), newPayload(512<<10))
			requireNoError(t, err)
			time.Sleep(10 * electionTimeout)
		}
		_, err, _ = next()
		expectRetainedEntry(t, err)
	})
}

// proposeSessionCommands commits count commands to group 1 with ProposeOnce, and returns the index of the last.
func (c *fixture) proposeSessionCommands(count uint64) (lastIndex uint64) {
	c.t.Helper()
	leader := c.setLeader(1)
	client, err := leader.RegisterClient(c.t.Context(), 1)
	requireNoError(c.t, err)
	for sequence := range count {
		result, err := leader.ProposeOnce(c.t.Context(), client, sequence+1, newPayload(0))
		requireNoError(c.t, err)
		lastIndex = result.Index
	}
	return lastIndex
}

func TestActiveReaderKeepsTheSessionCommandsThatItHasFetched(t *testing.T) {
	runCluster(t, options{hostCount: 1, configure: disableRetention}, func(t *testing.T, c *fixture) {
		lastIndex := c.proposeSessionCommands(3)
		requireNoError(t, c.saveSnapshot())
		c.commit(1, 0)
		time.Sleep(electionTimeout / 2) // the log is not compacted yet, and one read fetches all of it
		reader := c.openEntryReader(t.Context(), 1, 0)
		requireNoError(t, reader.readUpTo(1))
		time.Sleep(10 * electionTimeout)
		expectRetainedEntry(t, reader.readUpTo(lastIndex))
	})
}

func TestRetainedSessionCommandsAreReadableAfterARestart(t *testing.T) {
	runCluster(t, options{hostCount: 1}, func(t *testing.T, c *fixture) {
		c.proposeSessionCommands(1)
		requireNoError(t, readFirstCommand(t, c.getReplica(1), termraft.Position{}))
		c.compactLog(100)
		requireNoError(t, readFirstCommand(t, c.getReplica(1), termraft.Position{}))
		c.RestartHost(1)
		c.WaitForReplicas(1)
		expectRetainedEntry(t, readFirstCommand(t, c.getReplica(1), termraft.Position{}))
	})
}

// The reader has passed the new term's empty entry, but its program knows only the position of the last command.
func TestReaderOfAnIdleGroupResumesAtItsLastCommand(t *testing.T) {
	o := options{configure: func(config *termraft.Config) { config.ChangeStreamRetention = 10 * time.Second }}
	runCluster(t, o, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		position := c.commitAndGetPosition()
		go func() {
			for _, err := range c.getReplica(1).ReadEntries(newTimeout(t, 25*time.Second), position) {
				expectError(t, err, context.DeadlineExceeded)
			}
		}()
		c.setLeader(2)
		requireNoError(t, c.saveSnapshot())
		time.Sleep(26 * time.Second)
		c.commit(1, 0)
		expectRetainedEntry(t, readFirstCommand(t, c.getReplica(1), position))
	})
}

func TestReaderOfAnIdleGroupResumesAfterARestart(t *testing.T) {
	o := options{configure: func(config *termraft.Config) { config.ChangeStreamRetention = 10 * time.Second }}
	runCluster(t, o, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		position := c.commitAndGetPosition()
		requireNoError(t, readFirstCommand(t, c.getReplica(1), termraft.Position{}))
		c.setLeader(2)
		time.Sleep(electionTimeout)
		requireNoError(t, c.saveSnapshot())
		c.RestartHost(1)
		for _, err := range c.getReplica(1).ReadEntries(newTimeout(t, 25*time.Second), position) {
			expectError(t, err, context.DeadlineExceeded)
		}
		c.commit(1, 0)
		expectRetainedEntry(t, readFirstCommand(t, c.getReplica(1), position))
	})
}

func TestRetainedSessionCommandsAreReadableAfterARebuild(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		c.proposeSessionCommands(1)
		requireNoError(t, readFirstCommand(t, c.getReplica(3), termraft.Position{}))
		c.compactLog(100)
		requireNoError(t, readFirstCommand(t, c.getReplica(3), termraft.Position{}))
		requireNoError(t, c.GetHost(3).RebuildReplica(newTimeout(t, recoveryBound), 1))
		c.WaitForReplicas(1)
		expectRetainedEntry(t, readFirstCommand(t, c.getReplica(3), termraft.Position{}))
	})
}

// A stalled reader postpones a compaction until the log exceeds the 64 MiB that each of 16 groups may keep.
func TestRetentionOfADatabaseSurvivesAPostponedCompaction(t *testing.T) {
	runCluster(t, options{hostCount: 1, groupCount: 15, configure: limitRetentionToOneMebibyte}, func(t *testing.T, c *fixture) {
		const group = 16
		replica, err := c.GetHost(1).StartGroup(
			termraft.GroupConfig{ID: group, InitialVoters: c.GetHostIDs(), StateMachine: &databaseMachine{}})
		requireNoError(t, err)
		c.WaitUntil("the replica serves", func() bool { return replica.ReadBarrier(t.Context()) == nil })
		commitCommands := func(count, payloadBytes int) (position termraft.Position) {
			for range count {
				result, err := replica.Propose(t.Context(), newPayload(payloadBytes))
				requireNoError(t, err)
				position, err = replica.GetPosition(t.Context(), result.Index)
				requireNoError(t, err)
				time.Sleep(electionTimeout)
			}
			return position
		}
		next, stop := iter.Pull2(replica.ReadEntries(t.Context(), termraft.Position{}))
		defer stop()
		commitCommands(1, 0)
		_, err, _ = next()
		requireNoError(t, err)
		commitCommands(120, 512<<10)
		position := commitCommands(33, 128<<10) // just before the limit
		commitCommands(5, 128<<10)
		stop()
		time.Sleep(10 * electionTimeout)
		expectRetainedEntry(t, readFirstCommand(t, replica, position))
	})
}

func TestReplicaThatWasDownDuringAReadKeepsItsLog(t *testing.T) {
	runCase := func(t *testing.T, isDown bool) {
		runCluster(t, options{configure: limitRetentionToOneMebibyte}, func(t *testing.T, c *fixture) {
			c.setLeader(1)
			position := c.commitAndGetPosition()
			c.WaitForReplicas(1)
			if isDown {
				c.StopHost(3)
			}
			requireNoError(t, readFirstCommand(t, c.getReplica(1), termraft.Position{}))
			time.Sleep(2 * electionTimeout)
			if isDown {
				c.StartHost(3)
			}
			c.WaitForReplicas(1)
			c.commit(2, 64<<10)
			time.Sleep(10 * electionTimeout)
			requireNoError(t, readFirstCommand(t, c.getReplica(2), position))
			expectRetainedEntry(t, readFirstCommand(t, c.getReplica(3), position))
		})
	}
	t.Run("control", func(t *testing.T) { runCase(t, false) })
	t.Run("down", func(t *testing.T) {
		runCase(t, true)
	})
}
