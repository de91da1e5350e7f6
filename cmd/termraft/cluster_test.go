package main

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

var clusterHostLine = regexp.MustCompile(`host \d  pid (\d+)  (http://\S+)`)

type runningCluster struct {
	*backgroundProcess
	processIDs []int
	urls       []string
}

func formatBasePortFlag(firstHTTPAddress string) string {
	return fmt.Sprint("--base-port=", netip.MustParseAddrPort(firstHTTPAddress).Port()-1)
}

func startCluster(t *testing.T, arguments ...string) *runningCluster {
	// Clusters that choose their own ports at the same time can choose the same ones.
	basePort := formatBasePortFlag(reserveAddresses(t)[0])
	cluster := &runningCluster{
		backgroundProcess: startBackgroundProcess(t, append([]string{"cluster", basePort}, arguments...)...),
	}
	cluster.waitForOutput("Press Ctrl-C")
	for _, match := range clusterHostLine.FindAllStringSubmatch(cluster.getOutput(), -1) {
		processID, err := strconv.Atoi(match[1])
		require.NoError(t, err)
		cluster.processIDs, cluster.urls = append(cluster.processIDs, processID), append(cluster.urls, match[2])
	}
	if len(cluster.urls) != clusterHostCount {
		t.Fatalf("the output lists %d hosts, expected %d", len(cluster.urls), clusterHostCount)
	}
	return cluster
}

// expectResponse retries on 503, as the API asks, and returns the response body.
func expectResponse(t *testing.T, client *http.Client, method, url, body string, expectedStatus int) string {
	t.Helper()
	var status int
	var content []byte
	waitUntil(t, url+" is available", func() bool {
		request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
		require.NoError(t, err)
		response, err := sendWithLeaseClock(client, request)
		require.NoError(t, err)
		content, err = io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		status = response.StatusCode
		return status != http.StatusServiceUnavailable
	})
	if status != expectedStatus {
		t.Fatalf("%s %s gave %d %s, expected %d", method, url, status, content, expectedStatus)
	}
	return string(content)
}

func (c *runningCluster) callHost(hostIndex int, method, path, body string, expectedStatus int) string {
	c.t.Helper()
	return expectResponse(c.t, http.DefaultClient, method, c.urls[hostIndex]+"/v1/groups/1/"+path, body, expectedStatus)
}

func TestClusterMovesTaskAndKeepsStateAfterKill(t *testing.T) {
	t.Parallel()
	dataFlag := "--data-dir=" + t.TempDir()
	cluster := startCluster(t, dataFlag, "--lease-duration=3s")
	cluster.callHost(0, "PUT", "workers/first?lease_clock=0", "", 200)
	cluster.callHost(1, "PUT", "workers/second?lease_clock=0", "", 200)
	cluster.callHost(2, "PUT", "tasks/task?lease_clock=0", "the spec", 200)
	for _, worker := range []string{"first", "second"} {
		waitUntil(t, "the task is assigned to "+worker, func() bool {
			cluster.callHost(3, "POST", "workers/second/renew", "", 200)
			return strings.Contains(cluster.callHost(4, "GET", "tasks/task", "", 200), `"worker":"`+worker+`"`)
		})
	}
	readState := func(hostIndex int) (state string) {
		cluster.callHost(hostIndex, "GET", "workers/first", "", 404)
		for _, path := range []string{"workers/second", "tasks/task", "tasks/task/spec"} {
			state += cluster.callHost(hostIndex, "GET", path, "", 200)
		}
		return state
	}
	expected := readState(0)
	for _, processID := range cluster.processIDs {
		require.NoError(t, syscall.Kill(processID, syscall.SIGKILL))
	}
	cluster.waitForExit(1)
	cluster.waitForOutput("no host is running")

	cluster = startCluster(t, dataFlag, "--lease-duration=1h")
	for hostIndex := range cluster.urls {
		if state := readState(hostIndex); state != expected {
			t.Fatalf("host %d has %s after the restart, expected %s", hostIndex+1, state, expected)
		}
	}
	require.NoError(t, cluster.Command.Process.Signal(os.Interrupt))
	cluster.waitForExit(0)
}

func TestClusterRestartsKilledHostAndLeavesNoOrphan(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--data-dir="+t.TempDir(), "--groups=3", "--restart-delay=500ms")
	require.NoError(t, syscall.Kill(cluster.processIDs[1], syscall.SIGKILL))
	cluster.waitForOutput(fmt.Sprintf("host 2 (pid %d) exited (signal: killed); 4 of 5", cluster.processIDs[1]))
	cluster.callHost(0, "PUT", "tasks/task?lease_clock=0", "the spec", 200)
	cluster.waitForOutput("host 2 is ready again")
	cluster.callHost(1, "GET", "tasks/task", "", 200)
	require.NoError(t, cluster.Command.Process.Kill())
	cluster.waitForExit(-1)
}

func TestClusterStopsWhenHostFailsToStart(t *testing.T) {
	t.Parallel()
	dataDirectory := t.TempDir()
	require.NoError(t, os.WriteFile(dataDirectory+"/host-3", nil, 0o600))
	process := startBackgroundProcess(t, "cluster", "--base-port=0", "--groups=1", "--data-dir="+dataDirectory)
	process.waitForExit(1)
	process.waitForOutput("host 3 exited during startup")
}
