package catalog

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// RebuildCatalog begins the replacement of a catalog that has lost its majority. It fails if that catalog answers.
func (a *Agent) RebuildCatalog() *Call {
	var hosts survey
	lineage := a.stored.Catalog.Lineage
	hasBegun := false
	return a.startCall(&Call{
		handleAnswer: func(call *Call, _ *answer) {
			call.finish(fmt.Errorf("the catalog on hosts %v has a majority", a.stored.Catalog.Voters))
		},
		advance: func(call *Call) {
			switch {
			case a.isDecommissioned: // no catalog answers such a host, so its silence proves nothing
				call.finish(describeDecommission(a.self))
			case a.isDeclaredLost:
				call.finish(describeDeclaredLoss(a.self))
			case !a.isInitialized():
				call.finish(errors.New("this host is empty; rebuild the catalog on one that has data"))
			case a.stored.Catalog.Lineage != lineage && hasBegun:
				call.finish(nil)
			case a.stored.Catalog.Lineage != lineage:
				lineage = a.stored.Catalog.Lineage
				hosts = survey{}
				a.scheduleStep(0)
			default:
				a.advanceSurvey(&hosts, a.listKnownHosts(), surveyRequest{})
				// Each member gets an attempt to answer, and the catalog the time for an election.
				if a.isDue(hosts.startedAt + maxVoterCount*a.config.ElectionTimeout) {
					hasBegun = true
					a.bootstrapCatalog()
				}
			}
		},
	})
}

// bootstrapInheritedCatalog creates the first catalog of a cluster that was restored, or upgraded from a release without one.
func (a *Agent) bootstrapInheritedCatalog() {
	if a.host.Incarnation != wire.InheritedIncarnation || a.stored.Catalog.Lineage != 0 {
		return
	}
	initialized := a.listInitializedHosts()
	if len(initialized) > 0 && initialized[0] < a.self {
		a.founding = survey{}
		return
	}
	// A second catalog would be safe, but would need a second fill. So a host in a minority founds none.
	hosts := a.listKnownHosts()
	isComplete := a.advanceSurvey(&a.founding, hosts, surveyRequest{})
	answerCount := len(a.listContacts(func(c *contact) bool { return a.founding.isAnsweredBy(c) && a.isRunning(c) }))
	if isComplete && 1+answerCount > (1+len(hosts))/2 {
		a.bootstrapCatalog()
	}
}

// listKnownHosts returns the other hosts of the address book and of the stored memberships.
func (a *Agent) listKnownHosts() []wire.HostID {
	book := a.registry.GetAddressBook()
	delete(book, a.self)
	return sortHosts(slices.AppendSeq(slices.Clone(a.listMemberHosts()), maps.Keys(book)))
}

// bootstrapCatalog takes the next step towards a catalog that supersedes the known one, with this host as its only voter.
// Such a catalog creates no group before it has been filled, so it needs nobody's consent.
func (a *Agent) bootstrapCatalog() {
	a.startCatalogReplica()
	summary := &a.server.summary
	if summary.Latest != nil && summary.Latest.Lineage > a.stored.Catalog.Lineage && !summary.IsLeaderOverdue {
		return // its first entry is about to commit
	}
	if summary.Latest != nil {
		a.rememberHosts(a.server.state.listHosts())
		a.environment.PostEvent(loop.DiscardGroup{ID: wire.CatalogGroup, Lineage: summary.Latest.Lineage})
	} else if summary.EmptyID != 0 {
		counter := a.stored.Catalog.Lineage>>wire.LineageCounterShift + 1
		a.beginCatalogLog(counter, []wire.Member{{Host: a.self, Replica: summary.EmptyID}})
	}
}

// beginCatalogLog stores the first entry of a catalog, unless this host's replica has one.
func (a *Agent) beginCatalogLog(lineageCounter uint64, voters []wire.Member) {
	a.environment.PostEvent(loop.StoreFirstEntry{ID: wire.CatalogGroup, Membership: &wire.Membership{
		Position: wire.Position{Index: 1, Term: 1}, Voters: voters,
		Lineage: wire.MakeLineage(lineageCounter, a.config.Random.Uint64()),
	}})
}
