package admin

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/diagnosis/diagnosistest"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

func fetchOverview(t *testing.T, host *termraft.Host, query string) Overview {
	t.Helper()
	expectBody(t, host, http.MethodGet, "/?"+query, http.StatusOK)
	return expectJSON[Overview](t, host, http.MethodGet, "/api/overview?"+query, http.StatusOK)
}

func expectOverviewProblems(t *testing.T, overview *Overview, expected string) {
	t.Helper()
	if formatProblems(&Status{Problems: overview.Problems}) != expected {
		t.Fatalf("the problems are %+v, expected %q", overview.Problems, expected)
	}
}

func expectParts(t *testing.T, text string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			t.Errorf("%q does not contain %q", text, part)
		}
	}
}

// startSparseCluster returns six hosts with group 1 on hosts 1 to 3, group 2 on hosts 3 to 5, and group 3 on hosts 1, 2
// and 6. Host 6 has no replica of the catalog.
func startSparseCluster(t *testing.T) *diagnosistest.Cluster {
	cluster := termrafttest.NewCluster(t, termrafttest.Config[diagnosistest.Machine]{
		HostCount: 6, VoterCount: 3, NewStateMachine: func() diagnosistest.Machine { return diagnosistest.Machine{} },
		ConfigureHost: func(config *termraft.Config) {
			config.Metadata = map[string]string{URLMetadataKey: "http://:7101/admin/"}
			config.OnUnknownGroup = func(id termraft.GroupID) (termraft.GroupConfig, bool) {
				return termraft.GroupConfig{ID: id, StateMachine: diagnosistest.Machine{}}, id > 1
			}
		},
	})
	for id, voters := range map[termraft.GroupID][]termraft.HostID{2: {3, 4, 5}, 3: {1, 2, 6}} {
		require.NoError(t, cluster.GetHost(1).CreateGroup(t.Context(), id, termraft.Placement{Voters: voters}))
	}
	for id := termraft.HostID(4); id <= 6; id++ {
		require.NoError(t, cluster.GetHost(id).DeleteGroup(t.Context(), 1))
	}
	time.Sleep(5 * time.Second)
	return cluster
}

func TestOverviewCoversGroupsOfOtherHosts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startSparseCluster(t)
		host := cluster.GetHost(6)
		overview := fetchOverview(t, host, "member=4")
		expectOverviewProblems(t, &overview, "")
		if overview.ReachableHostCount != 6 || overview.LeaderCount != 3 || len(overview.Groups) != 1 ||
			overview.Groups[0].ID != 2 || overview.Groups[0].Leader == 0 {
			t.Fatalf("overview = %+v, expected 6 hosts, 3 leaders and only group 2", overview)
		}
		expectParts(t, string(expectBody(t, host, http.MethodGet, "/", http.StatusOK)), "http://host4.invalid:7101/admin/")

		require.NoError(t, cluster.GetHost(3).Drain(t.Context()))
		cluster.CrashHost(5)
		overview = fetchOverview(t, host, "")
		expectOverviewProblems(t, &overview, "at_risk:1 unreachable:1 draining:0")
		expectParts(t, fmt.Sprint(overview.Problems), "No answer from host 5", "Host 3 is drained")
		expectBody(t, host, http.MethodGet, "/api/overview?sort=size", http.StatusBadRequest)
		expectBody(t, host, http.MethodGet, "/?host_sort=size", http.StatusBadRequest)
	})
}

func TestOverviewExplainsLostMajorityWithoutCatalog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startSparseCluster(t)
		for id := termraft.HostID(3); id <= 5; id++ {
			cluster.CrashHost(id)
		}
		time.Sleep(3 * time.Second)
		overview := fetchOverview(t, cluster.GetHost(6), "")
		expectOverviewProblems(t, &overview, "no_majority:1 at_risk:1 catalog_no_majority:0 unreachable:2")
		problem := overview.Problems[0]
		expectParts(t, fmt.Sprint(problem.SampleGroups, problem.MissingHosts, problem.Steps),
			"[2] [3 4 5]", "Start hosts 3 and 4", "--lost 3,4,5", "needs a backup")
		if overview.PartialReason == "" || overview.MayLackGroups || overview.Groups[0].ID != 2 ||
			overview.Hosts[2].Reachable || !overview.Hosts[3].Reachable || overview.Hosts[2].Metadata == nil {
			t.Errorf("overview = %+v, expected group 2 and three unreachable hosts first", overview)
		}
		cluster.StartHost(3)
		cluster.StartHost(4)
		time.Sleep(5 * time.Second)
		overview = fetchOverview(t, cluster.GetHost(6), "")
		expectOverviewProblems(t, &overview, "at_risk:1 unreachable:1")
	})
}

