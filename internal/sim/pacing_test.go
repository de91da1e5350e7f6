package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// runLongQueueScript runs body once host 1 leads 100 sleeping groups, which are many times the size of its windows.
func runLongQueueScript(t *testing.T, hostCount int, body func(s *script)) {
	t.Helper()
	settings := getScriptSettings(hostCount)
	settings.groupCount, settings.groupsPerTick, settings.auditRate = 100, 1, 0
	runScript(t, settings, 1, func(s *script) {
		s.startBatches()
		s.waitForSleep(s.addressBook...)
		body(s)
	})
}

// proposeInAllGroups proposes in every group on host four times in an election timeout, for duration.
func (s *script) proposeInAllGroups(host wire.HostID, duration time.Duration) (calls []*call) {
	for endAt := s.now + duration; s.now < endAt; s.runFor(electionTimeout / 4) {
		for _, g := range s.groups {
			calls = append(calls, s.getHost(host).getReplica(g).propose(0))
		}
	}
	return calls
}

// restartHost3 stops host 3 until its leaders sleep without it, and returns when all its replicas run again.
func (s *script) restartHost3(isEmptied bool) {
	if h := s.getHost(3); isEmptied {
		h.replaceDisk(vfs.NewMemory(), 2*electionTimeout)
	} else {
		h.restart(false, 2*electionTimeout)
	}
	s.waitUntil(5*electionTimeout, "the start of all replicas on host 3", func() bool {
		return s.getHost(3).process != nil && !slices.ContainsFunc(s.groups, func(g *groupRecord) bool { return s.getHost(3).getRaft(g) == nil })
	})
}

// requireCallBypassesWindow proposes on host in the last group, whose turn follows those of the idle groups.
func (s *script) requireCallBypassesWindow(host wire.HostID, maxCount int, hasRecovered func(*raft.Replica) bool) {
	initialCount := s.countReplicasIf(host, hasRecovered)
	c := s.selectGroup(wire.GroupID(len(s.groups))).getReplica(host).propose(0)
	s.waitForResults(c)
	count := s.countReplicasIf(host, hasRecovered) - initialCount
	s.require(count <= maxCount, "the call has waited for %d of %d groups, expected at most %d", count, len(s.groups), maxCount)
	s.waitForSuccess(c)
}

func TestCallOnAnEmptiedHostBypassesTheRejoinWindow(t *testing.T) {
	runLongQueueScript(t, 3, func(s *script) {
		s.getHost(3).replaceDisk(vfs.NewMemory(), 0)
		s.waitUntil(5*electionTimeout, "the start of all replicas on host 3", func() bool {
			return s.getHost(3).process != nil && !slices.ContainsFunc(s.groups, func(g *groupRecord) bool {
				return s.getHost(3).getRaft(g) == nil
			})
		})
		s.waitUntil(5*electionTimeout, "the first rejoin", func() bool { return s.countReplicasIf(3, (*raft.Replica).HasTrustedLeader) > 0 })
		s.requireCallBypassesWindow(3, 4*smallWindowSize, (*raft.Replica).HasTrustedLeader)
	})
}

func (s *script) requireCallOnNonVoterBypassesWindow() {
	active := s.selectGroup(wire.GroupID(len(s.groups)))
	s.waitForSuccess(active.changeMember(1, wire.ChangeAddNonVoter, 4))
	s.settings.networkDelay = 25 * time.Millisecond
	s.runFor(electionTimeout)
	s.getHost(1).crash(false)
	s.requireCallBypassesWindow(4, len(s.groups)/2, func(r *raft.Replica) bool { return r.GetLeader() > 1 })
}

func TestCallOnANonVoterBypassesTheElectionWindow(t *testing.T) {
	runLongQueueScript(t, 4, (*script).requireCallOnNonVoterBypassesWindow)
}

