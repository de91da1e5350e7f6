package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

// joinHost starts a host that knows only its zone and the address of host 1.
func (c *runbookCluster) joinHost(id int) {
	c.processes[id] = startBackgroundProcess(c.t, "serve", fmt.Sprint("--id=", id), "--peers=1="+c.peers[1],
		"--listen="+c.allocatePeerAddress(id), fmt.Sprint("--zone=zone-", id), "--http-address="+c.ports[id-1],
		"--client-address=127.0.0.1:0", "--data-dir="+filepath.Join(c.directory, fmt.Sprint(id)))
	c.runCommand(0, "", "status --wait ready", id)
}

// expectReplicaCounts waits for all moves, and checks the number of replicas of each host.
func (c *runbookCluster) expectReplicaCounts(expected ...int) {
	c.t.Helper()
	var status termraft.PlacementStatus
	require.NoError(c.t, json.Unmarshal(c.runCommand(0, "", "rebalance --json --timeout 2m"), &status))
	var counts []int
	for _, host := range status.Hosts {
		counts = append(counts, host.ReplicaCount)
	}
	if fmt.Sprint(counts) != fmt.Sprint(expected) {
		c.t.Fatalf("the hosts have %v replicas, expected %v", counts, expected)
	}
}

func TestServedClusterGrowsAndShrinksByItself(t *testing.T) {
	t.Parallel()
	c := startRunbookCluster(t, 3)
	for group := 1; group <= runbookGroupCount; group++ {
		c.waitForTask(1, http.MethodPut, group, "before")
	}
	c.joinHost(4)
	c.expectReplicaCounts(15, 15, 15, 15)
	c.runCommand(1, "would lose a voter", "members replace 2 4 --all-groups")
	c.runCommand(3, "add --confirm", "decommission 2")
	c.runCommand(0, "is decommissioned", "decommission 2 --confirm --timeout 2m")
	c.stopHost(2, syscall.SIGKILL)
	c.runCommand(1, "decommissioned already", "decommission 2 --cancel")
	c.expectReplicaCounts(20, 20, 20)
	for group := 1; group <= runbookGroupCount; group++ {
		c.waitForTask(4, http.MethodGet, group, "before")
	}
}

func TestManualChangePinsGroupsUntilTheyAreManagedAgain(t *testing.T) {
	t.Parallel()
	c := startRunbookCluster(t, 3)
	for line, expectedText := range map[string]string{
		"groups manage --group 1,99":                 "group 99 does not exist",
		"groups manage --all-groups --voter-count 0": "expected a positive integer",
		"groups manage --all-groups --voter-count 4": "the cluster has 3 hosts",
		"groups create 99 --voter-count 4":           "the cluster has 3 hosts",
		"rebalance --dry-run --confirm-repair":       "none of the others can be",
	} {
		c.runCommand(1, expectedText, line)
	}
	c.runCommand(3, "host 9 has no address", "groups pin --group 1 --voters 1,9")
	c.runCommand(0, "Pinned group 1", "members remove 3 --group 1")
	c.runCommand(0, "19 of 20 groups are managed. 0 moves", "rebalance --dry-run")
	c.runCommand(0, "succeeded in group 2", "groups pin --group 2 --voters 1")
	c.runCommand(0, "is created", "groups create 99 --voter-count 3")
	c.expectReplicaCounts(21, 20, 19)
	waitUntil(t, "host 3 has deleted group 2, and names its host", func() bool {
		response, err := http.Get("http://" + c.ports[2] + "/v1/groups/2")
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		return strings.Contains(string(body), "which is on hosts [1]")
	})
	c.runCommand(0, "succeeded in 21 groups", "groups manage --all-groups")
	c.runCommand(0, "managed, voter count 2", "groups locate 1")
	c.runCommand(0, "succeeded in 21 groups", "groups manage --all-groups --voter-count 3")
	c.expectReplicaCounts(21, 21, 21)
}

func TestFailedChangeOfVotersLeavesTheGroupManaged(t *testing.T) {
	t.Parallel()
	c := startRunbookCluster(t, 3)
	// Host 1 must lead and get the call: on a follower, a forward in flight at the deadline makes the outcome unknown.
	c.runCommand(0, "leads 0 groups", "drain", 3)
	c.stopHost(2, syscall.SIGKILL)
	c.runCommand(3, "failed", "members remove 3 --group 1 --timeout 3s", 1) // hosts 1 and 2 would have no majority
	c.runCommand(0, "managed, voter count 3", "groups locate 1")
}

func TestGroupsPreferSetsAndEndsLeaderZones(t *testing.T) {
	t.Parallel()
	c := startRunbookCluster(t, 3)
	c.joinHost(4)
	for _, flags := range []string{"", "--zone=", "--zone=zone-4 --any-zone"} {
		c.runCommand(1, "set either --zone", "groups prefer --all-groups "+flags)
	}
	c.runCommand(3, `no host has the zone "west"`, "groups prefer --group 1 --zone zone-4 --zone west")
	c.runCommand(0, "succeeded in 20 groups", "groups prefer --all-groups --zone zone-4")
	c.runCommand(0, "leader in zone-4", "groups locate 1")
	c.runCommand(0, "succeeded in group 1", "groups prefer --group 1 --any-zone")
	if output := c.runCommand(0, "", "groups locate 1"); strings.Contains(string(output), "leader in") {
		t.Errorf("the preference has not ended: %s", output)
	}
}
