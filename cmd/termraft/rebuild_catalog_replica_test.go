package main

import "testing"

func TestRebuildReplacesAReplicaOfTheCatalog(t *testing.T) {
	t.Parallel()
	c := startRunbookCluster(t, 3)
	c.runCommand(1, "by itself", "rebuild --group 0,1", 1)
	c.runCommand(0, "is rebuilt", "rebuild --group 0", 1)
	c.runCommand(0, "is rebuilt", "rebuild --group 0", 2)
	c.runCommand(0, "is rebuilt", "rebuild --group 0", 3)
	c.runCommand(0, "is created", "groups create 99 --voters 1,2,3")
	c.runCommand(0, "", "status --wait ready")
}
