package catalog

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// ErrCatalogHasMajority says that a catalog was not rebuilt because it can still serve.
var ErrCatalogHasMajority = errors.New("the catalog still has a majority")

// rebuildDelayTimeouts is the least time, in election timeouts, before a rebuild. The old catalog can hold an election
// in it and answer through any of its members, and a host that was named as lost by mistake can object.
const rebuildDelayTimeouts = identity.MaxVoterCount

// rebuildCall is the state of one RebuildCatalog.
type rebuildCall struct {
	inventory inventory
	// lineage is that of the catalog to replace, and bootstrapHost is zero until the inventory has selected it.
	lineage       uint64
	bootstrapHost wire.HostID
	nextRequestAt time.Duration
	// otherCallers lists the hosts whose inventory for a rebuild has reached this one.
	otherCallers []wire.HostID
}

// RebuildCatalog begins the replacement of a catalog that has lost its majority with lostHosts. It waits for every
// other host, and then asks the one with the newest copy to begin a catalog with that content.
func (a *Agent) RebuildCatalog(lostHosts ...wire.HostID) *Call {
	return a.rebuildCatalog(lostHosts, false)
}

// RebuildFinalizedCatalog is RebuildCatalog, and finalizes protocol version 6, which every remaining host must speak.
func (a *Agent) RebuildFinalizedCatalog(lostHosts ...wire.HostID) *Call {
	return a.rebuildCatalog(lostHosts, true)
}

func (a *Agent) rebuildCatalog(lostHosts []wire.HostID, finalizesUpgrade bool) *Call {
	lostHosts = catalogstate.SortHosts(slices.Clone(lostHosts))
	r := rebuildCall{inventory: inventory{lostHosts: lostHosts, isForRebuild: true}, lineage: a.stored.Catalog.Lineage}
	return a.startCall(&Call{
		rebuild: &r,
		handleAnswer: func(call *Call, _ *catalogstate.Answer) {
			if r.bootstrapHost == 0 {
				call.finish(describeMajority(a.stored.Catalog.Voters))
			}
		},
		advance: func(call *Call) {
			switch {
			case a.isDecommissioned: // no catalog answers such a host, so its silence proves nothing
				call.finish(identity.DescribeDecommission(a.self))
			case a.isDeclaredLost:
				call.finish(identity.DescribeDeclaredLoss(a.self))
			case !a.isInitialized():
				call.finish(errors.New("this host is empty; rebuild the catalog on one that has data"))
			case a.stored.Catalog.Lineage != r.lineage && r.bootstrapHost != 0:
				call.finish(nil)
			case a.stored.Catalog.Lineage != r.lineage:
				r = rebuildCall{inventory: inventory{lostHosts: lostHosts, isForRebuild: true}, lineage: a.stored.Catalog.Lineage}
				a.scheduleStep(0)
			case r.bootstrapHost == 0:
				a.selectBootstrapHost(call, &r, finalizesUpgrade)
			case a.isDue(r.nextRequestAt):
				r.nextRequestAt = a.scheduleStep(operatorRetryInterval.ToDuration(a.config.ElectionTimeout))
				call.hasSentChange = true
				call.Err = fmt.Errorf("host %d, which has the newest copy, has not begun the new catalog", r.bootstrapHost)
				a.send(r.bootstrapHost, &message{Rebuild: &rebuildRequest{
					Lineage: r.lineage, LostHosts: lostHosts, FinalizesUpgrade: finalizesUpgrade,
				}})
			}
		},
	})
}

func describeMajority(voters []wire.HostID) error {
	return fmt.Errorf("the catalog on hosts %v is not replaced: %w", voters, ErrCatalogHasMajority)
}

