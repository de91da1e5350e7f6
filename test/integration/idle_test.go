package termraft_test

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

func TestIdleHostsSendFewerHeartbeatsUntilACall(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		leader := c.setLeader(1)
		elections := c.countElections()
		getContactAge := func() time.Duration { return time.Since(leader.Status().Members[1].LastContact) }
		measureLongestAge := func(step func()) (longest time.Duration) {
			for range 200 {
				step()
				time.Sleep(electionTimeout / 20)
				longest = max(longest, getContactAge())
			}
			return longest
		}
		time.Sleep(5 * electionTimeout)
		idleAge := measureLongestAge(func() {})
		expectTrue(t, idleAge > electionTimeout/5 && idleAge <= electionTimeout*35/100,
			"an idle leader's last contact was up to %v old, expected three heartbeat intervals", idleAge)

		startedAt := time.Now()
		c.Propose(1, nil)
		c.expectWithin("a proposal to an idle group", startedAt, electionTimeout/100)
		time.Sleep(electionTimeout / 10)
		busyAge := measureLongestAge(func() { _ = leader.WaitApplied(t.Context(), 1) })
		expectTrue(t, busyAge <= electionTimeout/5, "a busy leader's last contact was up to %v old", busyAge)
		expectEqual(t, "elections", c.countElections(), elections)
	})
}

// The status report shows a host as reachable only if its LastContact is within one election timeout.
func TestIdleFollowerReportsRecentContactWithItsLeader(t *testing.T) {
	runCluster(t, options{configure: addLatency}, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		var longestAge time.Duration
		for range 400 {
			time.Sleep(electionTimeout / 20)
			longestAge = max(longestAge, time.Since(c.getStatus(2).Members[0].LastContact))
		}
		expectTrue(t, longestAge < electionTimeout, "an idle follower's last contact was up to %v old", longestAge)
	})
}

func TestIdleGroupReplacesASilentLeader(t *testing.T) {
	phases := map[string]time.Duration{"early": 0, "middle": electionTimeout / 7, "late": electionTimeout * 2 / 7}
	runCases(t, options{}, phases, func(_ *testing.T, c *fixture, phase time.Duration) {
		c.setLeader(1)
		time.Sleep(5*electionTimeout + phase)
		c.IsolateHost(1)
		c.waitWithin(electionTimeout*5/4, "a new leader", func() bool {
			return c.getStatus(2).Role == termraft.Leader || c.getStatus(3).Role == termraft.Leader
		})
	})
}
