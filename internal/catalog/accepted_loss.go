package catalog

import (
	"errors"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
)

// isLossAccepted reports whether the operator has accepted the loss of the group of r.
func (a *Agent) isLossAccepted(r *replica) bool {
	l := a.stored.AcceptedLoss
	return !l.ExcludesGroup(r.id) && (!r.summary.IsTombstone || slices.Contains(l.Tombstones, r.id))
}

// narrowAcceptedLoss excludes the group of r once it is known not to be lost, since nobody has accepted a later loss.
func (a *Agent) narrowAcceptedLoss(r *replica) {
	loss := a.stored.AcceptedLoss
	isDestroyed := r.record != nil && r.record.State == catalogstate.GroupDestroyed
	if loss == nil || r.summary.Latest == nil && !r.summary.HasFoundGroup && !isDestroyed {
		return
	}
	if r.recreation != nil {
		a.Cancel(r.recreation, errors.New("the group is no longer lost"))
	}
	if i, isExcluded := slices.BinarySearch(loss.Excluded, r.id); !isExcluded {
		a.registry.Update(func(*identity.Content) { loss.Excluded = slices.Insert(loss.Excluded, i, r.id) })
	}
}

// expireAcceptedLoss deletes an acceptance that covers none of the groups which the host stores or is a member of.
func (a *Agent) expireAcceptedLoss() {
	if a.stored.AcceptedLoss == nil {
		return
	}
	if !a.canEnroll() || a.isProgramStarting() || slices.ContainsFunc(a.replicas.list, a.isLossAccepted) {
		a.replicas.hasUnsettled = true
		return
	}
	a.registry.Update(func(content *identity.Content) { content.AcceptedLoss = nil })
}

// recreateIfAccepted creates a lost group again, if the operator has accepted its loss.
func (a *Agent) recreateIfAccepted(r *replica, record *catalogstate.GroupRecord) {
	voters := r.summary.Group.InitialVoters
	isLost := r.summary.IsLost && record.State == catalogstate.GroupCreated
	if isLost && r.recreation == nil && slices.Contains(voters, a.self) && a.isLossAccepted(r) {
		create := a.buildCreateAction(record, voters, record.VoterCount)
		create.RequestID = a.getRecreationID()
		r.recreation = a.startRecreation(r, create)
	}
}

// startRecreation begins a call that submits create once no host has a log of the group, which may have moved.
func (a *Agent) startRecreation(r *replica, create *catalogstate.Action) *Call {
	former := r.record.BeginGeneration(catalogstate.GroupDestroyed)
	former.DestroyedLineages = []uint64{r.record.Lineage}
	return a.startCall(&Call{formerGroup: &formerGroupCheck{isUnattended: true}, handleAnswer: func(call *Call, _ *catalogstate.Answer) {
		previous := getErrorText(call.Err)
		if call.action != nil {
			call.finish(nil)
		} else if a.advanceFormerGroupCheck(call, &former) {
			call.action = create
		}
		if getErrorText(call.Err) != previous {
			a.replicas.reviewedPhase = clientPhase{}
		}
	}})
}

// describeRecreation returns what the accepted loss of r is waiting for, or nil.
func (r *replica) describeRecreation() error {
	if r.recreation == nil || r.recreation.isDone {
		return nil
	}
	return r.recreation.Err
}

// getRecreationID returns the RequestID of this host's accepted losses. That of any other request is odd.
func (a *Agent) getRecreationID() uint64 { return uint64(a.self) << 1 }

// isRecreationWithdrawn reports whether this host has asked to create the group of r again, and has since found its
// data. The request may commit at any later time, but creates nothing without this host's enrollment.
func (a *Agent) isRecreationWithdrawn(r *replica) bool {
	return r.record != nil && r.record.RequestID != 0 && r.record.RequestID == a.getRecreationID() &&
		a.stored.AcceptedLoss.ExcludesGroup(r.id)
}
