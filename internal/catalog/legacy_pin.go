package catalog

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A host with protocol version 5 defers the pin of a manual change that it makes without the catalog. Every member stores
// that pin, and sends it in the same command as its report. This build creates none, and delivers those that it finds in
// its registry or receives during an upgrade.

func (a *Agent) putDeferredPin(id wire.GroupID, pin identity.DeferredPin) {
	a.registry.Update(func(content *identity.Content) {
		if content.DeferredPins == nil {
			content.DeferredPins = map[wire.GroupID]identity.DeferredPin{}
		}
		content.DeferredPins[id] = pin
	})
}

// storeDeferredPins takes the pins of another member.
func (a *Agent) storeDeferredPins(pins map[wire.GroupID]identity.DeferredPin) {
	for id, pin := range pins {
		if a.replacesStoredPin(id, pin) {
			a.putDeferredPin(id, pin)
		}
	}
}

// replacesStoredPin reports whether pin takes precedence over the stored pin of group id, if there is one.
func (a *Agent) replacesStoredPin(id wire.GroupID, pin identity.DeferredPin) bool {
	known := a.stored.DeferredPins[id]
	if known.Lineage != pin.Lineage { // a former member may repeat the pin of a destroyed or recovered group
		r := a.replicas.byID[id]
		return r == nil || r.summary.Latest == nil || r.summary.Latest.Lineage != known.Lineage
	}
	return known.Index < pin.Index || known.Index == pin.Index && pin.Since.IsNewerThan(known.Since)
}

func (a *Agent) stampVersion(version uint64) wire.CatalogStamp {
	return wire.CatalogStamp{Lineage: a.stored.Catalog.Lineage, Epoch: version}
}

// isPinNeeded reports whether record is managed, and no later request has set its placement. Once the catalog has the
// change, only the origin persists: the report may have come from a member without the pin.
func (a *Agent) isPinNeeded(pin identity.DeferredPin, record *catalogstate.GroupRecord) bool {
	lacksChange := record.Index < pin.Index
	isPlacementEarlier := record.PlacementVersion <= pin.Since.Epoch
	if pin.Since.Lineage != a.stored.Catalog.Lineage { // the versions of two catalogs are not comparable
		isPlacementEarlier = lacksChange || record.PlacementVersion == 0
	}
	return record.Lineage == pin.Lineage && record.VoterCount > 0 && isPlacementEarlier && (pin.Origin == a.self || lacksChange)
}

// listPinActions returns the action that records the deferred pin of r, if there is one.
func (a *Agent) listPinActions(r *replica) []catalogstate.Action {
	pin, exists := a.stored.DeferredPins[r.id]
	if !exists || r.record == nil || !a.isPinNeeded(pin, r.record) {
		return nil
	}
	place := r.record.BuildAction(catalogstate.ActionPlace)
	place.Since = r.record.PlacementVersion
	return []catalogstate.Action{*place}
}

// maintainDeferredPins drops the pins that are settled, and repeats the others once in each election timeout.
func (a *Agent) maintainDeferredPins() {
	if len(a.stored.DeferredPins) == 0 || !a.isDue(a.pinReviewAt) {
		return
	}
	a.pinReviewAt = a.scheduleStep(a.config.ElectionTimeout)
	messages := map[wire.HostID]*message{}
	for _, id := range slices.Sorted(maps.Keys(a.stored.DeferredPins)) {
		pin, r := a.stored.DeferredPins[id], a.ensureReplica(id)
		isUnrecorded := r.record == nil && r.recordAt != 0 && a.canEnroll()
		if isUnrecorded || r.record != nil && !a.isPinNeeded(pin, r.record) {
			a.registry.Update(func(content *identity.Content) { delete(content.DeferredPins, id) })
			continue
		}
		a.queueReplica(r)
		if r.summary.Latest == nil {
			continue
		}
		// A host that the change has removed reports it too.
		for _, host := range append(cmp.Or(r.record, &absentRecord).ListHosts(), r.summary.Latest.ListHosts()...) {
			if messages[host] == nil {
				messages[host] = &message{Pins: map[wire.GroupID]identity.DeferredPin{}}
			}
			messages[host].Pins[id] = pin
		}
	}
	for _, host := range slices.Sorted(maps.Keys(messages)) {
		a.send(host, messages[host])
	}
}
