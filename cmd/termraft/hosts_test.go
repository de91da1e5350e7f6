package main

import (
	"net/http"
	"strings"
	"syscall"
	"testing"
)

func TestCatalogSurvivesTheRetirementOfEveryOriginalHost(t *testing.T) {
	t.Parallel()
	c := startRunbookCluster(t, 3)
	c.runCommand(0, "succeeded in 20 groups", "groups pin --all-groups")
	advertisedAddress := strings.Replace(c.allocatePeerAddress(4), "127.0.0.1", "localhost", 1)
	c.startHost(4, "--join", "--zone=east", "--advertise-address="+advertisedAddress)
	c.runCommand(0, "", "status --wait ready")
	for index, line := range []string{"members replace 1 4", "members remove 2", "members remove 3"} {
		c.runCommand(0, "succeeded in 20 groups", line+" --all-groups")
		c.stopHost(index+1, syscall.SIGKILL)
	}
	c.runCommand(0, "available (4)", "status --wait healthy")
	c.runCommand(0, advertisedAddress+"  east", "hosts list")
	c.runCommand(0, "is created", "groups create 99 --voters 4")
	c.waitForTask(4, http.MethodPut, 99, "task")
}

func TestHostCommandsRefuseUnknownRunningAndMemberHosts(t *testing.T) {
	t.Parallel()
	c := startRunbookCluster(t, 3)
	for line, expectedText := range map[string]string{
		"hosts decommission 9 --confirm": "host 9 is unknown",
		"hosts declare-lost 9 --confirm": "host 9 is unknown",
		"members remove-address 9":       "host 9 is unknown",
		"hosts decommission 3 --confirm": "is a member of group",
		"hosts declare-lost 3 --confirm": "stop it first",
		"members remove-address 3":       "is a member of group",
		"catalog rebuild --confirm":      "has a majority",
	} {
		c.runCommand(1, expectedText, line)
	}
	c.runCommand(1, "to itself", "hosts decommission 3 --confirm", 3)
	c.runCommand(0, "", "members remove 3 --all-groups")
	c.stopHost(3, syscall.SIGKILL)
	for _, line := range []string{
		"hosts decommission 3", "hosts declare-lost 3", "catalog rebuild", "catalog finalize-upgrade",
	} {
		c.runCommand(3, "add --confirm", line)
	}
	c.runCommand(0, "3     active", "hosts list")
	c.runCommand(0, "is removed", "members remove-address 3")
	// Only the catalog knows host 3 now.
	c.runCommand(0, "succeeded in group 1", "members remove 3 --group 1")
	c.runCommand(0, "is decommissioned", "hosts decommission 3 --confirm")
	c.runCommand(0, "is decommissioned", "hosts decommission 3 --confirm", 2)
	c.runCommand(0, "3     decommissioned", "hosts list")
	c.startHost(3)
	c.processes[3].waitForOutput("host 3 is decommissioned")
	c.processes[3].waitForOutput("listening for clients")
	c.runCommand(1, "host 3 is decommissioned", "catalog rebuild --confirm", 3)
	c.runCommand(3, "This host is decommissioned", "status", 3)
	c.runCommand(0, "3     decommissioned", "hosts list", 3, 1)
}

func TestCatalogLeavesARemovedHostThatNeverHadAReplica(t *testing.T) {
	t.Parallel()
	c := newRunbookCluster(t, 2)
	c.startHost(1, "--join")
	c.startHost(2, "--join")
	c.runCommand(0, "is initialized", "init")
	c.runCommand(0, "is created", "groups create 1 --voters 1")
	c.runCommand(0, "", "members remove 2 --all-groups")
	c.stopHost(2, syscall.SIGKILL)
	c.runCommand(0, "is created", "groups create 2 --voters 1")
}
