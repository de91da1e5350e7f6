package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// requireAwaited stops all hosts but bootstrap host, and checks that its rebuild waits for host expected.
func (s *script) requireAwaited(bootstrapHost, expected wire.HostID) {
	others := slices.DeleteFunc(slices.Clone(s.addressBook), func(id wire.HostID) bool { return id == bootstrapHost })
	s.crashHosts(others...)
	s.getHost(bootstrapHost).resetConnections()
	err := s.runRebuild(bootstrapHost, slices.DeleteFunc(others, func(id wire.HostID) bool { return id == expected })...)
	s.require(errors.Is(err, errCancelled) && strings.Contains(err.Error(), fmt.Sprintf("hosts [%d] do not answer", expected)),
		"the rebuild returned %v, expected it to wait for host %d", err, expected)
	s.getHost(bootstrapHost).process.runner.registry.SetAddress(expected, formatAddress(expected))
}

func (s *script) removeAddress(id, peer wire.HostID) {
	s.getHost(id).process.runner.registry.SetAddress(peer, "")
}

func (s *script) upgradeCluster() {
	injectUpgrade(s.getHost(1), 0)
	s.require(s.incarnation == wire.InheritedIncarnation, "the cluster was not upgraded")
	s.runFor(0)
}

// In each variant, the bootstrap host has exactly one source for the name of the awaited host.
func TestFillAwaitsEveryKnownHost(t *testing.T) {
	runVariants(t, getCatalogSettings(7, 2), 2, map[string]func(*script){
		"address book": func(s *script) {
			s.upgradeCluster()
			s.requireAwaited(1, 7)
		},
		"stored membership": func(s *script) {
			s.upgradeCluster()
			s.removeAddress(1, 2)
			s.requireAwaited(1, 2)
		},
		"copy of the host table": func(s *script) {
			s.requireAgentCall(6, func(a *catalog.Agent) *catalog.Call { return a.Synchronize(false) })
			s.removeAddress(6, 7)
			s.requireAwaited(6, 7)
		},
		"members of the previous catalog": func(s *script) {
			s.requireMembershipChange(s.group, wire.MembershipChange{Kind: wire.ChangeAdd, Host: 6})
			answers := s.holdFrames(func(m message) bool { return m.receiver == 6 && m.hasAgentField("response") })
			s.wipeHosts(0, 6)
			s.runFor(2 * electionTimeout)
			s.removeAddress(6, 5)
			s.requireAwaited(6, 5)
			answers.stop()
		},
	}, func(s *script, runVariant func(*script)) { runVariant(s) })
}

// Host 2 applies the registration of host 6, and loses the catalog's majority before its agent has read it.
func TestFillAwaitsTheHostsOfADeletedCatalogReplica(t *testing.T) {
	runFromStart(t, getCatalogSettings(7, 2), 4, func(s *script) {
		s.crashHosts(6)
		s.runFor(4 * electionTimeout)
		bootstrapHost := hostIDs{2, 7}[s.seed%2]
		s.removeAddress(2, 6)
		s.removeAddress(7, 6)
		s.cutRoutes(7, s.addressBook...)
		s.getHost(6).start()
		machine := s.getHost(2).getReplica(s.catalog).machine.StateMachine.(*catalogMachine)
		s.waitUntil(5*electionTimeout, "the registration of host 6", func() bool {
			return machine.readContent().Hosts[6].State != ""
		})
		s.partition(hostIDs{2, 7}, hostIDs{1, 3, 4, 5, 6})
		err := s.runRebuild(bootstrapHost, 1, 3, 4, 5)
		s.require(errors.Is(err, errCancelled), "the rebuild returned %v, expected it to wait for host 6", err)
	})
}

// beginFill upgrades the cluster, and keeps host id down so that the fill cannot end.
func (s *script) beginFill(id wire.HostID) {
	s.upgradeCluster()
	s.crashHosts(id)
	s.runFor(4 * electionTimeout)
	s.require(s.readCatalog().IsCollectingHostReports, "the catalog does not wait for host %d", id)
}

// A group may have moved from the lost host to one that had already reported.
func TestLostHostMakesAllHostsReportAgain(t *testing.T) {
	runScript(t, getCatalogSettings(3, 1), 2, func(s *script) {
		s.beginFill(3)
		s.crashHosts(2)
		s.requireDeclaration(1, 3)
		s.runFor(3 * electionTimeout)
		s.require(s.readCatalog().IsCollectingHostReports, "the fill has ended without a new report from host 2")
		s.wipeHosts(0, 3)
	})
}

