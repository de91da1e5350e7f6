package admin

import (
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft"
)

func TestHostsThatLoseTheirReplicasSayWhy(t *testing.T) {
	for availability, expected := range map[string][]string{"full": {"full"}, "crashing": {"crashing"}, "live": nil} {
		model := clusterModel{hosts: map[termraft.HostID]*clusterHost{1: {}}}
		model.addPlacement(&termraft.PlacementStatus{Hosts: []termraft.HostPlacement{{ID: 1, Availability: availability}}}, nil)
		if notes := model.hosts[1].Notes; !slices.Equal(notes, expected) {
			t.Errorf("a %s host has the notes %q, expected %q", availability, notes, expected)
		}
	}
}
