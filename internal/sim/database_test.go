package sim

import (
	"cmp"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/session"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// TestStateMachineSeeds is TestSeeds for state machines that have a database or a hash.
func TestStateMachineSeeds(t *testing.T) {
	runSeed := func(seed uint64) Report {
		var trace io.Writer
		if seed == uint64(*traceSeed) {
			trace = os.Stdout
		}
		return runWithSettings(drawExtensionSettings, seed, trace)
	}
	totals := map[string]int{}
	runInParallel(runSeed, *firstSeed, cmp.Or(*seedCount, seedsPerCore), func(seed uint64, report *Report) bool {
		if report.Err != nil {
			t.Errorf("seed %d: %v", seed, report.Err)
		}
		for name, count := range report.Counts {
			totals[name] += count
		}
		return *seedCount != 0 || !t.Failed()
	})
	for _, name := range []string{
		"complete stream", "staged commit", "repeated staged commit", "crash after staging", "crash before a staged commit",
	} {
		if t.Logf("%s: %d", name, totals[name]); totals[name] == 0 && *seedCount == 0 && checksSeedCoverage {
			t.Errorf("no seed has had the event %q", name)
		}
	}
}

func getDatabaseSettings() settings {
	s := getSnapshotSettings()
	s.hasDatabases = true
	s.limits.SnapshotLogBytes = 100
	return s
}

// waitForCheckpoint waits until host id has a checkpoint of its whole log.
func (s *script) waitForCheckpoint(id wire.HostID) {
	s.waitUntil(10*electionTimeout, "a checkpoint", func() bool {
		snapshot := s.getRaft(id).GetSnapshot()
		return snapshot.IsCheckpoint && snapshot.Position.Index == s.group.getCommit()
	})
}

func (s *script) restartAfterPowerLoss(ids ...wire.HostID) {
	for _, id := range ids {
		s.getHost(id).crash(true)
	}
	for _, id := range ids {
		s.getHost(id).start()
	}
}

// proposeOperation commits a session operation through host id, and returns its result.
func (s *script) proposeOperation(id wire.HostID, operation session.Operation) *request.Result {
	c := s.getReplica(id).newCall(request.KindPropose)
	c.request.EntryKind = wire.EntrySession
	c.request.Data = operation.Encode()
	s.waitForResults(s.getReplica(id).submit(c))
	return c.getResult()
}

func TestDatabaseResumesWithoutSnapshotOrRestore(t *testing.T) {
	runScript(t, getDatabaseSettings(), 10, func(s *script) {
		s.settings.syncsLazily = s.seed%2 == 0
		for range 3 {
			leader := s.waitForLeader(5*electionTimeout, 0).getHostID()
			s.commitEntries(leader, 5)
			s.proposeOperation(leader, session.Operation{Kind: session.KindUnregister, Client: 1}) // not a command
			s.runFor(6 * electionTimeout)
			s.require(s.getRaft(leader).GetSnapshot().IsCheckpoint, "host %d has no checkpoint", leader)
			s.commitEntries(leader, s.seed%3)
			s.restartAfterPowerLoss(1, 2, 3)
			s.waitForConvergence()
		}
		for _, h := range s.hosts {
			state := s.getReplica(h.id).state
			s.require(state.isLoaded && !s.getRaft(h.id).GetSnapshot().HasState(), "host %d has used a snapshot", h.id)
		}
	})
}

func TestLazilySyncedDatabaseIsCompactedUnderLoad(t *testing.T) {
	settings := getDatabaseSettings()
	settings.syncsLazily = true
	runScript(t, settings, 5, func(s *script) {
		for range 20 {
			s.commitEntries(1, 2)
			s.runFor(electionTimeout / 2)
			synced := s.getReplica(1).state.database.versions[0].index
			needed := s.getRaft(1).GetSnapshot().GetCommandIndex()
			s.require(needed <= synced, "the checkpoint needs index %d, but the database has synced %d", needed, synced)
		}
		s.require(s.getRaft(1).GetBase().Index > 10, "the log is compacted only to %v", s.getRaft(1).GetBase())
	})
}

func TestRestartReplaysTheSessionsOfADatabase(t *testing.T) {
	runScript(t, getDatabaseSettings(), 3, func(s *script) {
		s.proposeOperation(1, session.Operation{Kind: session.KindRegister, Client: 7, Argument: 4})
		var operations []session.Operation
		var indexes []uint64
		for sequence := range uint64(2) {
			s.commitEntries(1, 3)
			s.waitForCheckpoint(2) // so only the first command is in a checkpoint
			data := s.getReplica(1).newProposal(0)
			data.request.BeginAttempt(0) // an Unknown call, so that the checker allows its data once
			data.request.Abort(errCancelled)
			operation := session.Operation{
				Kind: session.KindCommand, Client: 7, Argument: sequence + 1, Data: data.request.Data,
			}
			operations = append(operations, operation)
			indexes = append(indexes, s.proposeOperation(2, operation).Index)
		}
		s.getHost(2).crash(false)
		s.getHost(2).start()
		s.waitForConvergence()
		for i, operation := range operations {
			index := s.proposeOperation(2, operation).Index
			s.require(index == indexes[i], "duplicate %d has index %d, expected %d", i, index, indexes[i])
		}
	})
}

func TestDatabaseGetsOnlyDurableEntries(t *testing.T) {
	runScript(t, getDatabaseSettings(), 2, func(s *script) {
		applied := s.getApplied(3)
		s.getHost(3).stallDisk(electionTimeout / 2)
		s.commitEntries(1, 3)
		s.requireAlways(electionTimeout/3, "no apply", func() bool { return s.getApplied(3) == applied })
	})
}

func TestUnfitDatabaseIsKeptUntilItsReplacementArrives(t *testing.T) {
	runVariants(t, getDatabaseSettings(), 3, map[string]func(s *script) databaseContent{
		"empty": func(*script) databaseContent { return databaseContent{} },
		"ahead of the log": func(s *script) databaseContent {
			return databaseContent{machineContent: machineContent{index: s.getLastIndex(3) + 2, chain: 1}}
		},
		"of a deleted log": func(s *script) databaseContent {
			return databaseContent{machineContent: machineContent{index: s.getLastIndex(3), chain: 2}}
		},
	}, func(s *script, getContent func(s *script) databaseContent) {
		s.commitEntries(1, 5)
		s.waitForCheckpoint(3)
		h := s.getHost(3)
		content := getContent(s)
		chunks := s.holdFrames(func(m message) bool { return m.Kind == wire.KindChunk && m.Group == s.group.id })
		s.getReplica(3).replaceDatabase(content, 0)
		if content.chain == 2 {
			injectWipe(h, 0)
		}
		for range 2 { // the second time, the log has passed the database
			s.commitEntries(1, 5)
			s.runFor(electionTimeout)
			s.require(h.getDatabase(s.group.id).getContent() == content, "the database was changed")
			s.require(s.getApplied(3) == 0, "host 3 has applied index %d", s.getApplied(3))
			s.restartAfterPowerLoss(3)
		}
		chunks.stop()
		s.waitForConvergence()
	})
}

func TestInterruptedRestoreOfADatabaseIsRepeated(t *testing.T) {
	runScript(t, getDatabaseSettings(), 12, func(s *script) {
		s.commitEntries(1, 5)
		s.waitForCheckpoint(3)
		s.settings.restoreCrashRate = float64(s.seed % 2)
		call := s.getReplica(3).startRebuild(time.Hour)
		h := s.getHost(3)
		s.waitUntil(3*electionTimeout, "the restore", func() bool { return h.process == nil || call.IsDone() })
		s.settings.restoreCrashRate = 0
		s.restartAfterPowerLoss(3)
		s.waitForConvergence()
	})
}

func TestLogIsRetainedForAStoppedDatabaseWithinABound(t *testing.T) {
	settings := getDatabaseSettings()
	settings.limits.RetainedLogBytes = 1000
	runScript(t, settings, 2, func(s *script) {
		commitWithoutHost3 := func(leader wire.HostID, roundCount int) (lastIndex uint64) {
			lastIndex = s.getLastIndex(3)
			s.getHost(3).crash(false)
			for range roundCount {
				s.commitEntries(leader, 5)
				s.runFor(electionTimeout)
			}
			return lastIndex
		}
		commitWithoutHost3(1, 8)
		s.transferLeadership(2)
		s.getHost(3).start()
		s.waitForConvergence()
		s.require(s.getReplica(3).state.isLoaded, "host 3 needed a snapshot")
		lastIndex := commitWithoutHost3(2, 40)
		s.require(s.getRaft(1).GetBase().Index > lastIndex, "host 1 still has the entries after %d", lastIndex)
	})
}

// The stored commit index of the only possible leader is below its database, and it cannot commit without a follower
// that needs a snapshot.
func TestRestartedLeaderSuppliesItsDatabaseBeforeItCommits(t *testing.T) {
	settings := getDatabaseSettings()
	settings.limits.RetainedLogBytes = 1
	runScript(t, settings, 2, func(s *script) {
		lastIndex := s.getLastIndex(3)
		s.getHost(3).crash(false)
		for s.getRaft(1).GetBase().Index <= lastIndex {
			s.runFor(electionTimeout)
			s.commitEntries(1, 1)
			s.require(s.getLastIndex(1) < 100, "host 1 does not compact")
		}
		s.getHost(1).crash(false)
		s.getHost(2).crash(false)
		s.getHost(1).start()
		s.getHost(3).start()
		s.waitForLeader(8*electionTimeout, 0)
	})
}

// The calm phase checks that host 3 holds no call.
func TestRemovedReplicaWithoutADatabaseReleasesItsProposals(t *testing.T) {
	runScript(t, getDatabaseSettings(), 2, func(s *script) {
		s.commitEntries(1, 5)
		s.waitForCheckpoint(3)
		s.holdFrames(func(m message) bool { return m.Kind == wire.KindSnapshotOffer })
		s.getReplica(3).replaceDatabase(databaseContent{}, 0)
		s.runFor(electionTimeout)
		s.waitForResults(s.proposeMany(3, 2)...)
		s.waitForSuccess(s.changeMember(1, wire.ChangeRemove, 3))
		s.runFor(5 * electionTimeout)
	})
}

func TestSnapshotFailsWhileNoLeaderCanConfirmTheDatabase(t *testing.T) {
	variants := map[string]bool{"isolated": false, "removed": true}
	runVariants(t, getDatabaseSettings(), 2, variants, func(s *script, isRemoved bool) {
		s.commitEntries(1, 5)
		s.waitForCheckpoint(3)
		// Host 3 must store the next entry before that commits, or it would store the commit index with it.
		s.getHost(1).stallDisk(electionTimeout / 50)
		s.getHost(2).stallDisk(electionTimeout / 50)
		s.commitEntries(3, 1)
		h := s.getHost(3)
		h.crash(false)
		if isRemoved {
			s.waitForSuccess(s.changeMember(1, wire.ChangeRemove, 3))
			s.runFor(electionTimeout)
		} else {
			h.isolate(time.Hour)
		}
		h.start()
		s.runFor(5 * electionTimeout)
		snapshot := s.submitCall(3, request.KindSnapshot)
		s.waitForResults(snapshot)
		s.require(snapshot.getResult().Err != nil, "the snapshot has succeeded")
	})
}

func TestDatabaseWithTheLabelOfAnotherLineageIsRestored(t *testing.T) {
	settings := getDatabaseSettings()
	settings.hasLabels = true
	runScript(t, settings, 2, func(s *script) {
		s.commitEntries(1, 5)
		s.waitForCheckpoint(3)
		content := s.getHost(3).getDatabase(s.group.id).getContent()
		content.label = strings.TrimRight(content.label, "0123456789") + "7"
		content.chain++
		s.getReplica(3).replaceDatabase(content, 0)
		s.commitEntries(1, 1)
		s.waitForConvergence()
		s.require(!s.getReplica(3).state.isLoaded, "host 3 has resumed the database")
	})
}
