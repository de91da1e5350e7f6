package node

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fleet/report"
	"github.com/lorimer-scheduling/termraft/internal/fleet/scenario"
	"github.com/lorimer-scheduling/termraft/internal/history"
	"github.com/lorimer-scheduling/termraft/internal/testkit/netfault"
	"github.com/lorimer-scheduling/termraft/internal/testkit/volume"
)

// drainMargin covers the lateness of the segments that are in flight when a process ends gracefully.
const drainMargin = 20 * time.Millisecond

// conditions is the emulated hardware of a process. A pointer is nil if the scenario does not ask for it.
type conditions struct {
	volume *volume.Volume
	// distance delays what a host sends to other zones by half a round trip, and what a client sends by a whole one: a
	// wrapper on the hosts' side would keep package remote from polling its idle connections.
	distance *netfault.Distance
	delay    time.Duration
}

func newConditions(s *scenario.Scenario, host int) (c conditions, err error) {
	c.delay = s.ClientRoundTrip.Duration()
	if host != history.NoHost {
		c.delay = s.ZoneRoundTrip.Duration() / 2
		if v := s.Volume; v != (scenario.Volume{}) {
			c.volume = volume.New(volume.Config{
				SyncDuration: v.Sync.Duration(), SyncJitter: v.SyncJitter.Duration(),
				OperationsPerSecond: float64(v.IOPS), BytesPerSecond: float64(v.MiBPerSecond) * (1 << 20),
			})
		}
	}
	if c.delay > 0 {
		c.distance, err = netfault.NewDistance(c.delay)
	}
	return c, err
}

// drainNetwork lets the last segments arrive, as a real network does after their sender has exited.
func (c *conditions) drainNetwork() {
	if c.distance != nil {
		time.Sleep(c.delay + drainMargin)
		c.distance.Close()
	}
}

func (c *conditions) listExtras() (extras []report.Extra) {
	if c.volume != nil {
		statistics := c.volume.GetStatistics()
		extras = appendPercentiles([]report.Extra{
			{Name: "volume_operations", Value: float64(statistics.OperationCount), Merge: report.MergeSum},
			{Name: "volume_written_bytes", Value: float64(statistics.WrittenBytes), Merge: report.MergeSum},
		}, "volume_lateness", &statistics.Lateness)
	}
	if c.distance != nil {
		extras = appendPercentiles(extras, "network_lateness", new(c.distance.GetLateness()))
	}
	return extras
}
