package admin

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/diagnosis/diagnosistest"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

func TestStatusAndOverviewNameTheGroupWhoseApplyIsSaturated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := termrafttest.NewCluster(t, termrafttest.Config[*delayedMachine]{
			GroupCount: 5, NewStateMachine: func() *delayedMachine { return &delayedMachine{} },
		})
		cluster.GetStateMachine(3, 4).delay.Store(int64(9 * time.Millisecond))
		time.Sleep(time.Second)
		fetchOverview(t, cluster.GetHost(1), "")
		for range 300 {
			cluster.GetGroup(2, 4).ProposeAsync([]byte("entry"))
			time.Sleep(10 * time.Millisecond)
		}
		for _, problems := range [][]Problem{
			fetchStatus(t, cluster.GetHost(3), "groups=4").Problems, fetchOverview(t, cluster.GetHost(1), "").Problems,
		} {
			if len(problems) != 1 || problems[0].Kind != ProblemSlowApply || fmt.Sprint(problems[0].SampleGroups) != "[4]" {
				t.Errorf("the problems are %+v, expected slow_apply in group 4", problems)
			}
		}
		time.Sleep(5 * time.Second)
		if status := fetchStatus(t, cluster.GetHost(3), ""); !status.Healthy {
			t.Errorf("the problems without load are %+v", status.Problems)
		}
	})
}

func TestOverviewNamesAHostThatKeepsRestarting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := diagnosistest.StartCluster(t, 3, 2)
		for range 6 {
			cluster.RestartHost(3)
			time.Sleep(2 * time.Second)
		}
		overview := fetchOverview(t, cluster.GetHost(1), "")
		if host := overview.Hosts[0]; overview.Healthy || host.ID != 3 || fmt.Sprint(host.Notes) != "[restarting]" {
			t.Fatalf("the first host is %+v, and the problems are %+v", host, overview.Problems)
		}
		expectParts(t, overview.Problems[0].Summary, "Host 3 keeps restarting")
	})
}
