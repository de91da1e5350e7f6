package scheduler

import (
	"crypto/tls"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/access"
	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/internal/testkit/testcluster"
)

func TestWorkerActsOnlyAsItself(t *testing.T) {
	t.Parallel()
	service := startTestCluster(t, Options{LeaseDuration: time.Hour}).services[1]
	authority, err := certs.NewAuthority(service.host.Info().ClusterID, 0)
	checkError(t, err)
	newTLSConfig := func(keyPair certs.KeyPair, err error) *tls.Config {
		checkError(t, err)
		config, err := authority.NewTLSConfig(keyPair)
		checkError(t, err)
		return config
	}
	hostTLS := newTLSConfig(authority.IssueHost(1, certs.Options{}))
	listener, server := testcluster.ListenOnLoopback(t), service.NewServer(ServerOptions{})
	go func() { _ = server.Serve(tls.NewListener(listener, hostTLS)) }()
	t.Cleanup(func() { _ = server.Shutdown(t.Context()) })
	httpServer := httptest.NewUnstartedServer(service.NewHTTPHandler())
	httpServer.TLS = hostTLS
	httpServer.StartTLS()
	defer httpServer.Close()

	workerTLS := newTLSConfig(authority.IssueClientWithRoles("alice", 0, certs.RoleWorker))
	for _, test := range []struct {
		tls         *tls.Config
		worker      string
		isForbidden bool
	}{
		{workerTLS, "alice", false},
		{workerTLS, "bob", true},
		{newTLSConfig(authority.IssueFrontend("gateway", 0)), "bob", false},
	} {
		client := newTestClient(t, ClientConfig{
			Addresses: map[termraft.HostID]string{1: listener.Addr().String()}, TLS: test.tls,
		})
		checkError(t, client.SubmitTask(t.Context(), testGroup, "t", nil))
		_, readErr := client.GetWorker(t.Context(), testGroup, test.worker)
		for index, err := range []error{
			readErr, client.RegisterWorker(t.Context(), testGroup, test.worker, DefaultCapacity),
			client.RenewLease(t.Context(), testGroup, test.worker), client.FinishTask(t.Context(), testGroup, "t", test.worker),
		} {
			if errors.Is(err, access.ErrForbidden) != test.isForbidden {
				t.Errorf("call %d as %s gave %v, expected ErrForbidden: %t", index, test.worker, err, test.isForbidden)
			}
		}
		httpClient := http.Client{Transport: &http.Transport{TLSClientConfig: test.tls, DisableKeepAlives: true}}
		for _, call := range [][3]string{
			{"GET", "workers/" + test.worker}, {"PUT", "workers/" + test.worker + "?lease_clock=0"},
			{"POST", "workers/" + test.worker + "/renew"}, {"POST", "tasks/t/finish?lease_clock=0&attempt=0", `{"worker": "` + test.worker + `"}`},
		} {
			url := httpServer.URL + "/v1/groups/1/" + call[1]
			request, err := http.NewRequestWithContext(t.Context(), call[0], url, strings.NewReader(call[2]))
			checkError(t, err)
			response, err := httpClient.Do(request)
			checkError(t, err)
			checkError(t, response.Body.Close())
			if (response.StatusCode == http.StatusForbidden) != test.isForbidden {
				t.Errorf("%v gave %d, expected 403: %t", call, response.StatusCode, test.isForbidden)
			}
		}
	}
}
