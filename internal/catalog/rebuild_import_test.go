package catalog

import (
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestImportOmitsADestroyedLineageThatWouldRejectTheLiveOne(t *testing.T) {
	const earlierLineage, lastLineage uint64 = 1000 << wire.LineageCounterShift, 30000 << wire.LineageCounterShift
	liveLineage := earlierLineage + 1<<wire.LineageCounterShift
	if !wire.IsLaterLineage(liveLineage, earlierLineage) || wire.IsLaterLineage(liveLineage, lastLineage) {
		t.Fatalf("lineage %d must look like a recovery of %d, and not of %d", liveLineage, earlierLineage, lastLineage)
	}
	imported := recordImport{Groups: []*GroupRecord{{
		ID: 1, State: GroupCreated, Members: Members{Lineage: liveLineage}, DestroyedLineages: []uint64{earlierLineage, lastLineage},
	}}}
	var lineages []uint64
	for _, r := range imported.listCreatedGroups() {
		lineages = append(lineages, r.Lineage)
	}
	if expected := []uint64{lastLineage, liveLineage}; !slices.Equal(lineages, expected) {
		t.Errorf("the reports have the lineages %v, expected %v", lineages, expected)
	}
}
