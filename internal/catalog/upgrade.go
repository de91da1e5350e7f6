package catalog

import (
	"fmt"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// promiseRound is the index of the last survey of a finalization. The first may wait for a host for any time, so the second
// finds those that were rolled back meanwhile.
const promiseRound = 2

// FinalizeUpgrade begins a call that makes the highest protocol version which all hosts speak the minimum. A host may
// have been rolled back since its last registration, so each must also answer with that version. Each must then promise to
// speak no lower one, because a host that has yet to learn of the finalization can already hold entries that depend on it.
func (a *Agent) FinalizeUpgrade() *Call {
	var versions survey
	var request surveyRequest
	round := 0
	return a.startCall(&Call{query: catalogstate.Query{AllHosts: true}, handleAnswer: func(call *Call, received *catalogstate.Answer) {
		version := catalogstate.FindCommonProtocolVersion(a.client.hosts)
		silent, isRolledBack := a.listHostsWithoutVersion(received.Hosts, &versions, version, request.PromisedVersion)
		switch {
		case request.PromisedVersion > max(version, received.MinProtocolVersion) || request.PromisedVersion != 0 && isRolledBack:
			call.finish(fmt.Errorf("a host was rolled back during the finalization, and others already refuse its build; upgrade it "+
				"to protocol version %d again, and repeat the finalization", request.PromisedVersion))
			return
		case call.action != nil || version <= received.MinProtocolVersion || isRolledBack:
			call.finish(nil)
			return
		case len(silent) > 0:
		// The builds of earlier versions make no promise.
		case round == promiseRound && version == request.PromisedVersion || round > 0 && version < catalogstate.Protocol7Rules:
			call.action, call.Err = &catalogstate.Action{Kind: catalogstate.ActionFinalizeUpgrade}, nil
			return
		default:
			if versions, round = (survey{}), min(round+1, promiseRound); round == promiseRound {
				request.PromisedVersion = version
			}
			silent, _ = a.listHostsWithoutVersion(received.Hosts, &versions, version, request.PromisedVersion)
		}
		a.advanceSurvey(&versions, silent, request)
		call.Err = fmt.Errorf("hosts %v do not answer, and may have last run an older build; "+
			"start them, declare them lost or decommission them", silent)
		call.nextAt = a.now + localPollInterval.ToDuration(a.config.ElectionTimeout)
	}})
}

// listHostsWithoutVersion returns the hosts that have not answered s, or not stored promisedVersion. isRolledBack says that one
// has answered with less than version.
func (a *Agent) listHostsWithoutVersion(
	records []catalogstate.HostRecord, s *survey, version, promisedVersion uint64,
) (hosts []wire.HostID, isRolledBack bool) {
	for _, record := range records {
		switch c := a.getContact(record.ID); {
		case !record.IsIncluded():
		case s.isAnsweredBy(c) && max(c.answer.Rules, c.answer.MaxProtocolVersion) < version:
			return nil, true
		case !s.isAnsweredBy(c) || c.answer.PromisedVersion < promisedVersion:
			hosts = append(hosts, record.ID)
		}
	}
	return hosts, false
}

// answerPromise stores version, if this host speaks it, and returns the promise that is durable.
func (a *Agent) answerPromise(version uint64) uint64 {
	if version > a.stored.PromisedProtocolVersion && version <= max(a.config.Settings.MaxProtocolVersion, catalogstate.CurrentRules) {
		a.surveys.promiseRevision = a.registry.Update(func(content *identity.Content) { content.PromisedProtocolVersion = version })
	}
	if a.host.DurableRevision < a.surveys.promiseRevision {
		return 0
	}
	return a.stored.PromisedProtocolVersion
}

// RequireProtocol6 begins a call that ends once IsProtocol6Finalized holds, or with wire.ErrUpgradeNotFinalized if the
// catalog has a lower minimum.
func (a *Agent) RequireProtocol6() *Call {
	return a.startCall(&Call{Err: wire.ErrUpgradeNotFinalized, handleAnswer: func(call *Call, received *catalogstate.Answer) {
		switch {
		case a.registry.IsProtocol6Finalized():
			call.finish(nil)
		case max(received.MinProtocolVersion, a.registry.GetMinProtocolVersion()) < catalogstate.Protocol6Rules:
			call.finish(wire.ErrUpgradeNotFinalized)
		default:
			call.nextAt = a.now + localPollInterval.ToDuration(a.config.ElectionTimeout)
		}
	}})
}

// RequireProtocol7 begins a call that fails with wire.ErrUpgradeNotFinalized if the catalog's minimum is below 7.
func (a *Agent) RequireProtocol7() *Call {
	return a.startCall(&Call{Err: wire.ErrUpgradeNotFinalized, handleAnswer: func(call *Call, received *catalogstate.Answer) {
		if received.MinProtocolVersion < catalogstate.Protocol7Rules {
			call.finish(wire.ErrUpgradeNotFinalized)
		} else {
			call.finish(nil)
		}
	}})
}
