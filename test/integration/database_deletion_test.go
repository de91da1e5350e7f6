package termraft_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

func TestDeletionLeavesTheDatabaseOfAnotherClusterUntouched(t *testing.T) {
	type variant struct{ isForeign, isDeletedFirst bool }
	for name, v := range map[string]variant{
		"own": {}, "own, deleted before the start": {isDeletedFirst: true},
		"foreign": {isForeign: true}, "foreign, deleted before the start": {isForeign: true, isDeletedFirst: true},
	} {
		t.Run(name, func(t *testing.T) {
			runDatabaseCluster(t, func(t *testing.T, c *databaseCluster) {
				c.StopHost(3)
				if m := c.machines[3]; v.isForeign {
					m.label = strings.Replace(m.label, `cluster "`, `cluster "other-`, 1)
				}
				c.StartHost(3)
				destroyGroup := func() {
					c.commitCommands(1, 0)
					requireNoError(t, c.GetHost(1).ForceDestroyGroup(t.Context(), databaseGroup))
					time.Sleep(recoveryBound)
				}
				if v.isDeletedFirst {
					destroyGroup()
				}
				var isReported atomic.Bool
				_, err := c.GetHost(3).StartGroup(termraft.GroupConfig{
					ID: databaseGroup, StateMachine: c.machines[3], OnDeleted: func() { isReported.Store(true) },
				})
				requireNoError(t, err)
				if !v.isDeletedFirst {
					destroyGroup()
				}
				c.WaitUntil("the run has ended", func() bool {
					_, isRunning := c.GetHost(3).Group(databaseGroup)
					return !isRunning
				})
				expectEqual(t, "OnDeleted was called", isReported.Load(), !v.isForeign)
			})
		})
	}
}
