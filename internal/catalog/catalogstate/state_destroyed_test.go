package catalogstate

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
	f.MinProtocolVersion = Protocol5Rules // enables the hash
	for offset := range wire.GroupID(groupCount) {
		id := testGroupID + offset
		f.applyCommand(&Command{Host: 1, Reports: []Report{
			{Group: id, Members: Members{Lineage: uint64(id), Index: 1, Term: 7, Voters: []wire.HostID{1}}},
		}})
		f.HashState()
		f.submitAction(f.decodedGroups[id].BuildAction(ActionDestroy))
	}
	if f.decodedGroups[testGroupID] != nil {
		t.Fatalf("the first of %d destroyed groups is not encoded", groupCount)
	}
	create := f.getRecord().BuildAction(ActionCreate)
	create.Voters = []wire.HostID{2}
	f.submitAction(create)

	var snapshot bytes.Buffer
	content, err := f.Snapshot()
	require.NoError(t, err)
	_, err = content.WriteTo(&snapshot)
	require.NoError(t, err)
	restored := NewState(func() {})
	require.NoError(t, restored.Restore(&snapshot))
	if restored.HashState() != f.HashState() || len(restored.decodedGroups) != 1 {
		t.Errorf("the restored state has the hash %x and %d decoded records, expected %x and 1",
			restored.HashState(), len(restored.decodedGroups), f.HashState())
	}
	for _, state := range []*State{f.State, restored} {
		records := state.AnswerQuery(3, &Query{}).Groups
		lacksLineage := func(r *GroupRecord) bool { return !slices.Equal(r.DestroyedLineages, []uint64{uint64(r.ID)}) }
		if len(records) != groupCount || slices.ContainsFunc(records, lacksLineage) || records[0].State != GroupPending {
			t.Errorf("a returning host gets %d records, expected %d with their lineages, the first one pending", len(records), groupCount)
		}
	}
}
