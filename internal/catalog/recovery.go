package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A recovered replica may be a former member of a group that runs elsewhere. The catalog may not know of that move, so the
// replica is reported and leads only after an inventory. A recovered catalog would supersede a running one, so it is
// announced only after an inventory too.

// recovery is the agent's progress with a identity.Recovery.
type recovery struct {
	// groups maps each promoted replica that has not led yet to the last entry from before its recovery.
	groups map[wire.GroupID]wire.Position
	// lineages maps the same replicas to their lineages.
	lineages  map[wire.GroupID]uint64
	inventory inventory
	// lostSurvey asks the lost hosts whether they still vote.
	lostSurvey survey
	// unaddressedHosts lists those that it cannot ask, and unaddressedAt is when there last were any.
	unaddressedHosts []wire.HostID
	unaddressedAt    time.Duration
	// checkedAt is when this run has first found identity.Recovery.IsChecked set.
	checkedAt time.Duration
	// answeredHosts lists the hosts that have answered the inventory from their data.
	answeredHosts []wire.HostID
	// isComplete says that the inventory has all its answers. Otherwise err says why, once it has begun.
	isComplete bool
	err        error
	// isCatalogConfirmed says that the inventory has found no better catalog than the recovered one.
	isCatalogConfirmed bool
	// advancedHosts maps a group to the hosts that have a later membership than the recovered log.
	advancedHosts map[wire.GroupID][]wire.HostID
	// destructionWitnesses maps a group to the hosts whose copies of the catalog show it as destroyed.
	destructionWitnesses map[wire.GroupID][]wire.HostID
}

func (r *recovery) listGroups() map[wire.GroupID]wire.Position { return maps.Clone(r.groups) }

// advanceRecovery runs the inventory while a promoted replica has not led.
func (a *Agent) advanceRecovery() {
	stored, state := a.stored.Recovery, &a.recovery
	if stored == nil {
		return
	}
	if !stored.IsChecked {
		a.checkLostHosts()
	}
	state.groups = map[wire.GroupID]wire.Position{}
	state.lineages = map[wire.GroupID]uint64{}
	needsInventory := a.hasUnannouncedCatalog()
	for _, r := range a.replicas.list {
		if r.summary.RecoveredAfter.Index != 0 {
			state.groups[r.id] = r.summary.RecoveredAfter
			state.lineages[r.id] = r.summary.Latest.Lineage
			needsInventory = needsInventory || !r.hint.IsSuperseded
		}
	}
	hasPromotion := len(state.groups) > 0 || needsInventory
	if len(stored.ObjectingHosts) > 0 && !hasPromotion && !stored.IsAbandoned {
		a.registry.Update(func(*identity.Content) { stored.IsAbandoned = true })
	}
	if !stored.IsChecked {
		return
	}
	state.checkedAt = cmp.Or(state.checkedAt, a.now)
	for _, r := range a.replicas.list {
		if r.summary.RecoveredAfter.Index != 0 && r.recordAt < state.checkedAt {
			a.queueReplica(r)
			a.replicas.hasUnsettled = true
		}
	}
	if !hasPromotion {
		a.registry.Update(func(content *identity.Content) { content.Recovery = nil })
		return
	}
	if !needsInventory {
		return
	}
	lostHosts := a.listRecoveryLostHosts()
	state.inventory.lostHosts = slices.Concat(lostHosts, stored.SkippedHosts)
	answers, err := a.advanceInventory(&state.inventory)
	isComplete := err == nil && a.hasWaitedForContact()
	if isComplete != state.isComplete || getErrorText(err) != getErrorText(state.err) {
		a.replicas.reviewedPhase = clientPhase{}
	}
	state.isComplete = isComplete
	state.err = err
	maps.DeleteFunc(answers, func(host wire.HostID, _ *inventoryAnswer) bool {
		return slices.Contains(lostHosts, host)
	})
	state.advancedHosts = map[wire.GroupID][]wire.HostID{}
	state.destructionWitnesses = map[wire.GroupID][]wire.HostID{}
	state.answeredHosts = slices.Sorted(maps.Keys(answers))
	for _, host := range state.answeredHosts {
		for _, id := range answers[host].Advanced {
			state.advancedHosts[id] = append(state.advancedHosts[id], host)
		}
		for _, id := range answers[host].Destroyed {
			state.destructionWitnesses[id] = append(state.destructionWitnesses[id], host)
		}
	}
	if isComplete && !state.isCatalogConfirmed && a.hasUnannouncedCatalog() && a.stored.SavedCatalog == nil {
		a.evaluateRecoveredCatalog(answers)
	}
}

