package catalogstate

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestRecentChangesYieldEveryChangedGroupOfAHost(t *testing.T) {
	const changeCount, changesPerVersion = 2 * maxRecentChanges, 3
	var changes recentChanges
	groups := map[wire.GroupID]bool{}
	for id := range wire.GroupID(changeCount) {
		changes.addChange(&GroupRecord{ID: id, Version: 1 + uint64(id)/changesPerVersion})
		if id%5 != 0 {
			groups[id] = true
		}
	}
	for _, since := range []uint64{0, changes.baseVersion - 1, changes.baseVersion, changeCount / changesPerVersion} {
		isYielded := map[wire.GroupID]bool{}
		for id := range changes.listCandidates(groups, since) {
			isYielded[id] = true
		}
		for id := range wire.GroupID(changeCount) {
			isChanged := 1+uint64(id)/changesPerVersion > since
			if groups[id] && isChanged && !isYielded[id] || isYielded[id] && (!groups[id] || !isChanged && since >= changes.baseVersion) {
				t.Fatalf("since version %d, group %d is yielded: %v", since, id, isYielded[id])
			}
		}
	}
}