func TestIsolatedHostWarnsAgainstRecovery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startSparseCluster(t)
		cluster.IsolateHost(6)
		time.Sleep(3 * time.Second)
		overview := fetchOverview(t, cluster.GetHost(6), "")
		expectParts(t, fmt.Sprint(overview.MayLackGroups, overview.Problems[0].Steps), "true", "Do not recover")
	})
}

func TestOverviewShowsDiskFaultAndNonVoterOfOtherHosts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := diagnosistest.StartCluster(t, 4, 1)
		require.NoError(t, cluster.GetGroup(1, 1).AddNonVoter(t.Context(), 4))
		cluster.FailDisk(3)
		cluster.Propose(1, []byte("entry"))
		time.Sleep(3 * time.Second)
		page := expectBody(t, cluster.GetHost(2), http.MethodGet, "/", http.StatusOK)
		expectParts(t, string(page), "Host 3 cannot write to its disk", "4 (non-voter)")
		cluster.RepairDisk(3)
	})
}

type delayedMachine struct {
	diagnosistest.Machine
	delay atomic.Int64
}

func (m *delayedMachine) Apply(termraft.Entry) any {
	time.Sleep(time.Duration(m.delay.Load()))
	return nil
}

func TestSortingFindsBusiestGroupAndSlowestHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := termrafttest.NewCluster(t, termrafttest.Config[*delayedMachine]{
			GroupCount: 5, NewStateMachine: func() *delayedMachine { return &delayedMachine{} },
		})
		host := cluster.GetHost(1)
		require.NoError(t, host.WaitReady(t.Context()))
		cluster.GetStateMachine(3, 4).delay.Store(int64(10 * time.Millisecond))
		time.Sleep(time.Second)
		fetchOverview(t, host, "")
		for range 100 {
			cluster.GetGroup(2, 4).ProposeAsync([]byte("entry"))
			time.Sleep(20 * time.Millisecond)
		}
		overview := fetchOverview(t, host, "sort=rate&host_sort=apply")
		if g := overview.Groups[0]; g.ID != 4 || g.EntryRate < 45 || g.EntryRate > 55 || g.ApplyUtilization < 0.4 {
			t.Errorf("the first group is %+v, expected group 4 with 50 entries/s and half of the time in Apply", g)
		}
		if first := overview.Hosts[0]; first.ID != 3 || first.Load.ApplyLatency.P99 < 10*time.Millisecond {
			t.Errorf("the first host is %+v, expected host 3 with a p99 of at least 10ms", first)
		}
		if first := fetchOverview(t, host, "host_sort=proposals").Hosts[0]; first.ID != 2 || first.Load.ProposalRate < 45 {
			t.Errorf("the first host is %+v, expected host 2 with 50 proposals/s", first)
		}
	})
}

type hashedMachine struct {
	diagnosistest.Machine
	hash uint64
}

func (m *hashedMachine) HashState() uint64 { return m.hash }

func TestEveryHostShowsDivergedReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := diagnosistest.StartCluster(t, 3, 1)
		for id, hash := range map[termraft.HostID]uint64{1: 7, 2: 7, 3: 8} {
			_, err := cluster.GetHost(id).StartGroup(termraft.GroupConfig{
				ID: 2, InitialVoters: cluster.GetHostIDs(), StateMachine: &hashedMachine{hash: hash},
			})
			require.NoError(t, err)
		}
		require.WaitUntil(t, 5*time.Minute, "host 3 has diverged", func() bool {
			group, _ := cluster.GetHost(3).Group(2)
			return errors.Is(group.Status().Err, termraft.ErrDiverged)
		})
		time.Sleep(3 * time.Second)
		for _, id := range cluster.GetHostIDs() {
			expectOverviewProblems(t, new(fetchOverview(t, cluster.GetHost(id), "")), "diverged:1")
		}
	})
}

