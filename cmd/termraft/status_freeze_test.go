//go:build unix

package main

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

func TestStatusNamesAHostThatFreezes(t *testing.T) {
	t.Parallel()
	c := startRunbookCluster(t, 3)
	process := c.processes[2].Command.Process
	ctx, cancel := context.WithCancel(t.Context())
	var freezer sync.WaitGroup
	defer freezer.Wait()
	defer cancel()
	freezer.Go(func() {
		for ctx.Err() == nil {
			for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
				_ = process.Signal(signal) // the wait below fails if it has no effect
				time.Sleep(400 * time.Millisecond)
			}
		}
	})
	waitUntil(t, "the status names the freezes", func() bool {
		response, err := http.Get("http://" + c.ports[1] + "/admin/api/status")
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		return strings.Contains(string(body), "This host freezes")
	})
	c.runCommand(3, "This host freezes", "status")
}
