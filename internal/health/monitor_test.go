package health

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestSendIntervalFollowsTheDelayOfPackets(t *testing.T) {
	const millisecond = time.Millisecond
	for name, test := range map[string]struct {
		delayedLinkCount                             int
		roundTrip, controlDelay, dataDelay, expected time.Duration
	}{
		"loopback":         {delayedLinkCount: 4, controlDelay: millisecond},
		"long link":        {roundTrip: 80 * millisecond},
		"delayed minority": {roundTrip: 5 * millisecond, delayedLinkCount: 2, controlDelay: millisecond},
		"delayed majority": {roundTrip: 5 * millisecond, delayedLinkCount: 3, controlDelay: millisecond / 8, expected: millisecond},
		"pacing itself":    {roundTrip: 5 * millisecond, delayedLinkCount: 4, dataDelay: maxSendInterval},
		"upper bound":      {roundTrip: 5 * millisecond, delayedLinkCount: 4, controlDelay: time.Second, expected: maxSendInterval},
	} {
		monitor := NewMonitor(0, time.Second)
		links := []*Link{{}, {}, {}, {}}
		for now := time.Second; now < 100*time.Second; now += time.Second {
			for i, link := range links {
				controlRoundTrip := test.roundTrip
				link.lanes[wire.LaneData].roundTrips.add(test.roundTrip)
				if i < test.delayedLinkCount {
					controlRoundTrip += test.controlDelay
					link.lanes[wire.LaneData].roundTrips.add(test.roundTrip + test.dataDelay)
				}
				link.lanes[wire.LaneControl].roundTrips.add(controlRoundTrip)
			}
			monitor.TakeSample(now, 0, 0, links)
		}
		if interval := monitor.GetSample().SendInterval.Round(time.Microsecond); interval != test.expected {
			t.Errorf("%s: SendInterval is %v, expected %v", name, interval, test.expected)
		}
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
