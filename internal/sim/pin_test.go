package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// beginHandover makes host 1 step down, and runs until it has sent TimeoutNow, which the result holds.
func (s *script) beginHandover() *hold {
	timeouts := s.holdFrames(func(m message) bool { return m.Kind == wire.KindTimeoutNow && m.Group == s.group.id })
	injectStepDown(s.getReplica(1), 0)
	s.waitUntil(electionTimeout, "TimeoutNow", func() bool { return len(timeouts.frames) > 0 })
	return timeouts
}

func TestTransferToTheLeaderOutlastsItsHandover(t *testing.T) {
	callers := map[string]wire.HostID{"on the leader": 1, "on a follower": 5}
	runVariants(t, getScriptSettings(5), 5, callers, func(s *script, caller wire.HostID) {
		timeouts := s.beginHandover()
		c := s.getReplica(caller).transferTo(1)
		s.runFor(electionTimeout / 50)
		s.deliverFrames(timeouts.stop().frames...)
		s.waitForSuccess(c)
		s.runFor(electionTimeout)
		s.require(s.getRaft(1).IsLeader(), "host %d leads after the transfer to host 1", s.getRaft(1).GetLeader())
	})
}

// Only the caller's host has heard of the zones when the transfer begins.
func TestTransferOverridesTheLeaderZonesThatItsCallerKnew(t *testing.T) {
	targets := map[string]wire.HostID{"to the leader": 1, "to a follower": 2}
	runVariants(t, getScriptSettings(5), 2, targets, func(s *script, target wire.HostID) {
		preferHost5 := func(host wire.HostID, epoch uint64) {
			hint := raft.Hint{PreferredLeaders: []wire.HostID{5}, LeaderZones: wire.CatalogStamp{Lineage: 1, Epoch: epoch}}
			s.getHost(host).process.PostEvent(loop.SetHint{Group: s.getReplica(host).handle, Hint: hint})
		}
		preferHost5(3, 7)
		s.runFor(electionTimeout / 100)
		s.waitForSuccess(s.getReplica(3).transferTo(target))
		s.runFor(electionTimeout / 10)
		preferHost5(target, 7)
		s.requireAlways(5*electionTimeout, "the target leads", func() bool { return s.getRaft(target).IsLeader() })
		preferHost5(target, 8)
		s.waitUntil(5*electionTimeout, "host 5 leads", func() bool { return s.getRaft(5).IsLeader() })
	})
}

func TestDeposedLeaderCompletesNoTransferToItself(t *testing.T) {
	runScript(t, getScriptSettings(3), 5, func(s *script) {
		term := s.getRaft(1).GetTerm()
		frames := s.holdFrames(func(m message) bool { return m.sender == 1 || m.receiver == 1 })
		s.getHost(2).process.suspectHost(s.getHost(1), electionTimeout/4)
		s.getHost(3).process.suspectHost(s.getHost(1), electionTimeout/4)
		s.waitForLeader(electionTimeout/4, term)
		s.require(s.getRaft(1).IsLeader(), "host 1 has already resigned")
		c := s.getReplica(1).transferTo(1)
		s.runFor(electionTimeout / 50)
		frames.stop()
		s.waitForSuccess(c)
		s.require(s.getRaft(1).IsLeader() && s.getRaft(1).GetTerm() > term, "the call has ended before host 1 has won a later term")
	})
}

func TestLaggingReplicaTransfersToANewVoter(t *testing.T) {
	runScript(t, getScriptSettings(5), 5, func(s *script) {
		isVoter := func(id wire.HostID) bool {
			return slices.ContainsFunc(s.getRaft(id).GetMembership().Voters, func(m wire.Member) bool { return m.Host == 4 })
		}
		s.waitForSuccess(s.changeMember(1, wire.ChangeRemove, 4))
		s.runFor(electionTimeout)
		frames := s.holdFrames(func(m message) bool { return m.receiver == 3 })
		s.waitForSuccess(s.changeMember(1, wire.ChangeAdd, 4))
		s.waitUntil(10*electionTimeout, "the promotion", func() bool { return isVoter(1) })
		s.require(!isVoter(3), "host 3 knows of the promotion")
		c := s.getReplica(3).transferTo(4)
		s.runFor(electionTimeout / 10)
		frames.stop()
		s.waitForSuccess(c)
	})
}

func TestTransferOnARemovedReplicaFailsPromptly(t *testing.T) {
	delays := map[string]time.Duration{"during the removal": 0, "after it": electionTimeout / 2}
	runVariants(t, getScriptSettings(3), 3, delays, func(s *script, delay time.Duration) {
		s.holdFrames(func(m message) bool { return m.Kind == wire.KindTransferRequest })
		removal := s.changeMember(1, wire.ChangeRemove, 3)
		s.runFor(delay)
		c := s.getReplica(3).transferTo(2)
		s.waitForSuccess(removal)
		s.waitForResults(c)
		s.require(errors.Is(c.getResult().Err, request.ErrRemoved), "the transfer has ended with %+v", *c.getResult())
	})
}

// See journal/bugs/transfer-undone.md. The zones precede the transfer, but only host 4 has heard of them.
func TestTransferOverridesTheLeaderZonesThatOnlyAFourthHostKnew(t *testing.T) {
	if *scriptSeedLimit == 0 {
		t.Skip("-script-seeds is 0")
	}
	knownissue.ExpectFailure(t, "the target leads", func(t *testing.T) {
		t.Run("script", func(t *testing.T) {
			runScript(t, getScriptSettings(5), 1, func(s *script) {
				hint := raft.Hint{PreferredLeaders: []wire.HostID{5}, LeaderZones: wire.CatalogStamp{Lineage: 1, Epoch: 7}}
				s.getHost(4).process.PostEvent(loop.SetHint{Group: s.getReplica(4).handle, Hint: hint})
				s.runFor(electionTimeout / 100)
				s.waitForSuccess(s.getReplica(3).transferTo(2))
				s.runFor(electionTimeout / 10)
				s.getHost(2).process.PostEvent(loop.SetHint{Group: s.getReplica(2).handle, Hint: hint})
				s.requireAlways(5*electionTimeout, "the target leads", func() bool { return s.getRaft(2).IsLeader() })
			})
		})
	})
}
