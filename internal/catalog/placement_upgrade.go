package catalog

import (
	"cmp"
	"fmt"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Until protocol version 6 is finalized, a manual change cannot pin its group. So it is refused if the placement job
// could undo it. Only the catalog knows that, since the previous release records a placement without telling the voters.

var errPlacedGroup = fmt.Errorf("%w, so the cluster could undo a membership change of a group that it manages or is moving; "+
	"finalize the upgrade, or run `termraft groups pin` (Host.PinGroup) and wait until the group's move has finished",
	wire.ErrUpgradeNotFinalized)

var errPlacementUnknown = fmt.Errorf("%w and the catalog does not answer, so the cluster might undo a membership change; "+
	"start the catalog's hosts, or run `termraft catalog rebuild` (Host.RebuildCatalog)",
	wire.ErrUpgradeNotFinalized)

// CheckManualChange begins a call that succeeds once Registry.IsProtocol6Finalized holds, or if group id needs no pin.
// It fails if the catalog has not answered within one election timeout.
func (a *Agent) CheckManualChange(id wire.GroupID) *Call {
	var deadline time.Duration
	call := a.startGroupCall(id, func(call *Call, record *catalogstate.GroupRecord) {
		switch {
		case a.registry.GetMinProtocolVersion() >= catalogstate.Protocol6Rules:
		case record.IsPlaced():
			call.finish(errPlacedGroup)
		default:
			call.finish(nil)
		}
	})
	call.advance = func(call *Call) {
		deadline = cmp.Or(deadline, a.now+a.config.ElectionTimeout)
		switch {
		case a.registry.IsProtocol6Finalized():
			call.finish(nil)
		case a.registry.GetMinProtocolVersion() >= catalogstate.Protocol6Rules: // the write of the finalization is in progress
			a.scheduleStep(localPollInterval.ToDuration(a.config.ElectionTimeout))
		case a.isDue(deadline):
			call.finish(errPlacementUnknown)
		}
	}
	return call
}
