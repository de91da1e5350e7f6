package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog"
	"github.com/lorimer-scheduling/termraft/internal/request"
)

// The destruction is the last command of the catalog, so no later entry has stored its commit index.
func TestRebuildAfterARestartKeepsTheLastCommand(t *testing.T) {
	runScript(t, getCatalogSettings(5, 1), 2, func(s *script) {
		s.requireDestruction(2, operationForcedDestroy)
		s.runFor(electionTimeout)
		s.loseHosts(1, 2, 3)
		s.crashHosts(4, 5)
		s.getHost(4).start()
		s.getHost(5).start()
		s.requireRebuild(4, 1, 2, 3)
		s.requireDestroyedRecord()
		s.emptyLostHosts()
	})
}

func TestOverlappingRebuildsFoundOneCatalog(t *testing.T) {
	runScript(t, getCatalogSettings(5, 1), 4, func(s *script) {
		s.loseHosts(1, 2, 3)
		s.runFor(electionTimeout)
		s.getHost(5).callAgent(operatorTimeouts*electionTimeout,
			func(a *catalog.Agent) *catalog.Call { return a.RebuildCatalog(1, 2, 3) },
			func(err error) { s.require(err == nil, "the rebuild on host 5 failed: %v", err) })
		s.runFor(time.Duration(s.seed-1) * time.Millisecond)
		s.requireRebuild(4, 1, 2, 3)
		count := s.report.Counts["catalog founded"]
		s.require(count == 1, "the hosts have founded %d catalogs, expected 1", count)
		s.emptyLostHosts()
	})
}

// The catalog's only voter can never load its snapshot, so its replica is neither a copy nor a majority.
func TestRebuildReplacesASoleVoterWithACorruptSnapshot(t *testing.T) {
	settings := getScriptSettings(1)
	settings.inlineBytes = 1
	runScript(t, settings, 2, func(s *script) {
		h := s.getHost(1)
		r := h.getReplica(s.catalog)
		s.waitForSuccess(r.submit(r.newCall(request.KindSnapshot)))
		s.runFor(8 * electionTimeout)
		h.hasForgotten, h.hasFlippedBit = true, true
		for _, file := range listFiles(h.disk.memory, dataDirectory+"/snapshots") {
			if strings.Contains(file, "snapshot-0-") {
				s.require(h.disk.memory.FlipBit(file, 0) == nil, "cannot flip bit 0 of %s", file)
			}
		}
		h.restart(false, 0)
		s.runFor(electionTimeout)
		s.require(h.getReplica(s.catalog).hasDamagedSnapshot, "expected host 1 to fail its restore")
		s.requireRebuild(1)
	})
}

// Hosts 2 and 3 keep their logs of the catalog, under new replica ids.
func TestRebuildCountsNoVoteOfACopiedDirectory(t *testing.T) {
	runScript(t, getCatalogSettings(3, 1), 2, func(s *script) {
		for _, h := range s.hosts[1:] {
			h.revertDisk(h.disk.memory.CloneWithNewIdentity(), 0)
		}
		s.runFor(3 * electionTimeout)
		s.requireRebuild(1)
	})
}
