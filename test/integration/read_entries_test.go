package termraft_test

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// entryReader applies a change stream to a state machine of its own.
type entryReader struct {
	*machine
	next func() (termraft.Entry, error, bool)
}

func (c *fixture) openEntryReader(ctx context.Context, host hostID, afterIndex uint64) *entryReader {
	var position termraft.Position
	if afterIndex > 0 {
		var err error
		position, err = c.getReplica(host).GetPosition(ctx, afterIndex)
		requireNoError(c.t, err)
	}
	next, stop := iter.Pull2(c.getReplica(host).ReadEntries(ctx, position))
	c.t.Cleanup(stop)
	return &entryReader{machine: &machine{ledger: &c.ledger}, next: next}
}

// readUpTo applies the entries up to the command at index, or returns the error that has ended the sequence.
func (r *entryReader) readUpTo(index uint64) error {
	for r.getState().LastIndex < index {
		entry, err, isYielded := r.next()
		if !isYielded {
			return errors.New("the sequence has ended without an error")
		}
		if err != nil {
			if _, _, isYielded = r.next(); isYielded {
				return errors.New("the sequence continues after an error")
			}
			return err
		}
		r.Apply(entry)
		clear(entry.Data)
	}
	return nil
}

func (c *fixture) expectStateOf(host hostID, reader *entryReader) {
	c.t.Helper()
	expected := c.GetStateMachine(host, 1).getState()
	requireNoError(c.t, reader.readUpTo(expected.LastIndex))
	expectEqual(c.t, "the reader's state", reader.getState(), expected)
}

// commitMixedEntries commits commands between entries that Apply never gets.
func (c *fixture) commitMixedEntries() {
	ctx := c.t.Context()
	leader := c.setLeader(1)
	client, err := leader.RegisterClient(ctx, 1)
	requireNoError(c.t, err)
	payload := newPayload(0)
	for range 2 {
		_, err = leader.ProposeOnce(ctx, client, 2, payload)
		requireNoError(c.t, err)
	}
	for sequence := range uint64(2) { // an expired and a reused number
		_, err = leader.ProposeOnce(ctx, client, sequence+1, newPayload(0))
		expectTrue(c.t, err != nil, "sequence %d was applied", sequence+1)
	}
	requireNoError(c.t, leader.UnregisterClient(ctx, client))
	_, err = leader.ProposeOnce(ctx, client, 3, newPayload(0))
	expectError(c.t, err, termraft.ErrClientEvicted)
	requireNoError(c.t, leader.RemoveMember(ctx, 3))
	c.setLeader(2)
	c.commit(10, 100<<10)
	c.WaitForReplicas(1)
}

func disableRetention(config *termraft.Config) { config.ChangeStreamBytes = 1 }

func TestReadEntriesYieldsWhatApplyGets(t *testing.T) {
	runCluster(t, options{configure: disableRetention}, func(t *testing.T, c *fixture) {
		c.commit(1, 0)
		reader := c.openEntryReader(t.Context(), 1, 0)
		requireNoError(t, reader.readUpTo(1))
		c.commitMixedEntries()
		c.expectStateOf(2, c.openEntryReader(t.Context(), 2, 0))
		time.Sleep(10 * electionTimeout)
		expectError(t, c.openEntryReader(t.Context(), 2, 0).readUpTo(1), termraft.ErrCompacted)
		c.expectStateOf(1, reader)
		time.Sleep(electionTimeout)
		expectError(t, c.openEntryReader(t.Context(), 1, 0).readUpTo(1), termraft.ErrCompacted)
	})
}

func TestReadEntriesYieldsNoDuplicateAfterARestart(t *testing.T) {
	runCases(t, options{}, map[string]bool{"replay": false, "restore": true}, func(t *testing.T, c *fixture, restores bool) {
		leader := c.setLeader(1)
		client, err := leader.RegisterClient(t.Context(), 1)
		payload := newPayload(0)
		for i := 0; i < 2 && err == nil; i++ {
			_, err = leader.ProposeOnce(t.Context(), client, 1, payload)
		}
		if restores && err == nil {
			_, err = leader.Snapshot(t.Context())
		}
		requireNoError(t, err)
		c.RestartHost(1)
		c.Propose(1, newPayload(0))
		c.WaitForReplicas(1)
		c.expectStateOf(1, c.openEntryReader(t.Context(), 1, 0))
	})
}

