package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const (
	batchSeedCount = 3
	// commitDelay exceeds the time in which healthy hosts commit and apply an entry, and send a commit notice for it. It
	// is far less than a heartbeat interval, so what takes longer has waited for a tick.
	commitDelay = 10 * time.Millisecond
	// slowWriteTime is long enough for several commits without the slow host.
	slowWriteTime = 2 * commitDelay
)

// getBatchSettings returns two groups with a voter on each host. No snapshot interrupts the fast path.
func getBatchSettings(hostCount int) settings {
	s := getScriptSettings(hostCount)
	s.groupCount = 2
	return s
}

// runBatchScript runs body once host 1 leads every group, and sends its entries in batches.
func runBatchScript(t *testing.T, settings settings, body func(s *script)) {
	t.Helper()
	runScript(t, settings, batchSeedCount, func(s *script) {
		s.startBatches()
		body(s)
	})
}

func runBatchVariants[V any](t *testing.T, settings settings, variants map[string]V, body func(*script, V)) {
	t.Helper()
	runVariants(t, settings, batchSeedCount, variants, func(s *script, variant V) {
		s.startBatches()
		body(s, variant)
	})
}

// selectGroup returns a script whose calls go to the group id. Its holds have no effect.
func (s *script) selectGroup(id wire.GroupID) *script {
	return &script{world: s.world, seed: s.seed, group: s.groups[id-1]}
}

// startBatches returns just after a round of heartbeats, so that none repairs anything for almost an interval.
func (s *script) startBatches() {
	for _, g := range s.groups {
		s.selectGroup(g.id).transferLeadership(1)
	}
	s.runFor(electionTimeout)
	s.waitForHeartbeats()
}

func (s *script) waitForHeartbeats() {
	s.releaseFrames(s.waitForFrames(s.holdFrames(func(m message) bool {
		isPeriodic := m.Kind == wire.KindExchange && !wire.DecodeExchange(m.body).IsReply
		return m.sender == 1 && m.receiver == 2 && (isPeriodic || m.Kind == wire.KindHeartbeat && m.Group != wire.CatalogGroup)
	})))
	s.runFor(commitDelay)
}

// holdMessages holds the frames with a message of kind, or with a batch or a report that stands for one.
func (s *script) holdMessages(kind wire.MessageKind, sender wire.HostID, receivers ...wire.HostID) *hold {
	return s.holdFrames(func(m message) bool {
		return m.Group != wire.CatalogGroup && m.Kind == kind && m.sender == sender &&
			slices.Contains(receivers, m.receiver)
	})
}

func (s *script) waitForFrames(h *hold) *hold {
	s.waitUntil(electionTimeout, "a held frame", func() bool { return len(h.frames) > 0 })
	return h
}

func (s *script) releaseFrames(h *hold) { s.deliverFrames(h.stop().frames...) }

// forbidMessages fails the script when a host sends a message of kind.
func (s *script) forbidMessages(kind wire.MessageKind) *hold {
	return s.observeMessages(func(m message) {
		if m.Group != wire.CatalogGroup && m.Kind == kind {
			s.fail("script", "group %d: host %d sends a message of kind %d", m.Group, m.sender, kind)
		}
	})
}

// proposeOnAllGroups proposes one entry to each group on host 1, all for one batch.
func (s *script) proposeOnAllGroups() (calls []*call) {
	for _, g := range s.groups {
		calls = append(calls, s.getHost(1).getReplica(g).propose(0))
	}
	return calls
}

// commitBatches commits count entries, each in its own batch.
func (s *script) commitBatches(count int) {
	for range count {
		s.commitEntries(1, 1)
	}
}

// deferEntry commits an entry that host id stores, and leaves in its batch because the commit report is lost.
func (s *script) deferEntry(id wire.HostID) {
	s.runFor(commitDelay) // an earlier report would share the frame of the batch
	reports := s.holdMessages(wire.KindCommitNotice, 1, id)
	s.commitEntries(1, 1)
	s.runFor(commitDelay)
	reports.stop()
	s.require(s.getLastIndex(id) < s.getStreamedIndex(id), "host %d has not deferred the entry", id)
}

func (s *script) getStreamedIndex(id wire.HostID) uint64 {
	last, _ := s.getRaft(id).GetStreamedIndexes()
	return last
}

func (s *script) getMatch(id wire.HostID) uint64 {
	match, _ := s.getRaft(1).GetProgress(id)
	return match
}

func (s *script) getRecordCount() int   { return s.report.Counts["record sent"] }
func (s *script) getBypassedCount() int { return s.report.Counts["record applied from its batch"] }

// waitForApply waits until host id has applied the whole log of host 1.
func (s *script) waitForApply(id wire.HostID, timeout time.Duration) {
	s.waitUntil(timeout, "the follower's apply", func() bool { return s.getApplied(id) == s.getLastIndex(1) })
}

// waitForWrite waits until host id has completed a write, and has begun the next one.
func (s *script) waitForWrite(id wire.HostID) {
	count := s.getStats(id).Syncs.Load()
	s.waitUntil(electionTimeout, "a write", func() bool { return s.getStats(id).Syncs.Load() > count })
}

// blockOnRecord commits an entry, and blocks the state machine of host id for duration once it has been given that.
func (s *script) blockOnRecord(id wire.HostID, duration time.Duration) {
	s.getReplica(1).propose(0)
	s.waitUntil(commitDelay, "the dispatch of the record", func() bool { return len(s.getReplica(id).releases) > 0 })
	s.getReplica(id).stuckUntil = s.now + duration
}

// sendMessage makes the replica on the host sender send body at once.
func sendMessage[B wire.Body](s *script, sender, receiver wire.HostID, body B) {
	for _, link := range s.getRaft(sender).GetLinks() {
		if link.Host == receiver {
			raft.SendTo(s.getRaft(sender), link, s.getRaft(receiver).GetHardState().Replica, wire.LaneData, body)
		}
	}
	s.getHost(sender).process.step()
}

func (s *script) flushReplica(id wire.HostID) {
	p := s.getHost(id).process
	p.PostApplied(s.getReplica(id).handle)
	p.step()
}

// replaceReplicaID does to one replica what the detection of a rollback does to all.
func (s *script) replaceReplicaID(id wire.HostID) {
	delete(s.getHost(id).promises, s.group.id)
	s.getRaft(id).ReplaceID(false)
	s.flushReplica(id)
}
