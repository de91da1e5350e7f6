package main

import (
	"context"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

// blockedWriter closes entered in its only write, which returns once release is closed.
type blockedWriter struct{ entered, release chan struct{} }

func (w blockedWriter) Write(data []byte) (int, error) {
	close(w.entered)
	<-w.release
	return len(data), nil
}

func TestServeStopsWhileItsOutputIsBlocked(t *testing.T) {
	t.Parallel()
	addresses := reserveAddresses(t)
	output := blockedWriter{entered: make(chan struct{}), release: make(chan struct{})}
	defer close(output.release)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	root := newRootCommand()
	root.SetOut(output)
	root.SetArgs([]string{
		"serve", "--id=1", "--groups=1", "--replicas=1", "--log-level=error", "--data-dir=" + t.TempDir(),
		"--http-address=" + addresses[0], "--client-address=" + addresses[1], "--peers=1=" + addresses[2],
	})
	result := make(chan error, 1)
	go func() { result <- root.ExecuteContext(ctx) }()
	waitUntil(t, "the cluster is initialized", func() bool { return newTermraftCommand(t, "init", "--address="+addresses[0]).Run() == nil })
	<-output.entered
	cancel()
	select {
	case err := <-result:
		require.NoError(t, err)
	case <-time.After(time.Minute):
		t.Fatal("serve is still running a minute after its context has ended")
	}
}
