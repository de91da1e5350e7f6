package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

func TestGroupIsPrintedAndRestoredInARunningCluster(t *testing.T) {
	t.Parallel()
	c := startRunbookCluster(t, 3)
	path := filepath.Join(t.TempDir(), "cluster.backup")
	c.waitForTask(1, http.MethodPut, 1, "before")
	var entries []termraft.StoredEntry
	hasTask := func(entry termraft.StoredEntry) bool { return bytes.Contains(entry.Data, []byte("before")) }
	waitUntil(t, "host 1 has stored the command", func() bool {
		index := fmt.Sprint(len(entries) + 1)
		if output, err := newTermraftCommand(t, "entries", "1", "1", index, "--json", "-a", c.ports[0]).Output(); err == nil {
			require.NoError(t, json.Unmarshal(output, &entries))
		}
		return slices.ContainsFunc(entries, hasTask)
	})
	entry := entries[len(entries)-1]
	if output := c.runCommand(0, "", fmt.Sprint("entries --raw 1 ", entry.Index), 1); !bytes.Equal(output, entry.Data) {
		t.Errorf("--raw writes %q, expected %q", output, entry.Data)
	}
	c.runCommand(0, "a command of", fmt.Sprint("entries 1 ", entry.Index), 1)
	c.runCommand(1, "never reaches Apply", "entries 1 1 --raw", 1)

	c.runCommand(0, "Saved", "backup "+path, 1)
	backup, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path+".short", backup[:len(backup)-1], 0o600))
	c.waitForTask(1, http.MethodPut, 1, "after")
	for line, expectedText := range map[string]string{
		"entries 1 9999":                                   "ends at index",
		"entries 1 3 2":                                    "ascending order",
		"entries 99 1":                                     "does not exist",
		"restore-group --trust-clock 1 " + path:            "exists already",
		"restore-group 1 " + path:                          "--trust-clock",
		"restore-group --trust-clock 99 " + path:           "does not hold this group",
		"restore-group --trust-clock 1 " + path + ".short": "truncated",
	} {
		c.runCommand(1, expectedText, line, 1)
	}
	c.runCommand(0, "is destroyed", "groups destroy 1 --confirm")
	c.runCommand(0, "on hosts 1,2,3", "restore-group --trust-clock 1 "+path, 2)
	c.runCommand(1, "exists already", "restore-group --trust-clock 1 "+path, 2)
	c.waitForTask(3, http.MethodGet, 1, "before")
	url := fmt.Sprintf("http://%s/v1/groups/1/tasks/after?lease_clock=0", c.ports[2])
	expectResponse(t, http.DefaultClient, http.MethodGet, url, "", http.StatusNotFound)
}