// Host 3 is connected, but has not reached the frames in its input.
func TestLeaderStopsRepeatingHeartbeatsToABackloggedHost(t *testing.T) {
	runLongQueueScript(t, 3, func(s *script) {
		heartbeatCount := 0
		s.observeMessages(func(m message) {
			if m.Kind == wire.KindHeartbeat && m.receiver == 3 && m.Group != wire.CatalogGroup {
				heartbeatCount++
			}
		})
		held := s.holdFrames(func(m message) bool { return m.receiver == 3 })
		s.proposeInAllGroups(1, electionTimeout)
		heartbeatCount = 0
		s.proposeInAllGroups(1, 2*electionTimeout)
		s.require(heartbeatCount <= len(s.groups), "host 3 is an election timeout behind, and gets %d further heartbeats of %d groups, expected at most one each",
			heartbeatCount, len(s.groups))
		s.releaseFrames(held)
	})
}

// Host 3 reads its frames, but no rejoin finishes, as its acknowledgements are lost.
func TestCallsBeginNoMoreRejoinsThanTheWindowsHold(t *testing.T) {
	for name, c := range map[string]struct {
		caller    wire.HostID
		isEmptied bool
		maxCount  int
	}{
		"restart, calls on the leader": {1, false, 2 * smallWindowSize},
		"wipe, calls on the leader":    {1, true, 2 * smallWindowSize},
		"restart, calls on the host":   {3, false, 4 * smallWindowSize},
		"wipe, calls on the host":      {3, true, 4 * smallWindowSize},
	} {
		t.Run(name, func(t *testing.T) {
			runLongQueueScript(t, 3, func(s *script) {
				contactedGroups := map[wire.GroupID]bool{}
				held := s.holdFrames(func(m message) bool {
					isContact := m.Kind == wire.KindHeartbeat || m.Kind == wire.KindAppend
					if isContact && m.receiver == 3 && m.Group != wire.CatalogGroup && s.getHost(3).process != nil {
						contactedGroups[m.Group] = true
					}
					isResponse := m.Kind == wire.KindHeartbeatResponse || m.Kind == wire.KindIdentity
					return isResponse && m.sender == 3 && m.Group != wire.CatalogGroup
				})
				s.restartHost3(c.isEmptied)
				calls := s.proposeInAllGroups(c.caller, electionTimeout)
				count := len(contactedGroups)
				s.require(count > 0 && count <= c.maxCount, "host 1 has contacted %d groups on host 3, expected 1 to %d", count, c.maxCount)
				held.stop()
				if c.caller == 1 {
					s.waitForSuccess(calls...)
				}
				s.waitUntil(30*electionTimeout, "the rejoin of every group", func() bool {
					s.proposeInAllGroups(1, electionTimeout/4) // so that no leader sleeps
					return s.countReplicasIf(3, func(r *raft.Replica) bool { return r.HasTrustedLeader() && r.IsVoter() }) == len(s.groups)
				})
			})
		})
	}
}

func TestCandidateStopsRepeatingRequestsToABackloggedHost(t *testing.T) {
	runLongQueueScript(t, 3, func(s *script) {
		requestCounts := map[wire.GroupID]int{}
		held := s.holdFrames(func(m message) bool {
			if m.Kind == wire.KindVoteRequest && m.sender == 2 && m.receiver == 3 {
				requestCounts[m.Group]++
			}
			return m.receiver == 3
		})
		s.getHost(1).crash(false)
		s.proposeInAllGroups(2, electionTimeout*3/4)
		for _, g := range s.groups {
			count := requestCounts[g.id]
			s.require(count > 0 && count <= 3, "host 3 has %d unread vote requests of group %d, expected 1 to 3", count, g.id)
		}
		s.releaseFrames(held)
		s.waitForLeadersOffHost1()
	})
}

// A follower that has lost its leader's announcement, but not yet the leader, forwards a call whose entry the leader would withhold.
func TestCallOnAResumedHostBypassesTheRejoinWindow(t *testing.T) {
	runLongQueueScript(t, 3, func(s *script) {
		s.getHost(3).process.pause(2 * electionTimeout)
		s.runFor(2*electionTimeout + electionTimeout/4)
		c := s.selectGroup(wire.GroupID(len(s.groups))).getReplica(3).propose(0)
		s.waitUntil(electionTimeout/10, "the result", c.request.IsDone)
		s.waitForSuccess(c)
	})
}

