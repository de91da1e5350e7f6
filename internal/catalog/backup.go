package catalog

import (
	"maps"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// ListGroups begins a call that returns every group record, once the catalog has heard of every group.
func (a *Agent) ListGroups() *Call {
	return a.startCall(&Call{query: catalogstate.Query{AllGroups: true}, handleAnswer: func(call *Call, received *catalogstate.Answer) {
		call.Groups, call.HasUnlistedGroups = received.Groups, received.HasUnlistedGroups || a.isCatalogReplaced()
		if call.Err = a.describeFill(); call.Err == nil && a.isCatalogComplete() {
			call.finish(nil)
		} else {
			call.nextAt = a.now + maxCallPollInterval.ToDuration(a.config.ElectionTimeout)
		}
	}})
}

// CollectUsedIDs returns the ids of records that a group has or once had.
func CollectUsedIDs(records []*catalogstate.GroupRecord) map[wire.GroupID]bool {
	ids := map[wire.GroupID]bool{}
	for _, record := range records {
		if !record.IsUnused() {
			ids[record.ID] = true
		}
	}
	return ids
}

// ReadGroupRecord begins a call that returns the record of id, in any state.
func (a *Agent) ReadGroupRecord(id wire.GroupID) *Call {
	return a.startGroupCall(id, func(call *Call, record *catalogstate.GroupRecord) {
		call.Groups = []*catalogstate.GroupRecord{record}
		call.finish(nil)
	})
}

// FindLocalRecord returns a record of group id with lineage that this host has received or stores, or nil.
func (a *Agent) FindLocalRecord(id wire.GroupID, lineage uint64) *catalogstate.GroupRecord {
	if r := a.replicas.byID[id]; r != nil && r.record != nil && r.record.Lineage == lineage {
		return r.record
	}
	if _, state := a.findCatalogCopy(); state != nil {
		if record := state.ReadGroup(id); record.Lineage == lineage {
			return &record
		}
	}
	return nil
}

// ListForgottenGroups returns those of records, a result of ListGroups, that describe no existing group, although this
// host stores a member's log with their id which they do not show as destroyed.
func (a *Agent) ListForgottenGroups(records []*catalogstate.GroupRecord) (forgotten []*catalogstate.GroupRecord) {
	for _, id := range slices.Sorted(maps.Keys(a.replicas.byID)) {
		latest, record := a.replicas.byID[id].summary.Latest, catalogstate.FindGroup(records, id)
		if record != nil && record.State != catalogstate.GroupCreated && latest != nil && latest.HasHost(a.self) &&
			!record.IsOriginDestroyed(latest.Lineage) {
			forgotten = append(forgotten, record)
		}
	}
	return forgotten
}

// getRestoredVoterCount returns the voter count that the report of a restored group carries, or zero.
func (a *Agent) getRestoredVoterCount(id wire.GroupID) int {
	return a.stored.RestoredVoterCounts[id]
}

// forgetRestoredVoterCount follows the answer to this host's report of r, so that a later catalog does not undo an
// operator's change.
func (a *Agent) forgetRestoredVoterCount(r *replica) {
	isObsolete := r.record.State != catalogstate.GroupPending && r.reported != nil || r.record.Generation > 0
	if isObsolete && a.getRestoredVoterCount(r.id) > 0 {
		a.registry.Update(func(content *identity.Content) { delete(content.RestoredVoterCounts, r.id) })
	}
}
