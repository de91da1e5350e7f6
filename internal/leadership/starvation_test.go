package leadership

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/health"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

var promptService = wire.ServiceReport{IsPresent: true, FrameWait: 100}

// expectHandoverOfStarvedHost runs a host for a minute. Each tick is 400 ms late, and each round trip and write takes as
// long, while its peers need 1 ms. busyTimePerTick is the wall time that the loop spends in steps. The peers report service.
func expectHandoverOfStarvedHost(t *testing.T, busyTimePerTick time.Duration, service wire.ServiceReport) {
	const tickInterval, delay = 100 * time.Millisecond, 400 * time.Millisecond
	report := wire.HostReport{RoundTrip: time.Millisecond, LeastRoundTrip: time.Millisecond, WriteTime: time.Millisecond}
	links := []*health.Link{{Report: report, Service: service}, {Report: report, Service: service}}
	monitor, tracker := health.NewMonitor(0, time.Second), PriorityTracker{ElectionTimeout: time.Second}
	var now, busyTime time.Duration
	for now < time.Minute {
		for _, link := range links {
			// The first answer arrives before the process loses its core.
			for index, roundTrip := range []time.Duration{time.Millisecond, delay} {
				sentAt := now + time.Duration(index+1)*time.Millisecond
				link.Observe(sentAt+roundTrip, wire.LaneData, wire.Timing{Echo: link.Stamp(sentAt, wire.LaneData).SentAt})
				link.RecordProcessing(sentAt+roundTrip, wire.Timing{SentAt: uint64((time.Hour + sentAt).Microseconds())})
			}
		}
		now += tickInterval + delay
		busyTime += busyTimePerTick
		monitor.RecordStep(now, now-delay)
		monitor.RecordWrite(delay, 1)
		tracker.Update(now, monitor.TakeSample(now, busyTime, 0, links))
	}
	if priority, reason := tracker.GetPriority(now); priority != wire.PrioritySlow {
		t.Errorf("the starved host keeps its groups, because %s", reason)
	}
}

func TestHostThatIsStarvedBetweenStepsHandsOver(t *testing.T) {
	expectHandoverOfStarvedHost(t, 10*time.Millisecond, promptService)
	expectHandoverOfStarvedHost(t, 10*time.Millisecond, wire.ServiceReport{}) // peers of protocol version 5
}

func TestHostThatIsStarvedWithinStepsHandsOver(t *testing.T) {
	expectHandoverOfStarvedHost(t, 400*time.Millisecond, promptService)
}
