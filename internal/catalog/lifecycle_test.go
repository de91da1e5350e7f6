package catalog

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func newLog(lineage, index uint64, hosts ...wire.HostID) *wire.Membership {
	membership := &wire.Membership{Lineage: lineage, Position: wire.Position{Index: index, Term: 1}}
	for _, host := range hosts {
		membership.Voters = append(membership.Voters, wire.Member{Host: host, Replica: 9})
	}
	return membership
}

func TestDecideReplicaAction(t *testing.T) {
	const self, other, lineage = 1, 2, 5
	type summary = loop.ReplicaSummary
	var (
		run           = task.NewGroup(testGroupID, nil)
		selfOnly      = []wire.HostID{self}
		withSelf      = catalogstate.Members{Lineage: lineage, Index: 10, Term: 1, Voters: []wire.HostID{self, other}}
		withoutSelf   = catalogstate.Members{Lineage: lineage, Index: 10, Term: 1, Voters: []wire.HostID{other}}
		olderLog      = newLog(lineage, 5, self, other)
		newerLog      = newLog(lineage, 15, self, other)
		listed        = catalogstate.GroupRecord{Members: withSelf}
		pinned        = catalogstate.GroupRecord{Members: withoutSelf}
		managed       = catalogstate.GroupRecord{Members: withoutSelf, GroupPlacement: catalogstate.GroupPlacement{VoterCount: 1}}
		departed      = catalogstate.GroupRecord{Members: withoutSelf, GroupPlacement: catalogstate.GroupPlacement{Departed: selfOnly}}
		destroyed     = catalogstate.GroupRecord{State: catalogstate.GroupDestroyed, DestroyedLineages: []uint64{lineage}}
		requested     = catalogstate.GroupRecord{State: catalogstate.GroupPending, RequestedVoters: selfOnly}
		created       = catalogstate.GroupRecord{Members: catalogstate.Members{Lineage: lineage, Voters: selfOnly}, Replicas: []wire.ReplicaID{9}}
		returning     = departed
		restoring     = created
		removed       = summary{Group: run, Latest: olderLog, IsRemoved: true}
		overdueEmpty  = summary{Group: run, EmptyID: 9, IsLeaderOverdue: true}
		contactedOnce = summary{Group: run, EmptyID: 9, EmptyTerm: 3, IsLeaderOverdue: true}
		tombstone     = summary{EmptyID: 9, IsTombstone: true}
	)
	returning.Move = &catalogstate.RecordedMove{}
	returning.Move.Add = self
	restoring.RestoringHost = other
	for name, test := range map[string]struct {
		summary                      summary
		record                       catalogstate.GroupRecord
		isAbsent, isStale, isCatalog bool
		contact                      loop.ContactKind
		expected                     replicaAction
	}{
		"running member":             {summary: summary{Group: run, Latest: olderLog}, record: listed},
		"stopped member":             {summary: summary{Latest: olderLog}, record: listed, expected: replicaStart},
		"stopped member, no record":  {summary: summary{Latest: olderLog}, record: absentRecord, expected: replicaStart},
		"listed and absent":          {isAbsent: true, record: listed, expected: replicaStart},
		"unlisted and absent":        {isAbsent: true, record: departed},
		"requested voter":            {isAbsent: true, record: requested, expected: replicaCreate},
		"enrolled voter":             {summary: summary{EmptyID: 9}, record: requested},
		"named in the first entry":   {summary: summary{EmptyID: 9}, record: created, expected: replicaStoreFirstEntry},
		"first entry has another id": {summary: summary{Group: run, EmptyID: 8}, record: created},
		"restored by another host":   {summary: summary{Group: run, EmptyID: 9}, record: restoring},

		"destroyed, running":    {summary: removed, record: destroyed, isStale: true, expected: replicaDeleteDestroyed},
		"destroyed, stopped":    {summary: summary{Latest: olderLog}, record: destroyed, expected: replicaDeleteDestroyed},
		"successor of it":       {summary: summary{Group: run, Latest: newLog(6, 1, self)}, record: destroyed},
		"destroyed, never run":  {summary: summary{EmptyID: 9}, record: destroyed, expected: replicaStop},
		"destroyed, started":    {summary: overdueEmpty, record: destroyed},
		"destroyed, tombstone":  {summary: tombstone, record: destroyed},
		"destroyed, contacted":  {summary: tombstone, record: destroyed, contact: loop.LeaderContact, expected: replicaConfirmRecord},
		"unknown, contacted":    {isAbsent: true, record: absentRecord, contact: loop.CandidateContact, expected: replicaStart},
		"moved, new leader":     {summary: tombstone, record: departed, contact: loop.LeaderContact, expected: replicaStart},
		"moved, old candidate":  {summary: tombstone, record: departed, contact: loop.CandidateContact, expected: replicaConfirmRecord},
		"moved, tombstone":      {summary: tombstone, record: departed},
		"moved":                 {summary: removed, record: departed, expected: replicaDeleteMoved},
		"moved, managed":        {summary: removed, record: managed, expected: replicaDeleteMoved},
		"moved, stale record":   {summary: removed, record: managed, isStale: true, expected: replicaConfirmRecord},
		"moved, stopped":        {summary: summary{Latest: olderLog}, record: departed, expected: replicaDeleteMoved},
		"moved, has a leader":   {summary: summary{Group: run, Latest: olderLog}, record: departed},
		"moved, added again":    {summary: summary{Latest: newerLog}, record: departed, expected: replicaStart},
		"moved, moving back":    {summary: removed, record: returning},
		"moved, other lineage":  {summary: summary{Group: run, Latest: newLog(6, 5, self), IsRemoved: true}, record: departed},
		"removed by hand":       {summary: removed, record: pinned},
		"interrupted move":      {summary: overdueEmpty, record: departed, expected: replicaStop},
		"interrupted, stopped":  {summary: summary{EmptyID: 9}, record: departed, expected: replicaStop},
		"interrupted, has term": {summary: contactedOnce, record: managed, expected: replicaStop},
		"waiting to be added":   {summary: overdueEmpty, record: managed},

		"catalog, removed log":   {isCatalog: true, summary: summary{Latest: newLog(lineage, 15, other)}, record: departed, expected: replicaStart},
		"catalog, removed":       {isCatalog: true, summary: removed, record: departed, expected: replicaDeleteMoved},
		"catalog, superseded":    {isCatalog: true, summary: removed, record: destroyed, expected: replicaDeleteDestroyed},
		"catalog, new member":    {isCatalog: true, record: listed, expected: replicaStart},
		"catalog, other members": {isCatalog: true, record: departed},
	} {
		if !test.isCatalog && !test.isAbsent {
			test.summary.ID = testGroupID
		}
		facts := &replicaFacts{
			self: self, summary: &test.summary, isStored: !test.isAbsent, record: &test.record,
			isRecordConfirmed: !test.isStale, contact: test.contact,
		}
		if action := decideReplicaAction(facts); action != test.expected {
			t.Errorf("%s: the action is %d, expected %d", name, action, test.expected)
		}
	}
}
