package termrafttest_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

// clockCounter's state is the second at which it applied its last entry.
type clockCounter struct{ fileCounter }

func (c *clockCounter) Apply(entry termraft.Entry) any {
	c.Index, c.Total = entry.Index, uint64(time.Now().Unix())
	return nil
}

func TestReportsApplyThatReadsTheClockInAShortTest(t *testing.T) {
	expectReport(t, func(t termrafttest.TB) {
		termrafttest.NewCluster(t, termrafttest.Config[*clockCounter]{NewStateMachine: func() *clockCounter {
			return &clockCounter{fileCounter{defect: "unsynced index", restoreCount: new(atomic.Int32)}}
		}}).Propose(1, []byte("a"))
	}, "replicas diverge")
}

func TestReportsJobThatOutlivesACrash(t *testing.T) {
	expectReport(t, func(t termrafttest.TB) {
		var hasRun atomic.Bool
		cluster := termrafttest.NewCluster(t, termrafttest.Config[*counter]{
			NewStateMachine: func() *counter { return &counter{} },
			NewJobs: func(*counter) []termraft.Job {
				return []termraft.Job{{Name: "migration", Run: func(context.Context, *termraft.Term) error {
					if !hasRun.Swap(true) {
						time.Sleep(20 * time.Second)
					}
					return nil
				}}}
			},
		})
		leader := cluster.WaitForLeader(1)
		cluster.WaitUntil("the job runs", hasRun.Load)
		cluster.RestartHost(leader)
	}, "a job outlives its term", "migration")
}

// retainingCounter modifies the Data of the previous entry.
type retainingCounter struct {
	counter
	previousData []byte
}

func (c *retainingCounter) Apply(entry termraft.Entry) any {
	clear(c.previousData)
	c.previousData = entry.Data
	return c.counter.Apply(entry)
}

func TestReportsApplyThatModifiesTheDataOfAnEarlierEntry(t *testing.T) {
	expectReport(t, func(t termrafttest.TB) {
		cluster := termrafttest.NewCluster(t, termrafttest.Config[*retainingCounter]{
			NewStateMachine: func() *retainingCounter { return &retainingCounter{} },
		})
		cluster.Propose(1, []byte("a"))
		cluster.Propose(1, []byte("b"))
	}, "Apply modifies Entry.Data", `from "a"`)
}

func TestReportsDatabaseThatModifiesEntryData(t *testing.T) {
	expectReport(t, func(t termrafttest.TB) {
		termrafttest.NewCluster(t, newFileCounterConfig("modified data", new(atomic.Int32))).Propose(1, []byte("a"))
	}, "Apply modifies Entry.Data")
}

func TestReportsDatabaseThatLosesItsLabelAfterARestart(t *testing.T) {
	expectReport(t, func(t termrafttest.TB) {
		cluster := termrafttest.NewCluster(t, newFileCounterConfig("dropped label", new(atomic.Int32)))
		cluster.Propose(1, []byte("keep"))
		time.Sleep(10 * time.Second)
		for _, host := range cluster.GetHostIDs() {
			cluster.RestartHost(host)
		}
		cluster.Propose(1, []byte("drop"))
		time.Sleep(10 * time.Second)
	}, "SyncState has followed the label")
}
