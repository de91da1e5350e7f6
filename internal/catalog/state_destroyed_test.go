package catalog

import (
	"bytes"
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestEncodedRecordsStayInAnswersSnapshotsAndHashes(t *testing.T) {
	const groupCount = 2 * maxDecodedDestroyedCount
	f := newStateFixture()
	f.MinProtocolVersion = protocol5Rules // enables the hash
	for offset := range wire.GroupID(groupCount) {
		id := testGroupID + offset
		f.applyCommand(&command{Host: 1, Reports: []report{
			{Group: id, Members: Members{Lineage: uint64(id), Index: 1, Term: 7, Voters: []wire.HostID{1}}},
		}})
		f.HashState()
		f.submitAction(f.decodedGroups[id].buildAction(actionDestroy))
	}
	if f.decodedGroups[testGroupID] != nil {
		t.Fatalf("the first of %d destroyed groups is not encoded", groupCount)
	}
	create := f.getRecord().buildAction(actionCreate)
	create.Voters = []wire.HostID{2}
	f.submitAction(create)

	var snapshot bytes.Buffer
	content, err := f.Snapshot()
	require.NoError(t, err)
	_, err = content.WriteTo(&snapshot)
	require.NoError(t, err)
	restored := newState(func() {})
	require.NoError(t, restored.Restore(&snapshot))
	if restored.HashState() != f.HashState() || len(restored.decodedGroups) != 1 {
		t.Errorf("the restored state has the hash %x and %d decoded records, expected %x and 1",
			restored.HashState(), len(restored.decodedGroups), f.HashState())
	}
	for _, state := range []*State{f.State, restored} {
		records := state.answerQuery(3, &query{}).Groups
		lacksLineage := func(r *GroupRecord) bool { return !slices.Equal(r.DestroyedLineages, []uint64{uint64(r.ID)}) }
		if len(records) != groupCount || slices.ContainsFunc(records, lacksLineage) || records[0].State != GroupPending {
			t.Errorf("a returning host gets %d records, expected %d with their lineages, the first one pending", len(records), groupCount)
		}
	}
}
