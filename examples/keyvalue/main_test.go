package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

func TestValueIsReadOnAnotherHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := termrafttest.NewCluster(t, termrafttest.Config[*store]{
			NewStateMachine: newStore, FormatState: func(state *store) string { return fmt.Sprint(state.values) },
		})
		expectResponse := func(host termraft.HostID, method, key, body string, expectedCode int) string {
			t.Helper()
			response := httptest.NewRecorder()
			request := httptest.NewRequest(method, "/keys/"+key, strings.NewReader(body))
			newMux(cluster.GetGroup(host, 1), cluster.GetStateMachine(host, 1)).ServeHTTP(response, request)
			if response.Code != expectedCode {
				t.Fatalf("%s %s gave %d %s, expected %d", method, key, response.Code, response.Body, expectedCode)
			}
			return response.Body.String()
		}
		cluster.WaitForReplicas(1)
		expectResponse(1, http.MethodPut, "a=b", "c=d", http.StatusOK)
		cluster.CrashHost(1)
		expectResponse(2, http.MethodGet, "a", "", http.StatusNotFound)
		if value := expectResponse(3, http.MethodGet, "a=b", "", http.StatusOK); value != "c=d" {
			t.Fatalf("the value is %q, expected c=d", value)
		}
		cluster.CrashHost(2)
		expectResponse(3, http.MethodGet, "a=b", "", http.StatusServiceUnavailable)
	})
}
