package admin

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/diagnosis/diagnosistest"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

func expectSuccess(t *testing.T, host *termraft.Host, target, expectedGroups string) {
	t.Helper()
	result := expectJSON[ChangeResult](t, host, http.MethodPost, "/api/"+target, http.StatusOK)
	if groups := fmt.Sprint(result.Succeeded); groups != expectedGroups {
		t.Fatalf("%s succeeded in groups %s, expected %s", target, groups, expectedGroups)
	}
}

func expectFailure(t *testing.T, host *termraft.Host, target, expectedGroups string, expectedPending bool) {
	t.Helper()
	failures := expectJSON[ChangeResult](t, host, http.MethodPost, "/api/"+target, http.StatusConflict).Failures
	if len(failures) != 1 || fmt.Sprint(failures[0].Groups) != expectedGroups ||
		failures[0].Pending != expectedPending {
		t.Fatalf("%s gave %+v, expected one failure in %s with Pending %v",
			target, failures, expectedGroups, expectedPending)
	}
}

func expectMembers(t *testing.T, host *termraft.Host, group int, expected string) {
	t.Helper()
	members := fmt.Sprint(fetchStatus(t, host, fmt.Sprint("groups=", group)).Groups[0].Members)
	if members != expected {
		t.Fatalf("group %d has members %s, expected %s", group, members, expected)
	}
}

func TestTransferOfAllGroupsAlsoKeepsThoseThatTheHostLed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const groupCount = 9
		cluster := termrafttest.NewCluster(t, termrafttest.Config[diagnosistest.Machine]{
			HostCount: 3, GroupCount: groupCount, NewStateMachine: func() diagnosistest.Machine { return diagnosistest.Machine{} },
		})
		time.Sleep(20 * time.Second)
		expectJSON[ChangeResult](t, cluster.GetHost(1), http.MethodPost, "/api/transfer?groups=all&host=2", http.StatusOK)
		time.Sleep(20 * time.Second)
		if count := cluster.GetHost(2).Stats().Leaders; count != groupCount {
			t.Errorf("host 2 leads %d groups, expected %d", count, groupCount)
		}
	})
}

func TestLeadershipChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := diagnosistest.StartCluster(t, 4, 3)
		first, second := cluster.GetHost(1), cluster.GetHost(2)
		expectLeaderCount := func(host *termraft.Host, expected int) {
			t.Helper()
			if synctest.Wait(); fetchStatus(t, host, "").LeaderCount != expected {
				t.Fatalf("host %d leads %d groups, expected %d", host.ID(), host.Stats().Leaders, expected)
			}
		}
		expectSuccess(t, first, "transfer?groups=2&host=2", "[2]")
		expectSuccess(t, first, "transfer?groups=all&host=2", "[1 3]")
		expectLeaderCount(second, 3)
		expectFailure(t, first, "transfer?groups=1,2,3&host=4", "[1 2 3]", false)
		expectFailure(t, first, "step-down?groups=1", "[1]", false)
		expectSuccess(t, second, "step-down?groups=1", "[1]")
		expectLeaderCount(second, 2)
		expectSuccess(t, second, "drain", "[]")
		expectLeaderCount(second, 0)
		waitForProblems(t, cluster, 2, "draining:0")
		expectSuccess(t, second, "undrain", "[]")
		if second.Stats().Draining {
			t.Fatal("the host is still draining")
		}
		expectSuccess(t, first, "snapshot?groups=all", "[1 2 3]")
		if count := first.Stats().SnapshotsSaved; count != 3 {
			t.Fatalf("%d snapshots were saved, expected 3", count)
		}
	})
}

