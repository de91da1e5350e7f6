package catalog

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A recovered replica may be a former member of a group that runs elsewhere. So it leads only on evidence: from the
// catalog that it knew before the recovery, or else from a census. A recovered catalog would supersede a running one,
// so it is announced only after a census too.

// storedRecovery is what a recovery leaves in the registry, until each replica that it has promoted has led.
type storedRecovery struct {
	LostHosts []wire.HostID `json:"lost_hosts,omitempty"`
	// CatalogLineage is that of the catalog to which the host was bound before, or zero.
	CatalogLineage uint64 `json:"catalog_lineage,omitempty"`
	// Replaced maps each group whose replica the recovery has promoted or discarded to the lineage that it had.
	Replaced map[wire.GroupID]uint64 `json:"replaced,omitempty"`
	// IsChecked says that no lost host has objected in time. Until then the recovery has no effect on other hosts.
	// ObjectingHosts still vote in a replaced group. Their later silence proves nothing, so only the operator clears it.
	IsChecked      bool          `json:"checked,omitempty"`
	ObjectingHosts []wire.HostID `json:"objecting,omitempty"`
}

// RecordRecovery adds lostHosts and replaced to the recovery in state. If replaced is empty, it changes only a state
// that has one.
func RecordRecovery(state *wire.HostState, lostHosts []wire.HostID, replaced map[wire.GroupID]uint64) (hasChanged bool, err error) {
	content, err := decodeRegistry(state)
	if err != nil || content.Recovery == nil && len(replaced) == 0 {
		return false, err
	}
	previous := cmp.Or(content.Recovery, &storedRecovery{CatalogLineage: content.Catalog.Lineage})
	next := &storedRecovery{
		LostHosts: sortHosts(slices.Concat(previous.LostHosts, lostHosts)), CatalogLineage: previous.CatalogLineage,
		Replaced: map[wire.GroupID]uint64{},
	}
	maps.Copy(next.Replaced, previous.Replaced)
	maps.Copy(next.Replaced, replaced)
	content.Recovery = next
	state.Registry = encodeJSON(&content)
	return len(replaced) > 0 || len(next.LostHosts) > len(previous.LostHosts) || len(previous.ObjectingHosts) > 0, nil
}

func (c *registryContent) isRecoveryUnchecked() bool {
	return c.Recovery != nil && !c.Recovery.IsChecked
}

// IsRecoveryUnchecked reports whether the host must not show its fences yet, which take the votes of the lost hosts.
func (r *Registry) IsRecoveryUnchecked() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.content.isRecoveryUnchecked()
}

// ListStoredHosts returns the hosts of which state records that they are part of the cluster.
func ListStoredHosts(state *wire.HostState) ([]wire.HostID, error) {
	content, err := decodeRegistry(state)
	return content.KnownHosts.listHosts(), err
}

// recovery is the agent's progress with a storedRecovery.
type recovery struct {
	// groups maps each promoted replica that has not led yet to the last entry from before its recovery.
	groups map[wire.GroupID]wire.Position
	census census
	// lostSurvey asks the lost hosts whether they still vote.
	lostSurvey survey
	// isComplete says that the census has all its answers. Otherwise err says why, once it has begun.
	isComplete bool
	err        error
	// isCatalogConfirmed says that the census has found no better catalog than the recovered one.
	isCatalogConfirmed bool
	// advancedHosts maps a group to the hosts that have a later membership than the recovered log.
	advancedHosts map[wire.GroupID][]wire.HostID
}

func (r *recovery) listGroups() map[wire.GroupID]wire.Position { return maps.Clone(r.groups) }

