package browsertest

import (
	"sync/atomic"
	"testing"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/diagnosis/diagnosistest"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

func TestSurvivorHasNoCardForGroupThatItHasLeft(t *testing.T) {
	t.Parallel()
	cluster := diagnosistest.StartCluster(t, 4, 2)
	placement := termraft.Placement{Voters: []termraft.HostID{2, 3, 4}}
	cluster.WaitUntil("host 4 has joined", func() bool { return cluster.GetHost(1).SetGroupPlacement(t.Context(), 2, placement) == nil })
	require.WaitUntil(t, pageTimeout, "host 1 has deleted group 2", func() bool { return len(cluster.GetHost(1).StoredGroups()) == 1 })
	cluster.CrashHost(2)
	cluster.CrashHost(3)
	cluster.StopHost(1)  // a power loss could precede the write of the deletion
	cluster.StartHost(1) // like `termraft serve`, it starts the groups of its first placement
	cluster.WaitUntil("the empty replica has an error", func() bool { return cluster.GetGroup(1, 2).Status().Err != nil })
	openPage(t, cluster.GetHost(1)).waitForCards("critical The majority is lost in 2 of 2 groups; " +
		"warning No majority of the catalog answers this host; warning No answer from hosts 2 and 3")
}

func TestDecommissionedHostSaysThatItCanBeSwitchedOff(t *testing.T) {
	t.Parallel()
	cluster := startManagedCluster(t, nil)
	joinHost(t, cluster, 4)
	b := openPage(t, cluster.Hosts[3])
	require.NoError(t, cluster.Hosts[1].DecommissionHost(t.Context(), 3))
	b.refreshUntil("verdict.innerText", "Host 3 is decommissioned, and can be switched off")
	b.expectValue("/unhealthy|unreachable|critical|no majority/i.test(document.title + document.body.innerText)", "false")
	b.expectValue(`document.querySelector("#other-hosts a").href`, "http://host1.test/")
	b.expectOnScreen("#other-hosts a")
}

func TestMovesShowTheirProgressAndNoCards(t *testing.T) {
	t.Parallel()
	var isDestinationStarted atomic.Bool
	cluster := startManagedCluster(t, func(config *termraft.Config) {
		if configureGroup := config.OnUnknownGroup; config.HostID > initialHostCount {
			config.OnUnknownGroup = func(id termraft.GroupID) (termraft.GroupConfig, bool) {
				groupConfig, _ := configureGroup(id)
				return groupConfig, isDestinationStarted.Load()
			}
		}
	})
	b := openPage(t, cluster.Hosts[1])
	cluster.OpenHost(4)
	b.refreshUntil(`document.getElementById("group-table").innerText.includes("4 (learner)") &&
		/[1-9] moves? in progress[^]* to host 4/.test(placement.innerText) && `+cardTitles, "")
	b.expectOnScreen("#placement p")
	isDestinationStarted.Store(true)
	b.refreshUntil(`placement.innerText.includes("0 moves in progress · 0 planned")`, "true")
}

func TestDeadSpareRaisesWarningUntilItIsDecommissioned(t *testing.T) {
	t.Parallel()
	cluster := startManagedCluster(t, func(config *termraft.Config) { config.Spare = config.HostID > initialHostCount })
	joinHost(t, cluster, 4)
	b := openPage(t, cluster.Hosts[1])
	b.refreshUntil(`summary.innerText.startsWith("4 of 4 hosts reachable") && `+cardTitles, "")
	cluster.CloseHost(4)
	b.waitForCards("warning No answer from host 4, in no group")
	b.expectText("#verdict", "is unhealthy")
	require.NoError(t, cluster.Hosts[1].DecommissionHost(t.Context(), 4))
	b.waitForCards("")
	b.expectText("#summary", "of 3 hosts reachable")
}
