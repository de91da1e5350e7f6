package raft

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestQueryLeavesOutInitialVotersAndTheOwnHost(t *testing.T) {
	for host, expected := range map[wire.HostID][]wire.HostID{1: {2, 3, 4}, 3: {4, 2}} {
		e := &Environment{Host: host, AddressBook: []wire.HostID{1, 2, 3, 4}, Random: rand.New(rand.NewPCG(1, 1))}
		r := NewReplica(e, &wire.StoredGroup{ID: 1})
		r.Start([]wire.HostID{1})
		links, _ := r.selectQueriedHosts()
		var hosts []wire.HostID
		for _, link := range links {
			hosts = append(hosts, link.Host)
		}
		if !slices.Equal(hosts, expected) {
			t.Errorf("host %d asks hosts %v, expected %v", host, hosts, expected)
		}
	}
}
