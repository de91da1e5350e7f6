package sim

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// getStagingSettings returns settings with which most entries are staged, in segments that have room for that.
func getStagingSettings() settings {
	settings := getScriptSettings(3)
	settings.segmentBytes, settings.maxPayloadBytes = 256<<10, 8000
	settings.limits.LargeEntryBytes, settings.limits.PieceBytes = 2000, 1000
	return settings
}

func TestPowerLossAtEveryStepOfAStagedEntry(t *testing.T) {
	variants := map[string]hostIDs{"leader": {1}, "follower": {2}, "all": {1, 2, 3}}
	runVariants(t, getStagingSettings(), 40, variants, func(s *script, victims hostIDs) {
		for i := range 10 {
			s.getHost(3).process.schedule(time.Duration(10*i)*time.Millisecond, func() { s.getReplica(3).propose(0) })
		}
		s.crashAtStep(victims[0], s.seed, electionTimeout)
		for _, id := range victims[1:] {
			s.getHost(id).crash(true)
		}
		s.healFaults()
		s.commitEntries(3, 1)
	})
}

// The deposed leader's disk stalls after the first piece. When it resumes, another leader's entry has that index.
func TestStagedEntryIsReplacedByAnotherLeader(t *testing.T) {
	runScript(t, getStagingSettings(), 10, func(s *script) {
		term := s.getRaft(1).GetTerm()
		s.partition([]wire.HostID{1}, []wire.HostID{2, 3})
		s.getHost(1).stallDisk(4 * electionTimeout)
		s.proposeMany(1, 3)
		s.commitEntries(s.waitForLeader(3*electionTimeout, term).getHostID(), 3)
		s.healNetwork()
		s.waitForConvergence()
		s.getHost(1).crash(true)
	})
}