func TestReadEntriesFollowsLoadAndLeaderChanges(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		ctx, cancel := context.WithCancel(t.Context())
		reader := c.openEntryReader(ctx, 1, 0)
		result := make(chan error)
		go func() { result <- reader.readUpTo(math.MaxUint64) }()
		for range 3 {
			c.setLeader(1)
			c.IsolateHost(1)
			c.getReplica(1).ProposeAsync(newPayload(0)) // stored on host 1, and replaced later
			time.Sleep(2 * electionTimeout)
			c.commit(20, 100)
			c.HealNetwork()
			c.WaitForReplicas(1)
			c.commit(100, 2<<10)
		}
		time.Sleep(electionTimeout)
		cancel()
		expectError(t, <-result, context.Canceled)
		c.expectStateOf(1, reader)
	})
}

func TestReadEntriesDoesNotWaitForTheLocalDisk(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		leader := c.setLeader(1)
		reader := c.openEntryReader(t.Context(), 1, leader.Status().AppliedIndex)
		c.StallDisk(1)
		defer c.RepairDisk(1)
		c.commit(3, 0)
		c.expectStateOf(1, reader)
	})
}

func TestStalledReaderPinsABoundedLog(t *testing.T) {
	runCluster(t, options{hostCount: 1, configure: disableRetention}, func(t *testing.T, c *fixture) {
		c.commit(1, 0)
		reader := c.openEntryReader(t.Context(), 1, 0)
		requireNoError(t, reader.readUpTo(1))
		for range 70 {
			c.commit(1, 1<<20)
			time.Sleep(electionTimeout / 5)
		}
		expectError(t, reader.readUpTo(c.GetStateMachine(1, 1).getState().LastIndex), termraft.ErrCompacted)
	})
}

func TestWaitingReaderEndsWithOneError(t *testing.T) {
	type variant struct {
		expected error
		run      func(*fixture)
	}
	runCases(t, options{configure: disableRetention}, map[string]variant{
		"Stop":  {termraft.ErrClosed, func(c *fixture) { requireNoError(c.t, c.getReplica(3).Stop(c.t.Context())) }},
		"Close": {termraft.ErrClosed, func(c *fixture) { c.StopHost(3) }},
		"panic": {termraft.ErrHalted, func(c *fixture) {
			c.GetStateMachine(3, 1).setHook(stepApply, func() error { return errInjected })
			c.commit(1, 0)
		}},
		"removal": {termraft.ErrRemoved, func(c *fixture) {
			requireNoError(c.t, c.getReplica(1).RemoveMember(c.t.Context(), 3))
		}},
		"snapshot installation": {termraft.ErrCompacted, func(c *fixture) {
			c.IsolateHost(3)
			time.Sleep(3 * electionTimeout)
			c.commit(10, 100<<10)
			time.Sleep(10 * electionTimeout)
			c.HealNetwork()
		}},
	}, func(t *testing.T, c *fixture, v variant) {
		c.setLeader(1)
		reader := c.openEntryReader(t.Context(), 3, 0)
		result := make(chan error)
		go func() { result <- reader.readUpTo(1) }()
		time.Sleep(5 * electionTimeout)
		v.run(c)
		expectError(t, <-result, v.expected)
	})
}

// readNextEntry returns the first result of ReadEntries on group 1.
func (c *restoreFixture) readNextEntry(host hostID, after termraft.Position) (termraft.Entry, error) {
	group, _ := c.hosts[host].Group(1)
	next, stop := iter.Pull2(group.ReadEntries(newTimeout(c.T, recoveryBound), after))
	defer stop()
	entry, err, _ := next()
	return entry, err
}

func TestReadEntriesRefusesThePositionOfALostEntry(t *testing.T) {
	for name, createGroup := range map[string]func(*restoreFixture){
		"restore":  func(c *restoreFixture) { c.checkError(c.restoreGroup(1)) },
		"creation": func(c *restoreFixture) { c.createGroup(1, 1, c.voters...) },
	} {
		t.Run(name, func(t *testing.T) {
			runGroupRestoreTest(t, 3, func(c *restoreFixture) {
				for range 10 {
					c.commitCommand(1, 1, "lost")
				}
				group, _ := c.hosts[1].Group(1)
				position, err := group.GetPosition(c.newContext(), group.Status().AppliedIndex)
				c.checkError(err)
				c.checkError(c.hosts[1].DestroyGroup(c.newContext(), 1))
				createGroup(c)
				for _, commandCount := range []int{1, 30} { // the log ends before the position, then after it
					for range commandCount {
						c.commitCommand(1, 1, "new")
					}
					_, err = c.readNextEntry(1, position)
					expectError(c.T, err, termraft.ErrUnknownPosition)
				}
			})
		})
	}
}

