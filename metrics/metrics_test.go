package metrics

import (
	"errors"
	"os"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/diagnosis/diagnosistest"
	"github.com/lorimer-scheduling/termraft/internal/memnet"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// scrapeHost returns the values by name and label value, such as "termraft_proposals_total/unknown".
func scrapeHost(t testing.TB, host *termraft.Host, options Options) map[string]float64 {
	registry := prometheus.NewPedanticRegistry()
	require.NoError(t, registry.Register(NewCollector(host, options)))
	families, err := registry.Gather()
	require.NoError(t, err)
	values := map[string]float64{}
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			name := family.GetName()
			for _, label := range metric.GetLabel() {
				name += "/" + label.GetValue()
			}
			values[name] = metric.GetGauge().GetValue() + metric.GetCounter().GetValue() +
				float64(metric.GetHistogram().GetSampleCount())
		}
	}
	return values
}

func expectValues(t *testing.T, host *termraft.Host, expectedValues map[string]float64) {
	t.Helper()
	values := scrapeHost(t, host, Options{PerGroup: true})
	for name, expected := range expectedValues {
		if value, exists := values["termraft_"+name]; !exists || value != expected {
			t.Errorf("%s on host %d is %v (exists: %v), expected %v", name, host.ID(), value, exists, expected)
		}
	}
}

func TestMetricsFollowProposalsAndFaults(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := diagnosistest.StartCluster(t, 3, 2)
		host, group := cluster.GetHost(1), cluster.GetGroup(1, 1)
		cluster.FillDisk(3)
		for range 5 {
			_, err := group.Propose(t.Context(), []byte("entry"))
			require.NoError(t, err)
		}
		time.Sleep(3 * time.Second)
		expectValues(t, host, map[string]float64{
			"groups": 2, "leaders": 2, "leaderless_groups": 0, "degraded_groups": 0, "disk_faulty": 0,
			"proposals_total/committed": 5, "proposals_total/unknown": 0, "commit_duration_seconds": 5,
			"max_replication_lag_entries": 5, "group_replication_lag_entries/1": 5,
			"group_replication_lag_entries/2": 0,
			"group_is_leader/2":               1,
			"group_commit_index/1":            float64(group.Status().CommitIndex), "connected_peers": 2,
		})
		expectValues(t, cluster.GetHost(3), map[string]float64{"disk_faulty": 1, "failing_groups": 2, "leaders": 0})
		cluster.CrashHost(3)
		time.Sleep(3 * time.Second)
		expectValues(t, host, map[string]float64{"degraded_groups": 2, "at_risk_groups": 2})
		cluster.CrashHost(2)
		for _, expected := range []error{termraft.ErrOutcomeUnknown, termraft.ErrNotLeader} {
			if _, err := group.Propose(t.Context(), nil); !errors.Is(err, expected) {
				t.Fatalf("the proposal gave %v, expected %v", err, expected)
			}
			time.Sleep(3 * time.Second)
		}
		expectValues(t, host, map[string]float64{
			"leaderless_groups": 2, "group_has_leader/1": 0,
			"proposals_total/unknown": 1, "proposals_total/not_leader": 1,
		})
		cluster.RepairDisk(3)
		cluster.StartHost(2)
		cluster.StartHost(3)
	})
}

func TestCommitLatencyFallsInItsBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := diagnosistest.StartCluster(t, 3, 1)
		time.Sleep(time.Second)
		before := cluster.GetHost(1).Stats().CommitLatency
		for _, id := range cluster.GetHostIDs() {
			cluster.SetDiskHook(id, func(operation vfs.Operation, _ string) error {
				if operation == vfs.OperationSync {
					time.Sleep(20 * time.Millisecond)
				}
				return nil
			})
		}
		cluster.Propose(1, nil)
		synctest.Wait() // The followers can commit the entry before the leader has recorded its own sync.
		stats := cluster.GetHost(1).Stats()
		for _, bucket := range stats.CommitLatency.Buckets {
			expected := convertBool(bucket.UpperBound > stats.CommitLatency.Sum)
			if bucket.CumulativeCount != uint64(expected) {
				t.Errorf("the bucket is %+v after one commit of %v", bucket, stats.CommitLatency.Sum)
			}
		}
		if before.Count != 0 || min(stats.CommitLatency.Sum, stats.SyncLatency.Sum) < 20*time.Millisecond {
			t.Errorf("the sums are %v and %v, expected at least 20ms", stats.CommitLatency.Sum, stats.SyncLatency.Sum)
		}
	})
}

func TestStuckAndFailedJobsAreCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener, err := memnet.New().Listen("host1.invalid:1")
		require.NoError(t, err)
		job, release := diagnosistest.NewStuckJob("job", errors.New("failure"))
		config := termraft.Config{ClusterID: "test", Listener: listener, InsecurePlaintext: true}
		host := diagnosistest.StartSingleHost(t, config, 2, job)
		time.Sleep(4 * time.Second)
		expectValues(t, host, map[string]float64{"stuck_jobs": 2, "job_failures_total": 0})
		release()
		time.Sleep(100 * time.Millisecond)
		expectValues(t, host, map[string]float64{"stuck_jobs": 0, "job_failures_total": 2})
	})
}

func TestSeriesGrowWithGroupsOnlyOnRequest(t *testing.T) {
	config := termraft.Config{ClusterID: "test"}
	small, large := diagnosistest.StartSingleHost(t, config, 1), diagnosistest.StartSingleHost(t, config, 200)
	baseCount := len(scrapeHost(t, small, Options{}))
	if count := len(scrapeHost(t, large, Options{})); count != baseCount {
		t.Errorf("200 groups give %d series, expected %d", count, baseCount)
	}
	if count := len(scrapeHost(t, large, Options{PerGroup: true})); count != baseCount+9*200 {
		t.Errorf("PerGroup gives %d series, expected %d", count, baseCount+9*200)
	}
	registry := prometheus.NewPedanticRegistry()
	for label, host := range map[string]*termraft.Host{"small": small, "large": large} {
		options := Options{PerGroup: true, Labels: prometheus.Labels{"host": label}}
		require.NoError(t, registry.Register(NewCollector(host, options)))
	}
	if problems, err := testutil.GatherAndLint(registry); err != nil || len(problems) > 0 {
		t.Errorf("the linter gave %v and %v", problems, err)
	}
}

func TestAlertsAndManualNameExistingMetrics(t *testing.T) {
	exported := map[string]bool{}
	host := diagnosistest.StartSingleHost(t, termraft.Config{ClusterID: "test", TLS: newTLSConfig(t, 0)}, 1)
	for series := range scrapeHost(t, host, Options{PerGroup: true}) {
		name, _, _ := strings.Cut(series, "/")
		exported[name] = true
	}
	alerts, alertsErr := os.ReadFile("alerts.yml")
	manual, manualErr := os.ReadFile("../docs/observability.md")
	require.NoError(t, errors.Join(alertsErr, manualErr))
	for _, text := range [][]byte{alerts, manual} {
		names := regexp.MustCompile(`termraft_\w+`).FindAllString(string(text), -1)
		if len(names) == 0 {
			t.Fatal("the file names no metric")
		}
		for _, name := range names {
			if !exported[strings.Replace(name, "_seconds_bucket", "_seconds", 1)] {
				t.Errorf("metric %s is not exported", name)
			}
		}
	}
	for name := range exported {
		if !strings.Contains(string(manual), "`"+name+"`") {
			t.Errorf("metric %s is not in the manual", name)
		}
	}
}

func BenchmarkScrapeOf30000Groups(b *testing.B) {
	host := diagnosistest.StartSingleHost(b, termraft.Config{ClusterID: "test"}, 30_000)
	for b.Loop() {
		scrapeHost(b, host, Options{})
	}
}
