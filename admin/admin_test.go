package admin

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/diagnosis/diagnosistest"
	"github.com/lorimer-scheduling/termraft/internal/transport/trust"
)

func newLocalRequest(method, target string) *http.Request {
	request := httptest.NewRequest(method, "http://localhost"+target, nil)
	request.RemoteAddr = "127.0.0.1:1"
	return request
}

func serveRequest(host *termraft.Host, options Options, request *http.Request) *httptest.ResponseRecorder {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	response := httptest.NewRecorder()
	handler := NewHandler(host, options)
	handler.ServeHTTP(response, request)
	if response.Code == http.StatusSeeOther {
		target := strings.TrimPrefix(response.Header().Get("Location"), ".")
		response = httptest.NewRecorder()
		handler.ServeHTTP(response, newLocalRequest(http.MethodGet, target))
	}
	return response
}

func expectBody(t testing.TB, host *termraft.Host, method, target string, expectedCode int) []byte {
	t.Helper()
	response := serveRequest(host, Options{}, newLocalRequest(method, target))
	if response.Code != expectedCode {
		t.Fatalf("%s %s gave %d %s, expected %d", method, target, response.Code, response.Body, expectedCode)
	}
	return response.Body.Bytes()
}

func expectJSON[T any](t testing.TB, host *termraft.Host, method, target string, expectedCode int) (value T) {
	t.Helper()
	if err := json.Unmarshal(expectBody(t, host, method, target, expectedCode), &value); err != nil {
		t.Fatal(err)
	}
	return value
}

func TestUnauthorizedCallersAreRefusedOnEveryEndpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := diagnosistest.StartCluster(t, 3, 1).GetHost(1)
		posts := []string{"/?action=drain", "/api/backup"}
		for action := range parametersByAction {
			posts = append(posts, "/api/"+string(action))
		}
		expectRefusal := func(name, method, target string, options Options, modify func(*http.Request)) {
			request := newLocalRequest(method, target)
			modify(request)
			if response := serveRequest(host, options, request); response.Code != http.StatusForbidden {
				t.Errorf("%s: %s %s gave %d, expected 403", name, method, target, response.Code)
			}
		}
		allowAll := func(*http.Request) error { return nil }
		for name, modify := range map[string]func(*http.Request){
			"remote":    func(r *http.Request) { r.RemoteAddr = "192.0.2.1:1" },
			"rebinding": func(r *http.Request) { r.Host = "site.example" },
			"proxied":   func(r *http.Request) { r.Header.Set("X-Forwarded-For", "192.0.2.1") },
		} {
			for _, target := range []string{"/", "/api/status", "/api/overview", "/api/ready", "/api/safe-to-stop"} {
				expectRefusal(name, http.MethodGet, target, Options{}, modify)
			}
			for _, target := range posts {
				expectRefusal(name, http.MethodPost, target, Options{AuthorizeRead: allowAll}, modify)
			}
		}
		for _, target := range posts {
			expectRefusal("cross-site", http.MethodPost, target, Options{Authorize: allowAll},
				func(r *http.Request) { r.Header.Set("Sec-Fetch-Site", "cross-site") })
			expectRefusal("custom", http.MethodPost, target,
				Options{Authorize: func(*http.Request) error { return errors.New("no token") }}, func(*http.Request) {})
			if target != posts[0] {
				expectBody(t, host, http.MethodGet, target, http.StatusMethodNotAllowed)
			}
		}
		if stats := host.Stats(); stats.Draining || stats.SnapshotsSaved != 0 {
			t.Fatalf("a refused request had an effect: %+v", stats)
		}
	})
}

