package report

import (
	"maps"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/testkit/histogram"
)

// series holds the measurements over time. Counts are always per second; the bulkier ones are per window.
type series struct {
	Offered       []int64 `json:"offered"`
	Committed     []int64 `json:"committed"` // by intended second
	Completed     []int64 `json:"completed"` // by the second of the acknowledgement
	LeaderChanges []int64 `json:"leader_changes"`

	WindowSeconds int      `json:"window_seconds"` // a power of two
	Windows       []window `json:"windows"`
}

// window holds the latencies of the writes intended in one period, and the hosts' last samples in it.
type window struct {
	Latency histogram.Histogram `json:"latency,omitzero"`
	Usage   Usage               `json:"usage,omitzero"`
	Leaders map[int]int64       `json:"leaders,omitempty"` // by host
}

func newSeries(secondCount int) series {
	return series{
		Offered: make([]int64, secondCount), Committed: make([]int64, secondCount),
		Completed: make([]int64, secondCount), LeaderChanges: make([]int64, secondCount),
		WindowSeconds: 1, Windows: make([]window, secondCount),
	}
}

// coarsen returns a copy with windows of at least windowSeconds, whose histograms drop at least droppedBits.
func (s series) coarsen(windowSeconds, droppedBits int) series {
	factor := max(1, windowSeconds/s.WindowSeconds)
	var windows []window
	for chunk := range slices.Chunk(s.Windows, factor) {
		last := chunk[len(chunk)-1]
		combined := window{histogram.Histogram{DroppedBits: droppedBits}, last.Usage, maps.Clone(last.Leaders)}
		for i := range chunk {
			combined.Latency.Merge(&chunk[i].Latency)
		}
		windows = append(windows, combined)
	}
	s.WindowSeconds, s.Windows = s.WindowSeconds*factor, windows
	return s
}

// merge adds the series of another machine, which has the same number of seconds.
func (s *series) merge(other series) {
	for second := range s.Offered {
		s.Offered[second] += other.Offered[second]
		s.Committed[second] += other.Committed[second]
		s.Completed[second] += other.Completed[second]
		s.LeaderChanges[second] += other.LeaderChanges[second]
	}
	if other.WindowSeconds > s.WindowSeconds {
		*s = s.coarsen(other.WindowSeconds, 0)
	}
	for i, added := range other.coarsen(s.WindowSeconds, 0).Windows {
		merged := &s.Windows[i]
		merged.Latency.Merge(&added.Latency)
		merged.Usage.add(added.Usage)
		for host, count := range added.Leaders {
			merged.setLeaders(host, count)
		}
	}
}

func (w *window) setLeaders(host int, count int64) {
	if w.Leaders == nil {
		w.Leaders = make(map[int]int64)
	}
	if len(w.Leaders) <= maxLeaderChartSeries { // one more than the limit tells the chart that there are too many
		w.Leaders[host] = count
	}
}

// hasLength reports whether the series is well formed and covers secondCount seconds.
func (s *series) hasLength(secondCount int) bool {
	for _, counts := range [][]int64{s.Offered, s.Committed, s.Completed, s.LeaderChanges} {
		if len(counts) != secondCount {
			return false
		}
	}
	isPowerOfTwo := s.WindowSeconds > 0 && s.WindowSeconds&(s.WindowSeconds-1) == 0
	return isPowerOfTwo && len(s.Windows) == (secondCount+s.WindowSeconds-1)/s.WindowSeconds
}