func TestReplacementWaitsForTheNewVoter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := diagnosistest.StartCluster(t, 4, 3)
		host := cluster.GetHost(1)
		cluster.StopHost(4)
		const target = "replace-member?groups=all&host=3&replacement=4&wait=true"
		expectFailure(t, host, target+"&timeout=3s", "[1 2 3]", true)
		expectMembers(t, host, 2, "[1 2 3 4 (replacing 3, unreachable)]")
		cluster.StartHost(4)
		expectSuccess(t, host, target, "[1 2 3]")
		expectMembers(t, host, 2, "[1 2 4]")
		expectSuccess(t, host, target, "[]")

		waitForProblems(t, cluster, 3, "removed:3")
		expectSuccess(t, host, "delete-group?groups=all", "[]")
		expectFailure(t, host, "delete-group?groups=1", "[1]", false)
		expectSuccess(t, cluster.GetHost(3), "delete-group?groups=all", "[1 2 3]")
		if stored := cluster.GetHost(3).StoredGroups(); len(stored) != 0 || len(host.Groups()) != 3 {
			t.Fatalf("host 3 stores %v and host 1 runs %d groups, expected none and 3", stored, len(host.Groups()))
		}
	})
}

func TestHostAddsAnotherAndRemovesItself(t *testing.T) {
	for _, id := range []termraft.HostID{1, 2} {
		synctest.Test(t, func(t *testing.T) {
			cluster := diagnosistest.StartCluster(t, 4, 2)
			host := cluster.GetHost(id)
			expectFailure(t, host, "add-member?groups=all&host=9", "[1 2]", false)
			expectSuccess(t, host, "add-member?groups=1&host=4&wait=true", "[1]")
			expectMembers(t, host, 1, "[1 2 3 4]")
			expectSuccess(t, host, fmt.Sprint("remove-member?groups=1&wait=true&host=", id), "[1]")
			expectSuccess(t, host, fmt.Sprint("replace-member?groups=2&replacement=4&wait=true&host=", id), "[2]")
			synctest.Wait()
			for group := 1; group <= 2; group++ {
				expectMembers(t, cluster.GetHost(3), group, fmt.Sprintf("[%d 3 4]", 3-id))
			}
		})
	}
}

func TestMissingAddressIsReportedUntilItIsSet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := diagnosistest.StartCluster(t, 3, 1)
		const target = "set-peer-address?host=9&address=host9.invalid:1"
		expectSuccess(t, cluster.GetHost(1), target, "[]")
		expectSuccess(t, cluster.GetHost(1), "add-member?groups=1&host=9", "[1]")
		waitForProblems(t, cluster, 2, "learner:1")
		// A member asks the others for a missing address, so only an isolated host lacks one for long.
		cluster.IsolateHost(2)
		require.NoError(t, cluster.GetHost(2).Groups()[0].Stop(t.Context()))
		require.NoError(t, cluster.GetHost(2).RemovePeerAddress(9))
		cluster.CrashHost(2)
		cluster.RestartHost(2)
		waitForProblems(t, cluster, 2, "leaderless:1 catalog_no_majority:0 missing_address:1 learner:1")
		expectSuccess(t, cluster.GetHost(2), target, "[]")
		waitForProblems(t, cluster, 2, "leaderless:1 catalog_no_majority:0 learner:1")
		cluster.HealNetwork()
		waitForProblems(t, cluster, 2, "learner:1")
		expectSuccess(t, cluster.GetHost(2), "remove-member?groups=all&host=9&wait=true", "[1]")
		waitForProblems(t, cluster, 2, "")
	})
}

func TestReplacementSucceedsOnHostThatHasNotLearnedOfIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := diagnosistest.StartCluster(t, 4, 1)
		cluster.SetLeader(1, 1)
		cluster.IsolateHost(3)
		expectSuccess(t, cluster.GetHost(1), "replace-member?groups=all&host=3&replacement=4&wait=true", "[1]")
		time.AfterFunc(cluster.GetHost(3).Info().ElectionTimeout/10, cluster.HealNetwork)
		expectSuccess(t, cluster.GetHost(3), "replace-member?groups=all&host=3&replacement=4&wait=true", "[1]")
	})
}
