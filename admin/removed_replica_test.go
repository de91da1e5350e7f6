package admin

import (
	"testing"
	"testing/synctest"

	"github.com/lorimer-scheduling/termraft/internal/diagnosis/diagnosistest"
)

func TestRemovalFailsOnAHostThatHasMissedItsReaddition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := diagnosistest.StartCluster(t, 3, 1)
		const target = "remove-member?groups=1&host=3&wait=true&timeout=10s"
		expectSuccess(t, cluster.GetHost(1), target, "[1]")
		waitForProblems(t, cluster, 3, "removed:1")
		expectSuccess(t, cluster.GetHost(3), target, "[1]")
		cluster.IsolateHost(3)
		expectSuccess(t, cluster.GetHost(1), "add-member?groups=1&host=3", "[1]")
		expectFailure(t, cluster.GetHost(3), target, "[1]", false)
	})
}
