package termraft_test

import (
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// delayedHashMachine is a machine whose HashState takes hashDelay.
type delayedHashMachine struct {
	machine
	hashDelay atomic.Int64
}

func (m *delayedHashMachine) HashState() uint64 {
	time.Sleep(time.Duration(m.hashDelay.Load()))
	return 1 + m.getState().Checksum
}

func (m *machine) corruptChecksum() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.state.Checksum++
}

// startHashedMachines returns the state machines of databaseGroup, which host 1 leads, once its checks have ended.
func (c *fixture) startHashedMachines() map[hostID]*delayedHashMachine {
	machines := map[hostID]*delayedHashMachine{}
	for _, host := range c.GetHostIDs() {
		machines[host] = &delayedHashMachine{}
		c.startHashedGroup(host, machines[host])
	}
	requireNoError(c.t, c.GetHost(1).WaitReady(newTimeout(c.t, recoveryBound)))
	requireNoError(c.t, c.GetGroup(1, databaseGroup).TransferLeadership(c.t.Context(), 1))
	time.Sleep(15 * electionTimeout)
	return machines
}

func (c *fixture) commitThrough(host hostID, group groupID) {
	c.t.Helper()
	_, err := c.GetGroup(host, group).Propose(c.t.Context(), newPayload(0))
	requireNoError(c.t, err)
}

func TestReplicaThatHasMissedTheLastHashCheckIsCheckedAgain(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		machines := c.startHashedMachines()
		c.IsolateHost(3)
		machines[3].corruptChecksum()
		c.commitThrough(1, databaseGroup)
		time.Sleep(25 * electionTimeout)
		c.HealNetwork()
		time.Sleep(15 * electionTimeout)
		expectError(t, c.GetGroup(3, databaseGroup).Status().Err, termraft.ErrDiverged)
	})
}

func TestDivergedLeaderSendsNoSnapshotWhileAHashIsSlow(t *testing.T) {
	runCases(t, options{}, map[string]hostID{"on the leader": 1, "on the other voter": 2}, func(t *testing.T, c *fixture, slowHost hostID) {
		machines := c.startHashedMachines()
		c.StopHost(3)
		machines[slowHost].hashDelay.Store(int64(electionTimeout * 8 / 10))
		c.commitThrough(1, databaseGroup)
		time.Sleep(3 * electionTimeout) // for the check of this change
		machines[1].corruptChecksum()
		c.commitThrough(1, databaseGroup)
		_, err := c.GetGroup(1, databaseGroup).Snapshot(t.Context())
		requireNoError(t, err)
		time.Sleep(5 * electionTimeout) // for the compaction, which precedes the next check

		c.StartHost(3)
		c.startHashedGroup(3, &delayedHashMachine{})
		time.Sleep(30 * electionTimeout)
		expectEqual(t, "snapshots received", c.GetHost(3).Stats().SnapshotsReceived, 0)
		err = c.GetGroup(2, databaseGroup).Status().Err
		expectTrue(t, !errors.Is(err, termraft.ErrDiverged), "the correct replica has the error %v", err)

		requireNoError(t, c.GetHost(1).RebuildReplica(newTimeout(t, 30*electionTimeout), databaseGroup))
		expectEqual(t, "state", machines[1].getState(), machines[2].getState())
		time.Sleep(30 * electionTimeout)
		for _, host := range c.GetHostIDs() {
			c.commitThrough(host, databaseGroup)
		}
	})
}

func TestSnapshotIsSentAlthoughAHaltedVoterSendsNoHash(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		machines := c.startHashedMachines()
		machines[2].setHook(stepApply, func() error { return errInjected })
		c.commitThrough(1, databaseGroup)
		c.waitForError(2, databaseGroup, termraft.ErrHalted)
		requireNoError(t, c.GetHost(3).RebuildReplica(newTimeout(t, 15*electionTimeout), databaseGroup))
	})
}

// expectDispute fails unless host refuses reads and commands of databaseGroup, and says why.
func (c *fixture) expectDispute(host hostID) {
	c.t.Helper()
	const cause = "no state has a majority"
	group, ctx := c.GetGroup(host, databaseGroup), newTimeout(c.t, recoveryBound)
	appliedIndex := group.Status().AppliedIndex
	for _, err := range []error{
		group.ReadBarrier(ctx), getError(group.ReadBarrierAtAsync(appliedIndex).Wait()), getError(group.Propose(ctx, newPayload(0))),
	} {
		expectTrue(c.t, termraft.IsRetryable(err), "host %d has answered with error %v, expected a retryable refusal", host, err)
		expectMessage(c.t, err, cause)
	}
	expectMessage(c.t, group.WaitApplied(ctx, appliedIndex), cause)
	expectMessage(c.t, group.Status().Err, cause)
}

func TestReplicasWithoutAMajorityOfHashesRefuseCallsUntilTheirRebuild(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		machines := c.startHashedMachines()
		machines[2].corruptChecksum()
		machines[3].corruptChecksum()
		machines[3].corruptChecksum()
		c.commitThrough(1, databaseGroup)
		time.Sleep(40 * electionTimeout)
		for _, host := range c.GetHostIDs() {
			c.expectDispute(host)
		}
		info, err := c.GetHost(2).Backup(t.Context(), io.Discard, termraft.BackupOptions{Groups: []groupID{databaseGroup}})
		requireNoError(t, err)
		expectEqual(t, "Stale", info.Groups[0].Stale, false)

		requireNoError(t, c.GetGroup(2, databaseGroup).TransferLeadership(t.Context(), 1))
		rebuildErr := make(chan error)
		go func() { rebuildErr <- c.GetHost(2).RebuildReplica(newTimeout(t, 30*electionTimeout), databaseGroup) }()
		requireNoError(t, errors.Join(c.GetHost(3).RebuildReplica(newTimeout(t, 30*electionTimeout), databaseGroup), <-rebuildErr))
		time.Sleep(3 * electionTimeout)
		for _, host := range c.GetHostIDs() {
			c.commitThrough(host, databaseGroup)
			requireNoError(t, c.GetGroup(1, databaseGroup).ReadBarrier(t.Context()))
			expectEqual(t, "state", machines[host].getState(), machines[1].getState())
		}
	})
}

func TestDisputedReplicaServesAgainOnceAThirdVoterConfirmsIt(t *testing.T) {
	runCases(t, options{}, map[string]bool{"the objector runs": false, "the objector has crashed": true}, func(t *testing.T, c *fixture, crashesObjector bool) {
		machines := c.startHashedMachines()
		c.IsolateHost(3)
		machines[2].corruptChecksum()
		c.commitThrough(1, databaseGroup)
		time.Sleep(25 * electionTimeout)
		c.expectDispute(1)
		c.expectDispute(2)
		if crashesObjector {
			c.CrashHost(2)
		}
		c.HealNetwork()
		time.Sleep(recoveryBound)
		c.commitThrough(1, databaseGroup)
		requireNoError(t, c.GetGroup(1, databaseGroup).Status().Err)
	})
}
