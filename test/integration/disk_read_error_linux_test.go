package termraft_test

import (
	"syscall"
	"testing"
)

func TestRestartedReplicaReplacesASnapshotThatTheFilesystemHasLost(t *testing.T) {
	readErrors := map[string]error{"EIO": syscall.EIO, "EBADMSG": syscall.EBADMSG, "EUCLEAN": syscall.EUCLEAN}
	runVariants(t, readErrors, func(t *testing.T, readErr error) {
		checkUnreadableSnapshotIsRepaired(t, readErr, func(c *fixture) {
			c.RestartHost(1)
			c.expectSameState(1)
		})
	})
}
