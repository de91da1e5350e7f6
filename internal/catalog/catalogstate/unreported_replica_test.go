package catalogstate

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/placement"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Host 2 has gained the one large group since its report. See journal/bugs/moves-underestimate-large-replicas.md.
func TestFinishedMoveIsChargedWithTheSizeOfItsGroup(t *testing.T) {
	const groupCount, largeBytes = 100, 1 << 30
	var groups []*GroupRecord
	var sizes []placement.ReplicaSize
	for id := wire.GroupID(1); id <= groupCount; id++ {
		groups = append(groups, &GroupRecord{ID: id, Members: Members{Voters: []wire.HostID{1, 2}}})
		sizes = append(sizes, placement.ReplicaSize{Group: id, Bytes: 1 << 10})
	}
	sizes[0].Bytes = largeBytes
	hosts := make([]HostRecord, 2)
	hosts[0].ID, hosts[0].Condition = 1, placement.NewCondition(8<<30, 4<<30, sizes, nil)
	hosts[1].ID, hosts[1].Condition = 2, placement.NewCondition(8<<30, 4<<30, sizes[1:], nil)
	if chargedBytes := hosts[1].Condition.SpareBytes - BuildView(hosts, groups).Hosts[1].SpareBytes; chargedBytes < largeBytes {
		t.Errorf("host 2 is charged %d bytes, expected at least %d", chargedBytes, largeBytes)
	}
}
