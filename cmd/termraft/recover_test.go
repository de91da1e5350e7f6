package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/scheduler"
)

// runOfflineCommand runs a process, expects its exit code and a text in its output, and returns its standard output.
func runOfflineCommand(t *testing.T, expectedCode int, expectedText string, arguments ...string) []byte {
	t.Helper()
	var output, errorOutput bytes.Buffer
	command := newTermraftCommand(t, arguments...)
	command.Stdout, command.Stderr = &output, &errorOutput
	err := command.Run()
	text := output.String() + errorOutput.String()
	if command.ProcessState.ExitCode() != expectedCode || !strings.Contains(text, expectedText) {
		t.Fatalf("%v gave %v, expected exit code %d and %q in:\n%s", arguments, err, expectedCode, expectedText, text)
	}
	return output.Bytes()
}

// servedCluster runs `termraft serve` processes with 300 groups, whose peer ports stay the same across restarts.
type servedCluster struct {
	t                           *testing.T
	clusterID, directory, peers string
	processes                   map[int]*backgroundProcess
	urls                        map[int]string
}

func newServedCluster(t *testing.T, clusterID string, hostCount int) *servedCluster {
	addresses := reserveAddresses(t)
	var peers []string
	urls := map[int]string{}
	for i, address := range addresses[:hostCount] {
		peers = append(peers, fmt.Sprintf("%d=%s", i+1, address))
		urls[i+1] = "http://" + addresses[hostCount+i]
	}
	return &servedCluster{
		t: t, clusterID: clusterID, directory: t.TempDir(), peers: strings.Join(peers, ","),
		processes: map[int]*backgroundProcess{}, urls: urls,
	}
}

func (c *servedCluster) getDataDir(id int) string {
	return filepath.Join(c.directory, fmt.Sprint("host-", id))
}

func (c *servedCluster) getDataFlag(id int) string { return "--data-dir=" + c.getDataDir(id) }

func (c *servedCluster) startProcesses(ids []int) {
	for _, id := range ids {
		c.processes[id] = startBackgroundProcess(c.t, "serve", fmt.Sprint("--id=", id), "--peers="+c.peers,
			c.getDataFlag(id), "--cluster-id="+c.clusterID, "--client-address=127.0.0.1:0",
			"--http-address="+strings.TrimPrefix(c.urls[id], "http://"))
	}
}

func (c *servedCluster) waitUntilReady(ids []int) {
	c.t.Helper()
	for _, id := range ids {
		c.processes[id].waitForOutput("pipelined protocol on")
	}
}

func (c *servedCluster) startHosts(ids ...int) {
	c.t.Helper()
	c.startProcesses(ids)
	c.waitUntilReady(ids)
}

// initializeHosts is startHosts for the first start of the cluster.
func (c *servedCluster) initializeHosts(ids ...int) {
	c.t.Helper()
	c.startProcesses(ids)
	runOfflineCommand(c.t, 0, "is initialized", "init", "--address="+c.urls[ids[0]])
	c.waitUntilReady(ids)
}

func (c *servedCluster) killHosts(ids ...int) {
	for _, id := range ids {
		require.NoError(c.t, c.processes[id].Command.Process.Signal(syscall.SIGKILL))
		c.processes[id].waitForExit(-1)
	}
}

// callGroups sends one request for a task to each of a few groups, and expects the task's name as its spec.
func (c *servedCluster) callGroups(id int, method, task string) {
	c.t.Helper()
	for _, group := range []int{1, 2, 3, 300} {
		url := fmt.Sprintf("%s/v1/groups/%d/tasks/%s?lease_clock=0", c.urls[id], group, task)
		if method == http.MethodPut {
			expectResponse(c.t, http.DefaultClient, method, url, task, http.StatusOK)
		} else if spec := expectResponse(c.t, http.DefaultClient, method, strings.Replace(url, "?", "/spec?", 1), "", http.StatusOK); spec != task {
			c.t.Fatalf("%s has the spec %q, expected %q", url, spec, task)
		}
	}
}