// checkLostHosts gives the hosts that were named as lost the time to object, as those of a healthy cluster do when the
// recovery has run on the wrong one.
func (a *Agent) checkLostHosts() {
	stored, s := a.stored.Recovery, &a.recovery.lostSurvey
	if len(stored.ObjectingHosts) > 0 {
		return
	}
	a.advanceSurvey(s, stored.LostHosts, surveyRequest{Inventory: &inventoryRequest{Replaced: stored.Replaced}})
	objecting := slices.DeleteFunc(slices.Clone(stored.LostHosts), func(host wire.HostID) bool {
		c := a.getContact(host)
		return c.inventoryID < s.firstID || !c.inventory.VotesInReplaced
	})
	a.findUnaddressedHosts()
	if len(objecting) > 0 || a.hasWaitedForContact() && a.hasWaitedSince(max(s.startedAt, a.recovery.unaddressedAt), 1) {
		a.registry.Update(func(*identity.Content) {
			stored.ObjectingHosts = objecting
			stored.IsChecked = len(objecting) == 0
		})
		a.replicas.reviewedPhase = clientPhase{}
	}
}

// findUnaddressedHosts records the lost members that could not object, because no request reaches them.
func (a *Agent) findUnaddressedHosts() {
	state, members := &a.recovery, slices.Concat(a.listMemberHosts(), a.stored.Catalog.Voters)
	state.unaddressedHosts = slices.DeleteFunc(slices.Clone(a.stored.Recovery.LostHosts), func(host wire.HostID) bool {
		return !slices.Contains(members, host) || a.hasAddress(host) || a.registry.IsDecommissioned(host)
	})
	if len(state.unaddressedHosts) > 0 {
		state.unaddressedAt = a.now
	}
}

// votesInAny reports whether this host is a voter of one of the groups with the given lineages.
func (a *Agent) votesInAny(lineages map[wire.GroupID]uint64) bool {
	for id, lineage := range lineages {
		summary := &a.server.summary
		if r := a.replicas.byID[id]; r != nil {
			summary = &r.summary
		}
		if summary.ID == id && summary.IsCommittedVoter && !summary.IsRemoved && summary.Committed.Lineage == lineage {
			return true
		}
	}
	return false
}

// evaluateRecoveredCatalog deletes the recovered catalog if the old one has moved on to hosts that still have it.
func (a *Agent) evaluateRecoveredCatalog(answers map[wire.HostID]*inventoryAnswer) {
	own := a.getRunningCopy()
	isOutdated := hasCatalogMajority(answers)
	for host, answer := range answers {
		isOutdated = isOutdated || host != a.self && answer.Copy.IsNewerThan(own)
	}
	if isOutdated {
		a.discardCatalogLog()
		return
	}
	a.recovery.isCatalogConfirmed = true
	a.scheduleStep(0)
}

