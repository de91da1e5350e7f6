package scenario

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func parseWithFaults(fields, faults string) (*Scenario, error) {
	return Parse(fmt.Appendf(nil, `{"hosts": 5, "groups": 1, "replicas": 5, "phases": [{"duration_s": 9}], %s,
		"faults": [%s]}`, fields, faults))
}

func TestManagedScenarioErrorsNameTheField(t *testing.T) {
	const managed = `"managed": true`
	for expected, test := range map[string]struct{ fields, faults string }{
		"needs managed to be true":         {`"zones": 3`, `{"kind": "zone_loss", "hosts": [0]}`},
		"needs managed to be false":        {managed, `{"kind": "replace_member", "hosts": [0]}`},
		"needs zones":                      {managed, `{"kind": "zone_loss", "hosts": [0]}`},
		"continue with the unused index 5": {managed, `{"kind": "add_hosts", "hosts": [4]}`},
		"at most the 4 hosts":              {managed, `{"kind": "host_loss", "hosts": [0]}`},
		"managed is true":                  {managed + `, "load": "embedded"`, ""},
		"dead_host_timeout_s is 0.5":       {`"dead_host_timeout_s": 0.5`, ""},
	} {
		if _, err := parseWithFaults(test.fields, test.faults); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected one with %q", err, expected)
		}
	}
}

func TestHostStepExtendsTheListedHosts(t *testing.T) {
	s, err := parseWithFaults(`"seed": 1`, `{"kind": "kill", "hosts": [2], "host_step": 2}`)
	if err != nil || !slices.Equal(s.Faults[0].Hosts, []int{2, 4}) {
		t.Errorf("the scenario is %+v with the error %v, expected the hosts [2 4]", s, err)
	}
}

func TestZoneLossIncludesAddedHosts(t *testing.T) {
	s, err := parseWithFaults(`"managed": true, "zones": 3`,
		`{"kind": "add_hosts", "hosts": [5, 6]}, {"at_s": 5, "kind": "zone_loss", "hosts": [0]}`)
	if err != nil {
		t.Fatal(err)
	}
	if hosts, operator := s.Faults[1].Hosts, s.FindOperatorHost(); !slices.Equal(hosts, []int{0, 3, 6}) || operator != 1 {
		t.Errorf("the zone has hosts %v and the operator is on host %d, expected [0 3 6] and 1", hosts, operator)
	}
}