// runWithEarlierRelease runs for duration, and passes on the frames of held without the election timeout, as 0.5.0 sends them.
func (s *script) runWithEarlierRelease(held *hold, duration time.Duration) {
	for endAt := s.now + duration; s.now < endAt; s.runFor(time.Millisecond) {
		frames := held.frames
		held.frames = nil
		for _, f := range frames {
			info, messages, err := wire.SplitFrame(f.frame.Data)
			s.require(err == nil, "a held frame is invalid: %v", err)
			info.Service.ElectionTimeout = 0
			f.frame.Data = wire.FinishFrame(slices.Clone(messages), &info)
			s.deliverFrames(f)
		}
	}
}

// Such a host cannot report its calls, which would wait for the turn of their groups.
func TestRejoinOfAnEarlierReleaseNeedsNoSlot(t *testing.T) {
	runLongQueueScript(t, 3, func(s *script) {
		s.restartHost3(false)
		held := s.holdFrames(func(m message) bool { return m.sender == 3 && m.Kind == wire.KindExchange })
		s.runWithEarlierRelease(held, electionTimeout/2)
		active := s.selectGroup(wire.GroupID(len(s.groups)))
		s.require(!active.getRaft(3).HasTrustedLeader(), "the last group has had its turn already")
		active.getReplica(1).propose(0)
		s.runWithEarlierRelease(held, electionTimeout/2)
		s.require(active.getRaft(3).HasTrustedLeader(), "the awake leader has not contacted host 3")
		s.releaseFrames(held)
	})
}

// demoteInAllGroups makes host a non-voter.
func (s *script) demoteInAllGroups(host wire.HostID) {
	for _, g := range s.groups {
		s.waitForSuccess(s.selectGroup(g.id).changeMember(1, wire.ChangeAddNonVoter, host))
	}
}

func TestCallOnAHostWithFewGroupsBypassesTheElectionWindow(t *testing.T) {
	runLongQueueScript(t, 4, func(s *script) {
		s.demoteInAllGroups(4)
		s.settings.groupsPerTick = 0
		s.getHost(4).restart(false, 0)
		s.runFor(3 * electionTimeout)
		s.settings.groupsPerTick = 1
		s.requireCallOnNonVoterBypassesWindow()
	})
}

func TestHostsWithFewGroupsReportNoWaitingCall(t *testing.T) {
	runScript(t, getScriptSettings(4), 3, func(s *script) {
		s.demoteInAllGroups(4)
		s.waitForConvergence()
		queries := s.observeMessages(func(m message) {
			isReport := m.Kind == wire.KindMemberQuery && wire.DecodeMemberQuery(m.body).HasWaitingCall
			s.require(!isReport, "host %d reports a waiting call to host %d", m.sender, m.receiver)
		})
		s.getHost(1).crash(false)
		s.runFor(time.Millisecond)
		s.waitForResults(s.getReplica(2).propose(0), s.getReplica(3).propose(0), s.getReplica(4).propose(0))
		queries.stop()
	})
}

func TestFollowerThatCannotSupportHoldsNoRejoinSlot(t *testing.T) {
	for name, prepare := range map[string]func(*script){
		"non-voter":           func(s *script) { s.demoteInAllGroups(5) },
		"restarted non-voter": func(s *script) { s.demoteInAllGroups(3) },
		"failed disk": func(s *script) {
			s.failWrites(5)
			s.waitForSuccess(s.proposeInAllGroups(1, electionTimeout/4)...)
		},
		"stopped replicas": func(s *script) {
			for _, g := range s.groups {
				s.getHost(5).process.stopGroup(s.getHost(5).getReplica(g))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			settings := getScriptSettings(5)
			settings.groupCount, settings.groupsPerTick, settings.auditRate = 60, 1, 0
			runScript(t, settings, 1, func(s *script) {
				s.startBatches()
				prepare(s)
				s.runFor(2 * electionTimeout)
				s.restartHost3(false)
				// With slots that expire after three election timeouts, this takes over 20.
				s.waitUntil(10*electionTimeout, "the rejoin of every group", func() bool {
					return s.countReplicasIf(3, (*raft.Replica).HasTrustedLeader) == len(s.groups)
				})
			})
		})
	}
}
