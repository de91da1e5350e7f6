package history

import "testing"

func TestCrashExcusesOnlyTheCrashedReplica(t *testing.T) {
	for survivorIndex, expectedCount := range map[uint64]int{9: 1, 10: 0} {
		summary := GroupSummary{LastAcknowledged: 10, Replicas: []ReplicaSummary{
			{Host: 1, Index: 5, HasCrashed: true}, {Host: 2, Index: survivorIndex},
		}}
		var findings Findings
		summary.checkDurability(&findings)
		if actual := findings[RuleDurability]; len(actual.Violations) != expectedCount || actual.Unverified != 1 {
			t.Errorf("survivor at index %d: %+v, expected %d violations and 1 unverified",
				survivorIndex, actual, expectedCount)
		}
	}
}
