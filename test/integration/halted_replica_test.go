package termraft_test

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

func TestHaltedReplicaStoresASnapshotAndKeepsItsDatabase(t *testing.T) {
	for name, halt := range map[string]func(c *databaseCluster){
		"diverged": func(c *databaseCluster) { c.injectDivergence(3) },
		"panicked": func(c *databaseCluster) {
			c.machines[3].setHook(stepApply, func() error { return errInjected })
			c.commitCommands(1, 1)
			c.waitForError(3, databaseGroup, termraft.ErrHalted)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runDatabaseCluster(t, func(t *testing.T, c *databaseCluster) {
				halt(c)
				haltedState := c.machines[3].getState()
				c.IsolateHost(3)
				time.Sleep(recoveryBound)
				c.commitCommands(1, 3)
				for _, host := range []hostID{1, 2} { // a rebuild compacts the log that is kept for an absent member
					requireNoError(t, c.GetHost(host).RebuildReplica(t.Context(), databaseGroup))
					c.commitCommands(host, 0)
				}
				c.HealNetwork()
				time.Sleep(recoveryBound)
				c.CrashHost(2)
				c.commitCommands(1, 1)
				expectError(t, c.GetGroup(3, databaseGroup).Status().Err, termraft.ErrHalted)
				expectEqual(t, "state", c.machines[3].getState(), haltedState)
			})
		})
	}
}

func TestLogOfAStalledStateMachineIsBounded(t *testing.T) {
	runCases(t, options{}, map[string]func(c *fixture) (repair func()){
		"Apply panics": func(c *fixture) func() {
			c.GetStateMachine(3, 1).setHook(stepApply, func() error { return errInjected })
			return func() { c.RestartHost(3) }
		},
		"Apply blocks": func(c *fixture) func() { return c.blockApply(3, 1) },
		"Restore fails": func(c *fixture) func() {
			_, err := c.getReplica(3).Snapshot(c.t.Context())
			requireNoError(c.t, err)
			c.StopHost(3)
			c.startPrepared(3, func(m *machine) { m.setHook(stepRestore, func() error { return errInjected }) })
			return func() { c.GetStateMachine(3, 1).setHook(stepRestore, nil) }
		},
	}, func(t *testing.T, c *fixture, stall func(*fixture) func()) {
		const entryCount, entryBytes = 72, 1 << 20 // more than the 64 MiB that a group may retain
		c.setLeader(1)
		c.commit(1, 0)
		c.WaitForReplicas(1)
		repair := stall(c)
		time.Sleep(electionTimeout)
		for range entryCount {
			c.commit(1, entryBytes)
			time.Sleep(electionTimeout / 5)
		}
		time.Sleep(10 * electionTimeout)
		_, err := c.GetHost(3).ReadStoredEntries(1, entryCount/2, entryCount/2)
		expectError(t, err, termraft.ErrCompacted)
		repair()
		c.expectSameState(3)
	})
}
