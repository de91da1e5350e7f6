//go:build linux

package driver

import (
	"strings"
	"testing"
)

func TestOnlyAnyReplicaSystemsForwardInBlockingWorkload(t *testing.T) {
	workload, err := FindWorkload("blocking")
	if err != nil {
		t.Fatal(err)
	}
	trials, _, err := listTrials(&Options{RoundCount: 1}, workload)
	if err != nil || len(trials) != 5 {
		t.Fatalf("workload has %d trials (error %v), expected 5", len(trials), err)
	}
	for _, next := range trials {
		if expected := strings.HasSuffix(next.candidate.Name, "-any"); next.config.Forward != expected {
			t.Errorf("%s: Forward is %t, expected %t", next.name, next.config.Forward, expected)
		}
	}
}