// listRecoveryLostHosts returns the hosts that the operator has named as lost, in the recovery or to a catalog.
func (a *Agent) listRecoveryLostHosts() []wire.HostID {
	hosts := slices.Clone(a.stored.Recovery.LostHosts)
	for host, peer := range a.registry.GetPeers() {
		if peer.State == catalogstate.HostLost || peer.LostAt.Lineage > a.stored.Recovery.CatalogLineage {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// listAdvancedGroups returns those of recovered in which this host has a membership that the recovered log lacks. That of
// a former member counts too: it may have the only copy of the entries before it.
func (a *Agent) listAdvancedGroups(recovered map[wire.GroupID]wire.Position) (ids []wire.GroupID) {
	for _, id := range slices.Sorted(maps.Keys(recovered)) {
		r := a.replicas.byID[id]
		if r == nil || r.summary.Latest == nil || r.summary.RecoveredAfter == recovered[id] {
			continue
		}
		// The term of a promotion that has not led does not make a destroyed group newer than its successor.
		isPredecessor := r.summary.RecoveredAfter.Index != 0 && wire.HasTermJump(recovered[id].Term, r.summary.RecoveredAfter.Term)
		if !isPredecessor && r.summary.Latest.Position.IsNewerThan(recovered[id]) {
			ids = append(ids, id)
		}
	}
	return ids
}

// findRecovery returns the stored recovery if that has promoted r, and r has not led since.
func (a *Agent) findRecovery(r *replica) *identity.Recovery {
	if stored := a.stored.Recovery; stored != nil && !stored.IsAbandoned && r.summary.RecoveredAfter.Index != 0 {
		if _, isReplaced := stored.Replaced[r.id]; isReplaced {
			return stored
		}
	}
	return nil
}

// isRecoveryWithheld reports whether the catalog must not hear of the recovery of r yet. It would record the recovery,
// and make the replicas with later entries halt. One that was replaced since may not even know the running group.
func (a *Agent) isRecoveryWithheld(r *replica) bool {
	stored, state := a.findRecovery(r), &a.recovery
	if stored == nil {
		return false
	}
	isSameCatalog := a.stored.Catalog.Lineage == stored.CatalogLineage
	switch {
	case !stored.IsChecked:
		return true
	case !state.isComplete && (!isSameCatalog || !a.isRecoveryRejected(r) || state.checkedAt == 0 || r.recordAt < state.checkedAt):
		return true
	case isSameCatalog && a.isRecoveryRejected(r):
		return false // the answer makes r halt
	}
	return len(state.advancedHosts[r.id]) > 0 || a.checkRecordedHosts(r) != nil
}

// isRecoveryRejected reports whether the catalog will keep the record of r when it hears of its recovery.
func (a *Agent) isRecoveryRejected(r *replica) bool {
	record, recovered := cmp.Or(r.record, &absentRecord), catalogstate.DescribeMembership(r.summary.Latest, true)
	return record.IsRecoveryOfPredecessor(recovered.Lineage) ||
		wire.AreRelatedByRecovery(record.Lineage, recovered.Lineage) && !record.MayBeRecoveredAs(&recovered, a.listReportedLostHosts(r))
}

// listReportedLostHosts returns catalogstate.Report.LostHosts for r. A catalog member of an earlier release could not apply that.
func (a *Agent) listReportedLostHosts(r *replica) []wire.HostID {
	if a.findRecovery(r) == nil || a.registry.GetMinProtocolVersion() < catalogstate.Protocol7Rules {
		return nil
	}
	return catalogstate.SortHosts(a.listRecoveryLostHosts())
}

const repeatRecoveryAdvice = "stop them and this host, and repeat the recovery on each with all their reports, or name them as lost"

var errRecoveryOfDestroyedGroup = errors.New("this replica was recovered from a group that was destroyed, so it does not serve; " +
	"delete it (Host.DeleteGroup)")

// checkRecordedHosts fails if the record of r names a surviving host that may have later entries, and of which the
// recovery knew nothing, or shows that the recovered group was destroyed.
func (a *Agent) checkRecordedHosts(r *replica) error {
	stored, record := a.findRecovery(r), r.record
	if stored == nil || record == nil || record.Lineage == r.summary.Latest.Lineage || a.isRecoveryRejected(r) {
		return nil
	}
	if slices.Contains(record.DestroyedLineages, stored.Replaced[r.id]) {
		return errRecoveryOfDestroyedGroup // the catalog compares only lineage counters, which may be related by chance
	}
	if record.IsLogOutdated(stored.Replaced[r.id], r.summary.RecoveredAfter.Term) {
		return errRecoveryOfOutdatedLog
	}
	lostHosts := a.listRecoveryLostHosts()
	isCovered := func(host wire.HostID) bool {
		return r.summary.Latest.HasHost(host) || slices.Contains(stored.Survivors, host) || slices.Contains(lostHosts, host) ||
			a.registry.IsDecommissioned(host)
	}
	hosts := slices.DeleteFunc(record.ListHosts(), isCovered)
	if len(hosts) > 0 && record.GetPosition().IsNewerThan(r.summary.RecoveredAfter) {
		return fmt.Errorf("this replica was recovered, but the catalog lists hosts %v in a later membership; it does not "+
			"serve, because that could lose their entries; %s", hosts, repeatRecoveryAdvice)
	}
	if move := record.Move; move != nil && move.Add != 0 && !isCovered(move.Add) &&
		!slices.Contains(a.recovery.answeredHosts, move.Add) {
		return fmt.Errorf("this replica was recovered, and waits for host %d, to which the group was moving and which was "+
			"not named as lost", move.Add)
	}
	return nil
}

// GetRecoveredPosition returns raft.Replica.GetRecoveredPosition of group id, unless the loop has not described it yet.
func (a *Agent) GetRecoveredPosition(id wire.GroupID) (position wire.Position, isKnown bool) {
	if r := a.replicas.byID[id]; r != nil && r.summary.Latest != nil {
		return r.summary.RecoveredAfter, true
	}
	return wire.Position{}, false
}

// checkRecovery reports whether r, which a recovery or a restore has made the only voter, may lead. Otherwise it may
// say why not. The catalog gets the time of an election to object, because a skipped host may know of a destruction.
func (a *Agent) checkRecovery(r *replica, record *catalogstate.GroupRecord) (isConfirmed bool, err error) {
	if r.summary.RecoveredAfter.Index == 0 {
		return false, nil
	}
	isRecorded := r.summary.IsCommittedVoter && record.Lineage == r.summary.Committed.Lineage && a.isCatalogComplete()
	stored, state := a.findRecovery(r), &a.recovery
	uncomparedErr := a.checkRecordedHosts(r)
	switch {
	case stored != nil && len(stored.ObjectingHosts) > 0:
		return false, fmt.Errorf("this replica was recovered without hosts %v, but they have since run with their data, so "+
			"it does not serve; if every group commits on them, empty this host's data directory to let it rejoin; "+
			"otherwise it may have the only copy of committed entries, so stop them and repeat the recovery", stored.ObjectingHosts)
	case stored != nil && !stored.IsChecked && len(state.unaddressedHosts) > 0:
		return false, fmt.Errorf("this replica was recovered, but this host has no address of hosts %v, so it cannot check "+
			"that they are off; list them in Peers (--peers)", state.unaddressedHosts)
	case stored != nil && !stored.IsChecked:
		return false, nil
	case uncomparedErr != nil && len(state.advancedHosts[r.id]) == 0:
		return false, uncomparedErr
	case stored == nil || isRecorded && a.stored.Catalog.Lineage == stored.CatalogLineage:
	case len(state.advancedHosts[r.id]) > 0:
		return false, fmt.Errorf("this replica was recovered, but hosts %v have later entries of the group; it does not "+
			"serve, because that would lose them; %s", state.advancedHosts[r.id], repeatRecoveryAdvice)
	case len(state.destructionWitnesses[r.id]) > 0 && !isRecorded:
		return false, fmt.Errorf("this replica was recovered, but the copies of the catalog on hosts %v show that its group "+
			"was destroyed, so it does not serve", state.destructionWitnesses[r.id])
	case state.err != nil:
		return false, fmt.Errorf("this replica was recovered, and serves once it is certain that the group has not "+
			"moved: %w; it waits for every host that was not named as lost, so start them, run `termraft hosts declare-lost`, "+
			"or repeat `termraft recover` with them in --lost or --skip-hosts", state.err)
	case !state.isComplete:
		return false, nil
	}
	isReportDue := a.describeUnavailability() == nil && a.findUnreported(r) != nil
	return isRecorded || r.summary.IsLeaderOverdue && !isReportDue, nil
}
