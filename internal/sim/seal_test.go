package sim

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// drawTailLossSettings is drawSettings for hosts that are busy enough to have unsealed frames, and of which a minority loses them.
func drawTailLossSettings(random *rand.Rand) settings {
	s := pick(random, drawSettings, drawSettings, drawExtensionSettings)(random)
	s.callInterval = s.electionTimeout / 40
	s.segmentBytes = pick(random, s.segmentBytes, 128<<10) // with small ones, the progress marker seals every few frames
	s.diskDelay = s.electionTimeout / pick[time.Duration](random, 100, 30, 15)
	s.networkDelay = min(s.networkDelay, s.electionTimeout/100)
	for count := 1 + len(s.faultKinds)/2; count > 0 && !s.isGraceful; count-- {
		s.faultKinds = append(s.faultKinds, faultKind{name: "tail loss", inject: injectTailLoss})
	}
	return s
}

func TestSeedsWithLostTails(t *testing.T) {
	runSeed := func(seed uint64) Report {
		var trace io.Writer
		if seed == uint64(*traceSeed) {
			trace = os.Stdout
		}
		return runWithSettings(drawTailLossSettings, seed, trace)
	}
	totals := map[string]int{}
	runInParallel(runSeed, *firstSeed, cmp.Or(*seedCount, 100), func(seed uint64, report *Report) bool {
		for name, value := range report.Counts {
			totals[name] += value
		}
		if report.Err != nil {
			t.Errorf("seed %d: %v", seed, report.Err)
		}
		return !t.Failed()
	})
	for _, name := range []string{
		"unsealed write", "lost an unsealed tail", "two hosts lost their tails", "audit without the unsealed tail", "seal request",
		"write ended before an earlier one", "overlapping write failed",
	} {
		if t.Logf("%s: %d", name, totals[name]); totals[name] == 0 && *seedCount == 0 {
			t.Errorf("no seed reached %q", name)
		}
	}
}

// waitForUnsealedWrites commits entries until every running host's last write is unsealed.
func (s *script) waitForUnsealedWrites() {
	isSealed := func(h *host) bool { return h.process != nil && len(h.disk.tail.frames) == 0 }
	for attemptCount := 0; attemptCount == 0 || slices.ContainsFunc(s.hosts, isSealed); attemptCount++ {
		s.require(attemptCount < 100, "a host seals every write")
		s.commitEntries(1, 1)
		s.runFor(commitDelay / 2)
	}
}

// countWrites returns the number of host id's writes during action, and of those that are sealed.
func (s *script) countWrites(id wire.HostID, action func()) (totalCount, sealedCount uint64) {
	stats := s.getStats(id)
	totalCount, unsealedCount := stats.Syncs.Load(), stats.UnsealedSyncs.Load()
	action()
	totalCount = stats.Syncs.Load() - totalCount
	return totalCount, totalCount - (stats.UnsealedSyncs.Load() - unsealedCount)
}

func TestBusyHostSealsFewWritesAndItsLastOne(t *testing.T) {
	runBatchScript(t, getBatchSettings(5), func(s *script) {
		totalCount, sealedCount := s.countWrites(2, func() { s.commitBatches(200) })
		s.require(sealedCount < totalCount/4, "host 2 has sealed %d of %d writes", sealedCount, totalCount)
		s.waitForUnsealedWrites()
		// The tick after the seal may write the peers' watermarks, which starts another unsealed tail.
		const sealTimeout = electionTimeout/10 + commitDelay
		unsealedHosts, deadline := slices.Clone(s.hosts), s.now+sealTimeout
		s.waitUntil(sealTimeout, "a seal on every host", func() bool {
			unsealedHosts = slices.DeleteFunc(unsealedHosts, func(h *host) bool { return len(h.disk.tail.frames) == 0 })
			return len(unsealedHosts) == 0
		})
		requireTails := func(maxFrameCount int) {
			for _, h := range s.hosts {
				count := len(h.disk.tail.frames)
				s.require(count <= maxFrameCount, "host %d has %d unsealed frames, expected at most %d", h.id, count, maxFrameCount)
			}
		}
		s.runFor(deadline - s.now)
		requireTails(1)
		s.runFor(sealTimeout)
		for range 10 {
			s.runFor(sealTimeout)
			requireTails(0)
		}
	})
}

// The leader and the hosts that lack the entry are cut off in turn, so the host that lost its tail decides the election.
func TestEntryOfABareMajoritySurvivesALostTail(t *testing.T) {
	runBatchVariants(t, getBatchSettings(5), map[string]wire.HostID{"leader": 1, "follower": 2}, func(s *script, origin wire.HostID) {
		s.waitForUnsealedWrites()
		s.partition([]wire.HostID{1, 2, 3}, []wire.HostID{4, 5})
		c := s.getReplica(origin).propose(0)
		s.waitUntil(2*commitDelay, "the result", c.request.IsDone)
		s.waitForSuccess(c)
		s.loseTailsAndElect(1, 3, 4, 5)
	})
}

