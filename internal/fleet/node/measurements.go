package node

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fleet/report"
	"github.com/lorimer-scheduling/termraft/internal/testkit/histogram"
)

// measurements collects a host's figures for the report's extras.
type measurements struct {
	mutex     sync.Mutex
	extras    map[string]report.Extra
	jobStarts histogram.Histogram
}

func (m *measurements) updateExtra(name string, rule report.MergeRule, update func(previous float64) float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.extras == nil {
		m.extras = map[string]report.Extra{}
	}
	m.extras[name] = report.Extra{Name: name, Value: update(m.extras[name].Value), Merge: rule}
}

func (m *measurements) addCount(name string, count float64) {
	m.updateExtra(name, report.MergeSum, func(previous float64) float64 { return previous + count })
}

// recordDuration keeps the longest duration of the given name.
func (m *measurements) recordDuration(name string, duration time.Duration) {
	milliseconds := report.ToMilliseconds(duration)
	m.updateExtra(name, report.MergeMax, func(previous float64) float64 { return max(previous, milliseconds) })
}

func (m *measurements) recordJobStart(duration time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.jobStarts.AddRequest(duration, true)
}

func (m *measurements) listExtras() []report.Extra {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return appendPercentiles(slices.Collect(maps.Values(m.extras)), "job_first_commit", &m.jobStarts)
}

// appendPercentiles reports a histogram; the merged report has the figures of the worst process.
func appendPercentiles(extras []report.Extra, name string, durations *histogram.Histogram) []report.Extra {
	if durations.CountSuccesses() == 0 {
		return extras
	}
	for suffix, quantile := range map[string]float64{"_p50_ms": 0.5, "_p99_ms": 0.99, "_max_ms": 1} {
		milliseconds := report.ToMilliseconds(durations.ComputeQuantile(quantile, 0))
		extras = append(extras, report.Extra{Name: name + suffix, Value: milliseconds, Merge: report.MergeMax})
	}
	return extras
}
