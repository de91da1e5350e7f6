package sim

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func (s *script) requireDestruction(id wire.HostID, operation groupOperation) {
	s.group.operation = operation
	s.requireAgentCall(id, func(a *catalog.Agent) *catalog.Call {
		return a.DestroyGroup(s.group.id, operation == operationForcedDestroy)
	})
	s.group.operation = operationNone
}

func (s *script) runCreation(id wire.HostID, voters ...wire.HostID) error {
	s.group.requestedVoters = append(s.group.requestedVoters, voters)
	return s.runAgentCall(id, func(a *catalog.Agent) *catalog.Call { return a.CreateGroup(s.group.id, voters) })
}

// Hosts 6 and 7 are no members of the catalog, so all their requests cross the network.
func TestDelayedRequestsChangeNoLaterGroup(t *testing.T) {
	variants := map[string]groupOperation{"graceful": operationDestroy, "forced": operationForcedDestroy}
	runVariants(t, getCatalogSettings(8, 1), 1, variants, func(s *script, operation groupOperation) {
		replayCommands := s.recordCommands()
		requireUnchangedRecord := func() {
			s.runFor(electionTimeout)
			expected := s.getRecord()
			replayCommands()
			s.require(reflect.DeepEqual(s.getRecord(), expected), "the record is %+v, expected %+v", s.getRecord(), expected)
		}
		for range 2 {
			s.requireDestruction(7, operation)
			requireUnchangedRecord()
			s.require(s.runCreation(7, 6) == nil, "CreateGroup failed")
			requireUnchangedRecord()
		}
		s.requireDestruction(7, operation)
		s.crashHosts(8)
		s.require(s.runCreation(7, 8) != nil, "CreateGroup succeeded while its voter was down")
		requireUnchangedRecord()
	})
}

// The agent acts on summaries that may be outdated, so the replica itself must refuse the entry.
func TestDelayedFirstEntryIsIgnored(t *testing.T) {
	runScript(t, getScriptSettings(3), 1, func(s *script) {
		first := *s.group.membership
		s.commitEntries(1, 3)
		s.waitForConvergence()
		s.getHost(3).isolate(time.Hour)
		injectGroupDeletion(s.getReplica(3), 0)
		s.runFor(electionTimeout / 2)
		for _, id := range (hostIDs{2, 3}) {
			expected := s.getLastIndex(id)
			s.getHost(id).process.PostEvent(loop.StoreFirstEntry{ID: s.group.id, Membership: &first})
			s.runFor(electionTimeout / 10)
			s.require(s.getLastIndex(id) == expected, "host %d has last index %d", id, s.getLastIndex(id))
		}
	})
}

func TestDestroyedGroupAcceptsNothingAfterItsEnd(t *testing.T) {
	runScript(t, getScriptSettings(3), 10, func(s *script) {
		var calls []*call
		s.startProposals(&calls, func(h *host) bool { return h.getReplica(s.group) != nil })
		s.requireDestruction(2, operationDestroy)
	})
}

// Host 6 shares no group with another host after its removal, so no frame brings it any catalog delta.
func TestFormerMemberDeletesDestroyedGroup(t *testing.T) {
	runScript(t, getScriptSettings(6), 2, func(s *script) {
		s.waitForSuccess(s.changeMember(1, wire.ChangeRemove, 6))
		s.runFor(10 * electionTimeout)
		lost := s.holdFrames(func(m message) bool { return m.receiver == 6 })
		s.requireDestruction(1, operationDestroy)
		s.runFor(10 * electionTimeout)
		lost.stop()
		s.waitUntil(catalogTimeouts*electionTimeout, "the deletion on host 6", func() bool {
			return !s.getHost(6).storesEndedLineage(s.group)
		})
	})
}

func TestGroupsWorkWithoutTheCatalogsMajority(t *testing.T) {
	settings := getCatalogSettings(7, 2)
	settings.onDemandRate = 1
	runScript(t, settings, 3, func(s *script) {
		s.crashHosts(3, 4, 5)
		s.requireMembershipChange(s.group, wire.MembershipChange{Kind: wire.ChangeAdd, Host: 6})
		for _, id := range (hostIDs{1, 2, 6, 7}) {
			s.getHost(id).restart(true, 0)
		}
		s.requireCommits(s.hasIntactMajority)
		s.wipeHosts(0, 6)
		s.waitForConvergence()
		s.requireMembershipChange(s.group, wire.MembershipChange{Kind: wire.ChangeAdd, Host: 7, Replaces: 1})
		s.commitEntries(7, 3)
	})
}

