//go:build unix

package browsertest

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/lorimer-scheduling/termraft/internal/testkit/loopback"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/testkit/subprocess"
)

func reserveAddress(t *testing.T) string {
	address, release, err := loopback.ReserveAddress()
	require.NoError(t, err)
	t.Cleanup(release)
	return address
}

func runCommand(t *testing.T, name string, arguments ...string) {
	t.Helper()
	if output, err := exec.CommandContext(t.Context(), name, arguments...).CombinedOutput(); err != nil {
		t.Fatalf("%s %q: %v: %s", name, arguments, err, output)
	}
}

// startServeProcesses returns three processes of `termraft serve`, and the HTTP address of the first.
func startServeProcesses(t *testing.T) (processes []*subprocess.Process, firstAddress string) {
	directory := t.TempDir()
	binary := filepath.Join(directory, "termraft")
	runCommand(t, "go", "build", "-C", "../..", "-o", binary, "./cmd/termraft")
	peers := fmt.Sprintf("1=%s,2=%s,3=%s", reserveAddress(t), reserveAddress(t), reserveAddress(t))
	httpAddresses := []string{reserveAddress(t), reserveAddress(t), reserveAddress(t)}
	for i, httpAddress := range httpAddresses {
		id := fmt.Sprint(i + 1)
		process, err := subprocess.Start(exec.Command(binary, "serve", "--id", id, "--peers", peers, "--groups", "6",
			"--data-dir", filepath.Join(directory, id), "--http-address", httpAddress, "--client-address", reserveAddress(t),
		), subprocess.Options{})
		require.NoError(t, err)
		t.Cleanup(process.Kill)
		processes = append(processes, process)
	}
	runCommand(t, binary, "init", "--address", httpAddresses[0])
	return processes, httpAddresses[0]
}

func TestPageNamesAHostThatFreezes(t *testing.T) {
	t.Parallel()
	processes, address := startServeProcesses(t)
	var freezer sync.WaitGroup
	t.Cleanup(freezer.Wait)
	freezer.Go(func() {
		const halfPeriod = 400 * time.Millisecond
		for ; t.Context().Err() == nil; time.Sleep(halfPeriod) {
			processes[1].Suspend()
			time.Sleep(halfPeriod)
			processes[1].Resume()
		}
	})
	b := openBrowser(t, nil)
	b.expectResponse(200, chromedp.Navigate("http://"+address+"/admin/?host_sort=frozen"))
	b.refreshUntil(`[problems.innerText.includes("Host 2 freezes"), hosts.rows[1].id, verdict.innerText.endsWith("unhealthy")]`,
		"true,host-2,true")
	b.expectText("#host-2", "freezing")
}
