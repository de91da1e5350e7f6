package catalog

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestLatestMembershipDecidesWhetherTheCatalogHasAMajority(t *testing.T) {
	newAnswer := func(host wire.HostID, index uint64, voters ...wire.HostID) *censusAnswer {
		var members []wire.Member
		for _, voter := range voters {
			members = append(members, wire.Member{Host: voter, Replica: wire.ReplicaID(voter)})
		}
		return &censusAnswer{
			Replica: wire.ReplicaID(host), VoterSets: [][]wire.Member{members, nil}, Position: wire.Position{Index: index, Term: 1},
		}
	}
	// Host 1 was cut off while the catalog moved from hosts 1 to 3 to hosts 4 and 5.
	answers := map[wire.HostID]*censusAnswer{1: newAnswer(1, 1, 1, 2, 3), 2: {}, 3: {}, 4: newAnswer(4, 9, 4, 5), 5: {Replica: 5}}
	if !hasCatalogMajority(answers) {
		t.Error("the outdated membership of host 1 hides the majority")
	}
	answers[2], answers[5] = newAnswer(2, 1, 1, 2, 3), &censusAnswer{Replica: 99}
	if hasCatalogMajority(answers) {
		t.Error("the outdated membership of hosts 1 and 2 counts as a majority")
	}
}
