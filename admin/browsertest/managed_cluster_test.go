package browsertest

import (
	"fmt"
	"slices"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/admin"
	"github.com/lorimer-scheduling/termraft/internal/diagnosis/diagnosistest"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/testkit/testcluster"
)

const (
	initialHostCount  = 3
	managedGroupCount = 6
)

// startManagedCluster returns hosts 1 to 3, on sockets and files, once they run the managed groups. configure may be nil.
func startManagedCluster(t *testing.T, configure func(*termraft.Config)) *testcluster.Cluster {
	cluster := testcluster.New(t, func(config *termraft.Config) {
		config.Metadata = map[string]string{admin.URLMetadataKey: fmt.Sprintf("http://host%d.test/", config.HostID)}
		config.OnUnknownGroup = func(id termraft.GroupID) (termraft.GroupConfig, bool) {
			return termraft.GroupConfig{ID: id, StateMachine: diagnosistest.Machine{}}, true
		}
		if configure != nil {
			configure(config)
		}
	})
	for id := range termraft.HostID(initialHostCount) {
		cluster.OpenHost(id + 1)
	}
	require.NoError(t, cluster.Hosts[1].InitCluster(t.Context()))
	for id := range termraft.GroupID(managedGroupCount) {
		require.NoError(t, cluster.Hosts[1].CreateGroup(t.Context(), id+1, termraft.Placement{VoterCount: initialHostCount}))
	}
	for _, host := range cluster.Hosts {
		require.NoError(t, host.WaitReady(t.Context()))
	}
	return cluster
}

// joinHost opens a new host, and waits until the catalog has its record.
func joinHost(t *testing.T, cluster *testcluster.Cluster, id termraft.HostID) {
	cluster.OpenHost(id)
	require.WaitUntil(t, pageTimeout, "the host has joined", func() bool {
		description, _ := cluster.Hosts[1].DescribeCluster(t.Context()) // an error leaves it empty
		return slices.ContainsFunc(description.Hosts, func(host termraft.ClusterHost) bool { return host.ID == id })
	})
}

// openPage returns a browser that shows the page of host.
func openPage(t *testing.T, host *termraft.Host) *browser {
	t.Helper()
	b := startBrowser(t, host)
	b.expectResponse(200, chromedp.Navigate(b.pageURL))
	return b
}

// cardTitles is the expression for the titles of the page's problems, joined by "; ". It omits the slow hosts, which a
// busy machine has.
const cardTitles = `[...document.querySelectorAll("#problems .card:not([data-kind=slow_host]) > p:first-child")]
	.map((title) => title.innerText).join("; ")`

// waitForCards refreshes the page until cardTitles is expected.
func (b *browser) waitForCards(expected string) {
	b.t.Helper()
	b.refreshUntil(cardTitles, expected)
}

// refreshUntil refreshes the page until the value of expression is expected.
func (b *browser) refreshUntil(expression, expected string) {
	b.t.Helper()
	var previous string
	require.WaitUntil(b.t, pageTimeout, fmt.Sprintf("%s is %q", expression, expected), func() bool {
		b.refreshPage()
		value, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+expression+")"))
		require.NoError(b.t, err)
		if value != previous {
			b.t.Logf("the value is %q", value)
		}
		previous = value
		return value == expected
	})
}

// expectOnScreen requires that the element is inside the window, and that nothing covers it.
func (b *browser) expectOnScreen(selector string) {
	b.t.Helper()
	b.expectValue(fmt.Sprintf(`((element) => {
		const box = element.getBoundingClientRect();
		return element.contains(document.elementFromPoint(box.left + box.width / 2, box.top + box.height / 2));
	})(document.querySelector(%q))`, selector), "true")
}

// submitChange fills in the form of action, and expects expectedStatus for the next document.
func (b *browser) submitChange(expectedStatus int64, action admin.Action, fields map[string]string) {
	b.t.Helper()
	steps := []chromedp.Action[chromedp.Void]{clickElement("#changes summary")}
	for name, text := range fields {
		steps = append(steps, chromedp.SendKeys(fmt.Sprintf("#changes form:has([value=%s]) [name=%s]", action, name), text))
	}
	b.expectResponse(expectedStatus, append(steps, clickElement(fmt.Sprintf("#changes [value=%s]", action)))...)
}