// advanceRecovery runs the census while a promoted replica lacks the catalog's evidence.
func (a *Agent) advanceRecovery() {
	stored, state := a.stored.Recovery, &a.recovery
	if stored == nil {
		return
	}
	if !stored.IsChecked {
		a.checkLostHosts()
	}
	state.groups = map[wire.GroupID]wire.Position{}
	needsCensus := a.hasUnannouncedCatalog()
	for _, r := range a.replicas.list {
		if r.summary.RecoveredAfter.Index != 0 {
			state.groups[r.id] = r.summary.RecoveredAfter
			needsCensus = needsCensus || !r.hint.IsSuperseded &&
				(r.summary.IsLeaderOverdue || a.stored.Catalog.Lineage != stored.CatalogLineage)
		}
	}
	if !stored.IsChecked {
		return
	}
	if len(state.groups) == 0 && !needsCensus {
		a.registry.update(func(content *registryContent) { content.Recovery = nil })
		return
	}
	if !needsCensus {
		return
	}
	state.census.lostHosts = a.listRecoveryLostHosts()
	answers, err := a.advanceCensus(&state.census)
	isComplete := err == nil && a.hasWaitedForContact()
	if isComplete != state.isComplete || getErrorText(err) != getErrorText(state.err) {
		a.replicas.reviewedPhase = clientPhase{}
	}
	state.isComplete = isComplete
	state.err = err
	maps.DeleteFunc(answers, func(host wire.HostID, _ *censusAnswer) bool { return slices.Contains(state.census.lostHosts, host) })
	state.advancedHosts = map[wire.GroupID][]wire.HostID{}
	for _, host := range slices.Sorted(maps.Keys(answers)) {
		for _, id := range answers[host].Advanced {
			state.advancedHosts[id] = append(state.advancedHosts[id], host)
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
	a.advanceSurvey(s, stored.LostHosts, surveyRequest{Census: &censusRequest{Replaced: stored.Replaced}})
	objecting := slices.DeleteFunc(slices.Clone(stored.LostHosts), func(host wire.HostID) bool {
		c := a.getContact(host)
		return c.censusID < s.firstID || !c.census.VotesInReplaced
	})
	if len(objecting) > 0 || a.hasWaitedForContact() && a.hasWaitedSince(s.startedAt, 1) {
		a.registry.update(func(*registryContent) {
			stored.ObjectingHosts = objecting
			stored.IsChecked = len(objecting) == 0
		})
		a.replicas.reviewedPhase = clientPhase{}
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
func (a *Agent) evaluateRecoveredCatalog(answers map[wire.HostID]*censusAnswer) {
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
	for host, peer := range a.registry.getPeers() {
		if peer.State == HostLost || peer.LostAt.Lineage > a.stored.Recovery.CatalogLineage {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// listAdvancedGroups returns those of recovered in which this host has a membership that the recovered log lacks.
func (a *Agent) listAdvancedGroups(recovered map[wire.GroupID]wire.Position) (ids []wire.GroupID) {
	for _, id := range slices.Sorted(maps.Keys(recovered)) {
		r := a.replicas.byID[id]
		if r == nil || r.summary.Latest == nil || r.summary.IsRemoved || r.summary.RecoveredAfter == recovered[id] {
			continue
		}
		if r.summary.Latest.HasHost(a.self) && r.summary.Latest.Position.IsNewerThan(recovered[id]) {
			ids = append(ids, id)
		}
	}
	return ids
}

// isRecoveryWithheld reports whether the catalog must not hear of the recovery of r yet. One that was replaced since may
// not know the running group, and would record the recovery and make that group halt.
func (a *Agent) isRecoveryWithheld(r *replica) bool {
	stored, state := a.stored.Recovery, &a.recovery
	if stored == nil || r.summary.RecoveredAfter.Index == 0 {
		return false
	}
	return !stored.IsChecked || a.stored.Catalog.Lineage != stored.CatalogLineage &&
		(!state.isComplete || len(state.advancedHosts[r.id]) > 0)
}

// checkRecovery reports whether r, which a recovery or a restore has made the only voter, may lead. Otherwise it may
// say why not. The catalog gets the time of an election to object, because only it knows of a destroyed group.
func (a *Agent) checkRecovery(r *replica, record *GroupRecord) (isConfirmed bool, err error) {
	if r.summary.RecoveredAfter.Index == 0 {
		return false, nil
	}
	isRecorded := r.summary.IsCommittedVoter && record.Lineage == r.summary.Committed.Lineage && a.isCatalogComplete()
	stored, state := a.stored.Recovery, &a.recovery
	switch {
	case stored != nil && len(stored.ObjectingHosts) > 0:
		return false, fmt.Errorf("this replica was recovered without hosts %v, but they have since run with their data, so "+
			"it does not serve; if every group commits on them, empty this host's data directory to let it rejoin; "+
			"otherwise it may have the only copy of committed entries, so stop them and repeat the recovery", stored.ObjectingHosts)
	case a.stored.isRecoveryUnchecked():
		return false, nil
	case stored == nil || isRecorded && a.stored.Catalog.Lineage == stored.CatalogLineage:
	case len(state.advancedHosts[r.id]) > 0:
		return false, fmt.Errorf("this replica was recovered, but hosts %v have later entries of the group; it does not "+
			"serve, because that would lose them", state.advancedHosts[r.id])
	case state.err != nil:
		return false, fmt.Errorf("this replica was recovered, and serves once it is certain that the group has not "+
			"moved: %w; it waits for every host that was not named as lost", state.err)
	case !state.isComplete:
		return false, nil
	}
	isReportDue := a.describeUnavailability() == nil && a.findUnreported(r) != nil
	return isRecorded || r.summary.IsLeaderOverdue && !isReportDue, nil
}
