package admin

import (
	"bytes"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/diagnosis/diagnosistest"
)

func TestClusterCallsSeparateInvalidUnknownAndRefusedRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := diagnosistest.StartCluster(t, 3, 2).GetHost(1)
		for expectedCode, targets := range map[int][]string{
			http.StatusBadRequest: {
				"create-group?group=3", "create-group?voters=1", "create-group?group=3&voters=1,0", "destroy-group",
				"destroy-group?group=all", "destroy-group?group=0", "destroy-group?group=1,2", "decommission-host",
			},
			http.StatusNotFound: {
				"destroy-group?group=3", "decommission-host?host=9", "declare-host-lost?host=9",
				"remove-peer-address?host=9",
			},
			http.StatusConflict: {
				"init-cluster", "create-group?group=1&voters=1", "decommission-host?host=2", "declare-host-lost?host=1",
				"remove-peer-address?host=2", "rebuild-catalog",
			},
		} {
			for _, target := range targets {
				expectBody(t, host, http.MethodPost, "/api/"+target, expectedCode)
			}
		}
		expectBody(t, host, http.MethodPost, "/api/destroy-group?group=1", http.StatusOK)
		expectBody(t, host, http.MethodGet, "/api/location?group=1", http.StatusNotFound)
		location := expectJSON[termraft.GroupLocation](t, host, http.MethodGet, "/api/location?group=2", http.StatusOK)
		cluster := expectJSON[termraft.ClusterStatus](t, host, http.MethodGet, "/api/cluster", http.StatusOK)
		if !slices.Equal(location.Voters, []termraft.HostID{1, 2, 3}) || len(cluster.Groups) != 1 {
			t.Fatalf("the location is %+v in %+v, expected only group 2, on hosts 1 to 3", location, cluster)
		}
	})
}

func TestStatusFollowsTheCatalogThroughARebuild(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := diagnosistest.StartCluster(t, 5, 1)
		host := cluster.GetHost(2)
		waitForProblems(t, cluster, 2, "")
		for id := termraft.HostID(3); id <= 5; id++ {
			cluster.CrashHost(id)
		}
		waitForProblems(t, cluster, 2, "catalog_no_majority:0")
		expectBody(t, host, http.MethodGet, "/api/location?group=1", http.StatusServiceUnavailable)
		expectBody(t, host, http.MethodPost, "/api/rebuild-catalog?lost=3,4", http.StatusServiceUnavailable)
		// Host 1 answers the inventory, and fails before it has reported to the new catalog.
		time.AfterFunc(2*termraft.DefaultElectionTimeout, func() { cluster.CrashHost(1) })
		expectBody(t, host, http.MethodPost, "/api/rebuild-catalog?lost=3,4,5", http.StatusOK)
		cluster.WaitUntil("the catalog is filling", func() bool {
			return bytes.Contains(expectBody(t, host, http.MethodGet, "/api/status", http.StatusOK), []byte("catalog_filling"))
		})
		cluster.StartHost(1)
		cluster.SetLeader(1, 1) // the group's leader reports the loss of host 3
		if status := waitForProblems(t, cluster, 2, ""); status.Catalog.State != "available" {
			t.Fatalf("the catalog is %v, expected it to be available", status.Catalog)
		}
	})
}
