package termraft_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// Both sides of the fork have had one term, which only their snapshots describe after the restart.
func TestConflictOfTwoLeadersOfOneTermIsDetectedAfterSnapshotsAndRestarts(t *testing.T) {
	t.Parallel()
	for _, laterTermCount := range []int{0, 12} {
		t.Run(fmt.Sprint(laterTermCount, " later terms"), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := newForkedFixture(t, fork{firstCount: 5, secondCount: 9, hasEqualTerms: true, isCompacted: true})
				c.CrashHost(1)
				c.CrashHost(2)
				c.HealNetwork()
				for i := range laterTermCount {
					c.SetLeader(1, hostID(5-i%2))
				}
				for _, host := range listHosts(3, 5) {
					c.RestartHost(host)
				}
				c.commit(1, 0)
				c.cutLinks([]hostID{1, 2}, 3)
				c.SetLeader(1, 4)
				for _, host := range listHosts(1, 2) {
					c.StartHost(host)
					time.Sleep(3 * electionTimeout)
					expectError(t, c.getReplica(host).ReadBarrier(t.Context()), termraft.ErrHalted)
				}
			})
		})
	}
}
