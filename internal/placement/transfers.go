package placement

import (
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const (
	// maxPeerCount is the most peers that maxSetsPerHost sets of five voters give a host.
	maxPeerCount = 4 * maxSetsPerHost
	// reservedPeerCount is the part of that which no transfer is given. The members of a group learn of a step at
	// different times, so a host keeps a peer for a moment after the catalog has recorded its removal.
	reservedPeerCount = 1
	// scatteredPeerCount is the number of peers beyond which no move waits for a host. That would not keep its peers
	// few, and would delay their reduction.
	scatteredPeerCount = 2 * maxPeerCount
)

// IsOptional reports whether no group needs a move that has this reason.
func (r Reason) IsOptional() bool { return r == ReasonBalance || r == ReasonRegroup }

// Transfer is the unfinished moves of one group.
type Transfer struct {
	Voters []wire.HostID
	// Moves is not empty. IsInProgress says that its first element has begun.
	Moves        []Move
	IsInProgress bool
	// HasBegun says that the group has begun an optional move, so that it is between two voter sets and must finish.
	HasBegun bool
}

func (t *Transfer) isDeferrable() bool {
	return !t.IsInProgress && !t.HasBegun && t.Moves[0].Reason.IsOptional()
}

// hostPeers holds the hosts, including itself, with which a host shares a group.
type hostPeers struct {
	id    wire.HostID
	peers []wire.HostID
}

// collectPeers returns the peers that each host has in the group at any step of t. The first voter to leave meets only
// the first that joins.
func (t *Transfer) collectPeers() (hosts []hostPeers) {
	members := t.Voters
	for _, move := range t.Moves {
		if move.Reason.IsOptional() && !t.Moves[0].Reason.IsOptional() {
			continue // the optional moves that follow a repair are decided when that has finished
		}
		members = addHostIDs(members, move.Add)
		for _, id := range members {
			i := slices.IndexFunc(hosts, func(h hostPeers) bool { return h.id == id })
			if i < 0 {
				i, hosts = len(hosts), append(hosts, hostPeers{id: id})
			}
			hosts[i].peers = addHostIDs(hosts[i].peers, members...)
		}
		members = listVotersAfterMoves(members, []Move{move})
	}
	return hosts
}

// FindDeferredGroups returns the groups whose optional moves must wait, because they would give a host that already
// takes part in other moves more than maxPeerCount peers. A group that is between two voter sets makes the hosts of both
// peers, and a set that is dissolved or created exchanges groups with many others. It reorders transfers.
func (p *Plan) FindDeferredGroups(transfers []Transfer) map[wire.GroupID]bool {
	if len(p.compactHosts) == 0 {
		return nil
	}
	slices.SortStableFunc(transfers, func(x, y Transfer) int { return compareBooleans(x.isDeferrable(), y.isDeferrable()) })
	// busyHosts is like compactHosts, for the hosts of the transfers that proceed, and includes their other hosts.
	deferred, busyHosts := map[wire.GroupID]bool{}, map[wire.HostID][]wire.HostID{}
	for _, transfer := range transfers {
		peers := transfer.collectPeers()
		wouldExceedLimit := func(added hostPeers) bool {
			known := busyHosts[added.id]
			return known != nil && len(addHostIDs(known, added.peers...)) > max(len(known), maxPeerCount-reservedPeerCount+1)
		}
		if transfer.isDeferrable() && slices.ContainsFunc(peers, wouldExceedLimit) {
			deferred[transfer.Moves[0].Group] = true
			continue
		}
		for _, added := range peers {
			if known, isCompact := p.compactHosts[added.id]; isCompact {
				busyHosts[added.id] = addHostIDs(addHostIDs(busyHosts[added.id], known...), added.peers...)
			}
		}
	}
	return deferred
}

// addHostIDs returns ids with those of added that it lacks, except zero. It does not modify ids.
func addHostIDs(ids []wire.HostID, added ...wire.HostID) []wire.HostID {
	ids = slices.Clip(ids)
	for _, id := range added {
		if id != 0 && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// findCompactHosts returns the value for Plan.compactHosts.
func (l *layout) findCompactHosts() map[wire.HostID][]wire.HostID {
	compact := map[wire.HostID][]wire.HostID{}
	for _, h := range l.hosts {
		var known []wire.HostID
		for i := 0; i < len(h.groups) && len(known)-1 <= scatteredPeerCount; i++ {
			if g := h.groups[i]; g.isInVoterSets() && slices.Contains(g.voters, h) {
				for _, voter := range g.voters {
					known = addHostIDs(known, voter.ID)
				}
			}
		}
		if h.isStaying() && len(known)-1 <= scatteredPeerCount {
			compact[h.ID] = known
		}
	}
	return compact
}

// listVotersAfterMoves returns the voters after moves, of which the first may have been made already.
func listVotersAfterMoves(voters []wire.HostID, moves []Move) []wire.HostID {
	for _, move := range moves {
		voters = slices.DeleteFunc(slices.Clone(voters), func(id wire.HostID) bool { return id == move.Add || id == move.Remove })
		if move.Add != 0 {
			voters = append(voters, move.Add)
		}
	}
	return voters
}

// ComputeFinalVoters returns the value for Group.FinalVoters of a group that has voters and the unfinished moves.
// That is nil unless it has moves, and all of them are optional.
func ComputeFinalVoters(voters []wire.HostID, moves []Move) []wire.HostID {
	if len(moves) == 0 || slices.ContainsFunc(moves, func(move Move) bool { return !move.Reason.IsOptional() }) {
		return nil
	}
	return listVotersAfterMoves(voters, moves)
}

// ListUsableHosts returns the hosts that keep their replicas and accept more, even if they are silent for now.
func (v *View) ListUsableHosts() (ids []wire.HostID) {
	for _, described := range v.Hosts {
		if h := (host{Host: described}); h.isStaying() && h.AcceptsReplicas {
			ids = append(ids, h.ID)
		}
	}
	return ids
}

// continueTransfers moves the groups to their FinalVoters, where that is still possible. No record holds the voter sets,
// and a layout in which a few groups have moved suggests other ones, so plans without this can undo each other for ever.
func (l *layout) continueTransfers() {
	if l.hasMassFailure() {
		return
	}
	loads := l.listLoads()
	for i := range l.groups {
		g := &l.groups[i]
		if len(g.FinalVoters) != g.VoterCount || len(g.voters) != g.VoterCount || !g.hasSettledVoters() {
			continue
		}
		for _, id := range g.FinalVoters {
			g.voterSet = append(g.voterSet, l.hostsByID[id])
		}
		added := listMissingHosts(g.voterSet, g.voters)
		isUnfit := func(h *host) bool { return h == nil || !g.canAdd(h) || h.takesOnlyNeededVoters() }
		if len(added) > 0 && !slices.ContainsFunc(added, isUnfit) && !g.wouldConcentrateVoters() {
			l.moveToVoterSet(g, loads)
		}
		g.voterSet = nil
	}
}
