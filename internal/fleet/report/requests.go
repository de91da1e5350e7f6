package report

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/history"
	"github.com/lorimer-scheduling/termraft/internal/testkit/histogram"
)

// requestTotals holds the measurements of the requests of one phase, or of one class in it.
type requestTotals struct {
	Writes   histogram.Histogram `json:"writes"`
	Reads    histogram.Histogram `json:"reads"`
	Outcomes Outcomes            `json:"outcomes"`
}

// getClass returns the totals of class, which it adds if they are missing.
func (t *totals) getClass(class int) *requestTotals {
	for len(t.Classes) <= class {
		t.Classes = append(t.Classes, requestTotals{})
	}
	return &t.Classes[class]
}

func (t *requestTotals) addOperation(operation *history.Operation, latency time.Duration) {
	if operation.Read {
		t.Reads.AddRequest(latency, operation.Committed)
		return
	}
	t.Writes.AddRequest(latency, operation.Committed)
	counts := &operation.OutcomeCounts
	t.Outcomes.add(Outcomes{
		Committed: int64(counts[history.Committed]), NotLeader: int64(counts[history.NotLeader]),
		Unknown: int64(counts[history.Unknown]), NoReply: int64(counts[history.NoReply]),
	})
}

func (t *requestTotals) merge(other *requestTotals) {
	t.Writes.Merge(&other.Writes)
	t.Reads.Merge(&other.Reads)
	t.Outcomes.add(other.Outcomes)
}

// computeRequestFigures gives a failed request the latency of the slowest one in overall.
func (t *requestTotals) computeRequestFigures(overall *requestTotals) RequestFigures {
	committed := t.Writes.CountSuccesses()
	return RequestFigures{
		Offered: committed + t.Writes.Failures, Committed: committed, NeverCommitted: t.Writes.Failures,
		Outcomes: t.Outcomes, Latency: computeLatency(&t.Writes, overall.Writes.Max),
		Reads: t.Reads.CountSuccesses() + t.Reads.Failures, FailedReads: t.Reads.Failures,
		ReadLatency: computeLatency(&t.Reads, overall.Reads.Max),
	}
}
