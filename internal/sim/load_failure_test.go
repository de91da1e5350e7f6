package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A host loses and regains leadership 1,000 times. Its watcher never reads, and the job of each old term keeps calling.
func TestF01_LeadershipFlapsUnderAJob(t *testing.T) {
	settings := getScriptSettings(5)
	settings.auditRate = 0
	runScript(t, settings, 4, func(s *script) {
		r := s.getReplica(1)
		unreadView := r.handle.GetView()
		for range 1000 {
			term, startedAt := r.servingTerm, s.now
			calls := []*call{r.propose(term), s.submitRead(1)}
			s.transferLeadership(wire.HostID(2 + s.random.IntN(4)))
			s.require(len(r.handle.GetView().Membership.Voters) == 5, "the job cannot read the membership")
			calls = append(calls, s.submitRead(1), r.propose(0))
			s.transferLeadership(1)
			s.require(s.now-startedAt < 300*time.Millisecond, "losing and regaining leadership took %v",
				s.now-startedAt)
			stale := r.propose(term)
			s.waitForResults(stale)
			s.waitForSuccess(calls...)
			s.require(stale.getResult().Outcome == request.NotLeader &&
				errors.Is(stale.getResult().Err, request.ErrTermEnded),
				"a call of ended term %d got %+v", term, *stale.getResult())
			s.require(r.process.loop.CountRequests(r.handle) <= 8, "the loop accumulates finished calls")
		}
		view := r.handle.GetView()
		select {
		case <-unreadView.Superseded:
			s.require(view.IsLeader && view.Term >= unreadView.Term+2000, "the late watcher sees %+v", view.State)
		default:
			s.require(false, "the late watcher is not woken")
		}
	})
}

// 10,000 entries wait for the state machine while the leader steps down. One proposal and one job action arrive
// before every step of the loop, from before the step-down until the successor serves.
func TestF02_ProposalAtEveryPointOfAStepDown(t *testing.T) {
	settings := getScriptSettings(5)
	settings.auditRate, settings.segmentBytes, settings.maxPayloadBytes = 0, 1<<20, 16
	runVariants(t, settings, 1, map[string]func(*script){
		"graceful":     func(s *script) { injectStepDown(s.getReplica(1), 0) },
		"failed write": func(s *script) { s.failWrites(1) },
		"lost quorum":  func(s *script) { s.getHost(1).isolate(electionTimeout * 11 / 10) },
	}, func(s *script, stepDown func(*script)) {
		r := s.getReplica(1)
		term, stepCount := r.servingTerm, uint64(0)
		s.openWindow(1, 3000)
		commit := s.group.getCommit()
		r.stuckUntil = s.now + time.Hour
		queued := s.proposeMany(1, 10000)
		s.waitUntil(electionTimeout, "5,000 commits", func() bool { return s.group.getCommit() >= commit+5000 })
		stepDown(s)
		var racing []*call
		s.waitUntil(2*electionTimeout, "the successor", func() bool {
			if steps := s.getStats(1).Steps.Load(); steps != stepCount {
				stepCount, racing = steps, append(racing, r.propose(0), r.propose(term))
			}
			leader := s.findLeader(s.group)
			return leader != nil && leader.servingTerm > term && r.leadingTerm == 0
		})
		r.stuckUntil = 0
		s.require(len(racing) >= 10, "only %d calls raced the step-down", len(racing))
		s.waitForSuccess(queued...)
		s.waitForResults(racing...)
	})
}

// The leader's write fails with 64 appends in flight to each follower. The next leader then fills the same indexes,
// with the same entries or with others, before the appends and the retried write complete.
func TestF03_WriteFailsWithAppendsInFlight(t *testing.T) {
	variants := map[string]bool{"same entries": true, "different entries": false}
	runVariants(t, getScriptSettings(5), 5, variants, func(s *script, isSame bool) {
		s.openWindow(1, 10)
		term, first := s.getRaft(1).GetTerm(), s.getLastIndex(1)+1
		s.getHost(1).stallDisk(time.Hour)
		appends := s.holdFrames(func(m message) bool { return m.sender == 1 && m.Kind == wire.KindAppend })
		var calls []*call
		for i := range 64 {
			calls = append(calls, s.getReplica(1).propose(0))
			s.waitUntil(electionTimeout, "the appends", func() bool { return len(appends.frames) == 4*(i+1) })
		}
		if isSame {
			s.deliverFrames(appends.getFramesTo(2)...)
			s.deliverFrames(appends.getFramesTo(3)...)
		}
		s.failWrites(1)
		s.commitEntries(s.waitForLeader(electionTimeout, term).getHostID(), 64)
		s.waitForSuccess(calls...)
		for i, c := range calls {
			isOriginal := c.appliedAt == wire.Position{Index: first + uint64(i), Term: term}
			s.require(isOriginal == isSame, "proposal %d of term %d committed at %v", i, term, c.appliedAt)
		}
		// The failed write has also ended host 1's leadership of the catalog, if it had that.
		s.waitUntil(electionTimeout, "a leader of the catalog", func() bool { return s.findLeader(s.catalog) != nil })
		s.deliverFrames(appends.stop().frames...)
		s.healFaults()
		electionCount := s.getElectionCount()
		s.waitForConvergence()
		s.getHost(1).restart(true, 0)
		s.runFor(electionTimeout)
		s.require(s.getElectionCount() == electionCount, "the late appends caused an election")
	})
}
