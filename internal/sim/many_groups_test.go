package sim

import (
	"flag"
	"math/bits"
	"slices"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func getManyGroupsSettings(hostCount, groupCount int) settings {
	s := getScriptSettings(hostCount)
	s.groupCount, s.auditRate, s.segmentBytes = groupCount, 0, 256<<10
	return s
}

// countFrames returns the number of frames that each host sends to each peer during duration.
func (s *script) countFrames(duration time.Duration) map[[2]wire.HostID]int {
	counts := map[[2]wire.HostID]int{}
	s.network.intercept = func(from wire.HostID, frame loop.Frame) bool {
		if !hasMessage(frame.Data, wire.KindCatalog) { // test/scale bounds the polls
			counts[[2]wire.HostID{from, frame.Peer}]++
		}
		return true
	}
	s.runFor(duration)
	s.network.intercept = s.interceptFrame
	return counts
}

// maxIdleFrameCount is one heartbeat and one reply for each of the up to 11 ticks that overlap an election timeout.
const maxIdleFrameCount = 22

// 300 groups idle, one of them stops on its leader's live host, and then all hosts restart.
func TestF32_HeartbeatsAreMergedButExact(t *testing.T) {
	runScript(t, getManyGroupsSettings(5, 300), 1, func(s *script) {
		for pair, count := range s.countFrames(electionTimeout) {
			s.require(count <= maxIdleFrameCount, "%d idle frames in an election timeout on route %v", count, pair)
		}
		// The explicit handover is lost, so only the group's absence from the heartbeats can tell the followers.
		lost := s.holdFrames(func(m message) bool {
			return m.Kind == wire.KindTimeoutNow || m.Kind == wire.KindResignation
		})
		term := s.getRaft(1).GetTerm()
		injectGroupRestart(s.getReplica(1), electionTimeout)
		s.waitForLeader(electionTimeout/2, term)
		lost.stop()

		terms := map[*groupRecord]uint64{}
		for _, g := range s.groups {
			terms[g] = s.findLeader(g).leadingTerm
		}
		for _, h := range s.hosts {
			h.crash(true)
		}
		s.healFaults()
		s.requireCommits(s.hasIntactMajority)
		for _, g := range s.groups {
			termCount := s.findLeader(g).leadingTerm - terms[g]
			s.require(termCount <= 3, "group %d used %d terms", g.id, termCount)
		}
	})
}

// A host returns behind in 200 groups, on a link that needs many election timeouts for their snapshots.
func TestF36_CatchUpOnASlowLink(t *testing.T) {
	settings := getManyGroupsSettings(3, 200)
	settings.snapshotPaddingBytes, settings.limits.ChunkBytes = 20<<10, 8<<10
	runScript(t, settings, 1, func(s *script) {
		h := s.getHost(3)
		h.crash(false)
		s.runFor(electionTimeout)
		for _, g := range s.groups {
			leader := s.findLeader(g)
			s.waitForSuccess(leader.propose(0))
			s.waitForSuccess(leader.submit(leader.newCall(request.KindSnapshot)))
		}
		s.runFor(3 * electionTimeout)
		electionCount, startedAt, requested := s.getElectionCount(), s.now, map[wire.GroupID]bool{}
		s.observeMessages(func(m message) {
			if m.Kind == wire.KindChunkRequest {
				requested[m.Group] = true
				activeCount := len(requested) - int(s.getStats(3).SnapshotsReceived.Load())
				s.require(activeCount <= 4, "host 3 receives %d large snapshots at once", activeCount)
			}
		})
		h.inboundBytesPerSecond = 500 << 10
		h.start()
		s.waitForConvergence()
		s.require(s.now-startedAt > 5*electionTimeout, "the catch-up took only %v", s.now-startedAt)
		s.require(s.getStats(3).SnapshotsReceived.Load() == 200, "host 3 did not install one snapshot for each group")
		s.require(s.getElectionCount() == electionCount, "the catch-up caused elections")
	})
}

var fleetHostCount = flag.Int("fleet-hosts", defaultFleetHostCount, "number of hosts in TestScale")

// In a large fleet, a host talks to the peers with which it shares a group, and to a bounded sample at its start.
func TestScale_TrafficFollowsSharedGroups(t *testing.T) {
	settings := getManyGroupsSettings(*fleetHostCount, *fleetHostCount*3)
	settings.voterCount, settings.isSparse, settings.segmentBytes = 3, true, 8<<10
	runScript(t, settings, 1, func(s *script) {
		counts := s.countFrames(electionTimeout)
		for _, h := range s.hosts {
			linkCount, sharedCount := 0, 0
			for _, peer := range s.addressBook {
				isShared := peer != h.id &&
					slices.ContainsFunc(h.groups, func(g *groupRecord) bool {
						return g.membership.HasHost(h.id) && g.membership.HasHost(peer)
					})
				count := counts[[2]wire.HostID{h.id, peer}]
				s.require(count > 0 == isShared && count <= maxIdleFrameCount,
					"host %d sends %d idle frames to host %d; shared group: %v", h.id, count, peer, isShared)
				if isShared {
					sharedCount++
				}
				if h.process.receivedAt[peer-1] != 0 {
					linkCount++
				}
			}
			// A host asks those at doubling distances, its predecessor and its forwarder, and is asked likewise. The
			// catalog's voters also talk to the top of the tree.
			contactCount := bits.Len(uint(*fleetHostCount)) + 1
			s.require(linkCount <= sharedCount+2*contactCount+maxCatalogVoterCount+2*catalog.DefaultFanout,
				"host %d has %d links for %d peers",
				h.id, linkCount, sharedCount)
		}
	})
}
