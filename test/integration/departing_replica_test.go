package termraft_test

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
)

// The leader changes before host 3 has received its committed entry, and the successor sends nothing to a removed host.
func TestCommittedCallOnARemovedReplicaGetsItsOutcome(t *testing.T) {
	knownissue.ExpectFailure(t, "the committed call on the removed replica", func(t *testing.T) {
		runCluster(t, options{configure: limitBandwidth(3, 1<<20)}, func(t *testing.T, c *fixture) {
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
			requireNoError(t, leader.RemoveMember(t.Context(), 3))
			requireNoError(t, leader.TransferLeadership(t.Context(), 2))
			_, err := future.Wait()
			expectTrue(t, err == nil, "the committed call on the removed replica has ended with error %v", err)
		})
	})
}
