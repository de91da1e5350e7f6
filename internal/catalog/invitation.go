package catalog

import (
	"maps"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A sole voter's heartbeat does not give an empty host its incarnation, because a retired volume sends the same one. A
// call that adds the host shows that the cluster is in use. It is not stored, so a retired volume does not repeat it.
// See journal/bug-retired-sole-voter.md.

// InviteHost lets host, which a call on this one has just added to a group, take the incarnation without the catalog.
func (a *Agent) InviteHost(host wire.HostID) {
	a.surveys.invitations[host] = &survey{}
	a.environment.Wake()
}

// advanceInvitations repeats each invitation until its host answers with an incarnation, or is no longer a member.
func (a *Agent) advanceInvitations() {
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
			a.advanceSurvey(s, []wire.HostID{host}, surveyRequest{isInvitation: true})
		}
	}
}
