package backup

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func listMembers(hosts ...wire.HostID) (members []wire.Member) {
	for _, host := range hosts {
		members = append(members, wire.Member{Host: host, Replica: wire.ReplicaID(host)})
	}
	return members
}

func TestStoppedLogIsCurrentOnlyIfItCouldWinAnElection(t *testing.T) {
	for name, test := range map[string]struct {
		// change gets the answers of hosts 1 and 2 of three voters. Host 2 has the longer log.
		change        func(first, second *probeResult)
		expectedHost  wire.HostID
		expectedScope storage.BackupScope
	}{
		"majority":         {func(_, _ *probeResult) {}, 2, storage.ScopeCurrentLog},
		"later term":       {func(first, _ *probeResult) { first.Last.Term++ }, 1, storage.ScopeCurrentLog},
		"new replica id":   {func(first, _ *probeResult) { first.Replica++ }, 2, storage.ScopeStaleLog},
		"other lineage":    {func(first, _ *probeResult) { first.Membership.Lineage++ }, 2, storage.ScopeStaleLog},
		"conflict":         {func(first, _ *probeResult) { first.HasConflict = true }, 2, storage.ScopeStaleLog},
		"newer unreadable": {func(_, second *probeResult) { second.IsUnreadable = true }, 1, storage.ScopeStaleLog},
		"older unreadable": {func(first, _ *probeResult) { first.IsUnreadable = true }, 2, storage.ScopeCurrentLog},
		"joint": {
			func(_, second *probeResult) { second.Membership.Outgoing = listMembers(2, 4, 5) }, 2, storage.ScopeStaleLog,
		},
		"half of the voters": {func(first, second *probeResult) {
			first.Membership.Voters, second.Membership.Voters = listMembers(1, 2, 3, 4), listMembers(1, 2, 3, 4)
		}, 2, storage.ScopeStaleLog},
	} {
		var results []probeResult
		for _, member := range listMembers(1, 2) {
			results = append(results, probeResult{host: member.Host, ReplicaState: ReplicaState{
				Membership: &wire.Membership{Voters: listMembers(1, 2, 3)}, Cause: "stopped", Replica: member.Replica,
				Last: wire.Position{Index: 10 + uint64(member.Host), Term: 1},
			}})
		}
		test.change(&results[0], &results[1])
		if actual, err := selectSource(results, nil, true); actual.host != test.expectedHost || actual.scope != test.expectedScope {
			t.Errorf("%s: the source is %+v with the error %v, expected host %d and scope %d",
				name, actual, err, test.expectedHost, test.expectedScope)
		}
		if _, err := selectSource(results, nil, false); (err != nil) != (test.expectedScope == storage.ScopeStaleLog) {
			t.Errorf("%s: without allowStale the error is %v", name, err)
		}
	}
}

func TestUnrelatedReplicaIsPreferredOnlyIfARecordShowsNoDestruction(t *testing.T) {
	ownLineage := wire.MakeLineage(1, 1)
	own := probeResult{host: 1, ReplicaState: ReplicaState{
		Membership: &wire.Membership{Lineage: ownLineage, Voters: listMembers(1)}, Cause: "stopped",
	}}
	for name, test := range map[string]struct {
		predecessors                Predecessors
		isPreferred, expectsFailure bool
	}{
		"no record":                  {expectsFailure: true},
		"forgotten":                  {predecessors: Predecessors{IsKnown: true}, isPreferred: true},
		"destroyed":                  {predecessors: Predecessors{IsKnown: true, Lineages: []uint64{ownLineage}}},
		"adjacent counter":           {predecessors: Predecessors{IsKnown: true, Lineages: []uint64{wire.MakeLineage(2, 1<<63)}}, isPreferred: true},
		"destroyed after a recovery": {predecessors: Predecessors{IsKnown: true, Lineages: []uint64{wire.MakeLineage(2, 3)}}},
	} {
		for _, records := range [][2]Predecessors{{test.predecessors, {}}, {{}, test.predecessors}} {
			serving := probeResult{host: 2, ReplicaState: ReplicaState{
				Membership: &wire.Membership{Lineage: wire.MakeLineage(1000, 1)}, Predecessors: records[0],
			}}
			isPreferred, err := own.isPreferredTo(&serving, &Group{Predecessors: records[1]})
			if isPreferred != test.isPreferred || (err != nil) != test.expectsFailure {
				t.Errorf("%s: isPreferredTo returns %t and the error %v for the records %+v", name, isPreferred, err, records)
			}
		}
	}
}

func TestDestroyedReplicaIsNotPreferredToASuccessorWithAnAdjacentCounter(t *testing.T) {
	own := probeResult{host: 1, ReplicaState: ReplicaState{
		Membership: &wire.Membership{Lineage: wire.MakeLineage(1, 0), Voters: listMembers(1)}, Cause: "stopped",
	}}
	serving := probeResult{host: 2, ReplicaState: ReplicaState{
		Membership:   &wire.Membership{Lineage: wire.MakeLineage(2, 1<<63)},
		Predecessors: Predecessors{IsKnown: true, Lineages: []uint64{own.Membership.Lineage}},
	}}
	if isPreferred, err := own.isPreferredTo(&serving, &Group{}); isPreferred || err != nil {
		t.Errorf("isPreferredTo returns %t and the error %v, expected false and nil", isPreferred, err)
	}
}
