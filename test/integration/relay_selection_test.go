package termraft_test

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// expectRelayByHost3 starts group 2 on hosts 3, 6 and 7 and one group for each of voterSets. It crashes hosts 4 and 5,
// and cuts the link between hosts 6 and 7, which are not in the catalog. Host 7 must still reach its leader on host 6.
func (c *fixture) expectRelayByHost3(voterSets ...[]hostID) {
	for i, voters := range append([][]hostID{{3, 6, 7}}, voterSets...) {
		for _, host := range voters {
			config := termraft.GroupConfig{ID: groupID(2 + i), InitialVoters: voters, StateMachine: &machine{}}
			_, err := c.GetHost(host).StartGroup(config)
			requireNoError(c.t, err)
		}
	}
	time.Sleep(5 * electionTimeout)
	c.SetLeader(2, 6)
	c.CrashHost(4)
	c.CrashHost(5)
	time.Sleep(2 * electionTimeout)
	c.CutLink(6, 7)
	time.Sleep(10 * electionTimeout)
	_, err := c.GetGroup(7, 2).Propose(c.t.Context(), newPayload(0))
	leader := c.GetGroup(7, 2).Status().Leader
	expectTrue(c.t, err == nil && leader == 6, "Propose on host 7 returned %v, and its leader is %d, expected 6", err, leader)
}

func TestMemberOfASmallerSharedGroupRelays(t *testing.T) {
	runCluster(t, options{hostCount: 7, voterCount: 3}, func(_ *testing.T, c *fixture) {
		c.expectRelayByHost3([]hostID{4, 5, 6, 7})
	})
}

func TestHostThatSharesALargerGroupWithEachEndRelays(t *testing.T) {
	runCluster(t, options{hostCount: 7, voterCount: 3}, func(_ *testing.T, c *fixture) {
		c.expectRelayByHost3([]hostID{4, 5, 6, 7}, []hostID{3, 4, 5, 6}, []hostID{3, 4, 5, 7})
	})
}

func TestLinkThatBreaksAfterAnotherHasHealedKeepsTheLeader(t *testing.T) {
	checkConsecutiveCuts(t, 100, []hostID{1})
}

// Followers with calls of their own notice the silence as early as the leader.
func TestLinkOfARelayThatBreaksUnderForwardedLoadKeepsTheLeader(t *testing.T) {
	checkConsecutiveCuts(t, 30, []hostID{1, 2, 3})
}

func checkConsecutiveCuts(t *testing.T, roundCount int, loadedHosts []hostID) {
	t.Helper()
	runCluster(t, options{configure: addLatency}, func(t *testing.T, c *fixture) {
		c.startLoad(loadedHosts...)
		for round := 0; round < roundCount && !t.Failed(); round++ { // the outcome of one round depends on the phase of the timers
			term := c.setLeader(1).Status().Term
			time.Sleep(6 * electionTimeout)
			for _, follower := range []hostID{2, 3} {
				c.CutLink(1, follower)
				time.Sleep(electionTimeout / 2)
				c.HealNetwork()
				time.Sleep(electionTimeout)
			}
			expectEqual(t, "term on host 2", c.getStatus(2).Term, term)
		}
	})
}
