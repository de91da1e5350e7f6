package scheduler

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func callHandler(handler http.Handler, method, path string, body io.Reader) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, httptest.NewRequest(method, "/v1/groups/"+path, body))
	return recorder
}

func TestHTTPAPI(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, Options{LeaseDuration: time.Hour})
	// Consecutive requests go to different hosts, so a stale read fails the test.
	requestCount := 0
	expectResponse := func(method, path, body string, expectedStatus int, expectedText string) {
		t.Helper()
		requestCount++
		handler := cluster.services[testHostIDs[requestCount%len(testHostIDs)]].NewHTTPHandler()
		// The MultiReader hides the length, as a chunked request does.
		response := callHandler(handler, method, path, io.MultiReader(strings.NewReader(body)))
		for response.Code == http.StatusServiceUnavailable && response.Header().Get("Retry-After") != "" {
			response = callHandler(handler, method, path, strings.NewReader(body))
		}
		if response.Code != expectedStatus || !strings.Contains(response.Body.String(), expectedText) {
			t.Fatalf("%s %s gave %d %.300s, expected %d with %.300s",
				method, path, response.Code, response.Body, expectedStatus, expectedText)
		}
	}
	expectResponse("PUT", "1/tasks/t?lease_clock=0", "<b>\x00", 200, `"outcome":"committed","index":`)
	expectResponse("GET", "1/tasks/t", "", 200, `{"id":"t","state":"pending","spec_bytes":4,"attempt":0,"lease_clock":0}`)
	expectResponse("GET", "1/tasks/t/spec", "", 200, "<b>\x00")
	expectResponse("PUT", "1/tasks/t?lease_clock=0", "other", 409, `"error":"task_conflict"`)
	expectResponse("POST", "1/workers/w/renew", "", 404, `"error":"worker_not_found"`)
	expectResponse("PUT", "1/workers/w?lease_clock=0", `{"capacity": 0}`, 200, "committed")
	expectResponse("GET", "1/workers/w", "", 200, `"capacity":0,"tasks":[]`)
	expectResponse("POST", "1/tasks/t/finish?lease_clock=0&attempt=0", `{"worker":"w"}`, 409, `"error":"task_not_assigned"`)
	expectResponse("PUT", "1/workers/w?lease_clock=0", "", 409, `"error":"worker_conflict"`)
	worker, err := cluster.newClient(ClientConfig{}).GetWorker(t.Context(), testGroup, "w")
	checkError(t, err)
	expectResponse("PUT", "1/workers/w?lease_clock=0", fmt.Sprintf(`{"renewal_index": %d}`, worker.RenewalIndex), 200, "committed")
	expectResponse("PUT", "1/workers/w?lease_clock=0", `{"capacity": 1, "renewal_index": 1}`, 409, "renewal index")
	waitUntil(
		t,
		"the task is assigned",
		func() bool { return cluster.getShard(1).State.GetSummary().AssignedTaskCount == 1 },
	)
	expectResponse("GET", "1/workers/w", "", 200, `"capacity":8,"tasks":["t"]`)
	expectResponse("POST", "1/workers/w/renew", "", 200, "committed")
	task, _ := cluster.getShard(1).State.GetTask("t")
	expectResponse("POST", fmt.Sprint("1/tasks/t/finish?lease_clock=0&attempt=", task.Attempt), `{"worker":"w"}`, 200, "committed")
	expectResponse("GET", "1/tasks/t/spec", "", 409, `"error":"task_ended"`)
	expectResponse("PUT", "1/workers/w?lease_clock=0", "\uFEFF{\"capacity\": 8}\r\n", 200, "committed")
	expectResponse("GET", "1", "", 200, `"workers":1,"pending_tasks":0,"assigned_tasks":0,"finished_tasks":1`)

	expectResponse("GET", "1/tasks/absent", "", 404, `"error":"task_not_found"`)
	expectResponse("GET", "2", "", 404, "no replica of group 2")
	expectResponse("GET", "x", "", 400, `group is \"x\"`)
	expectResponse("PUT", "1/workers/a%20b", "", 400, `worker ID \"a b\"`)
	expectResponse("PUT", "1/tasks/"+strings.Repeat("t", 129), "", 400, "task ID has 129 bytes")
	expectResponse("PUT", "1/workers/w?lease_clock=0", `{"capacity": 70000}`, 400, "70000")
	expectResponse("PUT", "1/workers/w?lease_clock=0", `{"slots": 1}`, 400, "slots")
	expectResponse("PUT", "1/workers/w?lease_clock=0", `{} {}`, 400, "follows the JSON value")
	expectResponse("POST", "1/tasks/t/finish?lease_clock=0&attempt=0", "", 400, "worker ID has 0 bytes")
	expectResponse("GET", "1/workers/w/renew", "", 405, "")
	expectResponse("PUT", "1/tasks/large?lease_clock=0", strings.Repeat("s", MaxSpecBytes+1), 413, `"error":"too_large"`)

	cluster.setIsolated(1, true)
	for method, expectedText := range map[string]string{"GET": `"error":"timeout"`, "PUT": `"outcome":`} {
		response := callHandler(cluster.services[1].NewHTTPHandler(), method, "1/workers/w?lease_clock=0", nil)
		if response.Code != http.StatusServiceUnavailable || !strings.Contains(response.Body.String(), expectedText) {
			t.Errorf(
				"%s on an isolated host gave %d %s, expected 503 with %s",
				method,
				response.Code,
				response.Body,
				expectedText,
			)
		}
	}
}
