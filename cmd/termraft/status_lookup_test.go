package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/admin"
)

// Hosts that listen on loopback all publish the same URL.
func TestAllHostsRefusesAURLAtWhichAnotherHostAnswers(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var body any = admin.Status{HostID: 1, Healthy: true}
		if strings.HasSuffix(request.URL.Path, "/cluster") {
			metadata := map[string]string{admin.URLMetadataKey: "http://" + request.Host + "/admin/"}
			body = termraft.ClusterStatus{Hosts: []termraft.ClusterHost{{ID: 1, Metadata: metadata}, {ID: 2, Metadata: metadata}}}
		}
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(body)
	}))
	defer server.Close()
	for _, waitFlag := range []string{"--wait=", "--wait=ready"} {
		runOfflineCommand(t, 1, "host 1 answers at the URL that host 2 has published",
			"status", "--all-hosts", waitFlag, "--timeout=1s", "--address="+server.URL)
	}
}
