package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// expectWindowScriptFailure runs body once host 1 leads 100 sleeping groups, which are many for its settings.
func expectWindowScriptFailure(t *testing.T, expectedText string, hostCount int, body func(s *script)) {
	if *scriptSeedLimit == 0 {
		t.Skip("-script-seeds is 0")
	}
	settings := getScriptSettings(hostCount)
	settings.groupCount, settings.groupsPerTick, settings.auditRate = 100, 1, 0
	knownissue.ExpectFailure(t, expectedText, func(t *testing.T) {
		t.Run("script", func(t *testing.T) {
			runScript(t, settings, 1, func(s *script) {
				s.startBatches()
				s.waitForSleep(s.addressBook...)
				body(s)
			})
		})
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

// See journal/bugs/call-waits-for-its-window.md.
func TestCallOnAnEmptiedHostBypassesTheRejoinWindow(t *testing.T) {
	expectWindowScriptFailure(t, "the call has waited for", 3, func(s *script) {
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

// See journal/bugs/call-waits-for-its-window.md.
func TestCallOnANonVoterBypassesTheElectionWindow(t *testing.T) {
	expectWindowScriptFailure(t, "the call has waited for", 4, func(s *script) {
		active := s.selectGroup(wire.GroupID(len(s.groups)))
		s.waitForSuccess(active.changeMember(1, wire.ChangeAddNonVoter, 4))
		s.settings.networkDelay = 25 * time.Millisecond
		s.runFor(electionTimeout)
		s.getHost(1).crash(false)
		s.requireCallBypassesWindow(4, len(s.groups)/2, func(r *raft.Replica) bool { return r.GetLeader() > 1 })
	})
}

// See journal/bugs/heartbeats-have-no-flow-control.md. Host 3 is connected, but has not reached the frames in its input.
func TestLeaderStopsRepeatingHeartbeatsToABackloggedHost(t *testing.T) {
	expectWindowScriptFailure(t, "further heartbeats", 3, func(s *script) {
		heartbeatCount := 0
		s.observeMessages(func(m message) {
			if m.Kind == wire.KindHeartbeat && m.receiver == 3 && m.Group != wire.CatalogGroup {
				heartbeatCount++
			}
		})
		held := s.holdFrames(func(m message) bool { return m.receiver == 3 })
		runLoad := func(duration time.Duration) {
			for endAt := s.now + duration; s.now < endAt; s.runFor(electionTimeout / 4) {
				for _, g := range s.groups {
					s.getHost(1).getReplica(g).propose(0)
				}
			}
		}
		runLoad(electionTimeout)
		heartbeatCount = 0
		runLoad(2 * electionTimeout)
		s.require(heartbeatCount <= len(s.groups), "host 3 is an election timeout behind, and gets %d further heartbeats of %d groups, expected at most one each",
			heartbeatCount, len(s.groups))
		s.releaseFrames(held)
	})
}
