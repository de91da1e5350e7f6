package scheduler

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestHTTPRequestOfAClosedConnectionIsNotProposed(t *testing.T) {
	t.Parallel()
	const requestCount = 20
	cluster := startTestCluster(t, Options{LeaseDuration: time.Hour})
	client := cluster.newClient(ClientConfig{})
	checkError(t, client.RegisterWorker(t.Context(), testGroup, "live", 1))
	handler, handled := cluster.services[1].NewHTTPHandler(), make(chan struct{}, requestCount)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handler.ServeHTTP(writer, request)
		handled <- struct{}{}
	}))
	defer server.Close()
	// Until Start, the requests wait in the kernel, as those to a paused host do.
	for index := range requestCount {
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", server.Listener.Addr().String())
		checkError(t, err)
		_, err = fmt.Fprintf(conn, "PUT /v1/groups/1/workers/w%d HTTP/1.1\r\nHost: localhost\r\n\r\n", index)
		checkError(t, err)
		checkError(t, conn.Close())
	}
	server.Start()
	for range requestCount {
		<-handled
	}
	checkError(t, client.SubmitTask(t.Context(), testGroup, "t", nil))
	state := cluster.getShard(1).State
	waitUntil(t, "the submit is applied", func() bool { _, exists := state.GetTask("t"); return exists })
	if count := state.GetSummary().WorkerCount; count != 1 {
		t.Errorf("the group has %d workers, expected 1", count)
	}
}
