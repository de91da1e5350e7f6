package main

import (
	"crypto/x509"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/access"
	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/transport/trust/trusttest"
	"github.com/lorimer-scheduling/termraft/scheduler"
)

func TestServeChecksClusterAndRoleOnEveryPort(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runOfflineCommand(t, 0, "", "certs", "create", "--dir="+directory, "--cluster-id=test", "--hosts=1")
	authority, err := certs.LoadAuthority(directory)
	require.NoError(t, err)
	files := certs.LocateFiles(directory, "host-1")
	_, httpAddress, clientAddress := startSingleHost(t,
		"--tls-ca="+files.CA, "--tls-cert="+files.Certificate, "--tls-key="+files.Key)
	for uris, rights := range map[string]string{
		"":                                "",
		"spiffe://client/test/x":          "",
		"termraft://client/staging/x":     "",
		"termraft://host/staging/1":       "",
		"termraft://operator/test%2Feu/x": "",
		"termraft://operator/test":        "",
		"termraft://client/test/x termraft://unknown/test/x":      "",
		"termraft://client/test/x termraft://worker/test/x":       "schedule",
		"termraft://operator/staging/x termraft://monitor/test/x": "read",
		"termraft://client/test/x":                                "",
		"termraft://operator/test/x":                              "read change schedule",
		"termraft://host/test/2":                                  "read change schedule",
	} {
		t.Run(uris, func(t *testing.T) {
			template := x509.Certificate{DNSNames: []string{"wiki.example.com"}}
			keyPair := trusttest.IssueCertificate(t, authority, template, strings.Fields(uris)...)
			tlsConfig, err := authority.NewTLSConfig(keyPair)
			require.NoError(t, err)
			httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig}}
			defer httpClient.CloseIdleConnections()
			for route, right := range map[string]string{
				"GET /metrics": "read", "GET /admin/": "read", "GET /admin/api/status": "read",
				"POST /admin/api/backup": "change", "POST /admin/api/undrain": "change",
				"GET /v1/groups/1": "schedule",
			} {
				expectedStatus := http.StatusForbidden
				if strings.Contains(rights, right) {
					expectedStatus = http.StatusOK
				}
				method, path, _ := strings.Cut(route, " ")
				expectResponse(t, httpClient, method, "https://"+httpAddress+path, "", expectedStatus)
			}
			// The client retries a refused connection until RetryTimeout.
			client, err := scheduler.NewClient(scheduler.ClientConfig{
				TLS: tlsConfig, Addresses: map[termraft.HostID]string{1: clientAddress},
				RetryTimeout: 200 * time.Millisecond,
			})
			require.NoError(t, err)
			expectedErr := access.ErrForbidden
			if strings.Contains(rights, "schedule") {
				expectedErr = scheduler.ErrWorkerNotFound
			}
			waitUntil(t, "the pipelined port answers", func() bool {
				_, err = client.GetWorker(t.Context(), 1, "worker")
				return errors.Is(err, access.ErrForbidden) || errors.Is(err, scheduler.ErrWorkerNotFound)
			})
			if !errors.Is(err, expectedErr) {
				t.Errorf("the pipelined port gave %v, expected %v", err, expectedErr)
			}
			require.NoError(t, client.Close())
		})
	}
}
