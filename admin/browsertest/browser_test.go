package browsertest

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/admin"
	"github.com/lorimer-scheduling/termraft/internal/diagnosis/diagnosistest"
)

const (
	prefix = "/operations/raft"
	markup = `"><img id=injected src=x><script>document.title="injected"</script>`
)

// browser is one tab and the page's server.
type browser struct {
	t               *testing.T
	ctx             context.Context
	isDisconnected  *atomic.Bool // makes the server break every connection
	origin, pageURL string
}

func startBrowser(t *testing.T, host *termraft.Host) *browser {
	mux := http.NewServeMux()
	handler := admin.NewHandler(host, admin.Options{Logger: slog.New(slog.DiscardHandler)})
	mux.Handle(prefix+"/", http.StripPrefix(prefix, handler))
	return openBrowser(t, mux)
}

// openBrowser starts a server with handler, and a browser.
func openBrowser(t *testing.T, handler http.Handler) *browser {
	isDisconnected := new(atomic.Bool)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isDisconnected.Load() {
			panic(http.ErrAbortHandler)
		}
		handler.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Fatal(err)
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU,
		chromedp.WSURLReadTimeout(time.Minute), chromedp.Flag("disable-quic", true),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("no-proxy-server", true),
		// Only the test's own servers resolve.
		chromedp.Flag("host-resolver-rules", "MAP *.test 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	ctx, cancelTimeout := context.WithTimeout(t.Context(), 2*time.Minute)
	ctx, cancelAllocator := chromedp.NewExecAllocator(ctx, options...)
	ctx, cancelTab := chromedp.NewContext(ctx)
	t.Cleanup(func() { cancelTab(); cancelAllocator(); cancelTimeout() })
	return &browser{t: t, ctx: ctx, isDisconnected: isDisconnected, origin: server.URL, pageURL: server.URL + prefix + "/"}
}

// expectResponse runs steps, of which the last loads a document.
func (b *browser) expectResponse(expectedStatus int64, steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	response, err := chromedp.RunResponse(b.ctx, steps...)
	if err != nil {
		b.t.Fatal(err)
	}
	if response.Status != expectedStatus {
		b.t.Fatalf("%s gave %d, expected %d", response.URL, response.Status, expectedStatus)
	}
}

func (b *browser) expectValue(expression, expected string) {
	b.t.Helper()
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+expression+")"))
	if err != nil || !strings.Contains(value, expected) {
		b.t.Fatalf("%s is %q (error: %v), expected it to contain %q", expression, value, err, expected)
	}
}

func (b *browser) expectText(selector, expected string) {
	b.t.Helper()
	b.expectValue(fmt.Sprintf("document.querySelector(%q).innerText", selector), expected)
}

func clickElement(selector string) chromedp.Action[chromedp.Void] { return chromedp.Click(selector) }

func TestOperatorPagesChangesAndSeesProblems(t *testing.T) {
	t.Parallel()
	cluster := diagnosistest.StartCluster(t, 3, 60)
	host := cluster.GetHost(1)
	b := startBrowser(t, host)
	b.expectResponse(200, chromedp.Navigate(b.origin+prefix))
	b.expectText("#groups", "1 to 50 of 60")
	b.followLink("#groups a[rel=next]")
	b.expectText("#groups", "51 to 60 of 60")
	b.expectResponse(200, chromedp.SendKeys("#filter [name=groups]", "7"), clickElement("#filter button"))
	b.expectText("#groups", "1 to 1 of 1")

	b.expectResponse(200, clickElement("#changes summary"), chromedp.SendKeys("#transfer [name=groups]", "7"),
		chromedp.SendKeys("#transfer [name=host]", "2"), clickElement("#transfer button"))
	b.expectText("#result", "succeeded in 1 group")
	if leader := cluster.GetGroup(1, 7).Status().Leader; leader != 2 {
		t.Fatalf("host %d leads group 7, expected host 2", leader)
	}

	cluster.CrashHost(3)
	term, _ := cluster.GetGroup(1, 1).CurrentTerm()
	cluster.WaitUntil("host 3 has been silent for two election timeouts", func() bool {
		lastContact := cluster.GetGroup(1, 1).Status().Members[2].LastContact
		return min(time.Since(lastContact), time.Since(term.StartedAt())) > 2*termraft.DefaultElectionTimeout
	})
	b.expectResponse(200, chromedp.Navigate(b.pageURL))
	b.expectText("h1", "unhealthy")
	b.expectText("#problems", "No answer from host 3")
	b.expectValue(`problems.getBoundingClientRect().bottom <= hosts.getBoundingClientRect().top`, "true")
	cluster.StartHost(3)
}

func TestUsersTextStaysText(t *testing.T) {
	t.Parallel()
	job := termraft.Job{Name: markup, Run: func(context.Context, *termraft.Term) error { return errors.New(markup) }}
	host := diagnosistest.StartSingleHost(t, termraft.Config{
		ClusterID: markup, Zone: markup, Metadata: map[string]string{admin.URLMetadataKey: "javascript:" + markup},
	}, 1, job)
	for host.Groups()[0].Jobs()[0].Failures == 0 {
		time.Sleep(10 * time.Millisecond)
	}
	b := startBrowser(t, host)
	b.expectResponse(200, chromedp.Navigate(b.pageURL))
	b.refreshPage()
	b.expectValue(`document.querySelector("#host-1 td:first-child a") === null`, "true")
	for _, selector := range []string{"h1", "#hosts", "#problems", "#jobs", "#group-table"} {
		b.expectText(selector, markup)
	}
	b.expectValue(`document.querySelector("img") === null && document.scripts.length === 1`, "true")
	b.expectResponse(400, chromedp.SendKeys("#filter [name=groups]", markup), clickElement("#filter button"))
	b.expectText("#result", "<img id=injected")
	b.expectValue(`document.querySelector("img") === null && document.scripts.length === 1`, "true")
}

func TestOtherSitesCannotChangeOrRead(t *testing.T) {
	t.Parallel()
	host := diagnosistest.StartCluster(t, 3, 1).GetHost(1)
	b := startBrowser(t, host)
	site := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprintf(writer, `<!doctype html><form method=post action=%q><button id=api>API</button></form>
			<form method=post action=%q><button id=page name=action value=drain>Page</button></form>`,
			b.pageURL+"api/drain", b.pageURL)
	}))
	t.Cleanup(site.Close)
	renameHost := strings.NewReplacer("127.0.0.1", "site.test").Replace
	// The first URL is another site, and the second another port of the same address.
	for _, siteURL := range []string{renameHost(site.URL), site.URL} {
		for _, button := range []string{"#api", "#page"} {
			b.expectResponse(200, chromedp.Navigate(siteURL))
			b.expectResponse(403, clickElement(button))
			b.expectText("body", "cross-origin")
		}
	}
	// After DNS rebinding the page has the other site's origin.
	b.expectResponse(403, chromedp.Navigate(renameHost(b.pageURL)))
	if host.Stats().Draining {
		t.Fatal("another site has drained the host")
	}
	b.expectResponse(200, chromedp.Navigate(b.pageURL))
	b.expectResponse(200, clickElement("#changes summary"), clickElement("[value=drain]"))
	if !host.Stats().Draining {
		t.Fatal("the page's own form has not drained the host")
	}
}
