package scenario

import (
	"encoding/json"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

const baseFields = `"hosts": 5, "groups": 10, "replicas": 5, "workers": 100, ` +
	`"phases": [{"duration_s": 30, "rate": 1000}]`

// parseFields parses the base scenario; fields add to it or replace its members.
func parseFields(fields string) (*Scenario, error) {
	return Parse([]byte("{" + baseFields + ", " + fields + "}"))
}

func mustParseFields(t *testing.T, fields string) *Scenario {
	t.Helper()
	s, err := parseFields(fields)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestParseNamesTheInvalidField(t *testing.T) {
	phase := func(fields string) string { return `"phases": [{"duration_s": 30, "rate": 1, ` + fields + `}]` }
	fault := func(fields string) string { return `"faults": [{"at_s": 1, "duration_s": 2, ` + fields + `}]` }
	class := func(fields string) string {
		return `"state": {"objects": 10, "object_bytes": 100}, "classes": [{"name": "a", "phases": [{"duration_s": 1}], ` + fields + `}]`
	}
	for _, test := range []struct{ fields, expected string }{
		{`"host_count": 3`, `unknown field "host_count"`},
		{`"hosts": "five"`, "hosts"},
		{`"hosts": 0`, "hosts is 0"},
		{`"groups": -1`, "groups is -1"},
		{`"replicas": 6`, "replicas is 6: must be from 1 to 5"},
		{`"workers": -1`, "workers is -1"},
		{`"election_timeout_ms": 0`, "election_timeout_ms is 0"},
		{`"load": "remote"`, `load is "remote"`},
		{`"scatter_width": 2`, "scatter_width is 2"},
		{`"watch_timeout_ms": 5000`, "watch_timeout_ms is 5000: needs watches"},
		{`"connect_gradually": true`, `connect_gradually is true: needs the load "workers"`},
		{`"connect_before_load": true`, `connect_before_load is true: needs the load "workers"`},
		{`"ballast_bytes": 4000000000`, "ballast_bytes is 4000000000"},
		{`"load": "embedded", "client_machines": 1`, "client_machines is 1"},
		{`"load_machines": [1, 1]`, "load_machines[1] is 1: is listed twice"},
		{`"lease_s": 0.01`, "lease_s is 0.01"},
		{`"volume": {"iops": -1}`, "volume.iops is -1"},
		{`"zone_round_trip_ms": 2`, "zone_round_trip_ms is 2: needs at least 2 zones"},
		{`"client_round_trip_ms": -1`, "client_round_trip_ms is -1"},
		{`"state": {"store": "tape"}`, `state.store is "tape"`},
		{`"state": {"objects": 9}`, "state.objects is 9"},
		{`"state": {"objects": 10, "object_bytes": 8}`, "state.object_bytes is 8"},
		{`"classes": [{"name": "a"}]`, "state is absent"},
		{class(`"groups": 9`), "needs a first element of classes that uses all groups"},
		{class(`"name": "tasks"`), `classes[0].name is "tasks"`},
		{class(`"phases": [{"duration_s": 1, "rate": -1}]`), "classes[0].phases[0].rate is -1"},
		{class(`"phases": [{"duration_s": 31}]`), "classes[0].phases is 31s long"},
		{fault(`"kind": "rolling_restart", "hosts": [0], "upgrade": true`), "faults[0].upgrade is true"},
		{`"phases": []`, "phases is empty"},
		{phase(`"rate": -5`), "phases[0].rate is -5"},
		{phase(`"duration_s": 0`), "phases[0].duration_s is 0"},
		{phase(`"arrival": "random"`), `phases[0].arrival is "random"`},
		{phase(`"arrival": "burst"`), "phases[0].burst_period_ms is 0"},
		{phase(`"read_fraction": 1`), "phases[0].read_fraction is 1"},
		{phase(`"payload_bytes": [{"size": 9000000, "weight": 1}]`), "phases[0].payload_bytes[0].size is 9000000"},
		{phase(`"payload_bytes": [{"size": 9}]`), "must have a positive weight"},
		{fault(`"kind": "reboot", "hosts": [0]`), `faults[0].kind is "reboot"`},
		{fault(`"kind": "kill"`), "faults[0].hosts is empty"},
		{fault(`"kind": "kill", "hosts": [5]`), "faults[0].hosts[0] is 5: must be from 0 to 4"},
		{fault(`"kind": "kill", "hosts": [0], "at_s": 31`), "faults[0].at_s is 31"},
		{fault(`"kind": "kill", "hosts": [0], "repeat_every_s": 1`), "faults[0].repeat_every_s is 1"},
		{fault(`"kind": "kill", "hosts": [0], "repeat_every_s": 3, "until_s": 0.5`), "faults[0].until_s is 0.5"},
		{fault(`"kind": "pause", "hosts": [0], "duration_s": 0`), "faults[0].duration_s is 0"},
		{fault(`"kind": "bridge", "hosts": [0]`), "exactly two hosts"},
		{fault(`"kind": "partition", "hosts": [0, 1, 2, 3, 4]`), "outside the partition"},
		{fault(`"kind": "flaky", "hosts": [0]`), "faults[0].delay_ms is 0"},
		{fault(`"kind": "flaky", "hosts": [0], "loss": 5`), "faults[0].loss is 5"},
		{fault(`"kind": "slow_disk", "hosts": [0]`), "faults[0].delay_ms is 0"},
		{fault(`"kind": "step_down"`), "faults[0].per_second is 0"},
		{fault(`"kind": "step_down", "per_second": 1, "groups": 11`), "faults[0].groups is 11"},
		{fault(`"kind": "rollback", "hosts": [0], "restore": "tape"`), `faults[0].restore is "tape"`},
		{fault(`"kind": "rollback", "hosts": [0], "backup_age_s": 2`), "faults[0].backup_age_s is 2"},
		{fault(`"kind": "replace_member", "hosts": [0]}, {"kind": "replace_member", "hosts": [0]`), "already replaced"},
	} {
		if _, err := parseFields(test.fields); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s: the error is %v, expected it to contain %q", test.fields, err, test.expected)
		}
	}
}

func readText(t *testing.T, text string) (*Scenario, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "scenario.json")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return ReadFile(path)
}

