package metrics

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/diagnosis/diagnosistest"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

type slowMachine struct{ diagnosistest.Machine }

func (slowMachine) Apply(termraft.Entry) any {
	time.Sleep(125 * time.Millisecond)
	return nil
}

func TestLoadMetricsSeparateGroups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := termrafttest.NewCluster(t, termrafttest.Config[slowMachine]{
			GroupCount: 2, NewStateMachine: func() slowMachine { return slowMachine{} },
		})
		for range 4 {
			cluster.Propose(2, make([]byte, 1000))
		}
		time.Sleep(time.Second)
		host := cluster.GetHost(3)
		expectValues(t, host, map[string]float64{
			"group_apply_seconds_total/1":   0,
			"group_apply_seconds_total/2":   0.5,
			"group_applied_entries_total/2": float64(cluster.GetGroup(3, 2).Status().AppliedIndex),
		})
		values := scrapeHost(t, host, Options{PerGroup: true})
		if size := values["termraft_group_applied_bytes_total/2"]; size < 4000 || size > 4200 {
			t.Errorf("group 2 has applied %v bytes, expected 4000 and one membership", size)
		}
		count := values["termraft_apply_duration_seconds"]
		if sum := host.Stats().ApplyLatency.Sum; count < 4 || sum != time.Second/2 {
			t.Errorf("the apply histogram has count %v and sum %v, expected at least 4 and 500ms", count, sum)
		}
	})
}
