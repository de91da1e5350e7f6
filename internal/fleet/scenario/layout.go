package scenario

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/lorimer-scheduling/termraft/internal/placement"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Layout selects the hosts on which the groups begin.
type Layout string

// The layouts.
const (
	// LayoutRing puts group g on host g and on hosts that follow it.
	LayoutRing Layout = "ring"
	// LayoutPlanner puts the groups where the library's planner creates them.
	LayoutPlanner Layout = "planner"
)

// layOutGroups returns the initial replicas of each group. It omits a replica that would share a machine with another.
func (p *Placement) layOutGroups() [][]int {
	if p.scenario.Layout == LayoutPlanner {
		return p.planGroups()
	}
	replicas := make([][]int, p.scenario.Groups)
	for group := range replicas {
		replicas[group] = p.placeOnRing(group)
	}
	return replicas
}

// appendReplica appends host to replicas, unless its machine holds one of them.
func (p *Placement) appendReplica(replicas []int, host int) []int {
	sharesMachine := func(other int) bool { return p.GetMachine(other) == p.GetMachine(host) }
	if p.machineCount > 1 && slices.ContainsFunc(replicas, sharesMachine) {
		return replicas
	}
	return append(replicas, host)
}

func (p *Placement) placeOnRing(group int) []int {
	s := p.scenario
	// Replicas at most span apart give each host at most 2*span peers.
	span := min(max(s.ScatterWidth/2, s.Replicas-1), s.Hosts-1)
	if s.ScatterWidth >= s.Hosts-1 {
		span = s.Hosts - 1
	}
	offsets := make([]int, span)
	for index := range offsets {
		offsets[index] = index + 1
	}
	random := s.NewRandom(streamPlacement, uint64(group))
	replicas := append(make([]int, 0, s.Replicas), group%s.Hosts)
	for index := 0; index < span && len(replicas) < s.Replicas; index++ {
		if span >= s.Replicas {
			drawn := index + random.IntN(span-index)
			offsets[index], offsets[drawn] = offsets[drawn], offsets[index]
		}
		replicas = p.appendReplica(replicas, (group+offsets[index])%s.Hosts)
	}
	return replicas
}

func (p *Placement) planGroups() [][]int {
	s := p.scenario
	var view placement.View
	for host := range s.Hosts {
		zone := s.GetZone(host)
		if p.machineCount > 1 {
			zone = cmp.Or(zone, strconv.Itoa(p.GetMachine(host)))
		}
		view.Hosts = append(view.Hosts, placement.Host{ID: wire.HostID(host + 1), Zone: zone, AcceptsReplicas: true})
	}
	for group := range s.Groups {
		view.Groups = append(view.Groups, placement.Group{ID: wire.GroupID(group + 1), VoterCount: s.Replicas})
	}
	replicas := make([][]int, s.Groups)
	for _, move := range placement.MakePlan(&view).Moves {
		group := int(move.Group - 1)
		replicas[group] = slices.DeleteFunc(replicas[group], func(host int) bool { return host == int(move.Remove)-1 })
		if move.Add != 0 {
			replicas[group] = p.appendReplica(replicas[group], int(move.Add)-1)
		}
	}
	// The first replica's machine sends a group's load, so the groups that share their hosts take turns.
	groupCounts := make([]int, s.Hosts)
	for group, hosts := range replicas {
		slices.Sort(hosts)
		first := groupCounts[hosts[0]] % len(hosts)
		groupCounts[hosts[0]]++
		replicas[group] = slices.Concat(hosts[first:], hosts[:first])
	}
	return replicas
}
