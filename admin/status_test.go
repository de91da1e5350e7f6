package admin

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/diagnosis/diagnosistest"
	"github.com/lorimer-scheduling/termraft/internal/memnet"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/vfs"
)

func fetchStatus(t testing.TB, host *termraft.Host, query string) Status {
	t.Helper()
	return expectJSON[Status](t, host, http.MethodGet, "/api/status?"+query, http.StatusOK)
}

// formatProblems returns each problem as KIND:GROUP_COUNT.
func formatProblems(status *Status) string {
	var texts []string
	for _, problem := range status.Problems {
		texts = append(texts, fmt.Sprintf("%s:%d", problem.Kind, problem.GroupCount))
	}
	return strings.Join(texts, " ")
}

func waitForProblems(t *testing.T, cluster *diagnosistest.Cluster, id termraft.HostID, expected string) Status {
	t.Helper()
	return waitForHostProblems(t, cluster.GetHost(id), expected)
}

func waitForHostProblems(t *testing.T, host *termraft.Host, expected string) Status {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(100 * time.Millisecond) {
		status := fetchStatus(t, host, "")
		expectBody(t, host, http.MethodGet, "/", http.StatusOK)
		if formatProblems(&status) == expected {
			return status
		} else if time.Now().After(deadline) {
			t.Fatalf("host %d has the problems %+v, expected %q", host.ID(), status.Problems, expected)
		}
	}
}

func TestStatusExplainsLostHosts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := diagnosistest.StartCluster(t, 3, 12)
		if status := waitForProblems(t, cluster, 1, ""); !status.Healthy || status.LeaderCount != 12 {
			t.Fatalf("the status is %+v, expected a healthy leader of 12 groups", status)
		}
		cluster.CrashHost(3)
		status := waitForProblems(t, cluster, 1, "at_risk:12 unreachable:12")
		if problem := status.Problems[1]; status.Healthy || !strings.Contains(problem.Summary, "Host 3") ||
			len(problem.SampleGroups) != maxSampleGroups {
			t.Fatalf("Healthy is %v with the problem %+v", status.Healthy, problem)
		}
		if h := status.Hosts; h[0].State != "self" || h[1].State != "reachable" || h[2].State != "unreachable" {
			t.Fatalf("the hosts are %+v", status.Hosts)
		}
		cluster.CrashHost(2)
		waitForProblems(t, cluster, 1, "leaderless:12 catalog_no_majority:0")
		cluster.StartHost(2)
		cluster.StartHost(3)
		waitForProblems(t, cluster, 1, "")
	})
}

func TestNewLeaderReportsNoProblem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := diagnosistest.StartCluster(t, 3, 1)
		cluster.SetLeader(1, 2)
		for range 200 {
			if status := fetchStatus(t, cluster.GetHost(2), ""); len(status.Problems) > 0 {
				t.Fatalf("the new leader reports %+v", status.Problems)
			}
			time.Sleep(10 * time.Millisecond)
		}
	})
}

func TestShortElectionIsNoProblem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := diagnosistest.StartCluster(t, 3, 1)
		for _, id := range cluster.GetHostIDs() {
			cluster.SetDiskHook(id, func(operation vfs.Operation, _ string) error {
				if operation == vfs.OperationSync {
					time.Sleep(50 * time.Millisecond)
				}
				return nil
			})
		}
		stepDownErr := make(chan error)
		go func() { stepDownErr <- cluster.GetGroup(1, 1).StepDown(t.Context()) }()
		for status := range cluster.GetGroup(1, 1).Watch(t.Context()) {
			if status.Leader == 0 {
				break
			}
		}
		if status := fetchStatus(t, cluster.GetHost(1), ""); !status.Healthy {
			t.Errorf("the host reports %+v during a handover", status.Problems)
		}
		if err := <-stepDownErr; err != nil {
			t.Fatal(err)
		}
	})
}