func TestRecoverCommandWithTwoSurvivors(t *testing.T) {
	t.Parallel()
	c := newServedCluster(t, "test", 5)
	c.initializeHosts(1, 2, 3, 4, 5)
	c.callGroups(1, http.MethodPut, "before")
	c.killHosts(3, 4, 5)
	runOfflineCommand(t, exitDirectoryLocked, "locked", "recover", c.getDataFlag(1), "--lost=3,4,5", "--confirm")
	c.killHosts(1, 2)
	runOfflineCommand(t, exitFailure, "host 2 may hold a newer log", "recover", c.getDataFlag(1), "--lost=3,4,5")

	arguments := []string{"recover", "--trust-clock", "--lost=3,4,5"}
	for id := 1; id <= 2; id++ {
		path := c.getDataDir(id) + ".json"
		report := runOfflineCommand(t, 0, `"intact"`, "inspect", c.getDataFlag(id), "--json")
		require.NoError(t, os.WriteFile(path, report, 0o600))
		arguments = append(arguments, "--report="+path)
	}
	promoteCount := 0
	for id := 1; id <= 2; id++ {
		runOfflineCommand(t, exitNeedsAttention, "entries after", append(arguments, c.getDataFlag(id))...)
		var plan termraft.RecoveryPlan
		output := runOfflineCommand(t, 0, `"changed": true`, append(arguments, c.getDataFlag(id), "--confirm", "--json")...)
		require.NoError(t, json.Unmarshal(output, &plan))
		promoteCount += plan.CountActions(termraft.RecoveryPromote)
		runOfflineCommand(t, 0, "keep 300; keep the catalog", append(arguments, c.getDataFlag(id))...)
	}
	if promoteCount != 301 {
		t.Fatalf("the survivors promoted %d replicas, expected 300 and the catalog", promoteCount)
	}
	for id := 3; id <= 5; id++ {
		require.NoError(t, os.RemoveAll(c.getDataDir(id)))
	}
	c.startHosts(1, 2, 3, 4, 5)
	c.killHosts(1) // the groups must survive the loss of their source
	c.callGroups(4, http.MethodGet, "before")
	c.callGroups(5, http.MethodPut, "after")
}

