package sim

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Host 1 has the only replica of the group.
func TestFillTakesNoEmptyDirectoryForAReport(t *testing.T) {
	variants := map[string]func(*host, time.Duration){"upgrade": injectUpgrade, "restore": injectClusterRestore}
	settings := getCatalogSettings(3, 1)
	settings.groupCount = 3
	runVariants(t, settings, 2, variants, func(s *script, removeCatalog func(*host, time.Duration)) {
		s.commitEntries(1, 1)
		removeCatalog(s.getHost(1), 0)
		injectMissingVolume(s.getHost(1), 12*electionTimeout)
		s.runFor(11 * electionTimeout)
		s.require(s.catalog.isLive(), "no host has founded a catalog")
		s.require(s.getLastIndex(1) == 0, "host 1 has created the group again")
	})
}

// Host 3 has no group, and loses power during its first start on a directory of format 1.
func TestFillTakesNoMigratedDirectoryForAnEmptyOne(t *testing.T) {
	runScript(t, getCatalogSettings(3, 1), 12, func(s *script) {
		injectUpgrade(s.getHost(1), 0)
		s.runFor(0)
		s.crashAtStep(3, s.seed, electionTimeout)
	})
}

// Only the restored directories of hosts 1 and 2 say that the cluster is finalized, and another host leads the new catalog.
func TestCatalogOfAnEmptyBootstrapHostIsFinalizedAfterARestore(t *testing.T) {
	runScript(t, getCatalogSettings(5, 2), 3, func(s *script) {
		answers := s.holdFrames(func(m message) bool { return m.receiver <= 2 && m.sender > 2 && m.hasAgentField("survey_answer") })
		injectClusterRestore(s.getHost(1), 0)
		s.waitForSuccess(s.changeMember(s.waitForLeader(5*electionTimeout, 0).getHostID(), wire.ChangeAdd, 3))
		s.waitUntil(5*electionTimeout, "the incarnation on host 3", func() bool { return s.getIncarnation(3) != 0 })
		s.partition(hostIDs{1, 2}, hostIDs{3, 4, 5})
		s.waitUntil(10*electionTimeout, "a catalog", func() bool { return s.catalog.isLive() })
		answers.stop()
		// A member of the catalog may propose its own commands, with its own minimum.
		replication := s.holdFrames(func(m message) bool {
			return m.receiver <= 2 && m.Group == wire.CatalogGroup && m.Kind == wire.KindAppend
		})
		s.healNetwork()
		s.waitUntil(5*electionTimeout, "the registration of host 1", func() bool {
			return s.findLeader(s.catalog) != nil && s.readCatalog().Hosts[1].State == catalogstate.HostActive
		})
		s.waitUntil(2*electionTimeout, "the finalization on host 3", s.getHost(3).process.runner.registry.IsProtocol6Finalized)
		replication.stop()
	})
}

// Only host 11 is restored. Its forwarders stay new until it has reported, and cannot forward before then.
func TestRestoredHostReportsPastEmptyForwarders(t *testing.T) {
	settings := getCatalogSettings(12, 1)
	settings.fanout = 2
	runScript(t, settings, 1, func(s *script) {
		s.requireMembershipChange(s.group, wire.MembershipChange{Kind: wire.ChangeAdd, Host: 11, Replaces: 1})
		s.runFor(5 * electionTimeout)
		s.getHost(1).process.deleteGroup(s.group, 0)
		s.runFor(electionTimeout)
		injectClusterRestore(s.getHost(1), 0)
		s.require(s.incarnation == wire.InheritedIncarnation, "the cluster was not restored")
		s.waitUntil(30*electionTimeout, "the end of the fill", func() bool {
			return s.findLeader(s.catalog) != nil && s.readCatalog().Hosts[11].State == catalogstate.HostActive && !s.readCatalog().IsCollectingHostReports
		})
	})
}