// The last voter misses the entry or not. The largest minority then loses its tails, and elects a leader with that voter.
func TestEntrySurvivesTheLostTailsOfAMinority(t *testing.T) {
	for voterCount, survivors := range map[int][]wire.HostID{3: {1, 3}, 4: {1, 3, 4}, 5: {1, 2, 5}, 6: {1, 2, 5, 6}, 7: {1, 2, 3, 7}} {
		for _, isMissed := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d voters, missed %v", voterCount, isMissed), func(t *testing.T) {
				origins := map[string]wire.HostID{"leader": 1, "follower": 2}
				runBatchVariants(t, getBatchSettings(voterCount), origins, func(s *script, origin wire.HostID) {
					s.waitForUnsealedWrites()
					if isMissed {
						s.getHost(wire.HostID(voterCount)).stallDisk(electionTimeout / 4)
					}
					c := s.getReplica(origin).propose(0)
					s.waitUntil(2*commitDelay, "the result", c.request.IsDone)
					s.waitForSuccess(c)
					for count := 0; !isMissed && len(s.getHost(1).disk.tail.frames) == 0; count++ {
						s.require(count < 100, "host 1 seals every entry")
						s.commitEntries(origin, 1)
					}
					s.loseTailsAndElect((voterCount-1)/2, survivors...)
				})
			})
		}
	}
}

// loseTailsAndElect cuts all power, and lets survivors return first. The first lossCount of them have lost their unsealed frames.
func (s *script) loseTailsAndElect(lossCount int, survivors ...wire.HostID) {
	term := s.getRaft(1).GetTerm()
	for _, id := range survivors[:lossCount] {
		s.getHost(id).loseUnsealedTail(0)
	}
	for _, h := range s.hosts {
		h.disk.memory.Crash(nil)
		h.crash(true)
	}
	s.healNetwork()
	for _, id := range survivors {
		s.getHost(id).start()
	}
	s.runFor(5 * electionTimeout) // they elect a leader, unless a peer's watermark reveals the loss
	for _, h := range s.hosts {
		h.start()
	}
	s.commitEntries(s.waitForLeader(5*electionTimeout, term).getHostID(), 1)
}

func TestBareMajoritySealsEveryWriteUntilTheOthersReturn(t *testing.T) {
	runBatchScript(t, getBatchSettings(5), func(s *script) {
		s.getHost(4).crash(false)
		s.getHost(5).crash(false)
		s.commitBatches(50)
		requestCount := 0
		observer := s.observeMessages(func(m message) {
			if m.Kind == wire.KindSealRequest {
				requestCount++
			}
		})
		totalCount, sealedCount := s.countWrites(2, func() { s.commitBatches(200) })
		observer.stop()
		s.require(sealedCount == totalCount && requestCount < 20,
			"host 2 has sealed %d of %d writes after %d requests", sealedCount, totalCount, requestCount)
		s.getHost(4).start()
		s.getHost(5).start()
		s.runFor(3 * electionTimeout)
		s.waitForUnsealedWrites()
	})
}

func TestSlowDiskOfOneOfThreeVotersDelaysNoCommit(t *testing.T) {
	runBatchVariants(t, getBatchSettings(3), map[string]wire.HostID{"leader": 1, "follower": 3}, func(s *script, slowHost wire.HostID) {
		s.waitForUnsealedWrites()
		s.getHost(slowHost).disk.extraDelay = 5 * commitDelay
		for range 300 {
			s.waitUntil(2*commitDelay, "the result", s.getReplica(1).propose(0).request.IsDone)
		}
	})
}

func TestLostSealRequestIsRepeated(t *testing.T) {
	runBatchScript(t, getBatchSettings(3), func(s *script) {
		s.waitForUnsealedWrites()
		s.getHost(3).crash(false)
		lost := s.holdMessages(wire.KindSealRequest, 1, 2)
		c := s.getReplica(1).propose(0)
		s.waitForFrames(lost).stop()
		s.require(!c.request.IsDone(), "the entry has committed without a seal")
		s.waitUntil(electionTimeout/3, "the result", c.request.IsDone)
	})
}

func TestHostWithASoleVoterSealsEveryWrite(t *testing.T) {
	runBatchScript(t, getBatchSettings(3), func(s *script) {
		other := s.selectGroup(2)
		other.waitForSuccess(other.changeMember(1, wire.ChangeRemove, 2))
		other.waitForSuccess(other.changeMember(1, wire.ChangeRemove, 3))
		totalCount, sealedCount := s.countWrites(1, func() { s.commitBatches(50) })
		s.require(sealedCount == totalCount, "host 1 has sealed %d of %d writes", sealedCount, totalCount)
	})
}

func TestHostSealsEveryWriteUntilTheUpgradeIsFinalized(t *testing.T) {
	runBatchScript(t, getBatchSettings(3), func(s *script) {
		injectUpgrade(s.getHost(1), 0)
		s.runFor(10 * electionTimeout)
		s.startBatches()
		totalCount, sealedCount := s.countWrites(2, func() { s.commitBatches(50) })
		s.require(sealedCount == totalCount, "host 2 has sealed %d of %d writes", sealedCount, totalCount)
	})
}