func TestConcurrentViewersShareSurveys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := diagnosistest.StartCluster(t, 3, 1)
		cluster.CrashHost(3)
		handler := NewHandler(cluster.GetHost(1), Options{})
		startedAt := time.Now()
		var viewers sync.WaitGroup
		for range 20 {
			viewers.Go(func() {
				response := httptest.NewRecorder()
				handler.ServeHTTP(response, newLocalRequest(http.MethodGet, "/"))
				expectParts(t, response.Body.String(), "No answer from host 3")
			})
		}
		viewers.Wait()
		if elapsed := time.Since(startedAt); elapsed > 3*time.Second {
			t.Errorf("20 requests took %v, expected the time of two surveys", elapsed)
		}
	})
}

// buildLargeSurvey returns 3,000 hosts and 30,000 groups on a ring, in which the last third of the hosts is down.
func buildLargeSurvey() *termraft.ClusterSurvey {
	const hostCount, reachableCount = 3000, 2000
	survey := &termraft.ClusterSurvey{Hosts: make([]termraft.SurveyedHost, hostCount)}
	for i := range survey.Hosts {
		host := &survey.Hosts[i]
		host.ID = termraft.HostID(i + 1)
		host.Zone = fmt.Sprint("zone-", i/1000)
		if host.Reachable = i < reachableCount; host.Reachable {
			host.Report = &termraft.HostReport{}
		}
	}
	for i := range termraft.HostID(30_000) {
		replica := termraft.ReplicaSummary{
			Group:  termraft.GroupID(i + 1),
			Voters: []termraft.HostID{i%hostCount + 1, (i+1)%hostCount + 1, (i+2)%hostCount + 1},
		}
		reachable := slices.DeleteFunc(slices.Clone(replica.Voters), func(id termraft.HostID) bool {
			return id > reachableCount
		})
		if len(reachable) > 1 {
			replica.Leader = reachable[0]
		}
		for _, id := range reachable {
			survey.Hosts[id-1].Report.Replicas = append(survey.Hosts[id-1].Report.Replicas, replica)
		}
		location := termraft.GroupLocation{ID: replica.Group, Voters: replica.Voters}
		survey.Cluster.Groups = append(survey.Cluster.Groups, location)
	}
	return survey
}

func renderSurvey(t testing.TB, survey *termraft.ClusterSurvey) string {
	model := buildClusterModel(survey, &Status{HostID: 1}, nil)
	p := &page{Local: model.local, query: overviewQuery{query: query{limit: defaultGroupLimit}}}
	p.Overview = model.selectOverview(&p.query)
	response := httptest.NewRecorder()
	require.NoError(t, writeHTML(response, http.StatusOK, "page", p))
	return response.Body.String()
}

func TestPageOfLargeClusterStaysSmall(t *testing.T) {
	survey := buildLargeSurvey()
	survey.Placement = &termraft.PlacementStatus{
		ActiveMoves: slices.Repeat([]termraft.Move{{Group: 7, Add: 8, Remove: 9, Reason: "repair"}}, 5000), RepairPaused: true,
	}
	page := renderSurvey(t, survey)
	expectParts(t, page, "lost in 10,000 of 30,000 groups", "2010 and 990 more, in zone &#34;zone-2",
		"--lost HOSTS", "1 to 20 of 3,000", "host_offset=20", "none of them is replaced",
		"5,000 moves in progress", "from host 9 to host 8 (repair)")
	if len(page) > 100_000 {
		t.Errorf("the page has %d bytes, expected at most 100,000", len(page))
	}
}

func BenchmarkPageOf3000Hosts(b *testing.B) {
	survey := buildLargeSurvey()
	for b.Loop() {
		renderSurvey(b, survey)
	}
}
