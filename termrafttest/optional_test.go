package termrafttest_test

import (
	"testing"
	"testing/synctest"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

// batchCounter returns negative values from a batch, and wrongly retains its last Data.
type batchCounter struct {
	counter
	lastData []byte
}

func newBatchCounter() *batchCounter { return &batchCounter{} }

func (c *batchCounter) Apply(entry termraft.Entry) any {
	c.lastData = entry.Data
	return c.counter.Apply(entry)
}

func (c *batchCounter) ApplyBatch(entries []termraft.Entry, values []any) error {
	for i, entry := range entries {
		values[i] = -c.Apply(entry).(int64)
	}
	return nil
}

func TestProposalReturnsTheValueFromApplyBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := termrafttest.NewCluster(t, termrafttest.Config[*batchCounter]{NewStateMachine: newBatchCounter})
		if result := cluster.Propose(1, []byte("abc")); result.Value != int64(-3) {
			t.Errorf("the value is %v, expected -3", result.Value)
		}
	})
}

func TestReportsApplyBatchThatRetainsEntryData(t *testing.T) {
	expectReport(t, func(t termrafttest.TB) {
		termrafttest.NewCluster(t, termrafttest.Config[*batchCounter]{
			NewStateMachine: newBatchCounter, FormatState: func(c *batchCounter) string { return string(c.lastData) },
		}).Propose(1, []byte("a"))
	}, "replicas diverge", `"\x00"`)
}
