package catalog

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Until protocol version 6 is finalized, a manual change cannot pin its group. So it is refused if the placement job
// could undo it. A majority of the group's voters stores that it has a placement before the catalog records one, so any
// majority can tell without the catalog.

var errPlacedGroup = fmt.Errorf("%w, so the cluster could undo a membership change of a group that it manages or is moving; "+
	"finalize the upgrade, or run `termraft groups pin` (Host.PinGroup) and wait until the group's move has finished",
	wire.ErrUpgradeNotFinalized)

var errPlacementUnknown = fmt.Errorf("%w and the catalog does not answer, so a membership change needs a majority of voters "+
	"to confirm that the group has had no placement; start the catalog's hosts, or run `termraft catalog rebuild` (Host.RebuildCatalog)",
	wire.ErrUpgradeNotFinalized)

// isPlaced reports whether the placement job may change the group's members even if no host is leaving.
func (r *GroupRecord) isPlaced() bool { return r.VoterCount > 0 || r.Target != nil || r.Move != nil }

// CheckManualChange begins a call that succeeds once Registry.IsProtocol6Finalized holds, or if group id needs no pin.
// If the catalog has not answered within half an election timeout, the group's voters get as long to decide.
func (a *Agent) CheckManualChange(id wire.GroupID) *Call {
	var deadline time.Duration
	call := a.startGroupCall(id, func(call *Call, record *GroupRecord) {
		switch {
		case a.registry.GetMinProtocolVersion() >= protocol6Rules:
		case record.isPlaced():
			call.finish(errPlacedGroup)
		default:
			call.finish(nil)
		}
	})
	call.advance = func(call *Call) {
		deadline = cmp.Or(deadline, a.now+a.config.ElectionTimeout/2)
		switch {
		case a.registry.IsProtocol6Finalized():
			call.finish(nil)
		case a.registry.GetMinProtocolVersion() >= protocol6Rules: // the write of the finalization is in progress
			a.scheduleStep(localPollInterval.ToDuration(a.config.ElectionTimeout))
		case a.describeUnavailability() == nil && !a.isDue(deadline):
		case a.stored.PlacedGroups[id]:
			call.finish(errPlacementUnknown)
		case a.confirmUnplaced(call, id):
			call.finish(nil)
		case a.isDue(deadline + a.config.ElectionTimeout/2):
			call.finish(errPlacementUnknown)
		}
	}
	return call
}

// supportsPlacement reports whether the program has the settings that a managed group needs.
func (a *Agent) supportsPlacement(id wire.GroupID) bool {
	r := a.replicas.byID[id]
	return a.config.Settings.StartsGroups || r != nil && r.summary.Group != nil && r.summary.Group.VoterCount > 0
}

// confirmUnplaced reports whether a majority of the voters of group id has answered that it has had no placement. A
// voter that has stored no mark, such as one of the previous release, counts only if the program supports no placement.
func (a *Agent) confirmUnplaced(call *Call, id wire.GroupID) bool {
	r := a.replicas.byID[id]
	if r == nil || r.summary.Latest == nil {
		return false
	}
	voters := describeMembership(r.summary.Latest, false).Voters
	b := a.sendPinQueries(call, voters, pinQuery{Group: id, Kind: pinQueryReadMark})
	a.scheduleStep(b.sendAt - a.now)
	for _, answer := range b.answers {
		if answer.Mark != nil && *answer.Mark { // the previous release records a placement without waiting for a majority
			return false
		}
	}
	a.advanceSurvey(&b.versions, voters, surveyRequest{})
	return hasMajorityOf(voters, func(host wire.HostID) bool {
		answer, c := b.answers[host], a.getContact(host)
		if answer != nil && answer.Mark != nil {
			return !*answer.Mark
		}
		return !a.supportsPlacement(id) && (answer != nil || b.versions.isAnsweredBy(c) && c.answer.Rules < protocol6Rules)
	})
}

// markAsPlaced reports whether a majority of record.Voters has stored the group in registryContent.PlacedGroups, and knows
// no membership that record lacks. A host of the previous release counts, since it confirms nothing to confirmUnplaced.
func (a *Agent) markAsPlaced(call *Call, record *GroupRecord) bool {
	b := a.sendPinQueries(call, record.Voters, pinQuery{Group: record.ID, Kind: pinQueryStoreMark})
	return hasMajorityOf(record.Voters, func(id wire.HostID) bool {
		if answer := b.answers[id]; answer != nil {
			return answer.Lineage == record.Lineage && answer.Index <= record.Index
		}
		return a.client.hosts[id].MaxProtocolVersion == protocol5Rules
	})
}

func hasMajorityOf(voters []wire.HostID, isCounted func(wire.HostID) bool) bool {
	return 2*len(slices.DeleteFunc(slices.Clone(voters), isCounted)) < len(voters)
}

// handleMarkQuery answers a pinQueryStoreMark only once the mark is durable. The sender repeats its query.
func (a *Agent) handleMarkQuery(sender wire.HostID, query *pinQuery, r *replica) {
	if query.Kind == pinQueryStoreMark {
		a.storePlacementMark(r, true)
		if a.host.DurableRevision < r.markRevision {
			return
		}
	}
	answer := &pinAnswer{ID: query.ID, Lineage: r.summary.Latest.Lineage, Index: r.summary.Latest.Position.Index}
	if isPlaced, isKnown := a.stored.PlacedGroups[r.id]; isKnown {
		answer.Mark = &isPlaced
	}
	a.send(sender, &message{PinAnswer: answer})
}

// storePlacementMark updates registryContent.PlacedGroups, or deletes it after the finalization. It clears no mark, since a
// record without a placement may precede the placement for which the mark was stored.
func (a *Agent) storePlacementMark(r *replica, isPlaced bool) {
	wasPlaced, isKnown := a.stored.PlacedGroups[r.id]
	switch isFinalized := a.registry.GetMinProtocolVersion() >= protocol6Rules; {
	case isFinalized && a.stored.PlacedGroups != nil:
		a.registry.update(func(content *registryContent) { content.PlacedGroups = nil })
	case !isFinalized && (!isKnown || isPlaced && !wasPlaced):
		r.markRevision = a.registry.update(func(content *registryContent) {
			if content.PlacedGroups == nil {
				content.PlacedGroups = map[wire.GroupID]bool{}
			}
			content.PlacedGroups[r.id] = isPlaced
		})
	}
}
