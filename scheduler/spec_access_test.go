package scheduler

import (
	"crypto/tls"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/internal/testkit/testcluster"
)

func TestWorkerReadsOnlyTheSpecsOfItsOwnTasks(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, Options{LeaseDuration: time.Hour})
	service, anonymous := cluster.services[1], cluster.newClient(ClientConfig{})
	checkError(t, anonymous.RegisterWorker(t.Context(), testGroup, "alice", 1))
	checkError(t, anonymous.SubmitTask(t.Context(), testGroup, "t", []byte("spec")))
	waitUntil(t, "the task is assigned", func() bool {
		task, _ := anonymous.GetTask(t.Context(), testGroup, "t")
		return task.Worker == "alice"
	})
	authority, err := certs.NewAuthority(service.host.Info().ClusterID, 0)
	checkError(t, err)
	newTLSConfig := func(keyPair certs.KeyPair, issueErr error) *tls.Config {
		config, err := authority.NewTLSConfig(keyPair)
		checkError(t, errors.Join(issueErr, err))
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

	for name, test := range map[string]struct {
		tls            *tls.Config
		expectedErr    error
		expectedSpec   string
		expectedStatus int
	}{
		"assignee": {newTLSConfig(authority.IssueClientWithRoles("alice", 0, certs.RoleWorker)), nil, "spec", 200},
		"frontend": {newTLSConfig(authority.IssueFrontend("gateway", 0)), nil, "spec", 200},
		"other":    {newTLSConfig(authority.IssueClientWithRoles("bob", 0, certs.RoleWorker)), ErrTaskNotAssigned, "", 409},
	} {
		client := newTestClient(t, ClientConfig{Seeds: []string{listener.Addr().String()}, TLS: test.tls})
		task, err := client.GetTask(t.Context(), testGroup, "t")
		if !errors.Is(err, test.expectedErr) || string(task.Spec) != test.expectedSpec {
			t.Errorf("%s: the spec is %q with error %v, expected %q and %v", name, task.Spec, err, test.expectedSpec, test.expectedErr)
		}
		transport := &http.Transport{TLSClientConfig: test.tls, DisableKeepAlives: true}
		waitUntil(t, "the HTTP read has no timeout", func() bool {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, httpServer.URL+"/v1/groups/1/tasks/t/spec", nil)
			checkError(t, err)
			response, err := transport.RoundTrip(request)
			checkError(t, err)
			checkError(t, response.Body.Close())
			isAnswered := response.StatusCode != http.StatusServiceUnavailable
			if isAnswered && response.StatusCode != test.expectedStatus {
				t.Errorf("%s: the status is %d, expected %d", name, response.StatusCode, test.expectedStatus)
			}
			return isAnswered
		})
	}
}
