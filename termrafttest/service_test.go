package termrafttest_test

import (
	"testing"
	"testing/synctest"

	"github.com/lorimer-scheduling/termraft/termrafttest"
)

// docs/testing-your-service.md shows this test.
func TestCounterSurvivesFaults(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := termrafttest.NewCluster(t, termrafttest.Config[*counter]{NewStateMachine: newCounter})
		cluster.Propose(1, []byte("abc"))

		cluster.FlapLeader(1)
		leader := cluster.WaitForLeader(1)
		cluster.IsolateHost(leader)
		cluster.Propose(1, []byte("de")) // waits for the next leader
		cluster.HealNetwork()
		cluster.RestartHost(leader)

		cluster.WaitForReplicas(1)
		if total := cluster.GetStateMachine(leader, 1).total.Load(); total != 5 {
			t.Errorf("total is %d, expected 5", total)
		}
	})
}
