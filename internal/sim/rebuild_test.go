package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog"
	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// loseHosts keeps hosts down until emptyLostHosts.
func (s *script) loseHosts(ids ...wire.HostID) {
	for _, id := range ids {
		h := s.getHost(id)
		h.crash(false)
		h.isOffline = true
		h.isLost = true
	}
}

func (s *script) emptyLostHosts() {
	for _, h := range s.hosts {
		if h.isLost {
			h.isOffline = false
			h.isLost = false
			injectWipe(h, 0)
		}
	}
}

// requireDestroyedRecord checks that the catalog has the destruction, of which no replica has a trace.
func (s *script) requireDestroyedRecord() {
	s.runFor(3 * electionTimeout)
	s.dropUnknownCatalog() // an abandoned one may have drawn the higher lineage
	record := s.getRecord()
	s.require(record.State == catalogstate.GroupDestroyed, "the rebuilt catalog has %+v, expected a destroyed group", record)
	s.require(len(record.DestroyedLineages) > 0, "the rebuilt catalog has %+v, expected its destroyed lineage", record)
}

func TestRebuildStartsFromTheNewestCopy(t *testing.T) {
	runScript(t, getCatalogSettings(5, 1), 2, func(s *script) {
		s.crashHosts(4)
		s.requireDestruction(2, operationDestroy)
		s.runFor(electionTimeout)
		s.loseHosts(1, 2, 3)
		s.getHost(4).start()
		s.requireRebuild(4, 1, 2, 3)
		s.requireDestroyedRecord()
		s.emptyLostHosts()
	})
}

// The bootstrap host has the only copy, and loses power after each of its first writes in turn.
func TestRebuildSurvivesACrashAtEveryWrite(t *testing.T) {
	variants := map[string]int{}
	for _, name := range []string{"1", "2", "3", "4", "5", "6", "7", "8", "9"} {
		variants["write "+name] = len(variants) + 1
	}
	runVariants(t, getCatalogSettings(3, 1), 1, variants, func(s *script, writeCount int) {
		s.requireDestruction(2, operationDestroy)
		s.runFor(electionTimeout)
		s.loseHosts(1, 2)
		bootstrapHost := s.getHost(3)
		s.operator.hasRequestedRebuild = true
		bootstrapHost.callAgent(time.Hour, func(a *catalog.Agent) *catalog.Call { return a.RebuildCatalog(1, 2) }, func(error) {})
		s.runFor(5*electionTimeout - time.Millisecond)
		lastWrite := bootstrapHost.disk.writeCount + writeCount
		end := s.now + electionTimeout
		s.waitUntil(2*electionTimeout, "the write", func() bool { return bootstrapHost.disk.writeCount >= lastWrite || s.now > end })
		bootstrapHost.crash(true)
		bootstrapHost.start()
		err := s.runRebuild(3, 1, 2)
		s.require(err == nil || errors.Is(err, catalog.ErrCatalogHasMajority), "the second rebuild returned %v", err)
		s.requireDestroyedRecord()
		s.emptyLostHosts()
	})
}

func TestRebuildTakesNoEmptyDirectoryForAnAnswer(t *testing.T) {
	runScript(t, getCatalogSettings(3, 3), 2, func(s *script) {
		injectMissingVolume(s.getHost(2), 12*electionTimeout)
		injectMissingVolume(s.getHost(3), 12*electionTimeout)
		err := s.runRebuild(1)
		s.require(errors.Is(err, errCancelled), "the rebuild returned %v, expected it to wait", err)
		s.runFor(5 * electionTimeout)
	})
}

// Host 6 reaches every host, but the voters do not reach each other.
func TestRebuildIsRefusedWhileAMajorityHasItsVotes(t *testing.T) {
	runScript(t, getCatalogSettings(6, 1), 2, func(s *script) {
		for id := range wire.HostID(5) {
			s.cutRoutes(id+1, 1, 2, 3, 4, 5)
		}
		s.runFor(2 * electionTimeout)
		err := s.runRebuild(6)
		s.require(errors.Is(err, catalog.ErrCatalogHasMajority), "the rebuild returned %v, expected a refusal", err)
	})
}

func TestRunWithoutAVolumeCostsNoReplicaIDAndHidesNoRollback(t *testing.T) {
	runVariants(t, getScriptSettings(3), 2, map[string]bool{"intact": false, "rolled back": true},
		func(s *script, isRolledBack bool) {
			h := s.getHost(3)
			image := h.disk.memory.Clone()
			s.commitEntries(1, 5)
			s.runFor(electionTimeout)
			injectMissingVolume(h, 5*electionTimeout)
			s.runFor(5*electionTimeout - time.Millisecond)
			s.waitUntil(electionTimeout, "the volume", func() bool { return h.detached == nil })
			if isRolledBack {
				h.revertDisk(image, 0)
			}
			s.runFor(3 * electionTimeout)
			hasReset := s.getStats(3).IdentityResets.Load() > 0
			s.require(hasReset == isRolledBack, "host 3 has taken new ids: %t, expected %t", hasReset, isRolledBack)
		})
}

// No copy survives, and host 6 knows host 7 only from the old catalog's table.
func TestEmptyRebuiltCatalogAwaitsAHostThatFailsAfterTheInventory(t *testing.T) {
	runScript(t, getCatalogSettings(7, 2), 2, func(s *script) {
		s.requireAgentCall(6, func(a *catalog.Agent) *catalog.Call { return a.Synchronize(false) })
		s.removeAddress(6, 7)
		s.loseHosts(1, 2, 3, 4, 5)
		s.schedule(2*electionTimeout, func() { s.crashHosts(7) })
		s.requireRebuild(6, 1, 2, 3, 4, 5)
		s.require(s.readCatalog().Hosts[7].State == catalogstate.HostAwaited, "the fill does not wait for host 7")
		s.getHost(6).process.runner.registry.SetAddress(7, formatAddress(7))
		s.emptyLostHosts()
	})
}

func TestFirstCatalogAwaitsAHostThatOnlyAMembershipNames(t *testing.T) {
	runScript(t, getCatalogSettings(4, 2), 2, func(s *script) {
		s.upgradeCluster()
		s.crashHosts(2)
		others := hostIDs{1, 3, 4}
		for _, id := range others {
			s.removeAddress(id, 2)
		}
		s.runFor(6 * electionTimeout)
		s.require(s.readCatalog().Hosts[2].State == catalogstate.HostAwaited, "the fill does not wait for host 2")
		for _, id := range others {
			s.getHost(id).process.runner.registry.SetAddress(2, formatAddress(2))
		}
	})
}
