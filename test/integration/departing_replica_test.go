package termraft_test

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// checkCallOnDepartingReplica calls removeHost before host 3 has received the committed entry of its call.
func checkCallOnDepartingReplica(t *testing.T, voterCount int, removeHost func(t *testing.T, c *fixture, leader *termraft.Group)) {
	runCluster(t, options{hostCount: voterCount, voterCount: voterCount, configure: limitBandwidth(3, 1<<20)}, func(t *testing.T, c *fixture) {
		leader := c.setLeader(1)
		time.Sleep(3 * electionTimeout)
		c.commit(1, 200<<10) // occupies the link to host 3 for 0.2 s
		c.commit(1, 300<<10) // is not sent to host 3 before that ends, because it takes another lane
		time.Sleep(time.Millisecond)
		payload := newPayload(0)
		future := c.getReplica(3).ProposeAsync(payload)
		time.Sleep(10 * time.Millisecond)
		_, isApplied := c.ledger.find(payload[:keyBytes])
		if !isApplied {
			t.Fatal("the leader has not applied the forwarded payload")
		}
		removeHost(t, c, leader)
		_, err := future.Wait()
		expectTrue(t, err == nil, "the committed call on the removed replica has ended with error %v", err)
	})
}

func TestCommittedCallOnARemovedReplicaGetsItsOutcome(t *testing.T) {
	checkCallOnDepartingReplica(t, 3, func(t *testing.T, _ *fixture, leader *termraft.Group) {
		requireNoError(t, leader.RemoveMember(t.Context(), 3))
		requireNoError(t, leader.TransferLeadership(t.Context(), 2))
	})
}

func TestCallOnARemovedReplicaGetsItsOutcomeAfterALeaderCrash(t *testing.T) {
	checkCallOnDepartingReplica(t, 4, func(t *testing.T, c *fixture, leader *termraft.Group) {
		requireNoError(t, leader.RemoveMember(t.Context(), 3))
		time.Sleep(10 * time.Millisecond) // the other voters learn that the removal has committed
		c.CrashHost(1)
	})
}
