package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// An isolated leader is asked to remove its peers one by one. It restarts on the joint membership, then truncates it.
func TestF21_IsolatedLeaderCannotShrinkTheGroup(t *testing.T) {
	runScript(t, getScriptSettings(5), 5, func(s *script) {
		term, commit := s.getRaft(1).GetTerm(), s.group.getCommit()
		s.cutRoutes(1, 2, 3, 4, 5)
		for id := wire.HostID(2); id <= 5; id++ {
			s.changeMember(1, wire.ChangeRemove, id)
		}
		s.requireAlways(2*electionTimeout, "no commit on host 1", func() bool {
			return s.getRaft(1).GetCommit() == commit
		})
		s.getHost(1).crash(true)
		s.getHost(1).start()
		m := s.getRaft(1).GetMembership()
		s.require(len(m.Voters) == 4 && len(m.Outgoing) == 5, "host 1 recovers %+v, expected one joint change", *m)
		s.waitForLeader(electionTimeout, term)
		s.healNetwork()
		s.waitForConvergence()
		m = s.getRaft(1).GetMembership()
		s.require(len(m.Voters) == 5 && !m.IsJoint(), "host 1 has %+v after the truncation", *m)
	})
}

// The leader dies in the middle of a change, while more changes wait on every host for its successor.
func TestF21_ChangesDoNotOverlapAcrossLeaders(t *testing.T) {
	settings := getScriptSettings(6)
	settings.voterCount = 5
	runScript(t, settings, 30, func(s *script) {
		s.changeMember(1, wire.ChangeRemove, 5)
		s.runFor(time.Duration(s.seed) * 100 * time.Microsecond)
		s.getHost(1).crash(false)
		s.runFor(time.Millisecond)
		s.waitForResults(
			s.changeMember(2, wire.ChangeAdd, 6), s.changeMember(3, wire.ChangeAdd, 6),
			s.changeMember(4, wire.ChangeAdd, 6),
			s.changeMember(3, wire.ChangeRemove, 1),
		)
		s.waitUntil(2*electionTimeout, "both changes", func() bool {
			return s.group.membership.HasHost(6) && !s.group.membership.HasHost(1)
		})
	})
}

// A learner's promotion commits without reaching it. The leader dies, and the other voter needs the learner's vote.
func TestF22_PromotedLearnerVotes(t *testing.T) {
	settings := getScriptSettings(3)
	settings.voterCount = 2
	runScript(t, settings, 5, func(s *script) {
		lost := s.holdFrames(func(m message) bool {
			s.require(m.sender != 3 || m.Group != s.group.id || m.Kind != wire.KindVoteRequest, "the learner campaigns")
			return m.sender == 1 && m.receiver == 3 && len(s.getRaft(1).GetMembership().Voters) == 3
		})
		s.changeMember(1, wire.ChangeAdd, 3)
		s.waitUntil(2*electionTimeout, "the promotion", func() bool {
			return len(s.group.membership.Voters) == 3 && !s.group.membership.IsJoint()
		})
		s.runFor(2 * electionTimeout)
		s.require(!s.getRaft(3).IsVoter(), "the promotion has reached the learner")
		term := s.getRaft(1).GetTerm()
		s.getHost(1).crash(false)
		s.waitForLeader(electionTimeout, term)
		lost.stop()
	})
}

// A replica is removed and an empty one is added on its host, all in one term. An old acknowledgement then arrives.
func TestF23_OldIncarnationChangesNoProgress(t *testing.T) {
	runScript(t, getScriptSettings(3), 5, func(s *script) {
		acknowledgements := s.holdFrames(func(m message) bool {
			return m.sender == 3 && m.Kind == wire.KindAppendResponse
		})
		s.commitEntries(1, 5)
		s.runFor(10 * time.Millisecond)
		acknowledgements.stop()
		s.waitForSuccess(s.changeMember(1, wire.ChangeRemove, 3))
		s.waitForConvergence()
		injectWipe(s.getHost(3), 0)
		s.holdFrames(func(m message) bool { return m.receiver == 3 && m.Kind == wire.KindAppend })
		s.waitForSuccess(s.changeMember(1, wire.ChangeAdd, 3))
		for range 5 {
			s.deliverFrames(acknowledgements.frames...)
			s.requireAlways(electionTimeout/10, "no progress of the empty replica", func() bool {
				match, _ := s.getRaft(1).GetProgress(3)
				return match == 0
			})
		}
	})
}

