package scenario

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"
)

func TestGeneratedScenariosParseAndLeaveAMajority(t *testing.T) {
	shapes := map[string]bool{}
	for seed := range int64(1000) {
		duration := Seconds(4 + seed%8)
		generated, err := Generate(seed, 1000, duration)
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		if repeated, _ := Generate(seed, 1000, duration); !reflect.DeepEqual(generated, repeated) {
			t.Fatalf("seed %d gives two different scenarios", seed)
		}
		data, _ := json.Marshal(generated)
		if _, err := Parse(data); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		shape, _, _ := strings.Cut(generated.Name, "-")
		shapes[shape] = true
		faultyHosts := map[int]bool{}
		for _, fault := range generated.Faults {
			faultyHosts[fault.Hosts[0]] = true
		}
		if shape == "minority" && len(faultyHosts) != generated.Replicas/2 {
			t.Errorf("seed %d has %d faulty hosts for %d replicas", seed, len(faultyHosts), generated.Replicas)
		}
		if end := generated.GetFaultsEnd(); end >= duration.Duration() {
			t.Errorf("seed %d: the faults end at %v, expected before %v s", seed, end, duration)
		}
	}
	if len(shapes) != 3 {
		t.Errorf("the shapes are %v, expected 3", shapes)
	}
}

func TestGenerateRefusesAShortDuration(t *testing.T) {
	if _, err := Generate(1, 1000, 3); err == nil || !strings.Contains(err.Error(), "duration is 3") {
		t.Errorf("the error is %v, expected it to name the duration", err)
	}
}
