package report

import (
	"maps"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/histogram"
)

// hostTotals holds the measurements of one host in one phase.
type hostTotals struct {
	Attempts histogram.Histogram `json:"attempts,omitzero"`
	Calls    histogram.Histogram `json:"calls,omitzero"`
	CPU      time.Duration       `json:"cpu,omitzero"`
	// LeaderTime is the integral of the number of groups that the host leads.
	LeaderTime time.Duration `json:"leader_time,omitzero"`
}

// HostFigures describes one host, and the successful reads and writes that it answered.
type HostFigures struct {
	Host        int     `json:"host"`
	Cores       float64 `json:"cores"`
	MeanLeaders int64   `json:"mean_leaders"`
	CallCount   int64   `json:"calls"`
	// AttemptLatency is measured on the client, and CallLatency around the host's library call. Both are up to 7% too high.
	AttemptLatency Latency `json:"attempt_latency_ms"`
	CallLatency    Latency `json:"call_latency_ms"`
}

// getHost returns the totals of host, which it adds if they are missing.
func (t *totals) getHost(host int) *hostTotals {
	if t.Hosts == nil {
		t.Hosts = map[int]*hostTotals{}
	}
	if t.Hosts[host] == nil {
		coarse := histogram.Histogram{DroppedBits: histogram.MaxDroppedBits}
		t.Hosts[host] = &hostTotals{Attempts: coarse, Calls: coarse}
	}
	return t.Hosts[host]
}

func (t *totals) mergeHosts(other *totals) {
	for host, added := range other.Hosts {
		if merged := t.getHost(host); added != nil {
			merged.Attempts.Merge(&added.Attempts)
			merged.Calls.Merge(&added.Calls)
			merged.CPU, merged.LeaderTime = merged.CPU+added.CPU, merged.LeaderTime+added.LeaderTime
		}
	}
}

func (t *totals) listHostFigures(duration time.Duration) (figures []HostFigures) {
	for _, index := range slices.Sorted(maps.Keys(t.Hosts)) {
		host := t.Hosts[index]
		figures = append(figures, HostFigures{
			Host: index, Cores: roundToHundredths(host.CPU.Seconds() / duration.Seconds()),
			MeanLeaders: int64(host.LeaderTime.Seconds()/duration.Seconds() + 0.5), CallCount: host.Calls.CountSuccesses(),
			AttemptLatency: computeLatency(&host.Attempts, 0), CallLatency: computeLatency(&host.Calls, 0),
		})
	}
	return figures
}
