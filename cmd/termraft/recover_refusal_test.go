package main

import (
	"encoding/json"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

func TestRecoverCommandRefusesOneGroupUntilItsLossIsAccepted(t *testing.T) {
	t.Parallel()
	c := newServedCluster(t, "test", 3)
	c.initializeHosts(1, 2, 3)
	c.callGroups(1, http.MethodPut, "before")
	c.killHosts(2, 3, 1)
	var report termraft.DataDirReport
	require.NoError(t, json.Unmarshal(runOfflineCommand(t, 0, `"intact"`, "inspect", c.getDataFlag(1), "--json"), &report))
	report.QuarantinedPositions = map[termraft.GroupID]termraft.Position{7: {Index: 1000, Term: 1000}}
	content, err := json.Marshal(report)
	require.NoError(t, err)
	path := c.getDataDir(1) + ".json"
	require.NoError(t, os.WriteFile(path, content, 0o600))

	arguments := []string{"recover", c.getDataFlag(1), "--lost=2,3", "--report=" + path, "--trust-clock", "--confirm"}
	runOfflineCommand(t, exitFailure, "promote 299 groups", arguments...)
	runOfflineCommand(t, exitFailure, "--accept-loss 7", append(arguments, "--accept-loss=8")...)
	runOfflineCommand(t, exitFailure, "before you start a lost host", arguments...)
	output := string(runOfflineCommand(t, 0, "promote 1 groups", append(arguments, "--accept-loss=7")...))
	if expected := "no group is recovered until the running hosts have confirmed it"; !strings.Contains(output, expected) {
		t.Errorf("the output is %q, expected it to contain %q", output, expected)
	}
}
