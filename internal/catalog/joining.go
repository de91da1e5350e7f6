package catalog

import (
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// The agent of an empty host collects the evidence with which peer.Table decides whether it joins a cluster.

// collectJoinEvidence examines the message m of an initialized host to this empty one, before recordContact does.
func (a *Agent) collectJoinEvidence(from wire.HostID, incarnation uint64, m *message) {
	firstID := a.surveys.discovery.firstID
	switch answer := m.SurveyAnswer; {
	case m.Survey != nil && m.Survey.IsInvitation:
		a.environment.PostEvent(loop.AcceptInvitation{Incarnation: incarnation})
	case answer != nil && firstID != 0 && answer.ID >= firstID && answer.ID <= a.surveys.lastID:
		a.environment.PostEvent(loop.RecordLostHosts{Peer: from, Incarnation: incarnation, Hosts: answer.LostHosts})
	case a.getContact(from).incarnation != incarnation:
		a.sendSurvey(from, surveyRequest{}) // the next round of the discovery may be an election timeout away
	}
}
