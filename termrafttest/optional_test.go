package termrafttest_test

import (
	"context"
	"errors"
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

// hashingCounter hashes a field that its snapshot omits.
type hashingCounter struct{ batchCounter }

func (c *hashingCounter) HashState() uint64 { return 1 + uint64(len(c.lastData)) }

func TestReportsHashThatARestoreDoesNotReproduce(t *testing.T) {
	expectReport(t, func(t termrafttest.TB) {
		cluster := termrafttest.NewCluster(t, termrafttest.Config[*hashingCounter]{
			NewStateMachine: func() *hashingCounter { return &hashingCounter{} },
		})
		cluster.Propose(1, []byte("a"))
		cluster.WaitForReplicas(1)
		if _, err := cluster.GetGroup(3, 1).Snapshot(context.Background()); err != nil {
			t.Fatalf("Snapshot: %v", err)
		}
		cluster.RestartHost(3)
		cluster.WaitUntil("host 3 has diverged", func() bool {
			return errors.Is(cluster.GetGroup(3, 1).Status().Err, termraft.ErrDiverged)
		})
		t.Errorf("the hosts have compared their hashes")
	}, "the hosts have compared their hashes", "does not restore to the same state", "HashState=2")
}
