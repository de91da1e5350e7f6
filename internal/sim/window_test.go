package sim

import (
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// smallWindowSize is the size of the windows for elections and handovers in runWindowScript.
const smallWindowSize = 4

// runWindowScript runs body once host 1 leads 40 sleeping groups, which are many for its settings.
func runWindowScript(t *testing.T, body func(s *script)) {
	t.Helper()
	settings := getScriptSettings(3)
	settings.groupCount, settings.groupsPerTick, settings.auditRate = 40, 1, 0
	runScript(t, settings, 2, func(s *script) {
		s.startBatches()
		s.waitForSleep(s.addressBook...)
		body(s)
	})
}

func (s *script) countReplicasIf(host wire.HostID, isCounted func(*raft.Replica) bool) (count int) {
	for _, g := range s.groups {
		if isCounted(s.getHost(host).getRaft(g)) {
			count++
		}
	}
	return count
}

func (s *script) waitForLeadersOffHost1() {
	s.waitUntil(5*electionTimeout, "a new leader of every group", func() bool {
		return s.countReplicasIf(2, func(r *raft.Replica) bool { return r.GetLeader() > 1 }) == len(s.groups)
	})
}

func TestElectionsPassThroughAWindowUnlessACallWaits(t *testing.T) {
	runWindowScript(t, func(s *script) {
		active := s.selectGroup(wire.GroupID(len(s.groups)))
		held := s.holdFrames(func(m message) bool { return m.Kind == wire.KindVoteRequest && m.Group != wire.CatalogGroup })
		s.getHost(1).crash(false)
		s.runFor(electionTimeout / 20)
		count := s.countReplicasIf(2, (*raft.Replica).IsCampaigning)
		s.require(count > 0 && count <= smallWindowSize, "host 2 has %d campaigns, expected 1 to %d", count, smallWindowSize)
		held.stop()
		c := active.getReplica(2).propose(0)
		s.waitUntil(electionTimeout/25, "the result", c.request.IsDone) // before any campaign is repeated
		s.waitForSuccess(c)
		s.waitForLeadersOffHost1()
	})
}

func TestDrainHandsOverThroughAWindow(t *testing.T) {
	runWindowScript(t, func(s *script) {
		transferCount := 0
		held := s.holdFrames(func(m message) bool {
			isTransfer := m.Kind == wire.KindTimeoutNow && m.Group != wire.CatalogGroup
			if isTransfer {
				transferCount++
			}
			return isTransfer
		})
		s.getHost(1).process.PostEvent(loop.SetDraining{Draining: true})
		s.runFor(electionTimeout * 2 / 5)
		s.require(transferCount > 0 && transferCount <= smallWindowSize, "host 1 has begun %d transfers, expected 1 to %d",
			transferCount, smallWindowSize)
		s.releaseFrames(held)
		s.waitForLeadersOffHost1()
		s.getHost(1).process.PostEvent(loop.SetDraining{})
	})
}

func TestLeadersContactARestartedHostThroughAWindow(t *testing.T) {
	runWindowScript(t, func(s *script) {
		s.getHost(3).crash(false)
		s.runFor(2 * electionTimeout)
		s.waitForSleep(1, 2)
		contactedGroups := map[wire.GroupID]bool{}
		held := s.holdFrames(func(m message) bool {
			if m.Kind == wire.KindHeartbeat && m.receiver == 3 && m.Group != wire.CatalogGroup {
				contactedGroups[m.Group] = true
			}
			return m.sender == 3 && m.Group != wire.CatalogGroup
		})
		s.getHost(3).start()
		s.runFor(electionTimeout)
		count := len(contactedGroups)
		s.require(count > 0 && count <= 2*smallWindowSize, "host 1 has contacted %d groups, expected 1 to %d", count, 2*smallWindowSize)
		held.stop()
		s.waitForSleep(s.addressBook...)
		count = s.countReplicasIf(3, (*raft.Replica).HasTrustedLeader)
		s.require(count == len(s.groups), "%d groups have a leader on host 3, expected all", count)
	})
}

// With this many groups, the sweep would take over 30 election timeouts to find the leader.
func TestReturnOfAHostWakesTheLeadersThatSleepWithoutIt(t *testing.T) {
	runWindowScript(t, func(s *script) {
		s.cutRoutes(3, 1, 2)
		for _, g := range s.groups {
			s.selectGroup(g.id).commitEntries(1, 1)
		}
		s.runFor(2 * electionTimeout)
		s.waitForSleep(1, 2)
		defer s.holdFrames(func(m message) bool { return m.sender == 3 && m.Kind == wire.KindVoteRequest }).stop()
		s.healNetwork()
		s.waitUntil(5*electionTimeout, "the catch-up of every group", func() bool {
			return !slices.ContainsFunc(s.groups, func(g *groupRecord) bool { return s.getHost(3).getRaft(g).GetCommit() < g.getCommit() })
		})
	})
}
