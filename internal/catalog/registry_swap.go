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
// unless needsSwapPartner holds.
const swapTimeouts = 20

// addressSwap is a possible swap of addresses. It is zero if there is none.
type addressSwap struct {
	partner         wire.HostID
	previousAddress string
	isConfirmed     bool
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

// confirmSwap examines the greeting of a peer that has been admitted.
func (r *Registry) confirmSwap(g *greeting) {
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
	if !swap.isConfirmed && (!a.hasWaitedSince(a.startedAt, swapTimeouts) || a.needsSwapPartner(swap.partner)) {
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

// needsSwapPartner reports whether partner may still start at this host's previous address, and some group could not
// promote new replica ids: it has no majority without both hosts.
func (a *Agent) needsSwapPartner(partner wire.HostID) bool {
	needsVote := func(summary *loop.ReplicaSummary) bool {
		if !summary.IsCommittedVoter || summary.IsRemoved {
			return false
		}
		voters := describeMembership(summary.Committed, true).Voters
		voterCount := len(voters)
		return len(slices.DeleteFunc(voters, func(host wire.HostID) bool { return host == a.self || host == partner })) <= voterCount/2
	}
	return a.getContact(partner).heardAt == 0 &&
		(needsVote(&a.server.summary) || slices.ContainsFunc(a.replicas.list, func(r *replica) bool { return needsVote(&r.summary) }))
}