// selectBootstrapHost sets r.bootstrapHost once the inventory is complete, or ends call if the inventory forbids the rebuild.
func (a *Agent) selectBootstrapHost(call *Call, r *rebuildCall, finalizesUpgrade bool) {
	answers, err := a.advanceInventory(&r.inventory)
	if call.Err = errors.New("the old catalog still has time to answer"); err != nil {
		call.Err = fmt.Errorf("%w; a rebuild waits for every host that was not named as lost", err)
	}
	for _, host := range r.inventory.lostHosts {
		if answer := r.inventory.findAnswer(a.getContact(host)); answer != nil && !answer.IsEmpty {
			call.finish(fmt.Errorf("%w: host %d was named as lost, but runs with its data", request.ErrInvalidChange, host))
		}
	}
	if !a.hasWaitedSince(r.inventory.survey.startedAt, rebuildDelayTimeouts) || err != nil {
		return
	}
	knownHosts := a.stored.KnownHosts.ListHosts()
	if i := slices.IndexFunc(r.inventory.lostHosts, func(id wire.HostID) bool { return !slices.Contains(knownHosts, id) }); i >= 0 {
		call.finish(fmt.Errorf("%w: no host knows host %d", request.ErrInvalidChange, r.inventory.lostHosts[i]))
		return
	}
	if hasCatalogMajority(answers) {
		call.finish(describeMajority(a.stored.Catalog.Voters))
		return
	}
	isCurrent := func(host wire.HostID) bool { return a.getContact(host).answer.Rules >= catalogstate.Protocol6Rules }
	if outdated := slices.DeleteFunc(slices.Sorted(maps.Keys(answers)), isCurrent); finalizesUpgrade && len(outdated) > 0 {
		call.finish(fmt.Errorf("%w: hosts %v run the previous release; upgrade them, or rebuild without finalizing",
			request.ErrInvalidChange, outdated))
		return
	}
	r.bootstrapHost = chooseBootstrapHost(answers, a.findPreferredBootstrapHost(r, answers))
	a.scheduleStep(0)
}

// findPreferredBootstrapHost returns the same host on the callers of overlapping rebuilds: the bootstrap host that one has selected,
// or else the lowest caller. Of two callers, the later one has the other's answer, and the earlier one its request.
func (a *Agent) findPreferredBootstrapHost(r *rebuildCall, answers map[wire.HostID]*inventoryAnswer) wire.HostID {
	callers := append([]wire.HostID{a.self}, r.otherCallers...)
	for _, host := range slices.Sorted(maps.Keys(answers)) {
		if bootstrapHost := answers[host].BootstrapHost; answers[bootstrapHost] != nil {
			return bootstrapHost
		}
		if answers[host].IsRebuilding {
			callers = append(callers, host)
		}
	}
	return slices.Min(callers)
}

// announceRebuilds adds this host's rebuilds to its answer to caller, and lets them know of the rebuild of caller.
func (a *Agent) announceRebuilds(answer *inventoryAnswer, caller wire.HostID) {
	for _, call := range a.calls {
		if r := call.rebuild; r != nil && !call.isDone {
			answer.IsRebuilding = true
			answer.BootstrapHost = max(answer.BootstrapHost, r.bootstrapHost)
			r.otherCallers = catalogstate.SortHosts(append(r.otherCallers, caller))
		}
	}
}

// chooseBootstrapHost returns the host with the newest copy of the catalog, and prefers caller among equal ones.
//
// A caller without an answer has been emptied and named as lost, and founds the catalog only if no host has data. A new
// catalog first awaits only its bootstrap host, whose report names the other hosts. So the bootstrap host's own loss would end the
// fill before any report, and the catalog would create existing groups again.
func chooseBootstrapHost(answers map[wire.HostID]*inventoryAnswer, caller wire.HostID) wire.HostID {
	bootstrapHost := caller
	var newest wire.CatalogStamp
	for _, host := range slices.Sorted(maps.Keys(answers)) {
		version := answers[host].Copy
		if answers[bootstrapHost] == nil || version.IsNewerThan(newest) || version == newest && host == caller {
			bootstrapHost, newest = host, version
		}
	}
	return bootstrapHost
}