func TestReadEntriesResumesAtThePositionOfARestoredBackup(t *testing.T) {
	runGroupRestoreTest(t, 3, func(c *restoreFixture) {
		info, err := termraft.VerifyBackup(bytes.NewReader(c.backup))
		c.checkError(err)
		c.checkError(c.hosts[1].DestroyGroup(c.newContext(), 1))
		c.checkError(c.restoreGroup(1))
		c.commitCommand(1, 1, "new")
		entry, err := c.readNextEntry(1, termraft.Position{Index: info.Groups[0].Index, Term: info.Groups[0].Term})
		c.checkError(err)
		expectEqual(c.T, "the next command", string(entry.Data), "new")
	})
}

func TestReaderResumesOnAnyReplicaWithinTheRetention(t *testing.T) {
	type variant struct {
		expectedErr  error
		duringOutage func(*fixture)
	}
	runCases(t, options{}, map[string]variant{
		"restart of all hosts": {nil, func(c *fixture) {
			for _, host := range c.GetHostIDs() {
				c.RestartHost(host)
			}
		}},
		"expired":   {termraft.ErrCompacted, func(*fixture) { time.Sleep(termraft.DefaultChangeStreamRetention) }},
		"too large": {termraft.ErrCompacted, func(c *fixture) { c.commit(termraft.DefaultChangeStreamBytes>>20+1, 1<<20) }},
		"scarce disk": {termraft.ErrCompacted, func(c *fixture) {
			c.GetDisk(2).SetCapacity(c.GetDisk(2).UsedBytes() + 1<<20)
		}},
	}, func(t *testing.T, c *fixture, v variant) {
		c.commit(1, 0)
		for _, err := range c.getReplica(1).ReadEntries(t.Context(), termraft.Position{}) {
			requireNoError(t, err)
			break
		}
		for range 2 {
			c.commit(10, 100<<10)
			time.Sleep(10 * electionTimeout)
		}
		v.duringOutage(c)
		c.commit(1, 0)
		time.Sleep(10 * electionTimeout)
		if reader := c.openEntryReader(t.Context(), 2, 0); v.expectedErr == nil {
			c.expectStateOf(2, reader)
		} else {
			expectError(t, reader.readUpTo(1), v.expectedErr)
		}
	})
}

func TestReadEntriesRefusesAPositionThatARecoveryOrARestoreHasLost(t *testing.T) {
	for name, loseEntries := range map[string]func(c *directoryCluster, backup []byte) *directoryCluster{
		"restore": (*directoryCluster).startRestoredCluster,
		"recovery": func(c *directoryCluster, _ []byte) *directoryCluster {
			c.stopHosts(2, 3)
			c.wipeHosts(2, 3)
			c.expectRecovery(1, nil, []hostID{2, 3}, 1, 0)
			c.startHosts(1, 2, 3)
			c.waitForVoters(1, 2, 3)
			return c
		},
	} {
		t.Run(name, func(t *testing.T) {
			runRecoveryTest(t, 3, 1, func(c *directoryCluster) {
				backup := c.takeBackup(1, termraft.BackupOptions{})
				c.stopHosts(1)
				lost := c.commitCommand(2, 1, "lost")
				next := &restoreFixture{directoryCluster: loseEntries(c, backup)}
				for range 30 {
					next.proposeToGroups(1, "new")
				}
				_, err := next.readNextEntry(1, termraft.Position{Index: lost.Index, Term: lost.Term})
				expectError(c.T, err, termraft.ErrUnknownPosition)
			})
		})
	}
}

func TestReadersThatShareALookupOwnTheirData(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		c.commit(1, 1)
		c.WaitForReplicas(1)
		group := c.getReplica(1)
		position, err := group.GetPosition(t.Context(), group.Status().AppliedIndex)
		expectTrue(t, err == nil, "GetPosition has failed with %v", err)
		ctx, cancel := context.WithCancel(t.Context())
		var readers sync.WaitGroup
		var entryCount atomic.Int64
		for range 5000 {
			readers.Go(func() {
				for entry, err := range group.ReadEntries(ctx, position) {
					if err == nil && len(entry.Data) > 0 && entry.Data[0] == 'x' {
						entry.Data[0] = 'y' // each reader owns its copy
						entryCount.Add(1)
					}
				}
			})
		}
		time.Sleep(time.Second)
		c.Propose(1, []byte("x"))
		time.Sleep(time.Second)
		cancel()
		readers.Wait()
		expectTrue(t, entryCount.Load() == 5000, "%d readers have got the entry, expected 5000", entryCount.Load())
	})
}
