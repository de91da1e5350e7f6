package catalog

import (
	"fmt"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// startAction begins a call that ends once requested has been applied.
func (a *Agent) startAction(requested *action) *Call {
	return a.startCall(&Call{action: requested, handleAnswer: func(call *Call, _ *answer) { call.finish(nil) }})
}

// FetchHosts is Synchronize for only the changes that concern this host, and the records of hosts.
func (a *Agent) FetchHosts(hosts ...wire.HostID) *Call {
	return a.startCall(&Call{
		query: query{Hosts: hosts}, handleAnswer: func(call *Call, _ *answer) { call.finish(nil) }, isRoutine: true,
	})
}

// VacateHost begins a call that makes the catalog leave host, unless that is a member of a group.
func (a *Agent) VacateHost(host wire.HostID) *Call {
	return a.startAction(&action{Kind: actionVacate, Host: host})
}

// DeclareHostLost begins the exclusion of the data directory that host has now. A fill then no longer waits for it.
func (a *Agent) DeclareHostLost(host wire.HostID) *Call {
	var probe survey
	return a.startCall(&Call{query: query{Hosts: []wire.HostID{host}}, handleAnswer: func(call *Call, _ *answer) {
		switch record, exists := a.client.hosts[host]; {
		case !exists:
			call.finish(fmt.Errorf("%w: the catalog has no host %d", request.ErrInvalidChange, host))
		case record.IsDecommissioned || record.State == HostLost && call.action != nil:
			call.finish(nil)
		case call.action == nil && slices.Contains(a.listInitializedAnswers(&probe), host) && !a.getContact(host).isNew:
			call.finish(fmt.Errorf("%w: host %d is running", request.ErrInvalidChange, host))
		case call.action == nil && !a.advanceSurvey(&probe, []wire.HostID{host}, surveyRequest{}):
			call.nextAt = a.now + localPollInterval.ToDuration(a.config.ElectionTimeout)
		case a.isOnlyHostOfFill(host):
			call.Err = fmt.Errorf("the new catalog knows only host %d; it waits for a host that has its data", host)
			call.nextAt = a.now + operatorRetryInterval.ToDuration(a.config.ElectionTimeout)
		default:
			call.action = &action{Kind: actionDeclareLost, Host: host, Generation: record.Version}
		}
	}})
}

// FinalizeUpgrade begins a call that makes the highest protocol version which all hosts speak the minimum.
func (a *Agent) FinalizeUpgrade() *Call { return a.startAction(&action{Kind: actionFinalizeUpgrade}) }

// WaitUntilStored begins a call that ends once revision of the registry is durable.
func (a *Agent) WaitUntilStored(revision uint64) *Call {
	return a.startLocalCall(func(call *Call) {
		if a.host.DurableRevision >= revision {
			call.finish(nil)
		}
	})
}