// After a restart, the host could otherwise enroll in an earlier catalog.
func TestHostReportsOnlyOnceItIsDurablyBound(t *testing.T) {
	runScript(t, getScriptSettings(3), 2, func(s *script) {
		s.upgradeCluster()
		s.getHost(3).stallDisk(time.Hour)
		s.runFor(6 * electionTimeout)
		s.require(s.readCatalog().IsCollectingHostReports, "the fill has ended while host 3 cannot write")
	})
}

func TestLostHostIsRefusedUntilItIsEmptied(t *testing.T) {
	runScript(t, getCatalogSettings(6, 3), 2, func(s *script) {
		replayCommands := s.recordCommands()
		s.crashHosts(3)
		s.requireDeclaration(6, 3)
		s.commitEntries(1, 1)
		s.runFor(2 * electionTimeout)
		s.getHost(3).start()
		s.runFor(2 * electionTimeout)
		s.require(s.getLastIndex(3) < s.group.getCommit(), "the lost host has received entries")
		s.wipeHosts(0, 3)
		s.requireCatalogRecovery()
		replayCommands()
	})
}

// The group has lost its only log, so a tombstone is all that shows that its id has been used.
func TestTombstoneKeepsANewCatalogFromCreatingTheGroup(t *testing.T) {
	settings := getCatalogSettings(3, 1)
	settings.groupCount = 2
	runVariants(t, settings, 2, map[string]bool{"InitialVoters": false, "CreateGroup": true},
		func(s *script, isRequested bool) {
			s.upgradeCluster()
			s.getHost(1).isolate(6 * electionTimeout)
			s.runFor(electionTimeout)
			injectGroupDeletion(s.getReplica(1), 0)
			if isRequested {
				err := s.runCreation(2, 1)
				s.require(errors.Is(err, catalog.ErrGroupExists), "CreateGroup returned %v, expected ErrGroupExists", err)
			}
			s.runFor(10 * electionTimeout)
			s.require(s.getLastIndex(1) == 0, "host 1 has created the group again")
		})
}

func TestBootstrapHostLosesPowerBeforeItsFirstEntryIsDurable(t *testing.T) {
	runScript(t, getScriptSettings(3), 3, func(s *script) {
		s.upgradeCluster()
		s.waitUntil(3*electionTimeout, "the first entry of a catalog", func() bool { return s.catalog.lineage != 0 })
		s.getHost(1).stallDisk(2 * electionTimeout)
		s.runFor(3 * electionTimeout / 2)
		s.getHost(1).restart(true, electionTimeout)
		s.waitUntil(10*electionTimeout, "a catalog without the operator", func() bool { return s.catalog.isLive() })
	})
}

// An empty replica follows any lineage. It kept the first leader's commit index as its target, and was never promoted.
func TestRegression_EmptyReplicaHearsADestroyedLineageFirst(t *testing.T) {
	runScript(t, getScriptSettings(3), 2, func(s *script) {
		s.commitEntries(1, 50)
		heartbeats := s.holdFrames(func(m message) bool {
			return m.Group == s.group.id && m.receiver == 3 && m.Kind == wire.KindHeartbeat
		})
		s.runFor(electionTimeout / 2)
		heartbeats.stop()
		s.requireDestruction(1, operationDestroy)
		s.require(s.runCreation(1, 1) == nil, "CreateGroup failed")
		s.wipeHosts(0, 3)
		s.requireCatalogRecovery()
		s.waitForConvergence()
		// The leader of the destroyed group has learned the new replica id.
		frame := heartbeats.frames[0].frame
		var messages []byte
		info := s.network.parser.forEachMessage(frame.Data, func(envelope *wire.Envelope, body *wire.Decoder) {
			envelope.To = s.getRaft(3).GetHardState().Replica
			if envelope.Group == s.group.id && envelope.Kind == wire.KindHeartbeat {
				messages = wire.AppendMessage(messages, envelope, wire.DecodeHeartbeat(body))
			}
		})
		frame.Data = wire.FinishFrame(messages, &info)
		s.getHost(3).process.receive(frame)
		s.runFor(electionTimeout / 10)
		s.require(s.getRaft(3).IsReplaying(), "host 3 has ignored the heartbeat of the destroyed group")
		s.requireMembershipChange(s.group, wire.MembershipChange{Kind: wire.ChangeAdd, Host: 3})
	})
}
