package report

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/history"
)

// bucketsPerDoubling keeps the total of the median within 5% of the percentile, and a summary small.
const bucketsPerDoubling = 8

// stageTotals holds, by the logarithmic bucket of their latency, the sums of the stages of requests.
type stageTotals map[int]*stageBucket

type stageBucket struct {
	Count        int64                     `json:"count"`
	Microseconds [history.StageCount]int64 `json:"us"`
}

func (t *stageTotals) getBucket(index int) *stageBucket {
	if *t == nil {
		*t = stageTotals{}
	}
	bucket := (*t)[index]
	if bucket == nil {
		bucket = &stageBucket{}
		(*t)[index] = bucket
	}
	return bucket
}

func (t *stageTotals) addRequest(stages *history.StageTimes) {
	var latency time.Duration
	for _, duration := range stages {
		latency += duration
	}
	bucket := t.getBucket(int(bucketsPerDoubling * math.Log2(float64(max(latency.Microseconds(), 1)))))
	bucket.Count++
	for stage, duration := range stages {
		bucket.Microseconds[stage] += duration.Microseconds()
	}
}

func (t *stageTotals) merge(other stageTotals) {
	for index, added := range other {
		if added == nil {
			continue
		}
		bucket := t.getBucket(index)
		bucket.Count += added.Count
		for stage, microseconds := range added.Microseconds {
			bucket.Microseconds[stage] += microseconds
		}
	}
}

// StageMeans holds the mean milliseconds of each stage that is not zero, and their sum as "total".
type StageMeans map[string]float64

// StageFigures describes the successful requests from the 45th to the 55th percentile of latency, and from the 99th on.
type StageFigures struct {
	Median  StageMeans `json:"median"`
	Slowest StageMeans `json:"slowest_percent"`
}

// computeFigures returns nil if t is empty.
func (t *stageTotals) computeFigures() *StageFigures {
	if len(*t) == 0 {
		return nil
	}
	return &StageFigures{t.computeMeans(0.45, 0.55), t.computeMeans(0.99, 1)}
}

// computeMeans averages the requests between two quantiles. A bucket that is partly between them counts in proportion.
func (t *stageTotals) computeMeans(lowQuantile, highQuantile float64) StageMeans {
	var totalCount, rank float64
	for _, bucket := range *t {
		totalCount += float64(bucket.Count)
	}
	means, lowRank, highRank := StageMeans{}, lowQuantile*totalCount, highQuantile*totalCount
	for _, index := range slices.Sorted(maps.Keys(*t)) {
		bucket := (*t)[index]
		count := float64(bucket.Count)
		overlap := min(rank+count, highRank) - max(rank, lowRank)
		rank += count
		for stage, microseconds := range bucket.Microseconds {
			if overlap > 0 && microseconds != 0 {
				share := float64(microseconds) / count * overlap / (highRank - lowRank)
				means[history.Stage(stage).String()] += share
				means["total"] += share
			}
		}
	}
	for name, microseconds := range means {
		means[name] = math.Round(microseconds) / 1000
	}
	return means
}

// String lists the stages in their order.
func (m StageMeans) String() string {
	var parts []string
	for stage := range history.StageCount {
		if milliseconds := m[stage.String()]; milliseconds >= 0.005 {
			parts = append(parts, fmt.Sprintf("%v %.2f", stage, milliseconds))
		}
	}
	return formatMilliseconds(m["total"]) + ": " + strings.Join(parts, ", ")
}

func (f *StageFigures) listRows(label string) []row {
	if f == nil {
		return nil
	}
	return []row{{"median " + label, f.Median.String()}, {"  slowest 1%", f.Slowest.String()}}
}

func (s *summarizer) addStages(operations *history.Operations) {
	for request := range operations.IterateStagedRequests() {
		phase := s.findTotals(request.Intended)
		if request.Read {
			phase.ReadStages.addRequest(&request.Stages)
		} else {
			phase.WriteStages.addRequest(&request.Stages)
		}
		host := phase.getHost(request.Host)
		host.Attempts.AddRequest(request.AttemptDuration, true)
		host.Calls.AddRequest(request.CallDuration, true)
	}
	for end, stages := range operations.IterateProposals() {
		if end < s.getTimelineEnd() {
			s.findTotals(end).ProposalStages.addRequest(&stages)
		}
	}
}