func TestReadFileNamesTheDefectOfTheText(t *testing.T) {
	const frequentFault = `{"kind": "kill", "hosts": [0], "repeat_every_s": 0.001}`
	for expected, fields := range map[string]string{
		"line 3":                         "\n\n\"seed\": 1,",
		"after top-level value":          `"seed": 1} {"seed": 2`,
		"unexpected end":                 `"faults": [{"at_s": 1`,
		`line 2: duplicate key "faults"`: "\"faults\": [],\n\"faults\": []",
		`duplicate key "Hosts"`:          `"faults": [{"kind": "kill", "hosts": [0], "Hosts": [1]}]`,
		"limit of 1 MiB":                 `"name": "` + strings.Repeat("x", 1<<20) + `"`,
		"1200000 occurrences":            `"faults": [` + strings.Repeat(frequentFault+",", 39) + frequentFault + "]",
		"faults[0].kind":                 `"faults": [` + strings.Repeat("{},", 1000) + "{}]",
	} {
		_, err := readText(t, "{"+baseFields+", "+fields+"}")
		if err == nil || !strings.Contains(err.Error(), expected) || strings.Count(err.Error(), "\n") >= 20 {
			t.Errorf("the error is %.300v, expected at most 20 lines that contain %q", err, expected)
		}
	}
}

func TestReadFileAcceptsZeroFieldsAndAByteOrderMark(t *testing.T) {
	fields := `"load": "", "scatter_width": 0, "faults": [{"at_s": 1, "kind": "kill", "hosts": [0], "duration_s": 0,
		"delay_ms": 0, "loss": 0, "per_second": 0, "groups": 0, "repeat_every_s": 0, "until_s": 0}]`
	marked, err := readText(t, "\ufeff{"+baseFields+",\r\n"+fields+"}\r\n")
	if err != nil || !reflect.DeepEqual(marked, mustParseFields(t, fields)) {
		t.Errorf("ReadFile returned %+v, %v", marked, err)
	}
}

func TestScenarioFilesAreValid(t *testing.T) {
	remainingKinds := slices.Clone(Kinds)
	err := filepath.WalkDir("../../../scenarios", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".json" {
			return err
		}
		s, err := ReadFile(path)
		if err != nil {
			return err
		}
		for _, fault := range s.Faults {
			remainingKinds = slices.DeleteFunc(remainingKinds, func(kind Kind) bool { return kind == fault.Kind })
		}
		_, err = NewPlacement(s, 1)
		return err
	})
	if err != nil || len(remainingKinds) > 0 {
		t.Errorf("the error is %v, and the kinds without a scenario are %v", err, remainingKinds)
	}
}

func TestDemoIsValidAndSurvivesEncoding(t *testing.T) {
	for _, coreCount := range []int{1, 2, 8, 256} {
		demo := NewDemo(coreCount)
		encoded, err := json.Marshal(demo)
		if err != nil {
			t.Fatal(err)
		}
		if decoded, err := Parse(encoded); err != nil || !reflect.DeepEqual(decoded, demo) {
			t.Errorf("%d cores: Parse returned %+v, %v; expected %+v", coreCount, decoded, err, demo)
		}
	}
}

func TestDerivedLeaseCoversTheColdestGroup(t *testing.T) {
	if lease := mustParseFields(t, `"seed": 1`).Lease; lease != 10 {
		t.Errorf("the lease is %v s, expected 10 election timeouts", lease)
	}
	// Each of a group's 1,000 workers renews every 10 s.
	if lease := mustParseFields(t, `"workers": 10000`).Lease; lease < 20 || lease > 21 {
		t.Errorf("the lease is %v s, expected about 20 s", lease)
	}
}

func TestRankingShiftsOnlyAtEpochBoundaries(t *testing.T) {
	s := mustParseFields(t, `"groups": 50, "phases": [{"duration_s": 2, "rate": 1, "zipf_s": 1},
		{"duration_s": 5, "rate": 1, "zipf_s": 1, "hot_shift_s": 2}]`)
	rankAt := func(at Seconds) []int { return s.RankGroups(s.FindEpoch(at.Duration())) }
	if !slices.Equal(rankAt(-1), rankAt(1.9)) || !slices.Equal(rankAt(4), rankAt(5.9)) ||
		slices.Equal(rankAt(3.9), rankAt(4)) {
		t.Error("expected the ranking to change at 4 s, and not within an epoch")
	}
	epoch := s.FindEpoch(time.Hour)
	if epoch.Start != 6*time.Second || epoch.End != 7*time.Second {
		t.Errorf("the last epoch is %+v, expected 6 s to 7 s", epoch)
	}
	weights, ranks := s.WeighGroups(epoch), s.RankGroups(epoch)
	if ratio := weights[slices.Index(ranks, 0)] / weights[slices.Index(ranks, 9)]; math.Abs(ratio-10) > 1e-9 {
		t.Errorf("rank 0 has %v times the weight of rank 9, expected 10", ratio)
	}
}