func TestStatusExplainsFullDiskAndLag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := diagnosistest.StartCluster(t, 3, 1)
		cluster.FillDisk(3)
		for range laggingEntryCount {
			cluster.GetGroup(1, 1).ProposeAsync([]byte("entry"))
		}
		status := waitForProblems(t, cluster, 1, "lagging:1")
		if status.Hosts[2].MaxLag != laggingEntryCount || status.Hosts[1].MaxLag != 0 {
			t.Fatalf("the hosts are %+v, expected a lag of %d on host 3 only", status.Hosts, laggingEntryCount)
		}
		if problem := fetchStatus(t, cluster.GetHost(3), "").Problems[0]; problem.Kind != ProblemDisk ||
			!strings.Contains(problem.Detail, "no space") {
			t.Fatalf("the first problem is %+v, expected the full disk", problem)
		}
		cluster.RepairDisk(3)
		waitForProblems(t, cluster, 3, "")
		waitForProblems(t, cluster, 1, "")
	})
}

func startMemoryHost(t *testing.T, groupCount int, jobs ...termraft.Job) *termraft.Host {
	listener, err := memnet.New().Listen("host1.invalid:1")
	if err != nil {
		t.Fatal(err)
	}
	config := termraft.Config{ClusterID: "test", Listener: listener, InsecurePlaintext: true}
	return diagnosistest.StartSingleHost(t, config, groupCount, jobs...)
}

func TestStatusFollowsJobs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stuckJob, release := diagnosistest.NewStuckJob("stuck", errors.New("the cause"))
		defer release()
		host := startMemoryHost(t, 1, stuckJob,
			termraft.Job{Name: "done", Run: func(context.Context, *termraft.Term) error { return nil }})
		expectStates := func(expected string) {
			t.Helper()
			synctest.Wait()
			var states []string
			for _, job := range fetchStatus(t, host, "").Groups[0].Jobs {
				states = append(states, job.Name+":"+string(job.State))
			}
			if actual := strings.Join(states, " "); actual != expected {
				t.Fatalf("the jobs are %s, expected %s", actual, expected)
			}
		}
		expectStates("stuck:stopping done:done")
		term, _ := host.Groups()[0].CurrentTerm()
		term.Go("child", func(context.Context) error { time.Sleep(time.Second); return nil })
		expectStates("stuck:stopping done:done child:running")
		waitForHostProblems(t, host, "replica_error:1 job_stuck:1")
		expectStates("stuck:stuck done:done")
		release()
		expectStates("stuck:restarting done:done")
		problem := waitForHostProblems(t, host, "job_failing:1").Problems[0]
		if !strings.Contains(problem.Detail, "the cause") {
			t.Fatalf("the problem is %+v, expected the job's error", problem)
		}
		group := host.Groups()[0]
		if err := group.Stop(t.Context()); err != nil {
			t.Fatal(err)
		}
		for _, job := range group.Jobs() {
			if job.State != termraft.JobIdle {
				t.Errorf("job %q is %s after the stop, expected idle", job.Name, job.State)
			}
		}
		waitForHostProblems(t, host, "stopped:1")
		expectFailure(t, host, "delete-group?groups=1", "[1]", false)
		expectSuccess(t, host, "delete-group?groups=1&force=true", "[1]")
		waitForHostProblems(t, host, "")
	})
}

func TestGroupsAreFilteredAndPagedWithProblemsFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		job := termraft.Job{Name: "job", Run: func(_ context.Context, term *termraft.Term) error {
			if term.Group().ID() == 77 {
				return errors.New("failure")
			}
			return nil
		}}
		host := startMemoryHost(t, 120, job)
		waitForHostProblems(t, host, "job_failing:1")
		for query, expected := range map[string]string{
			"limit=3": "120 [77 1 2]", "limit=3&offset=118": "120 [119 120]", "offset=999": "120 []",
			"problem=job_failing": "1 [77]", "groups=9,3,999": "2 [3 9]", "member=2": "0 []",
			"leader=1&limit=0": "120 []",
		} {
			status := fetchStatus(t, host, query)
			var ids []termraft.GroupID
			for _, group := range status.Groups {
				ids = append(ids, group.ID)
			}
			if actual := fmt.Sprint(status.MatchCount, ids); actual != expected {
				t.Errorf("%s gave %s, expected %s", query, actual, expected)
			}
		}
	})
}

func TestProblemsOfOneKindAreBounded(t *testing.T) {
	set := problemSet{}
	for group := range termraft.GroupID(1000) {
		set.addFinding(finding{kind: ProblemReplicaError, summary: fmt.Sprint("error ", group)}, group+1)
	}
	problems := set.listProblems()
	if len(problems) != maxSummariesPerKind+1 || problems[0].GroupCount != 1000-maxSummariesPerKind {
		t.Fatalf("the problems are %+v", problems)
	}
}

