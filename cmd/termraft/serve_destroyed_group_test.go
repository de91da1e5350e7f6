package main

import (
	"net/http"
	"syscall"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

func TestDestroyedGroupIsNotFoundAfterARestart(t *testing.T) {
	t.Parallel()
	addresses := reserveAddresses(t)
	arguments := []string{
		"serve", "--id=1", "--peers=1=" + reserveAddresses(t)[0], "--groups=2", "--data-dir=" + t.TempDir(),
		"--http-address=" + addresses[0], "--client-address=" + addresses[1], "--election-timeout=200ms",
	}
	isGroupNotFound := func() bool {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+addresses[0]+"/v1/groups/1", nil)
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusNotFound
	}
	process := startBackgroundProcess(t, arguments...)
	runOfflineCommand(t, 0, "is initialized", "init", "--address="+addresses[0])
	process.waitForOutput("host 1 is ready")
	runOfflineCommand(t, 0, "", "groups", "destroy", "1", "--confirm", "--address="+addresses[0])
	waitUntil(t, "group 1 is not found", isGroupNotFound)
	require.NoError(t, process.Command.Process.Signal(syscall.SIGTERM))
	process.waitForExit(0)
	startBackgroundProcess(t, arguments...)
	waitUntil(t, "group 1 is not found after the restart", isGroupNotFound)
}
