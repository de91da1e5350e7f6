package history

import "testing"

func TestMissingFinalReplicaIsUnverified(t *testing.T) {
	group := GroupSummary{Group: 1, LastAcknowledged: 5, Replicas: []ReplicaSummary{{Host: 0, Index: 5}, {Host: 1, Index: 5}}}
	for replicaCount, expected := range map[int]int64{2: 0, 3: 1} {
		var findings Findings
		CompareMachines([][]GroupSummary{{group}}, replicaCount, &findings)
		if actual := findings[RuleDurability].Unverified; actual != expected {
			t.Errorf("2 of %d replicas: %d unverified cases, expected %d", replicaCount, actual, expected)
		}
	}
}

func TestCrashExcusesOnlyTheCrashedReplica(t *testing.T) {
	for survivorIndex, expectedCount := range map[uint64]int{9: 1, 10: 0} {
		summary := GroupSummary{LastAcknowledged: 10, Replicas: []ReplicaSummary{
			{Host: 1, Index: 5, HasCrashed: true}, {Host: 2, Index: survivorIndex},
		}}
		var findings Findings
		summary.checkDurability(2, &findings)
		if actual := findings[RuleDurability]; len(actual.Violations) != expectedCount || actual.Unverified != 1 {
			t.Errorf("survivor at index %d: %+v, expected %d violations and 1 unverified",
				survivorIndex, actual, expectedCount)
		}
	}
}
