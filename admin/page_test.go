package admin

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/diagnosis/diagnosistest"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

func expectPostText(t *testing.T, host *termraft.Host, target string, expectedCode int, expectedText string) {
	t.Helper()
	if body := string(expectBody(t, host, http.MethodPost, target, expectedCode)); !strings.Contains(body, expectedText) {
		t.Fatalf("%s gave %s, expected %q", target, body, expectedText)
	}
}

func startFiveVoters(t *testing.T) *diagnosistest.Cluster {
	cluster := termrafttest.NewCluster(t, termrafttest.Config[diagnosistest.Machine]{
		HostCount: 5, VoterCount: 5, GroupCount: 1,
		NewStateMachine: func() diagnosistest.Machine { return diagnosistest.Machine{} },
	})
	cluster.SetLeader(1, 1)
	return cluster
}

func TestPageDrainsOnlyIfSafeToStopOrForced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startFiveVoters(t)
		host := cluster.GetHost(1)
		cluster.CrashHost(4)
		cluster.CrashHost(5)
		expectPostText(t, host, "/?action=drain", http.StatusServiceUnavailable, "host 1 is NOT safe to stop")
		if stats := host.Stats(); stats.Draining || stats.Leaders != 1 {
			t.Fatalf("Draining is %v with %d leaders after a refusal, expected false and 1", stats.Draining, stats.Leaders)
		}
		expectPostText(t, host, "/?action=drain&force=true", http.StatusServiceUnavailable, "NOT safe to stop")
		if stats := host.Stats(); !stats.Draining || stats.Leaders != 0 {
			t.Fatalf("Draining is %v with %d leaders after force, expected true and 0", stats.Draining, stats.Leaders)
		}
		cluster.StartHost(4)
		cluster.StartHost(5)
		waitForProblems(t, cluster, 1, "draining:0")
		expectPostText(t, host, "/?action=drain", http.StatusOK, "is drained and safe to stop")
	})
}

func TestVerdictOnADrainedHostFollowsLaterFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startFiveVoters(t)
		host := cluster.GetHost(1)
		handler := NewHandler(host, Options{})
		redirect := httptest.NewRecorder()
		handler.ServeHTTP(redirect, newLocalRequest(http.MethodPost, "/?action=drain"))
		cluster.CrashHost(4)
		cluster.CrashHost(5)
		page := httptest.NewRecorder()
		handler.ServeHTTP(page, newLocalRequest(http.MethodGet, strings.TrimPrefix(redirect.Header().Get("Location"), ".")))
		if body := page.Body.String(); !strings.Contains(body, "is drained but NOT safe to stop") {
			t.Errorf("the page is %s, expected it to say that the host is not safe to stop", body)
		}
		expectPostText(t, host, "/api/drain", http.StatusConflict, "NOT safe to stop")
	})
}

func TestConcurrentPageDrainsDoNotBothSucceed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := diagnosistest.StartCluster(t, 3, 1)
		codes := make(chan int)
		for _, host := range []*termraft.Host{cluster.GetHost(2), cluster.GetHost(3)} {
			go func() {
				codes <- serveRequest(host, Options{}, newLocalRequest(http.MethodPost, "/?action=drain")).Code
			}()
		}
		firstCode := <-codes
		if secondCode := <-codes; firstCode == http.StatusOK && secondCode == http.StatusOK {
			t.Fatal("two of three voters are reported as safe to stop")
		}
	})
}

func TestDrainedHostIsUnhealthyOnceItsGroupsNeedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startFiveVoters(t)
		host := cluster.GetHost(3)
		expectSuccess(t, host, "drain", "[]")
		if status := fetchStatus(t, host, ""); !status.Healthy {
			t.Fatalf("the problems are %+v, expected a healthy host", status.Problems)
		}
		cluster.CrashHost(4)
		cluster.CrashHost(5)
		if status := fetchStatus(t, host, ""); status.Healthy || formatProblems(&status) != "unsafe_to_stop:0 draining:0" {
			t.Fatalf("the problems are %+v, expected unsafe_to_stop", status.Problems)
		}
		cluster.StartHost(4)
		cluster.StartHost(5)
		waitForProblems(t, cluster, 3, "draining:0")
	})
}

func TestChangesNameAnUnknownHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := diagnosistest.StartCluster(t, 4, 1).GetHost(1)
		for target, expectedCode := range map[string]int{
			"remove-member?groups=1&host=99":                  http.StatusConflict,
			"remove-member?groups=all&host=99":                http.StatusNotFound,
			"replace-member?groups=1&host=99&replacement=2":   http.StatusConflict,
			"replace-member?groups=all&host=99&replacement=2": http.StatusNotFound,
			"replace-member?groups=all&host=4&replacement=99": http.StatusNotFound,
			"transfer?groups=all&host=99":                     http.StatusNotFound,
		} {
			expectPostText(t, host, "/api/"+target, expectedCode, "host 99 is unknown")
			expectPostText(t, host, "/?confirm=true&action="+strings.Replace(target, "?", "&", 1), expectedCode,
				"host 99 is unknown")
		}
		for range 2 {
			expectSuccess(t, host, "remove-member?groups=1&host=3&wait=true", "[1]")
		}
		expectPostText(t, host, "/?action=remove-member&groups=all&host=3&confirm=true", http.StatusOK,
			"applies to no group")
	})
}

func TestGroupsParameterIsADecimalListWithAnySeparator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := startMemoryHost(t, 10)
		expectSuccess(t, host, "snapshot?groups="+url.QueryEscape("\ufeff1\r\n2 3,\t010,\n"), "[1 2 3 10]")
		for _, groups := range []string{",", "0x1", "0"} {
			expectBody(t, host, http.MethodPost, "/api/backup?groups="+groups, http.StatusBadRequest)
		}
	})
}
