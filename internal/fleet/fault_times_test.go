package fleet

import (
	"strings"
	"testing"
	"time"
)

func TestFaultTimesMustNameAnExternalFaultWithinTheLoad(t *testing.T) {
	s := parseScenario(t, formatScenario(10, `"faults": [{"kind": "kill", "hosts": [0], "external": true},
		{"kind": "kill", "hosts": [1]}]`))
	for expected, measured := range map[string]FaultTime{
		"fault is 1":           {Fault: 1, Start: 101, End: 102},
		"fault is 2":           {Fault: 2, Start: 101, End: 102},
		"from -1.0 s to 2.0 s": {Start: 99, End: 102},
		"from 3.0 s to 2.0 s":  {Start: 103, End: 102},
		"from 1.0 s to 11.0 s": {Start: 101, End: 111},
	} {
		err := applyFaultTimes(s, []FaultTime{measured}, time.Unix(100, 0))
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected it to contain %q", err, expected)
		}
	}
}
