package admin

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/access"
	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/internal/diagnosis/diagnosistest"
)

func issueClientLeaf(t *testing.T, clusterID, name string) *x509.Certificate {
	authority, err := certs.NewAuthority(clusterID, 0)
	if err != nil {
		t.Fatal(err)
	}
	keyPair, issueErr := authority.IssueClient(name, 0)
	config, err := authority.NewTLSConfig(keyPair)
	if err := errors.Join(issueErr, err); err != nil {
		t.Fatal(err)
	}
	return config.Certificates[0].Leaf
}

func newVerifiedRequest(method, target string, leaf *x509.Certificate) *http.Request {
	request := newLocalRequest(method, target)
	request.TLS = &tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{leaf}}}
	return request
}

func TestClusterAndRoleAreCheckedWithoutConfiguration(t *testing.T) {
	const clusterID = "prod/eu ü"
	host := diagnosistest.StartSingleHost(t, termraft.Config{ClusterID: clusterID}, 1)
	leaves := []*x509.Certificate{ // by decreasing rights
		issueClientLeaf(t, clusterID, "operator"), issueClientLeaf(t, clusterID, "worker-1"),
		{DNSNames: []string{"proxy.example.com"}}, issueClientLeaf(t, "prod", "operator"),
	}
	anyRole := access.Policy{Host: host, Role: access.AnyRole}
	emptyHandler := http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})
	for name, test := range map[string]struct {
		handler       http.Handler
		acceptedCount int
	}{
		"default":               {NewHandler(host, Options{}), 1},
		"inside Protect":        {anyRole.Protect(NewHandler(host, Options{})), 1},
		"explicit CheckRequest": {NewHandler(host, Options{Authorize: access.CheckRequest}), 1},
		"own handler":           {anyRole.Protect(emptyHandler), 2},
		"no policy":             {access.Protect(emptyHandler), 0},
		"zero policy":           {access.Policy{}.Protect(emptyHandler), 0},
		"policy without a host": {access.Policy{ClusterID: clusterID, Role: certs.RoleWorker}.Protect(emptyHandler), 2},
		"own Authorize":         {NewHandler(host, Options{Authorize: func(*http.Request) error { return nil }}), 3},
	} {
		for i, leaf := range leaves {
			expectedCode := http.StatusForbidden
			if i < test.acceptedCount {
				expectedCode = http.StatusOK
			}
			response := httptest.NewRecorder()
			test.handler.ServeHTTP(response, newVerifiedRequest(http.MethodPost, "/api/backup", leaf))
			if response.Code != expectedCode {
				t.Errorf("%s: certificate %d gave %d, expected %d", name, i, response.Code, expectedCode)
			}
		}
	}
}

func TestUnlistedRouteRequiresOperator(t *testing.T) {
	host := diagnosistest.StartSingleHost(t, termraft.Config{ClusterID: "test"}, 1)
	mux := http.NewServeMux()
	mux.HandleFunc("GET /api/entries", func(http.ResponseWriter, *http.Request) {})
	handler := protectRoutes(mux, host, Options{AuthorizeRead: func(*http.Request) error { return nil }})
	for name, expectedCode := range map[string]int{"operator": http.StatusOK, "scraper": http.StatusForbidden} {
		response := httptest.NewRecorder()
		leaf := issueClientLeaf(t, "test", name)
		handler.ServeHTTP(response, newVerifiedRequest(http.MethodGet, "/api/entries", leaf))
		if response.Code != expectedCode {
			t.Errorf("%s got %d, expected %d", name, response.Code, expectedCode)
		}
	}
}
