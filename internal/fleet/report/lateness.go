package report

import "github.com/lorimer-scheduling/termraft/internal/testkit/histogram"

// Lateness holds, by the name of an emulated device or of the load generator, the times by which its delays were too long.
type Lateness map[string]histogram.Histogram

// PhaseLateness is the Lateness of one process in one phase.
type PhaseLateness struct {
	Phase    int
	Lateness Lateness
}

func (l *Lateness) merge(other Lateness) {
	for name, added := range other {
		if *l == nil {
			*l = Lateness{}
		}
		merged := (*l)[name]
		merged.Merge(&added)
		(*l)[name] = merged
	}
}

func (l *Lateness) computeLatencies() map[string]Latency {
	latencies := map[string]Latency{}
	for name, durations := range *l {
		latencies[name] = computeLatency(&durations, 0)
	}
	return latencies
}