func BenchmarkStatusOf30000Groups(b *testing.B) {
	host := diagnosistest.StartSingleHost(b, termraft.Config{ClusterID: "test"}, 30_000)
	for name, target := range map[string]string{"page": "/", "json": "/api/status", "all": "/api/status?limit=30000"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.ReportMetric(float64(len(expectBody(b, host, http.MethodGet, target, http.StatusOK))), "body-bytes")
			}
		})
	}
}

func TestStatusOfSurvivorDoesNotBlameGroupThatItHasLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := diagnosistest.StartCluster(t, 4, 2)
		host := cluster.GetHost(1)
		require.NoError(t, cluster.GetHost(4).WaitReady(t.Context()))
		require.NoError(t, host.SetGroupPlacement(t.Context(), 2, termraft.Placement{Voters: []termraft.HostID{2, 3, 4}}))
		cluster.WaitUntil("host 1 has deleted group 2", func() bool { return len(host.StoredGroups()) == 1 })
		for _, id := range cluster.GetHostIDs() {
			cluster.StopHost(id)
		}
		cluster.StartHost(1)
		time.Sleep(10 * host.Info().ElectionTimeout)
		status := waitForProblems(t, cluster, 1, "leaderless:1 catalog_no_majority:0 unconfirmed:1")
		if groups := status.Problems[0].SampleGroups; groups[0] != 1 {
			t.Errorf("the leaderless groups are %v, expected group 1", groups)
		}
	})
}

func TestHostIsUnhealthyUntilOnUnknownGroupHasBeenAskedForItsStoredGroups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := termraft.Config{
			ClusterID: "test", HostID: 1, DataDir: "/data", FS: vfs.NewMemory(), Logger: slog.New(slog.DiscardHandler),
			OnUnknownGroup: func(id termraft.GroupID) (termraft.GroupConfig, bool) {
				return termraft.GroupConfig{ID: id, StateMachine: diagnosistest.Machine{}}, id == 1
			},
		}
		openHost := func() *termraft.Host {
			listener, err := memnet.New().Listen("host1.invalid:1")
			require.NoError(t, err)
			config.Listener, config.InsecurePlaintext = listener, true
			host, err := termraft.Open(config)
			require.NoError(t, err)
			return host
		}
		host := openHost()
		require.NoError(t, host.InitCluster(t.Context()))
		for id := range termraft.GroupID(2) {
			_, err := host.StartGroup(termraft.GroupConfig{
				ID: id + 1, InitialVoters: []termraft.HostID{1}, StateMachine: diagnosistest.Machine{},
			})
			require.NoError(t, err)
		}
		require.NoError(t, host.WaitReady(t.Context()))
		require.NoError(t, host.Close())

		host = openHost()
		defer func() { require.NoError(t, host.Close()) }()
		status := fetchStatus(t, host, "")
		expectParts(t, formatProblems(&status), "starting:2")
		if status = waitForHostProblems(t, host, "stopped:1"); !status.Healthy || len(status.Groups) != 1 {
			t.Errorf("the status is %+v, expected a healthy host with 1 group", status)
		}
	})
}

func TestSoleVoterIsUnhealthyUntilItsLearnerVotes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := diagnosistest.StartCluster(t, 3, 1)
		host := cluster.GetHost(1)
		expectSuccess(t, host, "remove-member?groups=1&host=2&wait=true", "[1]")
		expectSuccess(t, host, "remove-member?groups=1&host=3&wait=true", "[1]")
		waitForProblems(t, cluster, 1, "")
		cluster.IsolateHost(2)
		expectSuccess(t, host, "add-member?groups=1&host=2", "[1]")
		if status := fetchStatus(t, host, ""); status.Healthy || formatProblems(&status) != "recovering:1 learner:1" {
			t.Fatalf("the problems are %+v, expected a warning of the single copy", status.Problems)
		}
		cluster.HealNetwork()
		waitForProblems(t, cluster, 1, "")
		expectMembers(t, host, 1, "[1 2]")
	})
}
