package admin

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/diagnosis/diagnosistest"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

func TestPruneDeletesAStoppedReplicaOnlyIfItIsRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := diagnosistest.StartCluster(t, 3, 2)
		host := cluster.GetHost(3)
		require.NoError(t, cluster.GetGroup(1, 1).RemoveMember(t.Context(), 3))
		cluster.WaitUntil("host 3 is removed", func() bool { return cluster.GetGroup(3, 1).Status().Removed })
		for _, group := range host.Groups() {
			require.NoError(t, group.Stop(t.Context()))
		}
		expectBody(t, host, http.MethodPost, "/api/delete-group?groups=all", http.StatusOK)
		if stored := host.StoredGroups(); !slices.Equal(stored, []termraft.GroupID{2}) {
			t.Errorf("host 3 stores groups %v, expected only group 2", stored)
		}
	})
}
