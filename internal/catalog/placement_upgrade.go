package catalog

import (
	"cmp"
	"fmt"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Until protocol version 6 is finalized, a manual change cannot pin its group. So it is refused if the placement job
// could undo it.

var errPlacedGroup = fmt.Errorf("%w, so the cluster could undo a membership change of a group that it manages or is moving; "+
	"finalize the upgrade, or run `termraft groups pin` (Host.PinGroup) and wait until the group's move has finished",
	wire.ErrUpgradeNotFinalized)

// isPlaced reports whether the placement job may change the group's members even if no host is leaving.
func (r *GroupRecord) isPlaced() bool { return r.VoterCount > 0 || r.Target != nil || r.Move != nil }

// CheckManualChange begins a call that succeeds once Registry.IsProtocol6Finalized holds, or if group id needs no pin.
// If the catalog has not answered within half an election timeout, the last record that this host has seen decides.
func (a *Agent) CheckManualChange(id wire.GroupID) *Call {
	var deadline time.Duration
	finishCall := func(call *Call, isPlaced bool) {
		if isPlaced {
			call.finish(errPlacedGroup)
		} else {
			call.finish(nil)
		}
	}
	call := a.startGroupCall(id, func(call *Call, record *GroupRecord) {
		if a.registry.GetMinProtocolVersion() < protocol6Rules {
			finishCall(call, record.isPlaced())
		}
	})
	call.advance = func(call *Call) {
		deadline = cmp.Or(deadline, a.now+a.config.ElectionTimeout/2)
		switch {
		case a.registry.IsProtocol6Finalized():
			call.finish(nil)
		case a.registry.GetMinProtocolVersion() >= protocol6Rules: // the write of the finalization is in progress
			a.scheduleStep(localPollInterval.ToDuration(a.config.ElectionTimeout))
		case a.describeUnavailability() != nil || a.isDue(deadline):
			finishCall(call, a.mayBePlaced(id))
		}
	}
	return call
}

// mayBePlaced is GroupRecord.isPlaced without the catalog. If this build has never seen the record, it reports whether the
// program has the settings that a managed group needs.
func (a *Agent) mayBePlaced(id wire.GroupID) bool {
	if isPlaced, isKnown := a.stored.PlacedGroups[id]; isKnown {
		return isPlaced
	}
	r := a.replicas.byID[id]
	return a.config.Settings.StartsGroups || r != nil && r.summary.Group != nil && r.summary.Group.VoterCount > 0
}

// storePlacedGroup updates registryContent.PlacedGroups with record, or deletes it after the finalization.
func (a *Agent) storePlacedGroup(record *GroupRecord) {
	wasPlaced, isKnown := a.stored.PlacedGroups[record.ID]
	switch isFinalized := a.registry.GetMinProtocolVersion() >= protocol6Rules; {
	case isFinalized && a.stored.PlacedGroups != nil:
		a.registry.update(func(content *registryContent) { content.PlacedGroups = nil })
	case !isFinalized && (!isKnown || wasPlaced != record.isPlaced()):
		a.registry.update(func(content *registryContent) {
			if content.PlacedGroups == nil {
				content.PlacedGroups = map[wire.GroupID]bool{}
			}
			content.PlacedGroups[record.ID] = record.isPlaced()
		})
	}
}
