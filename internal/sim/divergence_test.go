package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// runHashScripts runs body with state in memory, and with state in databases. No wrong state may be copied.
func runHashScripts(t *testing.T, hostCount int, body func(s *script)) {
	t.Parallel()
	for name, hasDatabases := range map[string]bool{"memory": false, "database": true} {
		settings := getScriptSettings(hostCount)
		settings.hasHashes = true
		settings.hasDatabases = hasDatabases
		t.Run(name, func(t *testing.T) {
			runScript(t, settings, 2, func(s *script) {
				body(s)
				s.require(s.report.Counts[copiedDeviation] == 0, "a wrong state was copied")
			})
		})
	}
}

func (s *script) injectDeviation(id wire.HostID) { s.getReplica(id).injectDeviation() }

func (r *replica) injectDeviation() {
	r.state.deviation = uint8(r.getHostID())
	r.state.writeDatabase(false)
}

func (s *script) hasDiverged(id wire.HostID) bool {
	return errors.Is(s.getReplica(id).handle.GetView().Err, request.ErrDiverged)
}

func (s *script) rebuildReplica(id wire.HostID) {
	call := s.getReplica(id).startRebuild(time.Hour)
	s.waitUntil(5*electionTimeout, "the rebuild", call.IsDone)
	s.require(call.GetResult().Err == nil, "the rebuild of host %d failed: %v", id, call.GetResult().Err)
	s.require(s.getReplica(id).state.deviation == 0, "host %d keeps its wrong state", id)
	s.waitForSuccess(s.submitRead(id))
}

func TestDivergedReplicaServesNothingUntilItIsRebuilt(t *testing.T) {
	runHashScripts(t, 3, func(s *script) {
		id := wire.HostID(s.seed) // host 1 leads
		s.injectDeviation(id)
		s.commitEntries(1, 3)
		s.waitUntil(12*electionTimeout, "the divergence", func() bool { return s.hasDiverged(id) })
		for range 2 { // the second time after a restart
			s.runFor(electionTimeout)
			read := s.submitRead(id)
			s.waitForResults(read)
			err := read.getResult().Err
			s.require(errors.Is(err, request.ErrDiverged), "the read ends with %v", err)
			s.require(s.waitForLeader(electionTimeout, 0).getHostID() != id, "the diverged replica leads")
			s.commitEntries(3, 1)
			s.restartAfterPowerLoss(id)
		}
		s.rebuildReplica(id)
		s.restartAfterPowerLoss(id)
	})
}

func TestSnapshotWaitsForAHashCheck(t *testing.T) {
	runHashScripts(t, 5, func(s *script) {
		s.commitEntries(1, 3)
		s.injectDeviation(1)
		s.rebuildReplica(5)
		s.require(s.hasDiverged(1), "host 1 has not noticed its divergence")
		s.rebuildReplica(1)
	})
}

func TestDisputedStateIsNotCopied(t *testing.T) {
	runHashScripts(t, 3, func(s *script) {
		s.commitEntries(1, 3)
		s.injectDeviation(1)
		call := s.getReplica(3).startRebuild(time.Hour)
		s.requireAlways(5*electionTimeout, "no verdict and no transfer", func() bool {
			return !call.IsDone() && !s.hasDiverged(1) && !s.hasDiverged(2)
		})
		s.rebuildReplica(1)
		s.waitUntil(5*electionTimeout, "the rebuild of host 3", call.IsDone)
	})
}

func TestStateIsCheckedAfterARestartInAnIdleGroup(t *testing.T) {
	runHashScripts(t, 3, func(s *script) {
		s.commitEntries(1, 3)
		s.runFor(12 * electionTimeout)
		lastIndex := s.getLastIndex(1)
		s.waitForSuccess(s.submitCall(3, request.KindSnapshot))
		s.requireAlways(12*electionTimeout, "no further check", func() bool { return s.getLastIndex(1) == lastIndex })
		s.restartAfterPowerLoss(3)
		s.waitUntil(electionTimeout, "the restore", func() bool { return s.getApplied(3) == lastIndex })
		s.injectDeviation(3)
		s.waitUntil(3*electionTimeout, "the divergence", func() bool { return s.hasDiverged(3) })
		s.rebuildReplica(3)
	})
}

func TestFinishedRebuildSurvivesPowerLoss(t *testing.T) {
	runHashScripts(t, 3, func(s *script) {
		s.injectDeviation(3)
		s.commitEntries(1, 3)
		s.waitUntil(12*electionTimeout, "the divergence", func() bool { return s.hasDiverged(3) })
		call := s.getReplica(3).startRebuild(time.Hour)
		disk := &s.getHost(3).disk
		disk.slowUntil, disk.slowDelay = s.now+time.Hour, electionTimeout/2
		s.waitUntil(50*electionTimeout, "the rebuild", call.IsDone)
		disk.slowUntil = 0
		s.require(call.GetResult().Err == nil, "the rebuild failed: %v", call.GetResult().Err)
		s.restartAfterPowerLoss(3)
		s.requireAlways(2*electionTimeout, "no divergence after the restart", func() bool { return !s.hasDiverged(3) })
	})
}
