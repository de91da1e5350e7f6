package catalog

import (
	"maps"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A directory at the stored address of another host has either swapped with it, or has moved, and may be an image. It
// takes part in no group until a host announces its previous address, where its original then cannot run.

// swapTimeouts is the time, in election timeouts, after which such a directory takes new replica ids as after any move,
// unless a group needs its vote.
const swapTimeouts = 20

// addressSwap is a possible swap of addresses. It is zero if there is none.
type addressSwap struct {
	partner         wire.HostID
	previousAddress string
	isConfirmed     bool
}

// swapRequest holds the lineage and index of each committed membership that has no majority without the asker and Partner.
type swapRequest struct {
	Partner wire.HostID              `json:"partner"`
	Groups  map[wire.GroupID]Members `json:"groups,omitempty"`
}

// findSwapPartner returns the peer whose address this host has taken, or zero. known holds the stored addresses.
func (r *Registry) findSwapPartner(known map[wire.HostID][]string) wire.HostID {
	for _, host := range slices.Sorted(maps.Keys(known)) {
		if host != r.config.Host && !r.content.Peers[host].IsDecommissioned && slices.Contains(known[host], r.config.Address) {
			return host
		}
	}
	return 0
}

// GetSwapPartner returns the host that this one expects at its previous address, or zero. If there is one at the start,
// the loop must wait for a loop.FinishSwap.
func (r *Registry) GetSwapPartner() wire.HostID {
	if swap := r.getSwap(); !swap.isConfirmed {
		return swap.partner
	}
	return 0
}

func (r *Registry) getSwap() addressSwap {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.swap
}

// confirmSwap examines the handshake info of a peer that has been admitted.
func (r *Registry) confirmSwap(g *handshakeInfo) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.swap.partner != 0 && g.Address == r.swap.previousAddress {
		r.swap.isConfirmed = true
		r.config.OnChange()
	}
}

// advanceSwap dials the partner of a possible swap, and passes the result to the loop.
func (a *Agent) advanceSwap() {
	swap := a.registry.getSwap()
	if swap.partner == 0 {
		return
	}
	if !swap.isConfirmed && (!a.hasWaitedSince(a.startedAt, swapTimeouts) || !a.advanceVoteCheck(swap.partner)) {
		a.advanceSurvey(&a.swapSurvey, []wire.HostID{swap.partner}, surveyRequest{})
		return
	}
	// The event precedes the write of the new address, so a crash repeats the check.
	a.environment.PostEvent(loop.FinishSwap{IsConfirmed: swap.isConfirmed})
	a.registry.update(func(content *registryContent) {
		content.Address = a.registry.config.Address
		a.registry.swap = addressSwap{}
	})
}

// advanceVoteCheck reports whether partner runs elsewhere, or every group could promote new replica ids. The stored
// memberships may be outdated, so it asks the catalog's voters, whose answers also carry the catalog's own membership.
func (a *Agent) advanceVoteCheck(partner wire.HostID) (mayReplaceIDs bool) {
	if a.getContact(partner).heardAt != 0 {
		return true
	}
	request := &swapRequest{Partner: partner, Groups: map[wire.GroupID]Members{}}
	for _, r := range a.replicas.list {
		if stored := describeVoterMembership(&r.summary); stored.needsVote(a.self, partner) {
			request.Groups[r.id] = Members{Lineage: stored.Lineage, Index: stored.Index}
		}
	}
	voters := slices.DeleteFunc(slices.Clone(a.stored.Catalog.Voters), func(host wire.HostID) bool { return host == a.self })
	isNeededByGroups := len(request.Groups) > 0 &&
		!slices.ContainsFunc(voters, func(host wire.HostID) bool { return a.getContact(host).answer.IsSwapUnneeded })
	stored := describeVoterMembership(&a.server.summary)
	if isNeededByGroups || stored.needsVote(a.self, partner) && !a.stored.Catalog.releasesVote(&stored, a.self, partner) {
		a.advanceSurvey(&a.voteSurvey, voters, surveyRequest{Swap: request})
		return false
	}
	return true
}

// describeVoterMembership returns the committed membership of summary, or zero unless the replica is a voter.
func describeVoterMembership(summary *loop.ReplicaSummary) Members {
	if !summary.IsCommittedVoter || summary.IsRemoved {
		return Members{}
	}
	return describeMembership(summary.Committed, true)
}

// needsVote reports whether host is a voter of m, which has no majority without host and partner.
func (m *Members) needsVote(host, partner wire.HostID) bool {
	others := slices.DeleteFunc(slices.Clone(m.Voters), func(voter wire.HostID) bool { return voter == host || voter == partner })
	return slices.Contains(m.Voters, host) && len(others) <= len(m.Voters)/2
}

// releasesVote reports whether m was committed after stored, has no outgoing voter, and does not need the vote of host.
func (m *Members) releasesVote(stored *Members, host, partner wire.HostID) bool {
	hasOutgoingVoter := slices.ContainsFunc(m.Others, func(other wire.HostID) bool {
		return !slices.Contains(m.NonVoters, other) && !slices.ContainsFunc(m.Learners, func(l wire.Learner) bool { return l.Host == other })
	})
	return m.Lineage == stored.Lineage && m.Index > stored.Index && !hasOutgoingVoter && !m.needsVote(host, partner)
}

// isSwapUnneeded reports whether every group of request has been destroyed, or has released the vote of host.
func (s *State) isSwapUnneeded(host wire.HostID, request *swapRequest) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id, stored := range request.Groups {
		record := s.getGroup(id)
		if !slices.Contains(record.DestroyedLineages, stored.Lineage) && !record.releasesVote(&stored, host, request.Partner) {
			return false
		}
	}
	return true
}
