package termraft_test

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// snapshotFault keeps the snapshots of m from completing until repair is called.
type snapshotFault func(t *testing.T, m *machine) (repair func())

var snapshotFaults = map[string]snapshotFault{
	"Snapshot fails": func(_ *testing.T, m *machine) func() {
		m.setHook(stepSnapshot, func() error { return errInjected })
		return func() { m.setHook(stepSnapshot, nil) }
	},
	"WriteTo blocks": func(t *testing.T, m *machine) func() {
		wait, open := newGate(t)
		m.setHook(stepWrite, func() error { wait(); return nil })
		return open
	},
}

func runSnapshotFaults(t *testing.T, test func(t *testing.T, c *fixture, injectFault snapshotFault)) {
	o := options{groupCount: 2, configure: func(config *termraft.Config) { config.SnapshotLogBytes = 64 << 10 }}
	runCases(t, o, snapshotFaults, test)
}

func TestFollowerThatCannotSaveSnapshotsLeavesSpaceToOtherGroups(t *testing.T) {
	runSnapshotFaults(t, func(t *testing.T, c *fixture, injectFault snapshotFault) {
		const availableBytes, entryBytes = 12 << 20, 256 << 10
		c.limitVolumes()
		c.setLeader(1)
		c.waitForLeaders()
		c.leaveAvailableSpace(availableBytes, 3)
		repair := injectFault(t, c.GetStateMachine(3, 1))
		defer repair()
		for range 2 * availableBytes / entryBytes {
			c.commit(1, entryBytes)
			time.Sleep(time.Second)
			_, err := c.GetGroup(3, 2).Propose(t.Context(), newPayload(0))
			requireNoError(t, err)
		}
		c.expectSameState(3)
		repair() // a blocked save now ends with an older snapshot than the stored one
		time.Sleep(electionTimeout)
		c.RestartHost(3)
		c.expectSameState(3)
	})
}

func TestFollowerThatCannotSaveAGrownStateRecoversFromAFullDisk(t *testing.T) {
	const failure = "host 3 stays full"
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		c.GetDisk(3).SetCapacity(64 << 20)
		c.setLeader(1)
		c.leaveAvailableSpace(24<<20, 3)
		c.GetStateMachine(3, 1).setHook(stepSnapshot, func() error { return errInjected })
		c.Propose(1, newPaddingCommand(largeStateBytes))
		for range 120 {
			c.commit(1, 256<<10)
			time.Sleep(time.Second / 4)
		}
		time.Sleep(30 * time.Second)
		expectTrue(t, c.GetHost(3).Stats().DiskAvailableBytes > 1<<20, failure)
	})
}

func TestNonVoterThatCannotSaveASlightlyGrownStateRecoversFromAFullDisk(t *testing.T) {
	const failure = "host 3 stays full"
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		c.GetDisk(3).SetCapacity(64 << 20)
		c.setLeader(1)
		requireNoError(t, c.getReplica(1).AddNonVoter(t.Context(), 3))
		c.waitForNonVoter(3)
		c.leaveAvailableSpace(24<<20, 3)
		c.GetStateMachine(3, 1).setHook(stepSnapshot, func() error { return errInjected })
		c.Propose(1, newPaddingCommand(16))
		for range 120 {
			c.commit(1, 256<<10)
			time.Sleep(time.Second / 4)
		}
		time.Sleep(30 * time.Second)
		expectTrue(t, c.GetHost(3).Stats().DiskAvailableBytes > 1<<20, failure)
	})
}

func TestFollowerThatCannotSaveSnapshotsCatchesUpFromOne(t *testing.T) {
	runSnapshotFaults(t, func(t *testing.T, c *fixture, injectFault snapshotFault) {
		c.setLeader(1)
		defer injectFault(t, c.GetStateMachine(3, 1))()
		c.commit(2, 64<<10)
		time.Sleep(2 * electionTimeout)
		c.IsolateHost(3)
		for range 4 {
			c.commit(2, 64<<10)
			time.Sleep(10 * electionTimeout)
		}
		c.HealNetwork()
		c.waitWithin(recoveryBound, "host 3 receives a snapshot", func() bool { return c.GetHost(3).Stats().SnapshotsReceived > 0 })
		c.expectSameState(3)
	})
}

// A follower that requested its leader's snapshot would get none, and could not take over meanwhile.
func TestGroupThatCannotSaveSnapshotsServesWhileItHasSpace(t *testing.T) {
	runSnapshotFaults(t, func(t *testing.T, c *fixture, injectFault snapshotFault) {
		c.limitVolumes()
		c.setLeader(1)
		c.leaveAvailableSpace(16<<20, 1, 2, 3)
		for _, host := range c.GetHostIDs() {
			defer injectFault(t, c.GetStateMachine(host, 1))()
		}
		for range 40 {
			c.commit(1, 256<<10)
			time.Sleep(time.Second)
		}
		for _, host := range c.GetHostIDs() {
			_, err := c.getReplica(host).Propose(t.Context(), newPayload(0))
			requireNoError(t, err)
			requireNoError(t, c.getReplica(host).ReadBarrier(t.Context()))
		}
		requireNoError(t, c.getReplica(1).TransferLeadership(t.Context(), 2))
	})
}