func TestHostSealsEveryWriteIfConfigured(t *testing.T) {
	settings := getBatchSettings(3)
	settings.sealsEveryWrite = true
	runBatchScript(t, settings, func(s *script) {
		s.commitBatches(50)
		s.require(s.report.Counts["unsealed write"] == 0, "%d writes have synced only one file", s.report.Counts["unsealed write"])
	})
}

// A host of protocol version 6 takes four of five voters for a fast quorum, as a leader and as an origin.
func TestHostGivesProtocol6NoUnsealedWriteAndNoOrigin(t *testing.T) {
	runBatchScript(t, getBatchSettings(5), func(s *script) {
		for _, id := range []wire.HostID{1, 2} {
			s.getHost(id).process.runner.registry.Update(func(content *identity.Content) {
				content.MinProtocolVersion = catalogstate.Protocol6Rules
			})
			s.getHost(id).process.runner.Wake()
		}
		s.runFor(commitDelay)
		defer s.observeMessages(func(m message) { s.require(m.Kind != wire.KindBatchOrigins, "host 1 has named an origin") }).stop()
		totalCount, sealedCount := s.countWrites(2, func() {
			for range 10 {
				s.commitEntries(2, 1)
			}
		})
		s.require(totalCount > 0 && sealedCount == totalCount, "host 2 has sealed %d of %d writes", sealedCount, totalCount)
	})
}

func TestOriginOfThreeVotersCommitsUnsealedWithTheLeadersReport(t *testing.T) {
	runBatchScript(t, getBatchSettings(3), func(s *script) {
		s.waitForUnsealedWrites()
		defer s.holdAcknowledgements(1, 2, 3).stop()
		s.getHost(1).disk.extraDelay = commitDelay / 2
		toOrigin := s.holdAcknowledgements(2, 3) // so that it does not overtake the batch
		c := s.getReplica(2).propose(0)
		s.runFor(commitDelay / 3)
		s.releaseFrames(toOrigin)
		s.waitUntil(commitDelay, "the result", c.request.IsDone)
	})
}

func TestLeaderAsksForSealsAsSoonAsAFastQuorumIsOverdue(t *testing.T) {
	runBatchScript(t, getBatchSettings(3), func(s *script) {
		s.waitForUnsealedWrites()
		s.runFor(commitDelay)
		s.getHost(3).stallDisk(electionTimeout / 4)
		acknowledgement, requests := s.holdAcknowledgements(1, 2), s.holdMessages(wire.KindSealRequest, 1, 2)
		s.getReplica(1).propose(0)
		s.runFor(commitDelay / 2)
		s.releaseFrames(s.waitForFrames(acknowledgement))
		s.waitUntil(commitDelay/4, "a request for a seal", func() bool { return len(requests.frames) > 0 })
		s.releaseFrames(requests)
	})
}

// The audit that follows each acknowledgement opens the snapshot of a disk without its unsealed frames.
func TestSnapshotFileOutlivesTheUnsealedRecordOfItsSuccessor(t *testing.T) {
	settings := getBatchSettings(3)
	settings.inlineBytes, settings.snapshotPaddingBytes = 16, 300
	settings.segmentBytes = 256 << 10 // with small segments, the progress marker seals every few frames
	runBatchScript(t, settings, func(s *script) {
		s.waitForSuccess(s.submitCall(2, request.KindSnapshot))
		s.runFor(electionTimeout / 2)
		s.waitForHeartbeats()
		for range 3 { // the next snapshot makes a file's removal durable
			s.waitForUnsealedWrites()
			s.waitForSuccess(s.submitCall(2, request.KindSnapshot))
			s.runFor(commitDelay / 2)
			s.commitBatches(2)
		}
	})
}

func TestSnapshotIsStoredOnceAmongOverlappingWrites(t *testing.T) {
	settings := getBatchSettings(4) // the leader of four voters writes its entries itself, and not through a batch
	settings.maxWritesInFlight, settings.auditRate = 3, 0
	runBatchScript(t, settings, func(s *script) {
		for _, h := range s.hosts {
			h.disk.extraDelay = commitDelay / 2
		}
		proposeFor := func(duration time.Duration) {
			for end := s.now + duration; s.now < end; s.runFor(commitDelay / 5) {
				s.getReplica(1).propose(0)
			}
		}
		proposeFor(electionTimeout / 3)
		for range 10 {
			for _, h := range s.hosts {
				c := s.submitCall(h.id, request.KindSnapshot)
				savedCount := s.getStats(h.id).SnapshotsSaved.Load()
				proposeFor(4 * commitDelay)
				savedCount = s.getStats(h.id).SnapshotsSaved.Load() - savedCount
				s.require(c.request.IsDone() && savedCount == 1, "host %d has saved %d snapshots for one call", h.id, savedCount)
			}
		}
		s.require(s.getStats(1).OverlappingSyncs.Load() > 100, "few writes have overlapped")
	})
}
