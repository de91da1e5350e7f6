package browsertest

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/admin"
	"github.com/lorimer-scheduling/termraft/internal/diagnosis/diagnosistest"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

const pageTimeout = time.Minute

func (b *browser) waitForCondition(expression string) {
	b.t.Helper()
	require.WaitUntil(b.t, pageTimeout, expression, func() bool {
		isTrue, err := chromedp.Run(b.ctx, chromedp.Evaluate[bool]("Boolean("+expression+")"))
		require.NoError(b.t, err)
		return isTrue
	})
}

func (b *browser) waitForText(selector, expected string) {
	b.t.Helper()
	b.waitForCondition(fmt.Sprintf("document.querySelector(%q).innerText.includes(%q)", selector, expected))
}

// refreshPage runs the page's refresh without waiting for its timer.
func (b *browser) refreshPage() {
	b.t.Helper()
	b.expectValue("(window.isRefreshed = false, refreshPage().then(() => window.isRefreshed = true))", "Promise")
	b.waitForCondition("window.isRefreshed")
}

// followLink finds and clicks a link in one step, because a refresh may replace it at any time.
func (b *browser) followLink(selector string) {
	b.t.Helper()
	b.expectResponse(200, chromedp.Evaluate[chromedp.Void](fmt.Sprintf("document.querySelector(%q).click()", selector)))
}

func TestRefreshOnSecondPageShowsLostMajorityAndKeepsTypedText(t *testing.T) {
	t.Parallel()
	cluster := termrafttest.NewCluster(t, termrafttest.Config[diagnosistest.Machine]{
		HostCount: 5, GroupCount: 4, NewStateMachine: func() diagnosistest.Machine { return diagnosistest.Machine{} },
		ConfigureHost: func(config *termraft.Config) {
			config.Metadata = map[string]string{admin.URLMetadataKey: fmt.Sprintf("http://host%d.test/", config.HostID)}
		},
	})
	require.NoError(t, cluster.GetHost(1).WaitReady(t.Context()), cluster.GetHost(2).WaitReady(t.Context()))
	b := startBrowser(t, cluster.GetHost(1))
	b.expectResponse(200, chromedp.Navigate(b.pageURL+"?limit=2"))
	b.followLink("#groups a[rel=next]")
	b.waitForText("#summary", "4 of 4 groups with a leader")
	require.NoError(t, chromedp.Do(b.ctx, clickElement("#changes summary"),
		chromedp.SendKeys("#filter [name=groups]", "1,2"), chromedp.SendKeys("#transfer [name=groups]", "3,4")))

	for id := termraft.HostID(3); id <= 5; id++ {
		cluster.CrashHost(id)
	}
	b.waitForText("#problems", "The majority is lost in 4 of 4 groups")
	b.waitForText("#problems", "Missing: hosts 3, 4 and 5")
	b.waitForText("#verdict", "majority lost")
	b.expectValue("document.title", "Unhealthy")
	b.waitForText("#problems li", "Start any one of hosts 3, 4 and 5")
	b.waitForText("#problems code", "--lost 3,4,5")
	b.waitForText("#host-2", "\treachable")
	b.waitForText("#host-3", "unreachable")
	b.expectValue(`document.querySelector("#host-2 a").href`, "http://host2.test/")
	b.expectText("#groups", "3 to 4 of 4")
	b.expectValue(`[filter.groups.value, document.activeElement.value, changes.open].join(" ")`, "1,2 3,4 true")
	b.expectValue(`(scrollTo(0, 10000), verdict.getBoundingClientRect().top >= 0)`, "true")
}

func TestPageOfUnreachableHostStopsSayingHealthy(t *testing.T) {
	t.Parallel()
	host := diagnosistest.StartSingleHost(t, termraft.Config{ClusterID: "test"}, 1)
	b := startBrowser(t, host)
	b.expectResponse(200, chromedp.Navigate(b.pageURL))
	b.waitForText("#banner", "is healthy")
	b.isDisconnected.Store(true)
	b.refreshPage()
	b.waitForText("#banner", "Host 1 does not answer")
	b.expectValue(`[banner.innerText.includes("healthy"), document.title]`, "false,No answer")
	b.isDisconnected.Store(false)
	b.refreshPage()
	b.waitForText("#banner", "is healthy")

	b.followLink("#refresh")
	b.expectText("#verdict", "as of")
	b.expectValue("document.scripts.length", "0")
}

func TestHeadersSortGroupsAndHosts(t *testing.T) {
	t.Parallel()
	cluster := diagnosistest.StartCluster(t, 3, 5)
	group := cluster.GetGroup(3, 4)
	var load sync.WaitGroup
	t.Cleanup(load.Wait)
	load.Go(func() {
		for t.Context().Err() == nil {
			_, _ = group.Propose(t.Context(), []byte("entry")) // the test waits for the rates
			time.Sleep(5 * time.Millisecond)
		}
	})
	b := startBrowser(t, cluster.GetHost(1))
	b.expectResponse(200, chromedp.Navigate(b.pageURL+"?offset=3"))
	b.followLink(`#group-table th a[href*="sort=rate"]`)
	b.followLink(`#hosts th a[href*="host_sort=proposals"]`)
	b.waitForCondition(`hosts.rows[1].id === "host-3" && document.getElementById("group-table").rows[1].id === "group-4"`)
	b.expectText("#group-table [aria-sort]", "Entries/s")
}

func TestChangeOfAllGroupsNeedsConfirmationAndReloadDoesNotRepeatIt(t *testing.T) {
	t.Parallel()
	host := diagnosistest.StartSingleHost(t, termraft.Config{ClusterID: "test"}, 3)
	expectSnapshotCount := func(expected uint64) {
		t.Helper()
		if count := host.Stats().SnapshotsSaved; count != expected {
			t.Fatalf("the host has saved %d snapshots, expected %d", count, expected)
		}
	}
	b := startBrowser(t, host)
	b.expectResponse(200, chromedp.Navigate(b.pageURL))
	b.expectResponse(200, clickElement("#changes summary"),
		chromedp.SendKeys("form:has([value=snapshot]) [name=groups]", "all"), clickElement("[value=snapshot]"))
	b.expectText("#confirmation", "applies to 3 groups")
	expectSnapshotCount(0)
	b.expectResponse(200, clickElement("[name=confirm]"))
	b.expectText("#result", "succeeded in 3 groups")
	expectSnapshotCount(3)

	_, err := host.Groups()[0].Propose(t.Context(), []byte("entry for a further snapshot"))
	require.NoError(t, err)
	b.expectResponse(200, chromedp.Reload())
	b.refreshPage()
	b.expectText("#result", "succeeded in 3 groups")
	expectSnapshotCount(3)
}
