package main

import (
	"fmt"
	"net/http"
	"syscall"
	"testing"
)

// waitForTask repeats a request for a task until host id answers with 200.
func (c *runbookCluster) waitForTask(id int, method string, group int, task string) {
	c.t.Helper()
	path := fmt.Sprintf("/v1/groups/%d/tasks/%s?lease_clock=0", group, task)
	waitUntil(c.t, fmt.Sprintf("host %d answers %s %s", id, method, path), func() bool {
		return callAnyHost(c.t.Context(), c.ports[id-1:id], method, path)
	})
}

func TestGroupsAreCreatedDestroyedAndCreatedEmpty(t *testing.T) {
	t.Parallel()
	c := startRunbookCluster(t, 3)
	for line, expectedText := range map[string]string{
		"groups create 1 --voters 1,2":  "exists already",
		"groups create 0 --voters 1":    "expected a positive integer",
		"groups create 99":              "[voter-count voters] is required",
		"groups create 99 --voters 1,1": "Placement.Voters",
		"groups create 99 --voters 1,9": "host 9",
		"groups destroy 99 --confirm":   "does not exist",
		"groups locate 99":              "does not exist",
	} {
		c.runCommand(1, expectedText, line)
	}
	c.runCommand(0, "is created", "groups create 99 --voters 1,2,3", 2)
	// Group 1 is one of --groups, which every start of a host tries to create.
	for _, group := range []int{99, 1} {
		c.waitForTask(1, http.MethodPut, group, "before")
		c.runCommand(3, "add --confirm", fmt.Sprint("groups destroy --force ", group))
		c.runCommand(0, "1,2,3", fmt.Sprint("groups locate ", group))
		c.waitForTask(3, http.MethodGet, group, "before")
		c.stopHost(3, syscall.SIGKILL)
		c.runCommand(0, "is destroyed", fmt.Sprint("groups destroy --confirm ", group), 3, 1)
		c.startHost(3)
		c.runCommand(0, "", "status --wait healthy")
		c.runCommand(0, "", "status --wait ready")
		c.runCommand(1, "does not exist", fmt.Sprint("groups locate ", group))
		c.runCommand(0, "is created", fmt.Sprint("groups create --voters 1,2,3 ", group))
		c.waitForTask(3, http.MethodPut, group, "after")
		url := fmt.Sprintf("http://%s/v1/groups/%d/tasks/before?lease_clock=0", c.ports[2], group)
		expectResponse(t, http.DefaultClient, http.MethodGet, url, "", http.StatusNotFound)
	}
}

func TestHostsWithLongerPeerListForkNoGroup(t *testing.T) {
	t.Parallel()
	c := startRunbookCluster(t, 3)
	for group := 1; group <= runbookGroupCount; group++ {
		c.waitForTask(1, http.MethodPut, group, "before")
	}
	c.runCommand(0, "succeeded in 20 groups", "groups pin --all-groups")
	expectedList := string(c.runCommand(0, "", "groups list"))
	for id := 4; id <= 7; id++ {
		c.allocatePeerAddress(id)
	}
	// By the placement of the new hosts, groups 3, 4, 10, 11, 17 and 18 have all their voters among them.
	for id := 4; id <= 7; id++ {
		c.startHost(id)
	}
	c.runCommand(0, "", "status --wait healthy")
	c.runCommand(0, "", "status --wait ready")
	c.runCommand(1, "already initialized", "init", 7)
	c.runCommand(0, expectedList, "groups list", 7)
	for group := 1; group <= runbookGroupCount; group++ {
		if callAnyHost(t.Context(), c.ports[3:7], http.MethodPut, fmt.Sprintf("/v1/groups/%d/tasks/fork?lease_clock=0", group)) {
			t.Errorf("a host that is no member of group %d has acknowledged a task", group)
		}
		c.waitForTask(2, http.MethodGet, group, "before")
	}
}
