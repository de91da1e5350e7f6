package fleet

import (
	"reflect"
	"strings"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/fleet/workload"
)

const objectFields = `"state": {"objects": 400, "object_bytes": 3200}, "classes": [
	{"name": "objects", "clients": 6, "phases": [{"duration_s": 4, "rate": 200, "arrival": "uniform", "read_fraction": 0.5}]},
	{"name": "tenant", "groups": 1, "phases": [{"duration_s": 2}, {"duration_s": 1, "rate": 100, "arrival": "uniform"}]}]`

func TestConditionsDelayEveryClass(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	defer printLogsOnFailure(t, directory)
	s := parseScenario(t, formatScenario(4, objectFields+
		`, "measure_stalls": true, "trace_stages": true,
		"zones": 3, "zone_round_trip_ms": 30, "client_round_trip_ms": 40, "volume": {"sync_ms": 20}`))
	summary, err := RunLocal(t.Context(), newOptions(s, directory, t.Output()))
	if err != nil {
		t.Fatal(err)
	}
	result := mergeSummaries(t, summary)
	if !result.Passed || len(result.Classes) != 4 || result.Classes[3].Offered != 100 {
		t.Fatalf("the classes are %+v, expected a passed run with 4, of which the last offers 100 writes", result.Classes)
	}
	var offered int64
	for _, class := range result.Classes {
		offered += class.Offered
		if class.Latency.P50 < 40+30+20 || class.Reads > 0 && class.ReadLatency.P50 < 40+30 {
			t.Errorf("%s has writes of %v and reads of %v, expected two round trips, and a sync for a write",
				class.Name, class.Latency, class.ReadLatency)
		}
	}
	if offered != result.Offered {
		t.Errorf("the classes offered %d writes, expected the run's %d", offered, result.Offered)
	}
	for _, name := range []string{"generator", "volume", "zones", "clients"} {
		if _, exists := result.Lateness[name]; !exists {
			t.Errorf("the lateness is %v, expected the key %q", result.Lateness, name)
		}
	}
	if stages := result.ProposalStages; stages == nil || stages.Median["log"] < 20 {
		t.Errorf("the stages of the proposals are %+v, expected at least a sync in the median's log", stages)
	}
	if len(result.Hosts) != s.Hosts || len(result.Phases[0].Machines) != 1 {
		t.Errorf("the hosts are %+v and the machines %+v, expected %d and 1", result.Hosts, result.Phases[0].Machines, s.Hosts)
	}
	if writtenBytes := result.Extras["volume_written_bytes"]; writtenBytes < 3*400*3200 {
		t.Errorf("the volumes wrote %v bytes, expected at least 3 replicas of the objects", writtenBytes)
	}
}

func TestMissingHostExecutableNamesTheBuildCommand(t *testing.T) {
	for _, fields := range []string{
		`"faults": [{"kind": "rolling_restart", "upgrade": true, "duration_s": 1}]`,
		strings.Replace(objectFields, `{`, `{"store": "pebble", `, 1),
	} {
		_, err := RunLocal(t.Context(), newOptions(parseScenario(t, formatScenario(4, fields)), t.TempDir(), t.Output()))
		if err == nil || !strings.Contains(err.Error(), "scenarios/cell/build") {
			t.Errorf("the error for %s is %v, expected the build command", fields, err)
		}
	}
}

func TestHotGroupIsSplitAmongProcesses(t *testing.T) {
	assign := func(group, part, partCount int) workload.Assignment {
		return workload.Assignment{Group: group, Part: part, PartCount: partCount}
	}
	for splitsGroups, expected := range map[bool][][]workload.Assignment{
		false: {{assign(0, 0, 1)}, {assign(2, 0, 1), assign(3, 0, 1)}},
		true:  {{assign(0, 0, 2), assign(3, 0, 1)}, {assign(0, 1, 2), assign(2, 0, 1)}},
	} {
		if divided := divideLoad([]int{0, 2, 3}, []float64{10, 50, 1, 2}, 2, splitsGroups); !reflect.DeepEqual(divided, expected) {
			t.Errorf("splitsGroups is %v: the assignments are %v, expected %v", splitsGroups, divided, expected)
		}
	}
}
