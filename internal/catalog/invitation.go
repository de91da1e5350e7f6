package catalog

import (
	"maps"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A minority of its Peers does not give an empty host its incarnation, because retired volumes send the same frames. A call
// that adds the host shows that the cluster is in use. It is not stored, so a retired volume does not repeat it.
// See journal/bugs/retired-sole-voter.md.

// InviteHost lets host, which a call on this one has just added to a group, take the incarnation without the catalog.
func (a *Agent) InviteHost(host wire.HostID) {
	a.surveys.invitations[host] = &survey{}
	a.environment.Wake()
}

// inviteRecoveredLearners invites the hosts that a recovery has named as lost, once none of them has objected.
func (a *Agent) inviteRecoveredLearners() {
	if recovery := a.stored.Recovery; recovery != nil && recovery.IsChecked && !a.surveys.hasInvitedLearners {
		a.surveys.hasInvitedLearners = true
		for _, host := range recovery.LostHosts {
			a.InviteHost(host)
		}
	}
}

// advanceInvitations repeats each invitation until its host answers with an incarnation, or is no longer a member.
func (a *Agent) advanceInvitations() {
	a.inviteRecoveredLearners()
	if len(a.surveys.invitations) == 0 {
		return
	}
	for _, host := range slices.Sorted(maps.Keys(a.surveys.invitations)) {
		s, c := a.surveys.invitations[host], a.getContact(host)
		// The summary of the new membership may arrive after the call has returned.
		isRemoved := s.firstID != 0 && a.hasWaitedSince(s.startedAt, 1) && !slices.Contains(a.listMemberHosts(), host)
		if isRemoved || s.isAnsweredBy(c) && c.incarnation != 0 {
			delete(a.surveys.invitations, host)
		} else {
			a.advanceSurvey(s, []wire.HostID{host}, surveyRequest{IsInvitation: true})
		}
	}
}
