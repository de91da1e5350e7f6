package sim

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const streamBytes, streamBytesPerSecond = 8 << 20, 2 << 20

func getStreamSettings() settings {
	s := getScriptSettings(3)
	s.snapshotPaddingBytes = streamBytes
	s.networkDelay = 40 * time.Millisecond
	s.limits.ChunkBytes = 16 << 10
	s.auditRate = 0
	return s
}

// startStream returns once host 3 fetches the snapshot of host 1. Host 2 has another one.
func (s *script) startStream() (sentBytes *int) {
	s.getHost(3).isolate(time.Hour)
	s.compactLog(2)
	s.compactLog(1)
	sentBytes = new(int)
	s.network.intercept = func(_ wire.HostID, frame loop.Frame) bool {
		if hasMessage(frame.Data, wire.KindChunk) {
			*sentBytes += len(frame.Data)
		}
		return true
	}
	s.getHost(3).inboundBytesPerSecond = streamBytesPerSecond
	s.healNetwork()
	s.waitUntil(2*electionTimeout, "the first chunk", func() bool { return *sentBytes > 0 })
	return sentBytes
}

func (s *script) hasReceivedStream() bool { return s.getStats(3).SnapshotsReceived.Load() > 0 }

func TestSnapshotStreamFillsTheLink(t *testing.T) {
	runScript(t, getStreamSettings(), 30, func(s *script) {
		s.startStream()
		s.waitUntil(streamBytes*time.Second/streamBytesPerSecond*10/8, "the snapshot", s.hasReceivedStream)
	})
}

// A fault follows every quarter of the payload. It may cost the chunks in flight, but not those that have arrived.
func TestSnapshotStreamResumes(t *testing.T) {
	changeLeader := func(s *script) { s.transferLeadership(3 - s.findLeader(s.group).getHostID()) }
	cutFor := func(s *script, duration time.Duration) {
		s.partition([]wire.HostID{1, 2}, []wire.HostID{3})
		s.runFor(duration)
	}
	runVariants(t, getStreamSettings(), 2, map[string]func(*script){
		"reconnect":     func(s *script) { cutFor(s, 0) },
		"partition":     func(s *script) { cutFor(s, 8*electionTimeout) },
		"leader change": changeLeader,
		"leader change in a partition": func(s *script) {
			cutFor(s, 2*electionTimeout)
			changeLeader(s)
		},
	}, func(s *script, injectFault func(*script)) {
		sentBytes := s.startStream()
		for quarter := 1; quarter <= 3; quarter++ {
			s.waitUntil(3*electionTimeout, "a quarter", func() bool { return *sentBytes > streamBytes*quarter/4 })
			injectFault(s)
			s.healNetwork()
		}
		s.waitUntil(3*electionTimeout, "the snapshot", s.hasReceivedStream)
		s.require(*sentBytes < streamBytes*5/4, "%d bytes were sent for a payload of %d", *sentBytes, streamBytes)
	})
}

// The empty replica of host 3 has no log whose deletion would end its transfer. The source is deleted, and never answers.
func TestDestructionEndsTheSnapshotStreamOfAnEmptyReplica(t *testing.T) {
	settings := getStreamSettings()
	settings.voterCount = 2
	runScript(t, settings, 2, func(s *script) {
		s.compactLog(1)
		s.getHost(3).inboundBytesPerSecond = streamBytesPerSecond
		s.waitForSuccess(s.changeMember(1, wire.ChangeAdd, 3))
		s.runFor(electionTimeout)
		isIdle := func() bool { return s.getHost(3).process.loop.CountBackgroundWork() == 0 }
		s.require(!isIdle() && s.getLastIndex(3) == 0, "expected host 3 to fetch a snapshot")
		s.requireDestruction(1, operationDestroy)
		s.waitUntil(2*electionTimeout, "the hint on host 3", s.getRaft(3).IsRemoved)
		s.require(s.runCreation(1, 2) == nil, "the creation failed")
		s.waitUntil(electionTimeout, "the end of the transfer", isIdle)
	})
}

// Host 3 hears of the destruction before the offer, which it must accept because it could be a successor's.
func TestSnapshotStreamThatBeginsAfterTheDestructionIsNotKept(t *testing.T) {
	settings := getStreamSettings()
	settings.hostCount, settings.voterCount = 5, 1
	runScript(t, settings, 2, func(s *script) {
		s.compactLog(1)
		s.getHost(3).inboundBytesPerSecond = streamBytesPerSecond
		s.partition(hostIDs{1}, hostIDs{2, 3, 4, 5})
		s.waitForSuccess(s.changeMember(1, wire.ChangeAdd, 3))
		s.requireDestruction(3, operationForcedDestroy)
		s.waitUntil(2*electionTimeout, "the hint on host 3", s.getRaft(3).IsRemoved)
		s.network.dropsCatalogMessages = true // host 1 must not hear of the destruction
		s.partition(hostIDs{1}, hostIDs{2, 4, 5})
		chunkCount := 0
		s.observeMessages(func(m message) {
			if m.Kind == wire.KindChunk {
				chunkCount++
			}
		})
		s.waitUntil(5*electionTimeout, "20 chunks", func() bool { return chunkCount >= 20 })
		s.partition(hostIDs{1}, hostIDs{2, 3, 4, 5})
		s.waitUntil(10*electionTimeout, "the end of the transfer", func() bool {
			return s.getHost(3).process.loop.CountBackgroundWork() == 0
		})
		s.network.dropsCatalogMessages = false
	})
}
