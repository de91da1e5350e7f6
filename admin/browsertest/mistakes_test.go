package browsertest

import (
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/lorimer-scheduling/termraft/admin"
	"github.com/lorimer-scheduling/termraft/internal/diagnosis/diagnosistest"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

func TestFilterErrorIsOnScreenAndKeepsTypedText(t *testing.T) {
	t.Parallel()
	b := openPage(t, diagnosistest.StartCluster(t, 3, 60).GetHost(1))
	b.expectResponse(400, chromedp.SendKeys("#filter [name=groups]", "1-5"), clickElement("#filter button"))
	b.waitForCondition("scrollY > 0")
	b.expectOnScreen("#result")
	b.expectText("#result", "1-5")
	b.refreshPage()
	b.expectValue(`[filter.groups.value, document.body.classList.contains("stale")]`, "1-5,false")
}

func TestRemovalOfSecondVoterWarnsBeforeAndAfter(t *testing.T) {
	t.Parallel()
	cluster := diagnosistest.StartCluster(t, 3, 2)
	b := openPage(t, cluster.GetHost(1))
	b.submitChange(200, admin.ActionRemoveMember, map[string]string{"groups": "1", "host": "3"})
	b.expectText("#result", "succeeded in 1 group")
	group := cluster.GetGroup(1, 1)
	cluster.WaitUntil("group 1 has two members", func() bool { return len(group.Status().Members) == 2 && !group.Status().ChangingMembers })

	b.submitChange(200, admin.ActionRemoveMember, map[string]string{"groups": "1,2", "host": "2"})
	b.expectText("#warning", "This leaves only one voter in 1 group")
	if members := group.Status().Members; len(members) != 2 {
		t.Fatalf("group 1 has members %v before the confirmation, expected two", members)
	}
	b.expectResponse(200, clickElement("[name=confirm]"))
	b.expectText("#result", "Only one voter is left in 1 group")
	b.waitForCards("info Groups have only one voter")
}

func TestMistypedHostIDNeedsConfirmationAndCanBeRemoved(t *testing.T) {
	t.Parallel()
	host := diagnosistest.StartCluster(t, 3, 1).GetHost(1)
	require.NoError(t, host.WaitReady(t.Context()))
	b := openPage(t, host)
	b.submitChange(200, admin.ActionSetPeerAddress, map[string]string{"host": "33", "address": "host33.invalid:1"})
	b.expectText("#warning", "The cluster knows no host 33")
	if address := host.Info().Peers[33]; address != "" {
		t.Fatalf("host 33 has the address %q before the confirmation", address)
	}
	b.expectResponse(200, clickElement("[name=confirm]"))
	b.refreshUntil(`document.getElementById("host-33").cells[1].innerText`, "not joined")
	b.expectText("#summary", "of 3 hosts reachable")
	b.followLink("#host-33 button")
	b.expectValue(`document.getElementById("host-33") === null`, "true")
}
