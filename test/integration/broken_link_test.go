package termraft_test

import (
	"testing"
	"time"
)

func TestBrokenLinkIsRelayed(t *testing.T) {
	runCases(t, options{}, map[string]func(*fixture){
		"both directions": func(c *fixture) { c.CutLink(1, 3) },
		"from the leader": func(c *fixture) { c.CutOneWay(1, 3) },
		"to the leader":   func(c *fixture) { c.CutOneWay(3, 1) },
	}, func(t *testing.T, c *fixture, cut func(*fixture)) {
		term := c.setLeader(1).Status().Term
		time.Sleep(electionTimeout)
		cut(c)
		time.Sleep(3 * electionTimeout)
		l := c.newLoad()
		l.addClient(3, 1, 20*time.Millisecond, 0)
		time.Sleep(5 * electionTimeout)
		expectTrue(t, c.GetHost(2).CheckSafeToStop(t.Context()) != nil, "the relay is reported as safe to stop")
		c.HealNetwork()
		time.Sleep(6 * electionTimeout)
		expectTrue(t, c.GetHost(2).CheckSafeToStop(t.Context()) == nil, "the former relay is not safe to stop")
		l.finishWithoutErrors(3, electionTimeout/10)
		expectEqual(t, "term", c.getStatus(3).Term, term)
	})
}

func TestEndsOfAChainReachEachOther(t *testing.T) {
	const hostCount = 5
	runCluster(t, options{hostCount: hostCount}, func(_ *testing.T, c *fixture) {
		c.setLeader(1)
		for host := hostID(1); host <= hostCount; host++ {
			for peer := host + 2; peer <= hostCount; peer++ {
				c.CutLink(host, peer)
			}
		}
		time.Sleep(6 * electionTimeout)
		c.setLeader(1)
		time.Sleep(electionTimeout)
		l := c.newLoad()
		l.addClient(hostCount, 1, 20*time.Millisecond, 0)
		time.Sleep(3 * electionTimeout)
		l.finishWithoutErrors(hostCount, electionTimeout/10)
	})
}