// Two replicas miss their removal and keep campaigning.
func TestF23_RemovedReplicasDeposeNobody(t *testing.T) {
	runScript(t, getScriptSettings(5), 5, func(s *script) {
		term := s.getRaft(1).GetTerm()
		s.partition(hostIDs{1, 2, 3}, hostIDs{4, 5})
		s.waitForSuccess(s.changeMember(1, wire.ChangeRemove, 4), s.changeMember(1, wire.ChangeRemove, 5))
		s.runFor(3 * electionTimeout)
		s.healNetwork()
		s.requireAlways(3*electionTimeout, "an unchanged term", func() bool { return s.getRaft(1).GetTerm() == term })
		s.require(s.getRaft(4).IsRemoved() && s.getRaft(5).IsRemoved(),
			"hosts 4 and 5 have not learned of their removal")
	})
}

// Host 3 helps to commit entries that hosts 4 and 5 miss. It returns beside only those two, with an empty or older
// disk. Host 4, the only witness of a rollback, has restarted meanwhile and answers late.
func TestF29_RevertedDiskDoesNotVote(t *testing.T) {
	runVariants(t, getScriptSettings(5), 5, map[string]func(*vfs.Memory) *vfs.Memory{
		"wipe":           func(*vfs.Memory) *vfs.Memory { return nil },
		"file restore":   (*vfs.Memory).CloneWithNewIdentity,
		"block rollback": (*vfs.Memory).Clone,
	}, func(s *script, restore func(*vfs.Memory) *vfs.Memory) {
		oldID, backup := s.getRaft(3).GetHardState().Replica, s.getHost(3).disk.memory.Clone()
		s.partition(hostIDs{1, 2}, hostIDs{4, 5})
		s.cutRoutes(3, 5)
		s.commitEntries(1, 10)
		s.runFor(2 * electionTimeout)
		s.partition(hostIDs{1, 2}, hostIDs{3, 4, 5})
		s.getHost(4).restart(true, 0)
		s.getRoute(4, 3).cutUntil = s.now + electionTimeout/2
		s.getHost(3).revertDisk(restore(backup), 0)
		electionCount := s.getElectionCount()
		s.runFor(5 * electionTimeout)
		s.require(s.getElectionCount() == electionCount, "the replicas that lack committed entries elected a leader")
		s.require(s.getRaft(3).GetHardState().Replica != oldID, "host 3 kept its replica id")
		s.healNetwork()
		s.waitForConvergence()
	})
}

// The leader has a quorum only if it counts a replica that has lost its disk.
func TestF29_NewReplicaIDDoesNotCountForItsPredecessor(t *testing.T) {
	runScript(t, getScriptSettings(3), 5, func(s *script) {
		commit := s.group.getCommit()
		s.getHost(2).crash(false)
		injectWipe(s.getHost(3), 0)
		s.proposeMany(1, 3)
		s.requireAlways(3*electionTimeout, "no commit", func() bool { return s.group.getCommit() == commit })
		s.require(s.getLastIndex(3) > commit, "the new replica was not sent the entries")
	})
}

// The group has moved to other hosts, and all its initial voters start again with empty disks.
func TestF29_InitialVotersDoNotFormTheGroupAgain(t *testing.T) {
	settings := getScriptSettings(5)
	settings.voterCount = 3
	runScript(t, settings, 3, func(s *script) {
		for _, change := range []wire.MembershipChange{
			{Kind: wire.ChangeAdd, Host: 4, Replaces: 3}, {Kind: wire.ChangeAdd, Host: 5, Replaces: 2},
			{Kind: wire.ChangeRemove, Host: 1},
		} {
			s.waitForSuccess(s.getReplica(1).changeMembership(change, 0))
			s.waitForConvergence()
		}
		for _, id := range s.group.initialVoters {
			injectWipe(s.getHost(id), 0)
		}
		s.runFor(10 * electionTimeout)
		s.require(!slices.ContainsFunc(s.group.initialVoters, func(id wire.HostID) bool {
			return s.getLastIndex(id) > 0
		}),
			"an initial voter has entries again")
	})
}
