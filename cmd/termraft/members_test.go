package main

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

const runbookGroupCount = 20

// runbookCluster is a set of `termraft serve` processes under a write load, with three replicas of each group.
type runbookCluster struct {
	t         *testing.T
	directory string
	// ports holds the HTTP addresses of hosts 1 to 7, then unused addresses.
	ports     []string
	peers     map[int]string
	processes map[int]*backgroundProcess

	mutex        sync.Mutex
	acknowledged []string
}

const maxRunbookHostID = 6

func (c *runbookCluster) allocatePeerAddress(id int) string {
	c.peers[id], c.ports = c.ports[len(c.ports)-1], c.ports[:len(c.ports)-1]
	return c.peers[id]
}

func (c *runbookCluster) startHost(id int, arguments ...string) {
	var peers []string
	for peer, address := range c.peers {
		peers = append(peers, fmt.Sprintf("%d=%s", peer, address))
	}
	c.processes[id] = startBackgroundProcess(c.t, append([]string{
		"serve", fmt.Sprint("--id=", id), "--peers=" + strings.Join(peers, ","), "--replicas=3",
		fmt.Sprint("--groups=", runbookGroupCount), "--data-dir=" + filepath.Join(c.directory, fmt.Sprint(id)),
		"--http-address=" + c.ports[id-1], "--client-address=127.0.0.1:0",
	}, arguments...)...)
}

func (c *runbookCluster) stopHost(id int, signal syscall.Signal) {
	require.NoError(c.t, c.processes[id].Command.Process.Signal(signal))
	<-c.processes[id].Exited
	delete(c.processes, id)
}

// runCommand runs a command line on the hosts with the ids, or on all running hosts.
func (c *runbookCluster) runCommand(expectedCode int, expectedText, line string, ids ...int) []byte {
	c.t.Helper()
	if ids == nil {
		ids = slices.Sorted(maps.Keys(c.processes))
	}
	arguments := strings.Fields(line)
	for _, id := range ids {
		arguments = append(arguments, "--address="+c.ports[id-1])
	}
	return runOfflineCommand(c.t, expectedCode, expectedText, arguments...)
}

