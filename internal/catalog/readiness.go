package catalog

import (
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/placement"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// minRedundantVoterCount is the least number of voters that survives the failure of one.
const minRedundantVoterCount = 3

// IsAwaitedByCatalog reports whether a restored, recovered or rebuilt catalog still depends on each of its voters, and is
// about to add this host or another one.
func (a *Agent) IsAwaitedByCatalog() bool {
	known, record := &a.stored.Catalog, a.client.hosts[a.self]
	if !catalogstate.NeedsReconstruction(known.Lineage) || len(known.Voters) >= minRedundantVoterCount ||
		slices.Contains(known.Voters, a.self) {
		return false
	}
	isVoter := func(r *replica) bool { return r.summary.IsCommittedVoter && !r.summary.IsRemoved }
	isCandidate := !a.IsExcluded() && !a.host.HasDiskFault && !record.IsLeaving &&
		record.DescribeForPlanner().Availability == placement.Live
	return isCandidate && a.describeUnavailability() == nil && slices.ContainsFunc(a.replicas.list, isVoter)
}

// SynchronizeRegistration begins a call that ends once the agent has the catalog's catalog delta, and the catalog has the record
// of this host. The registration follows the first answer, so a new host needs two exchanges.
func (a *Agent) SynchronizeRegistration() *Call {
	hasAnswer := false
	return a.startCall(&Call{isRoutine: true, handleAnswer: func(call *Call, _ *catalogstate.Answer) {
		// A directory that is still new after an answer registers only once the fill has ended.
		if _, isRegistered := a.client.hosts[a.self]; isRegistered || a.client.registeredRevision != 0 || a.stored.IsNew {
			call.finish(nil)
		} else if hasAnswer {
			call.nextAt = a.now + localPollInterval.ToDuration(a.config.ElectionTimeout)
		}
		hasAnswer = true
	}})
}

// IsWaitingToJoin reports whether the program has started a replica for a membership call that has not been made: no
// log, record or message shows that the group lists this host, or is about to.
func (a *Agent) IsWaitingToJoin(id wire.GroupID) bool {
	r := a.replicas.byID[id]
	if r == nil || r.summary.Group == nil || a.client.isCollectingHostReports {
		return false
	}
	facts := a.collectFacts(r)
	return facts.isWaitingToJoin() && !facts.record.NeedsHost(a.self) && len(facts.listCreationVoters()) == 0
}
