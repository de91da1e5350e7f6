package catalog

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestLatestMembershipDecidesWhetherTheCatalogHasAMajority(t *testing.T) {
	newAnswer := func(host wire.HostID, index uint64, voters ...wire.HostID) *inventoryAnswer {
		var members []wire.Member
		for _, voter := range voters {
			members = append(members, wire.Member{Host: voter, Replica: wire.ReplicaID(voter)})
		}
		return &inventoryAnswer{
			Replica: wire.ReplicaID(host), VoterSets: [][]wire.Member{members, nil}, Position: wire.Position{Index: index, Term: 1},
		}
	}
	// Host 1 was cut off while the catalog moved from hosts 1 to 3 to hosts 4 and 5.
	answers := map[wire.HostID]*inventoryAnswer{1: newAnswer(1, 1, 1, 2, 3), 2: {}, 3: {}, 4: newAnswer(4, 9, 4, 5), 5: {Replica: 5}}
	if !hasCatalogMajority(answers) {
		t.Error("the outdated membership of host 1 hides the majority")
	}
	answers[2], answers[5] = newAnswer(2, 1, 1, 2, 3), &inventoryAnswer{Replica: 99}
	if hasCatalogMajority(answers) {
		t.Error("the outdated membership of hosts 1 and 2 counts as a majority")
	}
}

func TestBootstrapHostHasDataAndTheNewestCopy(t *testing.T) {
	const caller = 2
	older, newer := &inventoryAnswer{Copy: wire.CatalogStamp{Epoch: 1}}, &inventoryAnswer{Copy: wire.CatalogStamp{Epoch: 2}}
	for _, c := range []struct {
		name     string
		answers  map[wire.HostID]*inventoryAnswer
		expected wire.HostID
	}{
		{"another host has a newer copy", map[wire.HostID]*inventoryAnswer{1: older, caller: older, 3: newer}, 3},
		{"the caller has an equal copy", map[wire.HostID]*inventoryAnswer{1: newer, caller: newer, 3: newer}, caller},
		{"no copy survives", map[wire.HostID]*inventoryAnswer{1: {}, caller: {}}, caller},
		{"no copy survives, and the caller is lost", map[wire.HostID]*inventoryAnswer{3: {}, 4: {}}, 3},
		{"every host is lost", nil, caller},
	} {
		if bootstrapHost := chooseBootstrapHost(c.answers, caller); bootstrapHost != c.expected {
			t.Errorf("%s: the bootstrap host is host %d, expected %d", c.name, bootstrapHost, c.expected)
		}
	}
}
