package sim

import (
	"testing"
	"time"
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
