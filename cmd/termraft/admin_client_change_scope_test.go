package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"path"
	"testing"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/admin"
)

// startScriptedAdmin serves responses by the last element of the path, and returns its --address flag.
func startScriptedAdmin(t *testing.T, responses map[string]any) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		response, exists := responses[path.Base(request.URL.Path)]
		if !exists {
			t.Errorf("unexpected request %s %s", request.Method, request.URL)
			http.NotFound(writer, request)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(response) // the command reports a missing response
	}))
	t.Cleanup(server.Close)
	return "--address=" + server.URL
}

func newScriptedStatus(id termraft.HostID, peers ...admin.Host) *admin.Status {
	return &admin.Status{ClusterID: "test", HostID: id, Hosts: append(peers, admin.Host{ID: id})}
}

func TestGroupThatOneHostHasChangedStaysPinnedIfAnotherFails(t *testing.T) {
	t.Parallel()
	groups := []termraft.GroupID{1}
	for expectedCode, firstResult := range map[int]admin.ChangeResult{
		0: {HostID: 1, Pinned: groups, Succeeded: groups},
		3: {HostID: 1, Pinned: groups, Failures: []admin.Failure{{Groups: groups, Error: "timeout", Pending: true}}},
	} {
		member := startScriptedAdmin(t, map[string]any{
			"status": newScriptedStatus(1, admin.Host{ID: 4, Address: "host4.invalid:1"}), "add-member": firstResult,
		})
		learner := startScriptedAdmin(t, map[string]any{
			"status":     newScriptedStatus(4),
			"add-member": admin.ChangeResult{HostID: 4, Failures: []admin.Failure{{Groups: groups, Error: "no leader"}}},
		})
		runOfflineCommand(t, expectedCode, "Pinned group 1", "members", "add", "4", "--all-groups", "--no-wait", member, learner)
	}
}

func TestMemberIsAddedIfOnlyTheCatalogHasItsAddress(t *testing.T) {
	t.Parallel()
	address := startScriptedAdmin(t, map[string]any{
		"status":     newScriptedStatus(1),
		"cluster":    termraft.ClusterStatus{Hosts: []termraft.ClusterHost{{ID: 40, Address: "host40.invalid:1"}}},
		"add-member": admin.ChangeResult{HostID: 1, Succeeded: []termraft.GroupID{1}},
	})
	runOfflineCommand(t, 0, "succeeded in group 1", "members", "add", "40", "--all-groups", address)
}

func TestCommandCallsNoHostUnknownWithoutTheCatalog(t *testing.T) {
	t.Parallel()
	address := startScriptedAdmin(t, map[string]any{
		"status": newScriptedStatus(1), "cluster": termraft.ClusterStatus{PartialReason: "the catalog is unavailable"},
	})
	runOfflineCommand(t, exitFailure, "the catalog is unavailable", "members", "remove", "9", "--all-groups", address)
}

func TestRemovalIsSentToAHostThatHasNotHeardOfTheMember(t *testing.T) {
	t.Parallel()
	current := startScriptedAdmin(t, map[string]any{
		"status": newScriptedStatus(1, admin.Host{ID: 4}), "remove-member": admin.ChangeResult{HostID: 1, Unchanged: []termraft.GroupID{1}},
	})
	stale := startScriptedAdmin(t, map[string]any{
		"status":        newScriptedStatus(2),
		"remove-member": admin.ChangeResult{HostID: 2, Failures: []admin.Failure{{Groups: []termraft.GroupID{1, 2}, Error: "no leader"}}},
	})
	runOfflineCommand(t, 3, "failed in group 2:", "members", "remove", "4", "--all-groups", "--no-wait", stale, current)
}

func TestRemovalTrustsNoStoredMembershipOfTheCatalog(t *testing.T) {
	t.Parallel()
	address := startScriptedAdmin(t, map[string]any{
		"status":        newScriptedStatus(1, admin.Host{ID: 4}),
		"remove-member": admin.ChangeResult{HostID: 1, Succeeded: []termraft.GroupID{1}},
		"cluster": termraft.ClusterStatus{
			Catalog: termraft.GroupLocation{Voters: []termraft.HostID{1, 2, 3}}, PartialReason: "the catalog is unavailable",
		},
	})
	runOfflineCommand(t, 3, "keep host 4 running", "members", "remove", "4", "--all-groups", address)
}

func TestRemovalFromAllGroupsIsIncompleteUntilAHostHasPinnedTheOthers(t *testing.T) {
	t.Parallel()
	address := startScriptedAdmin(t, map[string]any{
		"status":        newScriptedStatus(1, admin.Host{ID: 4}),
		"remove-member": admin.ChangeResult{HostID: 1, Succeeded: []termraft.GroupID{1}, PinError: "the catalog is unavailable"},
		"cluster":       termraft.ClusterStatus{Catalog: termraft.GroupLocation{Voters: []termraft.HostID{1, 2, 3}}},
	})
	runOfflineCommand(t, 3, "can move others to host 4", "members", "remove", "4", "--all-groups", address)
}
