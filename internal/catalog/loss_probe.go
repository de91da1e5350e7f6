package catalog

import (
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// The silence of a host towards one other host may be due to a broken link or a missing address. So before a host is
// declared lost, the voters of the catalog and its contacts probe it too.

// probeRequest asks a witness to probe Host, and whether that has run with its data since the probe began, Age ago.
type probeRequest struct {
	Host wire.HostID   `json:"host"`
	Age  time.Duration `json:"age"`
}

// lossProbe is one probe of a host, whose record has recordVersion.
type lossProbe struct {
	survey        survey
	recordVersion uint64
	advancedAt    time.Duration
}

// lossProbeTimeouts is the duration of a lossProbe, in election timeouts. A witness may have to look the address up.
const lossProbeTimeouts = 2

// advanceLossProbe probes the host of record. It starts again if the record has changed, as a registration does, or
// if the catalog has not answered for an election timeout, during which nobody was asked.
func (a *Agent) advanceLossProbe(p *lossProbe, record *catalogstate.HostRecord) (isRunning, isComplete bool) {
	if p.survey.firstID == 0 || p.recordVersion != record.Version || a.now > p.advancedAt+a.config.ElectionTimeout {
		*p = lossProbe{survey: survey{firstID: a.surveys.lastID + 1, startedAt: a.now}, recordVersion: record.Version}
	}
	p.advancedAt = a.now
	witnesses := slices.Concat(catalogstate.SelectContacts(a.stored.KnownHosts.ListHosts(), record.ID), a.stored.Catalog.Voters)
	witnesses = slices.DeleteFunc(catalogstate.SortHosts(append(witnesses, a.self)), func(host wire.HostID) bool {
		return host == record.ID || a.registry.IsDecommissioned(host)
	})
	a.advanceSurvey(&p.survey, witnesses, surveyRequest{Probe: &probeRequest{Host: record.ID, Age: a.now - p.survey.startedAt}})
	c := a.getContact(record.ID)
	return c.witnessedID >= p.survey.firstID || c.hasRunWithDataSince(p.survey.startedAt), a.hasWaitedSince(p.survey.startedAt, lossProbeTimeouts)
}

func (c *contact) hasRunWithDataSince(start time.Duration) bool {
	return c.heardAt > start && c.incarnation != 0 && !c.isNew
}

// hasLossDeclaration reports whether the action of c must not be sent twice. A repetition could commit once the host has
// returned, even with its vote, so the call decides again after the next answer.
func (c *Call) hasLossDeclaration() bool {
	return c.action != nil && c.action.Kind == catalogstate.ActionDeclareLost
}

// withdrawLossDeclarations follows a failed attempt.
func (a *Agent) withdrawLossDeclarations() {
	if current := a.client.current; current != nil && slices.ContainsFunc(current.calls, (*Call).hasLossDeclaration) {
		a.abandonExchange()
	}
}

// answerProbe returns surveyAnswer.RunningHost. The answer to this host's own probe counts for the next request.
func (a *Agent) answerProbe(request *probeRequest) wire.HostID {
	if a.getContact(request.Host).hasRunWithDataSince(a.now - request.Age) {
		return request.Host
	}
	if request.Age == 0 {
		a.environment.Redial(request.Host) // a backoff could outlast the probe
	}
	a.sendSurvey(request.Host, surveyRequest{})
	return 0
}