// callAnyHost reports whether one of the hosts answers a request for a task with 200.
func callAnyHost(ctx context.Context, addresses []string, method, path string) bool {
	return slices.ContainsFunc(addresses, func(address string) bool {
		request, err := http.NewRequestWithContext(ctx, method, "http://"+address+path, nil)
		if err != nil {
			return false
		}
		response, err := sendWithLeaseClock(http.DefaultClient, request)
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
}

func (c *runbookCluster) submitTasks(ctx context.Context, addresses []string) {
	for task := 0; ctx.Err() == nil; task++ {
		path := fmt.Sprintf("/v1/groups/%d/tasks/task-%d?lease_clock=0", 1+task%runbookGroupCount, task)
		if callAnyHost(ctx, addresses, http.MethodPut, path) {
			c.mutex.Lock()
			c.acknowledged = append(c.acknowledged, path)
			c.mutex.Unlock()
		}
		time.Sleep(5 * time.Millisecond)
	}
}

func (c *runbookCluster) expectGroupCount(member, expected int) {
	c.t.Helper()
	var list []groupMembers
	require.NoError(c.t, json.Unmarshal(c.runCommand(0, "", fmt.Sprint("members list --json --member ", member)), &list))
	if len(list) != expected || slices.ContainsFunc(list, func(g groupMembers) bool { return len(g.Members) != 3 }) {
		c.t.Fatalf("host %d is a member of %+v, expected %d groups of 3 members", member, list, expected)
	}
}

func (c *runbookCluster) restartEachHost() {
	for id := 1; id <= 4; id++ {
		c.runCommand(0, "is safe to stop. It is drained and leads 0 groups", "drain", id)
		if id == 1 {
			c.runCommand(3, "NOT safe to stop. It is not drained", "drain --timeout 1ms", 2)
			c.runCommand(0, "is ready. It is not drained", "drain --undo", 1)
			c.runCommand(0, `"ok": true`, "drain --json", 1)
		}
		c.stopHost(id, syscall.SIGTERM)
		c.startHost(id)
		c.runCommand(0, "", "status --wait ready", id)
	}
}

func (c *runbookCluster) moveHost(id int) {
	c.runCommand(0, "is safe to stop", "drain", id)
	c.stopHost(id, syscall.SIGTERM)
	c.runCommand(0, "the stored address", fmt.Sprint("members set-address ", id, " ", c.allocatePeerAddress(id)))
	c.startHost(id, "--rejoin-at-new-address")
	c.runCommand(0, "", "status --wait ready", id)
}

func (c *runbookCluster) replaceHost(old, replacement int) {
	replace := fmt.Sprint("members replace --all-groups ", old, " ", replacement)
	c.runCommand(1, "nothing was changed: host 1 has no address", replace)
	c.runCommand(0, "", fmt.Sprint("members set-address ", replacement, " ", c.allocatePeerAddress(replacement)))
	c.startHost(replacement, "--join")
	c.runCommand(0, "", "status --wait ready", replacement)
	c.runCommand(0, "replace-member succeeded", replace)
	c.runCommand(0, "applies to no further group", replace)
	c.expectGroupCount(old, 0)
	c.expectGroupCount(replacement, runbookGroupCount*3/4)
	delete(c.peers, old)
}

// newRunbookCluster returns a cluster whose --peers lists hosts 1 to hostCount. It starts none of them.
func newRunbookCluster(t *testing.T, hostCount int) *runbookCluster {
	c := &runbookCluster{
		t: t, directory: t.TempDir(), ports: reserveAddresses(t), peers: map[int]string{},
		processes: map[int]*backgroundProcess{},
	}
	for id := 1; id <= hostCount; id++ {
		c.allocatePeerAddress(id)
	}
	return c
}

// startRunbookCluster returns an initialized, healthy cluster.
func startRunbookCluster(t *testing.T, hostCount int) *runbookCluster {
	c := newRunbookCluster(t, hostCount)
	for id := range c.peers {
		c.startHost(id)
	}
	c.runCommand(0, "is initialized", "init")
	c.runCommand(0, "healthy", "status --wait healthy")
	return c
}

func TestRunbooksLoseNoAcknowledgedTask(t *testing.T) {
	t.Parallel()
	c := startRunbookCluster(t, 4)
	ports := c.ports
	loadCtx, stopLoad := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stopLoad()
	load.Go(func() { c.submitTasks(loadCtx, ports[:maxRunbookHostID]) })

	c.restartEachHost()
	c.moveHost(2)
	c.stopHost(3, syscall.SIGKILL)
	c.runCommand(3, "does not answer", "status", 1, 3)
	c.runCommand(3, "NOT safe to stop", "drain --check", 1)
	c.replaceHost(3, 5)
	c.replaceHost(2, 6)
	waitUntil(t, "host 2 has deleted its replicas", func() bool {
		c.runCommand(0, "", "members prune", 2)
		return strings.Contains(string(c.runCommand(0, "", "status --wait ready --json", 2)), `"group_count": 0`)
	})
	c.stopHost(2, syscall.SIGTERM)
	stopLoad()
	load.Wait()

	for id := range c.peers {
		c.stopHost(id, syscall.SIGKILL)
	}
	// The original hosts keep their flags, although the ids in --peers have changed.
	c.startHost(1)
	c.startHost(4)
	c.startHost(5, "--join")
	c.startHost(6, "--join")
	c.runCommand(0, "", "status --wait healthy")
	// Without its directory, host 4 derives another placement from --peers, with groups of which it is no member.
	c.stopHost(4, syscall.SIGKILL)
	require.NoError(t, os.RemoveAll(filepath.Join(c.directory, "4")))
	c.startHost(4)
	c.runCommand(0, "", "status --wait healthy")
	c.runCommand(0, "", "status --wait ready")
	c.expectGroupCount(4, runbookGroupCount*3/4)
	if len(c.acknowledged) < runbookGroupCount {
		t.Fatalf("only %d tasks were acknowledged", len(c.acknowledged))
	}
	for _, path := range c.acknowledged {
		waitUntil(t, path+" exists", func() bool {
			return callAnyHost(t.Context(), ports[:maxRunbookHostID], http.MethodGet, path)
		})
	}
	t.Logf("%d acknowledged tasks exist", len(c.acknowledged))
}

func TestOnlineCommandsOnLocalCluster(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--data-dir="+t.TempDir(), "--groups=5", "--replicas=3")
	runCommand := func(expectedCode int, expectedText, line string, urls ...string) []byte {
		t.Helper()
		arguments := append(strings.Fields(line), "--address="+strings.Join(urls, ","))
		return runOfflineCommand(t, expectedCode, expectedText, arguments...)
	}
	all, second := cluster.urls, cluster.urls[1] // group 1 is on hosts 2, 3 and 4
	runCommand(0, "lease-expiry", "status --group 1 --wait healthy", all...)
	runCommand(0, `"host_id": 5`, "status --all-hosts --json --wait healthy", second)
	runCommand(0, "succeeded in group 1", "transfer --group 1 --to 4", all...)
	runCommand(0, "host 4: step-down succeeded", "transfer --group 1 --step-down", all...)
	runCommand(3, "host 1 is not a voter", "transfer --group 1 --to 1", all...)
	runCommand(1, "group 6 is not running", "transfer --group 6 --to 1", all...)
	runCommand(0, "succeeded in group 1", "members add 5 --group 1", all...)
	runCommand(0, "2 3 4 5", "members list --group 1", second)
	runCommand(0, "Not in --address: hosts 1,4,5", "members remove 3 --all-groups", second)
	runCommand(0, "2 4 5", "members list --group 1", second)
	runCommand(0, "succeeded in group 1", "members remove 5 --group 1", second)
	runCommand(0, "WARNING Only one voter is left in group 1", "members remove 4 --group 1", second)
	runCommand(1, `the host ID is "x"`, "members add x --group 1", second)
	runCommand(1, "all-groups", "members remove 3", second)
	runCommand(1, "this command takes one", "drain", all...)
	runOfflineCommand(t, 0, "ready\nhealthy", "__complete", "status", "--wait", "")
	body := expectResponse(t, http.DefaultClient, "GET", second+"/metrics", "", 200)
	if !strings.Contains(body, "termraft_groups 3") {
		t.Fatalf("the metrics lack termraft_groups 3:\n%s", body)
	}

	directory := t.TempDir()
	path := filepath.Join(directory, "cluster.backup")
	runCommand(1, "lists group 9", "backup --group 9 "+path, second)
	var info termraft.BackupInfo
	require.NoError(t, json.Unmarshal(runCommand(0, "", "backup --json "+path, second), &info))
	runCommand(1, "already exists", "backup "+path, second)
	runOfflineCommand(t, 0, "", "restore", "--verify", path)
	if entries, err := os.ReadDir(directory); err != nil || len(entries) != 1 || len(info.Groups) != 5 {
		t.Fatalf("the backup has %d groups in the files %v (error: %v), expected 5 in one",
			len(info.Groups), entries, err)
	}
	runCommand(0, "Group 7 is created.\nGroup 8 is created.", "groups create 7 8 --voters 2", second)
}
