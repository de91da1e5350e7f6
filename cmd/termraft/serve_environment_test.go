package main

import (
	"net/http"
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

func TestServeTakesSettingsFromTheEnvironmentAndAnswersProbes(t *testing.T) {
	t.Parallel()
	addresses := reserveAddresses(t)
	command := newTermraftCommand(t, "serve", "--groups=2")
	command.Env = append(command.Env, "TERMRAFT_TLS_CERT=operator.crt")
	for _, assignment := range []string{
		"ID=010", "PEERS=10=127.0.0.1:0", "GROUPS=7", "DATA_DIR=" + t.TempDir(), "ELECTION_TIMEOUT=200ms\r", "REPLICAS=",
		"HTTP_ADDRESS=" + addresses[0], "CLIENT_ADDRESS=" + addresses[1], "PROBE_ADDRESS=" + addresses[2],
	} {
		command.Env = append(command.Env, serveVariablePrefix+assignment)
	}
	process := startProcess(t, command)
	process.waitForOutput("http_address=" + addresses[0])
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+addresses[2]+"/serving", nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	if response.StatusCode != http.StatusServiceUnavailable {
		t.Fatalf("the status before init is %d, expected 503", response.StatusCode)
	}
	runOfflineCommand(t, 0, "is initialized", "init", "--address="+addresses[0])
	process.waitForOutput("host 10 is ready with 2 groups")
	expectResponse(t, http.DefaultClient, "GET", "http://"+addresses[2]+"/serving", "", 200)
	expectResponse(t, http.DefaultClient, "GET", "http://"+addresses[2]+"/admin/api/status", "", 404)
	require.NoError(t, process.Command.Process.Signal(syscall.SIGTERM))
	process.waitForExit(0)
}

func TestInvalidServeVariablesAreRefusedByName(t *testing.T) {
	for _, variable := range []string{"TERMRAFT_SERVE_DATADIR", "TERMRAFT_SERVE_ID", "TERMRAFT_SERVE_JOIN"} {
		err := setFlagsFromEnvironment(newServeCommand(), []string{variable + "=x"})
		if err == nil || !strings.Contains(err.Error(), variable) {
			t.Errorf("%s=x gave the error %v, expected one with that name", variable, err)
		}
	}
}

func TestDeploymentFilesSetOnlyExistingFlags(t *testing.T) {
	for _, path := range []string{"systemd/termraft.service", "systemd/termraft.env", "kubernetes/termraft.yaml"} {
		content, err := os.ReadFile("../../deploy/" + path)
		require.NoError(t, err)
		variables := regexp.MustCompile(serveVariablePrefix+`\w+`).FindAllString(string(content), -1)
		if err := setFlagsFromEnvironment(newServeCommand(), variables); err != nil || len(variables) == 0 {
			t.Errorf("%s has the variables %v: %v", path, variables, err)
		}
	}
}
