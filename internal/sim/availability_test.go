package sim

import (
	"testing"
	"time"
)

// A host that leads several groups fails at a random point of its heartbeat interval. In each group, a proposal made
// on another host at that instant must commit within the bound.
func TestCommitGapAfterHostFailure(t *testing.T) {
	type failure struct {
		isSilent bool
		bound    time.Duration
	}
	runVariants(t, getManyGroupsSettings(5, 15), 40, map[string]failure{
		"kill": {bound: 100 * time.Millisecond}, "silent loss": {isSilent: true, bound: electionTimeout * 5 / 4},
	}, func(s *script, f failure) {
		s.startClients()
		s.runFor(time.Duration(s.random.Int64N(int64(electionTimeout / 2))))
		if f.isSilent {
			s.cutRoutes(1, s.addressBook...)
		}
		s.getHost(1).crash(false)
		var calls []*call
		for _, g := range s.groups {
			calls = append(calls, pick(s.random, s.hosts[1:]...).getReplica(g).propose(0))
		}
		s.waitForSuccess(calls...)
		for _, c := range calls {
			gap := c.endedAt - c.startedAt
			s.require(gap <= f.bound, "group %d: commit gap of %v", c.replica.record.id, gap)
		}
	})
}

// startProposals proposes every 2 ms on a random host that accepts calls, until the calm phase.
func (s *script) startProposals(calls *[]*call, acceptsCalls func(*host) bool) {
	s.schedule(2*time.Millisecond, func() {
		if s.clients.isStopped {
			return
		}
		if h := pick(s.random, s.hosts...); acceptsCalls(h) {
			*calls = append(*calls, h.getReplica(pick(s.random, s.groups...)).propose(0))
		}
		s.startProposals(calls, acceptsCalls)
	})
}

func TestConstantStepDownsFailNoProposal(t *testing.T) {
	runScript(t, getManyGroupsSettings(5, 3), 5, func(s *script) {
		var calls []*call
		s.startProposals(&calls, func(*host) bool { return true })
		electionCount := s.getElectionCount()
		for range 300 {
			if leader := s.findLeader(pick(s.random, s.groups...)); leader != nil {
				injectStepDown(leader, 0)
			}
			s.runFor(s.drawDuration(30 * time.Millisecond))
		}
		s.require(s.getElectionCount() > electionCount+150, "only %d handovers", s.getElectionCount()-electionCount)
		s.waitForSuccess(calls...)
	})
}

// Each host in turn drains, finishes its calls and restarts, as Host.Close does.
func TestRollingRestartFailsNoProposal(t *testing.T) {
	runScript(t, getManyGroupsSettings(5, 10), 5, func(s *script) {
		var calls []*call
		var closing *host
		s.startProposals(&calls, func(h *host) bool { return h != closing })
		for _, closing = range s.hosts {
			s.runFor(electionTimeout / 2)
			injectDrain(closing.process, time.Hour)
			s.runFor(time.Millisecond)
			s.waitUntil(electionTimeout, "the handovers", func() bool {
				return s.getStats(closing.id).Leaders.Load() == 0
			})
			s.waitForSuccess(calls...)
			closing.crash(false)
			s.runFor(s.drawDuration(2 * electionTimeout))
			closing.start()
		}
		s.waitForSuccess(calls...)
		for _, c := range calls {
			s.require(c.endedAt-c.startedAt < electionTimeout/2, "call %d took %v", c.id, c.endedAt-c.startedAt)
		}
	})
}
