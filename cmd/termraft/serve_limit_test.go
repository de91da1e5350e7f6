package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/scheduler"
)

// requestAndKeepConnection sends one HTTP request on a connection that stays open until the end of the test.
func requestAndKeepConnection(t *testing.T, address, path string) (status int, body string) {
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	_, err = fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: localhost\r\n\r\n", path)
	require.NoError(t, err, conn.SetDeadline(time.Now().Add(30*time.Second)))
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(t, err)
	data, err := io.ReadAll(response.Body)
	require.NoError(t, err, response.Body.Close())
	return response.StatusCode, string(data)
}

// keepConnectionOpen connects to address and sends one byte, repeatedly until ctx is done or a dial fails.
func keepConnectionOpen(ctx context.Context, address string) {
	for {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return
		}
		cancelClose := context.AfterFunc(ctx, func() { _ = conn.Close() })
		_, _ = conn.Write([]byte{0})
		_, _ = io.Copy(io.Discard, conn)
		cancelClose()
		_ = conn.Close()
	}
}

func TestClientsCannotTakeTheDescriptorsOfTheLog(t *testing.T) {
	t.Parallel()
	const descriptorLimit = 256
	addresses, probeAddress := reserveAddresses(t), reserveAddresses(t)[0]
	httpAddress, clientAddress := addresses[0], addresses[1]
	peerAddress := reserveAddresses(t)[0]
	command := newTermraftCommand(t, "serve", "--id=1", "--peers=1="+peerAddress, "--groups=1", "--data-dir="+t.TempDir(),
		"--http-address="+httpAddress, "--client-address="+clientAddress, "--probe-address="+probeAddress)
	shell, err := exec.LookPath("sh")
	require.NoError(t, err)
	script := fmt.Sprintf(`ulimit -n %d && exec "$@"`, descriptorLimit)
	command.Path, command.Args = shell, append([]string{"sh", "-c", script, "sh", command.Path}, command.Args[1:]...)
	process := startProcess(t, command)
	runOfflineCommand(t, 0, "is initialized", "init", "--address="+httpAddress)
	process.waitForOutput("host 1 is ready")

	var admitted []*scheduler.Client
	for {
		client, err := scheduler.NewClient(scheduler.ClientConfig{Seeds: []string{clientAddress}, RetryTimeout: 3 * time.Second})
		require.NoError(t, err)
		t.Cleanup(func() { _ = client.Close() })
		if err = client.RegisterWorker(t.Context(), 1, fmt.Sprint("w", len(admitted)), 1); err == nil {
			admitted = append(admitted, client)
			continue
		}
		if !errors.Is(err, termraft.ErrOverloaded) || !errors.Is(err, termraft.ErrNotLeader) ||
			!strings.Contains(err.Error(), "RLIMIT_NOFILE") || len(admitted) < descriptorLimit/8 {
			t.Fatalf("client %d got %v, expected ErrOverloaded with the name of the limit", len(admitted), err)
		}
		break
	}
	for count := 0; ; count++ {
		status, body := requestAndKeepConnection(t, httpAddress, "/v1/groups/1")
		if status == http.StatusTooManyRequests && strings.Contains(body, "RLIMIT_NOFILE") && count > 0 {
			break
		} else if status != http.StatusOK || count == descriptorLimit {
			t.Fatalf("HTTP client %d got %d %q, expected 200 for the first ones and then 429", count, status, body)
		}
	}
	if status, body := requestAndKeepConnection(t, probeAddress, "/ready"); status != http.StatusOK {
		t.Errorf("the probe got %d %q, expected 200", status, body)
	}
	// Each connection to the peer port sends an incomplete handshake, and is replaced when the host closes it.
	for range descriptorLimit / 2 {
		go keepConnectionOpen(t.Context(), peerAddress)
	}
	// These entries fill more than one segment, so the log has to open files.
	for index := range 40 {
		renewal := scheduler.AppendRenewLease(nil, "w0", make([]byte, 2<<20))
		require.NoError(t, admitted[index%len(admitted)].Do(t.Context(), scheduler.Request{Group: 1, Command: renewal}).Err)
	}
	if output := process.getOutput(); strings.Contains(output, "too many open files") {
		t.Errorf("the host ran out of descriptors:\n%s", output)
	}
}