func TestCatalogLeavesAHostWithoutReplicas(t *testing.T) {
	runScript(t, getScriptSettings(5), 6, func(s *script) {
		s.waitForSuccess(s.changeMember(1, wire.ChangeRemove, 5))
		s.waitUntil(10*electionTimeout, "the deletion of the catalog on host 5", func() bool {
			return s.getHost(5).getReplica(s.catalog) == nil
		})
	})
}

// Host 5 shares no group with another host, and learns of its removal only from a probe, after which it is silent.
func TestVacatedHostThatMissedItsRemovalDeletesTheCatalog(t *testing.T) {
	runScript(t, getCatalogSettings(5, 1), 2, func(s *script) {
		s.getHost(5).process.stopGroup(s.getReplica(5)) // its lookups would bring the catalog's members too
		s.runFor(electionTimeout)
		responses := s.holdFrames(func(m message) bool { return m.receiver == 5 && m.Kind == wire.KindMemberQueryResponse })
		lost := s.holdFrames(func(m message) bool { return m.receiver == 5 })
		// The leader surveys no host that is decommissioned, or whose address it lacks.
		s.holdFrames(func(m message) bool {
			return m.receiver == 5 && m.Kind == wire.KindCatalog &&
				bytes.Contains(wire.DecodeCatalogMessage(m.body).Data, []byte(`"survey":`))
		})
		s.requireAgentCall(1, func(a *catalog.Agent) *catalog.Call { return a.VacateHost(5) })
		s.runFor(10 * electionTimeout)
		// The sender's agent has not seen the removal yet, so the frame has no newer stamp.
		frame := responses.frames[len(responses.frames)-1].frame
		var messages []byte
		info := s.network.parser.forEachMessage(frame.Data, func(envelope *wire.Envelope, body *wire.Decoder) {
			if envelope.Kind == wire.KindMemberQueryResponse {
				messages = wire.AppendMessage(messages, envelope, wire.DecodeMemberQueryResponse(body))
			}
		})
		info.Catalog = wire.CatalogStamp{}
		frame.Data = wire.FinishFrame(messages, &info)
		s.getHost(5).process.receive(frame)
		s.runFor(5 * electionTimeout)
		responses.stop()
		lost.stop()
		s.waitUntil(10*electionTimeout, "the deletion of the catalog on host 5", func() bool {
			return s.getHost(5).getReplica(s.catalog) == nil
		})
	})
}

// A replica that knew of no commit took a heartbeat of the destroyed group for proof that its own was abandoned.
func TestRegression_HeartbeatOfADestroyedGroupDeletesNothing(t *testing.T) {
	runScript(t, getScriptSettings(3), 2, func(s *script) {
		heartbeats := s.holdFrames(func(m message) bool {
			return m.Group == s.group.id && m.receiver == 3 && m.Kind == wire.KindHeartbeat
		})
		s.runFor(electionTimeout / 2)
		heartbeats.stop()
		s.destroyGroup(s.group, operationDestroy, s.group.initialVoters)
		destroyed := s.group.lineage
		s.waitUntil(8*electionTimeout, "the first commit of the successor", func() bool {
			return s.group.lineage != destroyed
		})
		s.deliverFrames(heartbeats.frames...)
		s.runFor(electionTimeout)
	})
}

// Host 3 has heard of the destruction, but the new record does not concern it.
func TestRecreatedGroupCanAddAHostThatKnowsOnlyItsDestruction(t *testing.T) {
	settings := getCatalogSettings(3, 1)
	runScript(t, settings, 2, func(s *script) {
		s.requireDestruction(1, operationDestroy)
		s.runFor(2 * electionTimeout)
		p := s.getHost(3).process
		p.stopGroup(s.getReplica(3))
		clear(p.stoppedGroups)
		s.require(s.runCreation(1, 1) == nil, "CreateGroup failed")
		s.waitForConvergence()
		// Only a host's own exchange refreshes its record, and the catalog's members see no new epoch.
		s.requireMembershipChange(s.group, wire.MembershipChange{Kind: wire.ChangeAdd, Host: 3})
	})
}

// Nothing but its election tells the agent of the next leader that it must replace the silent voter.
func TestCatalogReplacesItsSilentLeader(t *testing.T) {
	runScript(t, getScriptSettings(6), 2, func(s *script) {
		s.runFor(2 * electionTimeout)
		id := s.findLeader(s.catalog).getHostID()
		s.holdFrames(func(m message) bool { return m.sender == id })
		s.waitUntil(catalogTimeouts*electionTimeout, "the replacement", func() bool {
			return !s.catalog.membership.HasHost(id)
		})
	})
}
