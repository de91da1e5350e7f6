package main

import (
	"net/http"
	"syscall"
	"testing"
)

func TestGroupsWorkWithoutTheCatalogMajority(t *testing.T) {
	t.Parallel()
	c := startRunbookCluster(t, 7)
	c.runCommand(0, "available (1 2 3 4 5)", "status --wait healthy")
	c.runCommand(0, "is created", "groups create 99 --voters 4,5,6")
	c.waitForTask(4, http.MethodPut, 99, "before")
	for id := 1; id <= 3; id++ {
		c.stopHost(id, syscall.SIGKILL)
	}
	c.runCommand(3, "last knowledge", "groups list", 7)
	c.runCommand(3, "No majority of the catalog", "status", 7)
	c.runCommand(3, "catalog is unavailable", "groups create 100 --voters 5,6,7 --timeout 1s")
	c.waitForTask(5, http.MethodPut, 99, "commit")

	c.runCommand(0, "succeeded in group 99", "transfer --group 99 --to 4")
	c.stopHost(4, syscall.SIGKILL)
	c.waitForTask(6, http.MethodPut, 99, "election")
	c.runCommand(0, "succeeded in group 99", "members replace 4 7 --group 99")
	c.waitForTask(7, http.MethodPut, 99, "replacement")
	for id := 5; id <= 7; id++ {
		c.stopHost(id, syscall.SIGKILL)
	}
	c.startHost(6)
	c.startHost(7)
	c.waitForTask(7, http.MethodPut, 99, "restart")

	c.startHost(5)
	c.runCommand(3, "give up the data", "catalog rebuild --lost 1,2,3", 6)
	c.runCommand(3, "hosts [4] do not answer", "catalog rebuild --lost 1,2,3 --confirm --timeout 2s", 6)
	c.runCommand(0, "is rebuilt", "catalog rebuild --lost 1,2,3,4 --confirm", 6)
	c.runCommand(0, "lost", "hosts list", 6)
	c.runCommand(0, "is created", "groups create 100 --voters 5,6,7")
	c.runCommand(1, "exists already", "groups create 99 --voters 5")
	for _, task := range []string{"before", "commit", "election", "replacement", "restart"} {
		c.waitForTask(5, http.MethodGet, 99, task)
	}
}
