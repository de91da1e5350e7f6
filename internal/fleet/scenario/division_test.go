package scenario

import (
	"math"
	"reflect"
	"testing"
)

func TestPartWithTheHeaviestWeightGetsTheLightestOthers(t *testing.T) {
	parts := DivideWeights([]float64{10, 1, 4, 2, 3}, 2)
	if expected := [][]int{{0, 1}, {2, 3, 4}}; !reflect.DeepEqual(parts, expected) {
		t.Errorf("the parts are %v, expected %v", parts, expected)
	}
}

func TestClientMachinesGetEqualSharesOfSkewedLoad(t *testing.T) {
	const clientMachineCount = 6
	s := mustParseFields(t, `"groups": 3000, "client_machines": 6, "phases": [{"duration_s": 1, "rate": 1000, "zipf_s": 0.99}]`)
	placement, err := NewPlacement(s, s.Hosts+clientMachineCount)
	if err != nil {
		t.Fatal(err)
	}
	weights := s.WeighGroupsAtPeak()
	for machine := s.Hosts; machine < s.Hosts+clientMachineCount; machine++ {
		groups, share := placement.ListDrivenGroups(machine), 0.0
		for _, group := range groups {
			share += weights[group]
		}
		if len(groups) != s.Groups/clientMachineCount || math.Abs(share*clientMachineCount-1) > 0.02 {
			t.Errorf("machine %d drives %d groups with %.3f of the load, expected a sixth of both", machine, len(groups), share)
		}
	}
}
