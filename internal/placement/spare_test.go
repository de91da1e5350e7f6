package placement

import "testing"

func TestNewGroupTakesASpareOnlyIfOtherHostsAreTooFew(t *testing.T) {
	for voterCount, expectedCount := range map[int]int{3: 0, 4: 1} {
		view := newRingView(5, 3, 0, 12, 3)
		view.Hosts[3].IsSpare, view.Hosts[4].IsSpare = true, true
		view.Groups = append(view.Groups, Group{ID: 13, VoterCount: voterCount})
		counts := settleView(t, view).ReplicaCounts
		if usedCount := min(counts[3], 1) + min(counts[4], 1); usedCount != expectedCount {
			t.Errorf("with VoterCount %d, %d spares get voters, expected %d", voterCount, usedCount, expectedCount)
		}
	}
}
