package main

import (
	"net/http"
	"testing"
)

func TestRebuildKeepsTheTasksAndSelectsNoHealthyGroup(t *testing.T) {
	t.Parallel()
	c := startRunbookCluster(t, 3)
	c.waitForTask(1, http.MethodPut, 1, "before")
	c.runCommand(1, "--address", "rebuild --group 1", 1, 2)
	c.runCommand(0, "applies to no further group", "rebuild --all-groups", 2)
	c.runCommand(0, "host 2: rebuild-replica succeeded in group 1", "rebuild --group 1", 2)
	c.waitForTask(2, http.MethodGet, 1, "before")
}