func TestAdoptAndInspectCommands(t *testing.T) {
	t.Parallel()
	c := newServedCluster(t, "test", 1)
	runOfflineCommand(t, exitFailure, "no write-ahead log", "inspect", "--data-dir="+c.directory)
	c.initializeHosts(1)
	c.callGroups(1, http.MethodPut, "before")
	runOfflineCommand(t, exitDirectoryLocked, "locked", "adopt", "--confirm", c.getDataFlag(1))
	c.killHosts(1)

	original := c.directory
	c.directory = t.TempDir()
	require.NoError(t, os.CopyFS(c.directory, os.DirFS(original)))
	runOfflineCommand(t, exitNeedsAttention, "is a copy", "inspect", c.getDataFlag(1))
	runOfflineCommand(t, exitNeedsAttention, "add --confirm", "adopt", c.getDataFlag(1))
	runOfflineCommand(t, 0, "rejoin as new members", "adopt", "--rejoin", c.getDataFlag(1))
	runOfflineCommand(t, exitNeedsAttention, `Host 1 of cluster "test": copied`, "inspect", c.getDataFlag(1))
	runOfflineCommand(t, 0, "with 300 groups", "adopt", "--confirm", c.getDataFlag(1))
	runOfflineCommand(t, 0, "\ncatalog ", "inspect", c.getDataFlag(1))
	runOfflineCommand(t, 0, `Host 1 of cluster "test": intact`, "inspect", c.getDataFlag(1))
	c.startHosts(1)
	c.callGroups(1, http.MethodGet, "before")
	c.killHosts(1)

	segments, err := filepath.Glob(filepath.Join(c.getDataDir(1), "segment-*"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(segments[0]))
	runOfflineCommand(t, exitNeedsAttention, "is missing", "inspect", c.getDataFlag(1))
	runOfflineCommand(t, exitNeedsAttention, "damaged", "adopt", "--confirm", c.getDataFlag(1))
	runOfflineCommand(t, exitFailure, "first start the host", "accept-loss", "--confirm", c.getDataFlag(1))
	c.directory = original
	runOfflineCommand(t, exitFailure, "group 7 has entries", "accept-loss", "--confirm", c.getDataFlag(1), "--tombstones=7")
	runOfflineCommand(t, exitFailure, "group 301 is not stored", "accept-loss", "--confirm", c.getDataFlag(1), "--tombstones=301")
	runOfflineCommand(t, exitNeedsAttention, "nothing was changed; add --confirm", "accept-loss", c.getDataFlag(1))
	runOfflineCommand(t, 0, "may form groups again", "accept-loss", "--confirm", c.getDataFlag(1))
}

// takeSchedulerBackup runs the scheduler's groups of a stopped single host in this process, and backs them up.
func takeSchedulerBackup(t *testing.T, clusterID, dataDirectory string) []byte {
	require.NoError(t, termraft.AdoptDataDir(dataDirectory)) // it listens on another port
	host, err := termraft.Open(termraft.Config{
		ClusterID: clusterID, HostID: 1, DataDir: dataDirectory, ListenAddr: "127.0.0.1:0",
		Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	defer func() { require.NoError(t, host.Close()) }()
	for _, id := range host.StoredGroups() {
		_, err = host.StartGroup(termraft.GroupConfig{ID: id, StateMachine: scheduler.NewStateMachine()})
		require.NoError(t, err)
	}
	require.NoError(t, host.WaitReady(t.Context()))
	var backup bytes.Buffer
	_, err = host.Backup(t.Context(), &backup, termraft.BackupOptions{})
	require.NoError(t, err)
	return backup.Bytes()
}

func TestRestoreCommand(t *testing.T) {
	t.Parallel()
	original := newServedCluster(t, "original", 1)
	original.initializeHosts(1)
	original.callGroups(1, http.MethodPut, "before")
	original.killHosts(1)
	backup := takeSchedulerBackup(t, "original", original.getDataDir(1))
	path, truncatedPath := filepath.Join(original.directory, "backup"), filepath.Join(original.directory, "truncated")
	require.NoError(t, os.WriteFile(path, backup, 0o600))
	require.NoError(t, os.WriteFile(truncatedPath, backup[:len(backup)/2], 0o600))
	runOfflineCommand(t, 0, `all 300 groups of cluster "original"`, "restore", "--verify", path)
	runOfflineCommand(t, exitFailure, "truncated or damaged", "restore", "--verify", truncatedPath)
	runOfflineCommand(t, exitFailure, "--trust-clock", "restore", "--data-dir="+t.TempDir(), "--cluster-id=restored", "--id=1", path)
	runOfflineCommand(t, exitFailure, "UsedTerm is 9000000000000000000", "restore", "--data-dir="+t.TempDir(),
		"--cluster-id=restored", "--id=1", "--used-term=9000000000000000000", path)

	c := newServedCluster(t, "restored", 3)
	for id := 1; id <= 3; id++ {
		arguments := []string{
			"restore", "--trust-clock", c.getDataFlag(id), "--cluster-id=restored", fmt.Sprint("--id=", id), "--voters=1,2,3",
		}
		runOfflineCommand(t, exitFailure, "truncated or damaged", append(arguments, truncatedPath)...)
		runOfflineCommand(t, 0, "Restored 300 groups", append(arguments, path)...)
		runOfflineCommand(t, exitFailure, "not empty", append(arguments, path)...)
	}
	c.startHosts(1, 2, 3)
	c.callGroups(2, http.MethodGet, "before")
	c.callGroups(3, http.MethodPut, "after")
}

func TestRecoverChecksItsHostsAndReports(t *testing.T) {
	t.Parallel()
	c := newServedCluster(t, "test", 1)
	c.initializeHosts(1)
	c.killHosts(1)
	runOfflineCommand(t, exitFailure, "host 99, which is unknown", "recover", c.getDataFlag(1), "--lost=99", "--confirm")
	report := string(runOfflineCommand(t, 0, "", "inspect", c.getDataFlag(1), "--json"))
	path := filepath.Join(t.TempDir(), "report.json")
	arguments := []string{"recover", "--trust-clock", c.getDataFlag(1), "--report=" + path}
	require.NoError(t, os.WriteFile(path, []byte("\ufeff"+strings.ReplaceAll(report, "\n", "\r\n")), 0o600))
	runOfflineCommand(t, 0, "keep 300", arguments...)
	require.NoError(t, os.WriteFile(path, []byte(`{"host_id": 2,`+report[1:]), 0o600))
	runOfflineCommand(t, exitFailure, `duplicate key "host_id"`, arguments...)
	require.NoError(t, os.WriteFile(path, []byte(strings.Replace(report, `"intact"`, "null", 1)), 0o600))
	runOfflineCommand(t, exitFailure, `condition is ""`, arguments...)
	require.NoError(t, os.Truncate(path, 129<<20))
	runOfflineCommand(t, exitFailure, "limit of 128 MiB", arguments...)
}
