package termraft_test

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
	"github.com/lorimer-scheduling/termraft/internal/testkit/netfault"
)

// runWithDelayedLinks runs test while host 3 leads group 1 on hosts 3 to 5. Writes wait while isDelayed, if set, returns true.
func runWithDelayedLinks(t *testing.T, test func(c *directoryCluster, delayLinks func(isDelayed func(from, to hostID) bool))) {
	runManagedDeployment(t, 5, func(c *directoryCluster) {
		var predicate atomic.Pointer[func(from, to hostID) bool]
		delayLinks := func(isDelayed func(from, to hostID) bool) { predicate.Store(&isDelayed) }
		delayLinks(nil)
		defer func() {
			delayLinks(nil)
			time.Sleep(electionTimeout)
		}()
		installDelay := wrapConnections(func(conn net.Conn, from, to hostID) net.Conn {
			return netfault.HookWrites(conn, func(conn net.Conn, data []byte) (int, error) {
				for isDelayed := *predicate.Load(); isDelayed != nil && isDelayed(from, to); isDelayed = *predicate.Load() {
					time.Sleep(time.Millisecond)
				}
				return conn.Write(data)
			})
		})
		c.configure = func(config *termraft.Config) {
			installDelay(config)
			config.DisableRelays = true
		}
		c.restartHosts(c.hostIDs...)
		c.waitForVoters(c.hostIDs...)
		time.Sleep(recoveryBound)
		c.checkError(c.getGroup(3, 1).TransferLeadership(c.newContext(), 3))
		time.Sleep(recoveryBound)
		test(c, delayLinks)
	})
}

// The leader keeps sending heartbeats to host 5, because it has no acknowledgement of the entry that host 5 has forwarded.
// Host 5 cannot fetch the catalog's record either, so the one that it has still lists it.
func TestReplicaThatIsDeletedAfterItsRemovalIsNotStartedAgain(t *testing.T) {
	runWithDelayedLinks(t, func(c *directoryCluster, delayLinks func(func(from, to hostID) bool)) {
		delayLinks(func(_, to hostID) bool { return to == 5 })
		c.getGroup(5, 1).ProposeAsync([]byte("forwarded"))
		time.Sleep(electionTimeout / 20)
		c.expectCommands(3, 1, "first", "forwarded")
		delayLinks(func(from, _ hostID) bool { return from == 5 })
		c.checkError(c.getGroup(3, 1).RemoveMember(c.newContext(), 5))
		time.Sleep(electionTimeout / 5)
		expectEqual(c.T, "member count on host 5", len(c.getGroup(5, 1).Status().Members), 2)
		c.checkError(c.hosts[5].DeleteGroup(c.newContext(), 1))
		time.Sleep(electionTimeout)
		expectTrue(c.T, c.getGroup(5, 1) == nil, "host 5 runs the deleted replica again")

		delayLinks(nil)
		c.checkError(c.getGroup(3, 1).AddMember(c.newContext(), 5))
		c.waitForCommands(5, 1, "first", "forwarded")
	})
}

// Host 5 still has the record that lists it. See journal/bugs/handover-abandons-removed-replica.md.
func TestReplicaThatIsDeletedBeforeItHearsOfItsRemovalIsNotStartedAgain(t *testing.T) {
	knownissue.ExpectFailure(t, "host 5 runs the deleted replica again", func(t *testing.T) {
		runWithDelayedLinks(t, func(c *directoryCluster, delayLinks func(func(from, to hostID) bool)) {
			delayLinks(func(_, to hostID) bool { return to == 5 })
			c.checkError(c.getGroup(3, 1).RemoveMember(c.newContext(), 5))
			c.checkError(c.hosts[5].DeleteGroup(c.newContext(), 1))
			time.Sleep(electionTimeout)
			expectTrue(c.T, c.getGroup(5, 1) == nil, "host 5 runs the deleted replica again")
		})
	})
}
