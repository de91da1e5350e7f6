package health

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestRoundCostIgnoresJitterAndASlowMinority(t *testing.T) {
	const millisecond = time.Millisecond
	monitor := NewMonitor(0, time.Second)
	links := []*Link{{}, {}, {}, {}}
	for now := time.Second; now < 100*time.Second; now += time.Second {
		for _, jitter := range []time.Duration{0, millisecond, 20 * millisecond} {
			monitor.RecordWrite(millisecond/4+jitter, 100)
			for i, link := range links {
				link.lanes[wire.LaneData].roundTrips.add(time.Duration(1+i/2*50)*millisecond + jitter)
			}
		}
		monitor.TakeSample(now, 0, 0, links)
	}
	if cost, expected := monitor.GetSample().RoundCost.Round(time.Microsecond), millisecond*5/4; cost != expected {
		t.Errorf("RoundCost is %v, expected %v", cost, expected)
	}
}

func TestNearestRoundTripIgnoresDistantAndUnmeasuredLinks(t *testing.T) {
	monitor := NewMonitor(0, time.Second)
	links := []*Link{{}, {}, {}, {}, {}}
	for i, roundTrip := range []time.Duration{2 * time.Millisecond, 100 * time.Microsecond, 2 * time.Millisecond, 3 * time.Millisecond} {
		links[i].lanes[wire.LaneData].roundTrips.add(roundTrip)
	}
	if nearest := monitor.TakeSample(time.Second, 0, 0, links).NearestRoundTrip; nearest != 100*time.Microsecond {
		t.Errorf("NearestRoundTrip is %v, expected 100µs", nearest)
	}
}

func TestRoundTripAcrossAPauseDelaysNoCampaignBeyondTheElectionTimeout(t *testing.T) {
	monitor := NewMonitor(0, time.Second)
	var link Link
	link.lanes[wire.LaneData].roundTrips.add(time.Minute)
	if interval := monitor.TakeSample(time.Hour, 0, 0, []*Link{&link}).RetryInterval; interval != time.Second {
		t.Errorf("RetryInterval is %v, expected 1s", interval)
	}
}

func TestBulkTransferIsNoEvidenceOfSlowness(t *testing.T) {
	c := newConnection(time.Millisecond)
	c.RecordBulkTransfer(c.now + 1)
	for period, isExpected := range []bool{false, false, true} {
		c.receiveAnswer(c.sendFrame(), 50*time.Millisecond, 0)
		sample := c.TakeSample(c.now, 0, 0, []*Link{&c.local})
		if hasEvidence := sample.Delay.Count+sample.LeastRoundTrip.Count > 0; hasEvidence != isExpected {
			t.Errorf("period %d has evidence: %t, expected %t", period, hasEvidence, isExpected)
		}
	}
}

// Peers compare their own round trip with the reported one, so a value that is too low makes them slow.
func TestPeriodWithoutAnAnswerLowersNoLeastRoundTrip(t *testing.T) {
	const roundTrip = 70 * time.Millisecond
	monitor := NewMonitor(0, time.Second)
	links := []*Link{{}, {}}
	for period, measuredLinks := range [][]*Link{links, links[:1], nil} {
		for _, link := range measuredLinks {
			link.lanes[wire.LaneControl].roundTrips.add(roundTrip)
		}
		sample := monitor.TakeSample(time.Duration(period+1)*time.Second, 0, 0, links)
		if least := sample.LeastRoundTrip.Own; least != roundTrip {
			t.Errorf("the least round trip of period %d is %v, expected %v", period, least, roundTrip)
		}
	}
}

func TestPeersWithoutGroupsAreNoReference(t *testing.T) {
	newLink := func(priority wire.Priority, load int, waitMicroseconds uint64) *Link {
		return &Link{
			Report:  wire.HostReport{Priority: priority, Load: load},
			Service: wire.ServiceReport{IsPresent: true, FrameWait: waitMicroseconds},
		}
	}
	links := []*Link{
		newLink(wire.PrioritySlow, 0, 200), newLink(wire.PriorityRecovering, 0, 100),
		newLink(wire.PriorityNormal, 1000, 8000), newLink(wire.PriorityNormal, 3000, 9000),
	}
	monitor := NewMonitor(0, time.Second)
	for index, expectedSlowWait := range []time.Duration{200 * time.Microsecond, 0} {
		s := monitor.TakeSample(time.Duration(index+1)*time.Second, 0, 0, links)
		if s.FrameWait.Peer != 8*time.Millisecond || s.PeerLoad != 2000 || s.NewSlowPeerWait != expectedSlowWait {
			t.Errorf("sample %d has FrameWait.Peer %v, PeerLoad %d and NewSlowPeerWait %v", index, s.FrameWait.Peer, s.PeerLoad, s.NewSlowPeerWait)
		}
	}
}

func TestSlowWriteOfAUsualSizeMeasuresTheSyncTime(t *testing.T) {
	for size, expected := range map[int]time.Duration{300 << 10: 200 * time.Millisecond, 8 << 20: 2 * time.Millisecond} {
		monitor := NewMonitor(0, time.Second)
		monitor.RecordWrite(2*time.Millisecond, 100)
		monitor.RecordWrite(3*time.Millisecond, 200<<10)
		if monitor.RecordWrite(200*time.Millisecond, size); monitor.GetSyncTime() != expected {
			t.Errorf("the sync time is %v after a slow write of %d bytes, expected %v", monitor.GetSyncTime(), size, expected)
		}
	}
}

func TestWriteBehindALongOneDoesNotMeasureTheSyncTime(t *testing.T) {
	monitor := NewMonitor(0, time.Second)
	monitor.RecordWrite(2*time.Millisecond, 100)
	monitor.RecordWrite(300*time.Millisecond, 4<<20)
	if monitor.RecordWrite(300*time.Millisecond, 100); monitor.GetSyncTime() != 2*time.Millisecond {
		t.Errorf("the sync time is %v, expected 2ms", monitor.GetSyncTime())
	}
}

func TestOnlyWritesThatCannotOverlapALongOneMeasureTheSyncTime(t *testing.T) {
	monitor := NewMonitor(0, time.Second)
	monitor.RecordWrite(2*time.Millisecond, 100)
	monitor.RecordWrite(300*time.Millisecond, 4<<20)
	for index, expected := range []time.Duration{2 * time.Millisecond, 2 * time.Millisecond, 290 * time.Millisecond} {
		if monitor.RecordWrite(290*time.Millisecond, 100); monitor.GetSyncTime() != expected {
			t.Errorf("the sync time is %v after small write %d, expected %v", monitor.GetSyncTime(), index, expected)
		}
	}
}
