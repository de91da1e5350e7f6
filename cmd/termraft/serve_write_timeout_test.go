package main

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/memnet"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

const largeResponseBytes = 32 << 20

// requestLargeResponse returns the client's connection, and the result of the one Write that follows handlerDelay.
func requestLargeResponse(t *testing.T, handlerDelay time.Duration) (net.Conn, <-chan error) {
	network := memnet.New()
	listener, err := network.Listen("host:80")
	require.NoError(t, err)
	writeErrors := make(chan error, 1)
	host := &servedHost{logger: slog.New(slog.DiscardHandler)}
	server := host.newHTTPServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		time.Sleep(handlerDelay)
		_, writeErr := writer.Write(make([]byte, largeResponseBytes))
		writeErrors <- writeErr
		time.Sleep(handlerDelay)
	}))
	go func() { _ = server.Serve(listener) }()
	conn, err := network.Dial(t.Context(), "client:1", "host:80")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, server.Close(), conn.Close()) })
	_, err = io.WriteString(conn, "GET / HTTP/1.1\r\nHost: host\r\n\r\n")
	require.NoError(t, err)
	return conn, writeErrors
}

func TestHTTPClientThatDoesNotReadReleasesItsHandler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, writeErrors := requestLargeResponse(t, 0)
		select {
		case err := <-writeErrors:
			if err == nil {
				t.Error("Write has succeeded, expected a timeout")
			}
		case <-time.After(6 * time.Minute):
			t.Error("the handler is still blocked after 6 minutes")
		}
	})
}

func TestSlowHTTPClientGetsTheWholeResponseOfASlowHandler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, writeErrors := requestLargeResponse(t, time.Hour)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		require.NoError(t, err)
		const readBytes = 1 << 20
		for range largeResponseBytes / readBytes {
			time.Sleep(4 * time.Minute)
			_, err = io.CopyN(io.Discard, response.Body, readBytes)
			require.NoError(t, err)
		}
		_, err = io.ReadAll(response.Body)
		require.NoError(t, err, <-writeErrors, response.Body.Close())
	})
}

// slowWriter accepts 512 bytes a second. It refuses the data of a read that is large enough to grow a real socket's receive buffer.
type slowWriter struct{}

func (slowWriter) Write(data []byte) (int, error) {
	if len(data) > 32<<10 {
		return 0, fmt.Errorf("a read has returned %d bytes, expected at most 32 KiB", len(data))
	}
	time.Sleep(time.Duration(len(data)) * time.Second / 512)
	return len(data), nil
}

// The verification of a backup reads blocks of 1 MiB. See journal/bugs/slow-backup-consumer.md.
func TestHTTPClientWithASteadyConsumerStaysConnected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, writeErrors := requestLargeResponse(t, 0)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		require.NoError(t, err)
		body, block := newSteadyTeeReader(response.Body, slowWriter{}), make([]byte, 1<<20)
		for index := range largeResponseBytes / len(block) {
			if _, err = io.ReadFull(body, block); err != nil {
				t.Fatalf("the response ends in block %d: %v", index, err)
			}
		}
		require.NoError(t, <-writeErrors, response.Body.Close())
	})
}
