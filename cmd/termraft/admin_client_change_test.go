package main

import (
	"bytes"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/admin"
	"github.com/lorimer-scheduling/termraft/internal/diagnosis/diagnosistest"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

// adminCluster serves the admin handlers of four hosts in this process. Hosts 1 to 3 vote in five groups.
type adminCluster struct {
	*diagnosistest.Cluster
	t            *testing.T
	addressFlags []string
	postCount    atomic.Int64
}

func startAdminCluster(t *testing.T) *adminCluster {
	c := &adminCluster{Cluster: diagnosistest.StartCluster(t, 4, 5), t: t}
	for _, id := range c.GetHostIDs() {
		handler := admin.NewHandler(c.GetHost(id), admin.Options{Logger: slog.New(slog.DiscardHandler)})
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodPost {
				c.postCount.Add(1)
			}
			http.StripPrefix(adminPath, handler).ServeHTTP(writer, request)
		}))
		t.Cleanup(server.Close)
		c.addressFlags = append(c.addressFlags, "--address="+server.URL)
	}
	return c
}

func (c *adminCluster) runCommand(expectedCode int, expectedText, line string) {
	c.t.Helper()
	runOfflineCommand(c.t, expectedCode, expectedText, append(strings.Fields(line), c.addressFlags...)...)
}

func (c *adminCluster) expectPostCount(expected int64) {
	c.t.Helper()
	if count := c.postCount.Swap(0); count != expected {
		c.t.Fatalf("the hosts received %d changes, expected %d", count, expected)
	}
}

func TestUnknownHostOrGroupIsRefusedBeforeAnyChange(t *testing.T) {
	t.Parallel()
	c := startAdminCluster(t)
	for line, expected := range map[string]string{
		"members remove 99 --all-groups":    "host 99 is unknown",
		"members remove 99 --group 1":       "host 99 is unknown",
		"members replace 99 2 --all-groups": "host 99 is unknown",
		"members replace 99 2 --group 1":    "host 99 is unknown",
		"members list --member 99":          "host 99 is unknown",
		"transfer --to 99 --all-groups":     "host 99 is unknown",
		"transfer --to 4 --all-groups":      "host 4 is not a voter",
		"transfer --to 0 --all-groups":      "--to is 0",
		"members add 99 --all-groups":       "no address for host 99",
		"members remove 3 --group 1,99":     "group 99 is not running",
	} {
		c.runCommand(exitFailure, expected, line)
	}
	c.expectPostCount(0)
	require.NoError(t, c.GetHost(2).SetPeerAddress(99, "host99.invalid:1"))
	c.runCommand(0, "applies to no further group", "members remove 99 --all-groups")
}

func TestListedGroupsTakeOneRequestForEachHost(t *testing.T) {
	t.Parallel()
	c := startAdminCluster(t)
	c.SetLeader(2, 3)
	c.runCommand(0, "host 1: step-down succeeded in 2 groups (1,3)\nhost 3: step-down succeeded in group 2\n",
		"transfer --step-down --group 1,2,3,3")
	c.expectPostCount(3)
	for range 2 {
		c.runCommand(0, "succeeded in 4 groups (1,2,3,4)", "members replace 3 4 --group 1,2,3,4")
		c.expectPostCount(1)
	}
}

func TestBackupToStandardOutputIsRestorable(t *testing.T) {
	t.Parallel()
	_, address, _ := startSingleHost(t)
	command := newTermraftCommand(t, "backup", "-", "--json", "--address="+address)
	command.Dir = t.TempDir()
	backup, err := command.Output()
	require.NoError(t, err)
	if entries, err := os.ReadDir(command.Dir); err != nil || len(entries) > 0 {
		t.Fatalf("the working directory holds %v (error: %v), expected nothing", entries, err)
	}
	_, err = termraft.VerifyBackup(bytes.NewReader(backup))
	require.NoError(t, err)
	path := filepath.Join(command.Dir, "backup")
	require.NoError(t, os.WriteFile(path, backup, 0o600))
	runOfflineCommand(t, 0, "Restored 2 groups", "restore", "--trust-clock", "--cluster-id=new", "--data-dir="+t.TempDir(), "--id=1", path)
}
