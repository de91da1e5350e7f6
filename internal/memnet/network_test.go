package memnet

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func expectError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

type fixture struct {
	*Network
	listener       net.Listener
	client, server net.Conn // at the addresses "a" and "b"
}

func runWithConnection(t *testing.T, test func(*testing.T, fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := fixture{Network: New()}
		var err error
		f.listener, err = f.Listen("b")
		expectError(t, err, nil)
		f.client, err = f.Dial(t.Context(), "a", "b")
		expectError(t, err, nil)
		f.server, err = f.listener.Accept()
		expectError(t, err, nil)
		test(t, f)
	})
}

func writeText(t *testing.T, conn net.Conn, text string) {
	t.Helper()
	_, err := io.WriteString(conn, text)
	expectError(t, err, nil)
}

// expectRead reads for up to a minute. A nil expectedErr means the end of the stream.
func expectRead(t *testing.T, conn net.Conn, expected string, expectedErr error) {
	t.Helper()
	expectError(t, conn.SetReadDeadline(time.Now().Add(time.Minute)), nil)
	data, err := io.ReadAll(conn)
	expectError(t, err, expectedErr)
	if string(data) != expected {
		t.Fatalf("read %d bytes %.20q, expected %d bytes %.20q", len(data), data, len(expected), expected)
	}
}

func TestWriteBlocksOnFullBufferAndCloseDeliversTheRest(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f fixture) {
		data := bytes.Repeat([]byte("1234567"), bufferBytes)
		expectError(t, f.client.SetDeadline(time.Now().Add(time.Second)), nil)
		written, err := f.client.Write(data)
		expectError(t, err, os.ErrDeadlineExceeded)
		if written != bufferBytes {
			t.Fatalf("wrote %d bytes, expected %d", written, bufferBytes)
		}
		expectError(t, f.client.SetWriteDeadline(time.Time{}), nil)
		result := make(chan error)
		go func() {
			_, err := f.client.Write(data[written:])
			result <- errors.Join(err, f.client.Close())
		}()
		expectRead(t, f.server, string(data), nil)
		expectError(t, <-result, nil)
		_, err = f.server.Write(data)
		expectError(t, err, syscall.EPIPE)
		_, err = f.client.Read(data)
		expectError(t, err, net.ErrClosed)
	})
}

func TestCutHoldsOneDirectionUntilHeal(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f fixture) {
		writeText(t, f.client, "before")
		f.Cut("a", "b")
		writeText(t, f.client, "during")
		writeText(t, f.server, "reverse")
		expectRead(t, f.client, "reverse", os.ErrDeadlineExceeded)
		expectError(t, f.client.Close(), nil)
		expectRead(t, f.server, "before", os.ErrDeadlineExceeded)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := f.Dial(ctx, "b", "a")
		expectError(t, err, context.DeadlineExceeded)
		f.Heal("a", "b")
		expectRead(t, f.server, "during", nil)
	})
}

func TestStallOutlastsHeal(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f fixture) {
		f.Stall("a", "b")
		f.HealAll()
		writeText(t, f.client, "lost")
		expectRead(t, f.server, "", os.ErrDeadlineExceeded)
	})
}

func TestResetReachesPeerOnlyAfterHeal(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f fixture) {
		f.Cut("b", "a")
		writeText(t, f.client, "lost")
		f.Reset("b")
		expectRead(t, f.server, "", syscall.ECONNRESET)
		expectRead(t, f.client, "", os.ErrDeadlineExceeded)
		f.HealAll()
		expectRead(t, f.client, "", syscall.ECONNRESET)
	})
}

func TestListenerLifecycle(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f fixture) {
		_, err := f.Listen("b")
		expectError(t, err, syscall.EADDRINUSE)
		pending, err := f.Dial(t.Context(), "a", "b")
		expectError(t, err, nil)
		expectError(t, f.listener.Close(), nil)
		expectRead(t, pending, "", syscall.ECONNRESET)
		_, err = f.listener.Accept()
		expectError(t, err, net.ErrClosed)
		_, err = f.Dial(t.Context(), "a", "b")
		expectError(t, err, syscall.ECONNREFUSED)
		_, err = f.Listen("b")
		expectError(t, err, nil)
	})
}