// hasCatalogMajority reports whether the working replicas are a majority of the latest membership among answers. An
// earlier one proves nothing: its host may have been cut off or rolled back while the catalog moved.
func hasCatalogMajority(answers map[wire.HostID]*inventoryAnswer) bool {
	latest := &inventoryAnswer{}
	for _, answer := range answers {
		if answer.Position.IsNewerThan(latest.Position) {
			latest = answer
		}
	}
	cannotVote := func(voter wire.Member) bool {
		return answers[voter.Host] == nil || answers[voter.Host].Replica != voter.Replica
	}
	lacksMajority := func(voters []wire.Member) bool {
		return len(voters) > 0 && len(slices.DeleteFunc(slices.Clone(voters), cannotVote)) <= len(voters)/2
	}
	// Only a replica that can vote becomes the leader, and it needs a majority of its own latest membership.
	candidate := &inventoryAnswer{}
	for _, voter := range slices.Concat(latest.VoterSets...) {
		if !cannotVote(voter) && answers[voter.Host].Position.IsNewerThan(candidate.Position) {
			candidate = answers[voter.Host]
		}
	}
	return len(latest.VoterSets) > 0 && !slices.ContainsFunc(slices.Concat(latest.VoterSets, candidate.VoterSets), lacksMajority)
}

// bootstrapInheritedCatalog creates the first catalog of a cluster that was restored, or upgraded from a release without one.
func (a *Agent) bootstrapInheritedCatalog() {
	if a.host.Incarnation != wire.InheritedIncarnation || a.stored.Catalog.Lineage != 0 {
		return
	}
	initialized, isRequested := a.listInitializedHosts(), a.isRestoreAwaitingCatalog()
	if len(initialized) > 0 && initialized[0] < a.self && !isRequested {
		a.founding = survey{}
		return
	}
	// A second catalog would be safe, but would need a second fill. So a host in a minority founds none by itself.
	hosts := a.listKnownHosts()
	isComplete := a.advanceSurvey(&a.founding, hosts, surveyRequest{})
	answerCount := len(a.listContacts(func(c *contact) bool { return a.founding.isAnsweredBy(c) && a.isRunning(c) }))
	if isComplete && (isRequested || 1+answerCount > (1+len(hosts))/2) {
		a.bootstrapCatalog()
	}
}

// bootstrapCatalog takes the next step towards a catalog that supersedes the known one, with this host as its only voter.
// Such a catalog creates no group before it has been filled.
func (a *Agent) bootstrapCatalog() {
	a.startCatalogReplica()
	summary := &a.server.summary
	if summary.Latest != nil && summary.Latest.Lineage > a.stored.Catalog.Lineage && !summary.IsLeaderOverdue {
		return // its first entry is about to commit
	}
	if summary.Latest != nil {
		a.discardCatalogLog()
	} else if summary.EmptyID != 0 {
		counter := a.stored.Catalog.Lineage>>wire.LineageCounterShift + 1
		a.beginCatalogLog(counter, []wire.Member{{Host: a.self, Replica: summary.EmptyID}})
	}
}

func (a *Agent) discardCatalogLog() {
	a.environment.PostEvent(loop.DiscardGroup{ID: wire.CatalogGroup, Lineage: a.server.summary.Latest.Lineage})
}

// hasUnannouncedCatalog reports whether this host stores a catalog to which it has not bound itself, nor anyone else.
func (a *Agent) hasUnannouncedCatalog() bool {
	latest := a.server.summary.Latest
	return latest != nil && latest.Lineage > a.stored.Catalog.Lineage &&
		slices.Equal(latest.ListHosts(), []wire.HostID{a.self})
}

// beginCatalogLog stores the first entry of a catalog, unless this host's replica has one.
func (a *Agent) beginCatalogLog(lineageCounter uint64, voters []wire.Member) (lineage uint64) {
	lineage = wire.MakeLineage(lineageCounter, a.config.Random.Uint64())
	a.environment.PostEvent(loop.StoreFirstEntry{ID: wire.CatalogGroup, Membership: &wire.Membership{
		Position: wire.Position{Index: 1, Term: a.getFirstCatalogTerm()}, Voters: voters, Lineage: lineage,
	}})
	return lineage
}
