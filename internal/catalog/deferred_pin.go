package catalog

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// The placement job undoes a change of a managed group's voters as soon as any member reports it. So every member stores
// a pin that the catalog could not record, and sends it in the same command as its report.

// deferredPin asks to pin the group with Lineage, whose membership has changed at Index.
type deferredPin struct {
	Lineage uint64 `json:"lineage"`
	Index   uint64 `json:"index"`
	// Origin is the host on which the pin was requested. Since has the last version of the catalog that it, or a voter that
	// answered it, had seen during the request as its Epoch, and is zero if they had seen none with this release.
	Origin wire.HostID       `json:"origin"`
	Since  wire.CatalogStamp `json:"since_stamp,omitzero"`
}

// DeferPin begins a call that ends once the pin of a stored group is durable on this host, and has reached another
// voter, or has had one election timeout for that. It returns the group's record if that is known to be managed.
func (a *Agent) DeferPin(id wire.GroupID) *Call {
	r := a.replicas.byID[id]
	if r == nil || r.summary.Latest == nil {
		return a.startLocalCall(func(call *Call) { call.finish(ErrGroupNotFound) })
	}
	pin := deferredPin{
		Lineage: r.summary.Latest.Lineage, Index: r.summary.Latest.Position.Index, Origin: a.self, Since: a.stored.SeenPlacement,
	}
	if a.client.version != 0 {
		pin.Since = a.stampVersion(a.client.version)
	}
	if r.summary.Group != nil { // the summary may lag
		pin.Index = max(pin.Index, r.summary.Group.GetView().Membership.Position.Index)
	}
	revision, reviewCount := a.putDeferredPin(id, pin), a.expeditePinReview()
	var receipt survey // its requests follow the pin on the same lane
	answerCount := 2   // one may be from the new voter, which has seen no placement of the group
	call := a.startLocalCall(func(call *Call) {
		switch {
		case a.pinReviewCount == reviewCount:
			a.scheduleStep(localPollInterval.ToDuration(a.config.ElectionTimeout))
		case !a.hasReachedOtherVoters(&receipt, r, answerCount):
		case answerCount > 1 && a.surveys.seenPlacement.IsNewerThan(pin.Since):
			// A placement that any host has seen before the call ends is not a later one.
			pin.Since = a.surveys.seenPlacement
			if a.replacesStoredPin(id, pin) {
				revision, reviewCount = a.putDeferredPin(id, pin), a.expeditePinReview()
			}
			receipt, answerCount = survey{}, 1
			a.scheduleStep(0)
		case a.host.DurableRevision >= revision:
			call.finish(nil)
		}
	})
	if r.record != nil && a.isPinNeeded(pin, r.record) {
		call.Groups = []*GroupRecord{r.record}
	}
	return call
}

// expeditePinReview makes maintainDeferredPins send the pins soon, and returns the number of its reviews so far.
func (a *Agent) expeditePinReview() (reviewCount uint64) {
	a.pinReviewAt = min(a.pinReviewAt, a.now+burstDelay.ToDuration(a.config.ElectionTimeout))
	return a.pinReviewCount
}

// hasReachedOtherVoters advances s, and reports whether answerCount other voters of r have answered it, or no more will.
func (a *Agent) hasReachedOtherVoters(s *survey, r *replica, answerCount int) bool {
	voters := describeMembership(cmp.Or(r.summary.Latest, tombstoneMembership), false).Voters
	voters = slices.DeleteFunc(voters, func(host wire.HostID) bool { return host == a.self })
	return a.advanceSurvey(s, voters, surveyRequest{IsForPin: true}) ||
		len(slices.DeleteFunc(voters, func(host wire.HostID) bool { return !s.isAnsweredBy(a.getContact(host)) })) >= answerCount
}

func (a *Agent) putDeferredPin(id wire.GroupID, pin deferredPin) (revision uint64) {
	return a.registry.update(func(content *registryContent) {
		if content.DeferredPins == nil {
			content.DeferredPins = map[wire.GroupID]deferredPin{}
		}
		content.DeferredPins[id] = pin
	})
}

// storeDeferredPins takes the pins of another member.
func (a *Agent) storeDeferredPins(pins map[wire.GroupID]deferredPin) {
	for id, pin := range pins {
		if a.replacesStoredPin(id, pin) {
			a.putDeferredPin(id, pin)
		}
	}
}

// replacesStoredPin reports whether pin takes precedence over the stored pin of group id, if there is one.
func (a *Agent) replacesStoredPin(id wire.GroupID, pin deferredPin) bool {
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

// hasUnseenPlacement reports whether record lists this host, and registryContent.SeenPlacement precedes its placement.
func (a *Agent) hasUnseenPlacement(record *GroupRecord) bool {
	return a.stampVersion(record.PlacementVersion).IsNewerThan(a.stored.SeenPlacement) && record.hasHost(a.self)
}

// isPinNeeded reports whether record is managed, and no later request has set its placement. Once the catalog has the
// change, only the origin persists: the report may have come from a member without the pin.
func (a *Agent) isPinNeeded(pin deferredPin, record *GroupRecord) bool {
	lacksChange := record.Index < pin.Index
	isPlacementEarlier := record.PlacementVersion <= pin.Since.Epoch
	if pin.Since.Lineage != a.stored.Catalog.Lineage { // the versions of two catalogs are not comparable
		isPlacementEarlier = lacksChange || record.PlacementVersion == 0
	}
	return record.Lineage == pin.Lineage && record.VoterCount > 0 && isPlacementEarlier && (pin.Origin == a.self || lacksChange)
}

// listPinActions returns the action that records the deferred pin of r, if there is one.
func (a *Agent) listPinActions(r *replica) []action {
	pin, exists := a.stored.DeferredPins[r.id]
	if !exists || r.record == nil || !a.isPinNeeded(pin, r.record) {
		return nil
	}
	place := r.record.buildAction(actionPlace)
	place.Since = r.record.PlacementVersion
	return []action{*place}
}

// maintainDeferredPins drops the pins that are settled, and repeats the others once in each election timeout.
func (a *Agent) maintainDeferredPins() {
	if len(a.stored.DeferredPins) == 0 || !a.isDue(a.pinReviewAt) {
		return
	}
	a.pinReviewAt = a.scheduleStep(a.config.ElectionTimeout)
	a.pinReviewCount++
	messages := map[wire.HostID]*message{}
	for _, id := range slices.Sorted(maps.Keys(a.stored.DeferredPins)) {
		pin, r := a.stored.DeferredPins[id], a.ensureReplica(id)
		isUnrecorded := r.record == nil && r.recordAt != 0 && a.canEnroll()
		if isUnrecorded || r.record != nil && !a.isPinNeeded(pin, r.record) {
			a.registry.update(func(content *registryContent) { delete(content.DeferredPins, id) })
			continue
		}
		a.queueReplica(r)
		if r.summary.Latest == nil {
			continue
		}
		// A host that the change has removed reports it too.
		for _, host := range append(cmp.Or(r.record, &absentRecord).ListHosts(), r.summary.Latest.ListHosts()...) {
			if messages[host] == nil {
				messages[host] = &message{Pins: map[wire.GroupID]deferredPin{}}
			}
			messages[host].Pins[id] = pin
		}
	}
	for _, host := range slices.Sorted(maps.Keys(messages)) {
		a.send(host, messages[host]) // without a relay, which a survey of DeferPin could overtake
	}
}
