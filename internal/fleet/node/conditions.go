package node

import (
	"context"
	"net"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fleet/inject"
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
	// distance delays what the relay forwards by half a round trip, and what a client sends by a whole one. A host has none.
	distance *netfault.Distance
	delay    time.Duration
}

func newConditions(config *Config) (c conditions, err error) {
	switch s, v := config.Scenario, config.Scenario.Volume; {
	case config.IsRelay:
		c.delay = s.ZoneRoundTrip.Duration() / 2
	case config.Host == history.NoHost:
		c.delay = s.ClientRoundTrip.Duration()
	case v != (scenario.Volume{}):
		c.volume = volume.New(volume.Config{
			SyncDuration: v.Sync.Duration(), SyncJitter: v.SyncJitter.Duration(),
			OperationsPerSecond: float64(v.IOPS), BytesPerSecond: float64(v.MiBPerSecond) * (1 << 20),
		})
	}
	if c.delay > 0 {
		c.distance, err = netfault.NewDistance(c.delay)
	}
	return c, err
}

// startRelay serves until the process exits.
func (n *node) startRelay() error {
	listener, err := net.Listen("tcp", n.RelayAddress)
	if err == nil {
		go inject.ServeRelay(listener, n.distance)
	}
	return err
}

// drainNetwork lets the last segments arrive, as a real network does after their sender has exited.
func (c *conditions) drainNetwork() {
	if c.distance != nil {
		time.Sleep(c.delay + drainMargin)
		c.distance.Close()
	}
}

func (c *conditions) listExtras() []report.Extra {
	if c.volume == nil {
		return nil
	}
	statistics := c.volume.GetStatistics()
	return []report.Extra{
		{Name: "volume_operations", Value: float64(statistics.OperationCount), Merge: report.MergeSum},
		{Name: "volume_written_bytes", Value: float64(statistics.WrittenBytes), Merge: report.MergeSum},
	}
}

// takeLateness returns the lateness of the load generator and of the emulated devices since the previous call.
func (n *node) takeLateness() report.Lateness {
	lateness := report.Lateness{}
	if n.driver != nil {
		lateness["generator"] = n.driver.TakeLateness()
	}
	if n.volume != nil {
		lateness["volume"] = n.volume.TakeLateness()
	}
	if n.IsRelay {
		lateness["zones"] = n.distance.TakeLateness()
	} else if n.distance != nil {
		lateness["clients"] = n.distance.TakeLateness()
	}
	return lateness
}

// reportLateness sends the lateness of each phase at its end. That of the setup is dropped, because it delays no measured request.
func (n *node) reportLateness(ctx context.Context) {
	if !n.sleepUntil(ctx, 0) || len(n.takeLateness()) == 0 {
		return
	}
	var end time.Duration
	for index, phase := range n.Scenario.Phases {
		if end += phase.Duration.Duration(); n.sleepUntil(ctx, end) {
			n.sendMessage(Message{Lateness: &report.PhaseLateness{Phase: index, Lateness: n.takeLateness()}})
		}
	}
}