func TestVerifiedCertificateIsAuthorizedAndLogged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := diagnosistest.StartCluster(t, 3, 1).GetHost(1)
		request, certificate := newLocalRequest(http.MethodPost, "/api/drain"), &x509.Certificate{}
		certificate.Subject.CommonName = "operator"
		identity := trust.Identity{Kind: "operator", ClusterID: host.Info().ClusterID, Name: "operator"}
		certificate.URIs = append(certificate.URIs, identity.MakeURI())
		request.RemoteAddr = "192.0.2.1:1"
		request.TLS = &tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{certificate}}}
		var log strings.Builder
		response := serveRequest(host, Options{Logger: slog.New(slog.NewTextHandler(&log, nil))}, request)
		if response.Code != http.StatusOK || !host.Stats().Draining || !strings.Contains(log.String(), "CN=operator") {
			t.Fatalf("the drain gave %d %s and logged %q", response.Code, response.Body, log.String())
		}
	})
}

func TestInvalidRequestsNameTheParameter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := diagnosistest.StartCluster(t, 3, 1).GetHost(1)
		for line, expected := range map[string]string{
			"GET /api/status?limit=-1":                               `limit is "-1"`,
			"GET /api/status?problem=x":                              `problem is "x"`,
			"GET /api/ready?timeout=5":                               `timeout is "5"`,
			"POST /api/backup?group=1":                               `"group" is unknown`,
			"POST /api/remove-member?host=2":                         `groups is ""`,
			"POST /api/remove-member?groups=1,x&host=2":              `groups is "1,x"`,
			"POST /api/remove-member?groups=1&groups=all&host=2":     "given 2 times",
			"POST /api/transfer?groups=1&host=0":                     `host is "0"`,
			"POST /api/replace-member?groups=1&host=2&replacement=2": `replacement is "2"`,
			"POST /api/delete-group?groups=all&force=true":           "because force is true",
			"POST /api/set-peer-address?host=9&address=nowhere":      "nowhere",
			"POST /?action=restart":                                  "restart",
		} {
			method, target, _ := strings.Cut(line, " ")
			body := expectBody(t, host, method, target, http.StatusBadRequest)
			if !bytes.Contains(body, []byte(expected)) {
				t.Errorf("%s gave %s, expected %s", line, body, expected)
			}
		}
		request := newLocalRequest(http.MethodPost, "/api/backup")
		request.ContentLength = 2
		request.Header.Set("Content-Type", "application/json")
		if response := serveRequest(host, Options{}, request); response.Code != http.StatusBadRequest {
			t.Errorf("a JSON body gave %d, expected 400", response.Code)
		}
		expectBody(t, host, http.MethodPost, "/api/snapshot?groups=1,2", http.StatusNotFound)
		expectBody(t, host, http.MethodPost, "/api/delete-group?groups=2", http.StatusNotFound)
	})
}

func TestChecksAndBackupFollowTheMajority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := diagnosistest.StartCluster(t, 3, 2)
		host := cluster.GetHost(1)
		expectBackup := func(target string, expectedGroupCount int) {
			body := expectBody(t, host, http.MethodPost, target, http.StatusOK)
			info, err := termraft.VerifyBackup(bytes.NewReader(body))
			if err != nil || len(info.Groups) != expectedGroupCount {
				t.Fatalf("%s gave %+v and %v, expected %d groups", target, info, err, expectedGroupCount)
			}
		}
		expectBody(t, host, http.MethodGet, "/api/safe-to-stop", http.StatusOK)
		expectBackup("/api/backup?groups=2", 1)
		cluster.CrashHost(2)
		expectBody(t, host, http.MethodGet, "/api/ready", http.StatusOK)
		result := expectJSON[CheckResult](t, host, http.MethodGet, "/api/safe-to-stop", http.StatusServiceUnavailable)
		if result.OK || !strings.Contains(result.Reason, "2 groups") {
			t.Fatalf("the check gave %+v, expected 2 groups in its reason", result)
		}
		cluster.CrashHost(3)
		expectBody(t, host, http.MethodGet, "/api/ready", http.StatusServiceUnavailable)
		expectBody(t, host, http.MethodPost, "/api/backup", http.StatusServiceUnavailable)
		expectBackup("/api/backup?allow_stale=true", 2)
		cluster.StartHost(2)
		cluster.StartHost(3)
	})
}
