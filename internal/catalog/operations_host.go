package catalog

import (
	"fmt"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// startAction begins a call that ends once requested has been applied.
func (a *Agent) startAction(requested *catalogstate.Action) *Call {
	return a.startCall(&Call{action: requested, handleAnswer: func(call *Call, _ *catalogstate.Answer) { call.finish(nil) }})
}

// FetchHosts is Synchronize for only the changes that concern this host, and the records of hosts.
func (a *Agent) FetchHosts(hosts ...wire.HostID) *Call {
	return a.startCall(&Call{
		query: catalogstate.Query{Hosts: hosts}, handleAnswer: func(call *Call, _ *catalogstate.Answer) { call.finish(nil) }, isRoutine: true,
	})
}

// VacateHost begins a call that makes the catalog leave host, unless that is a member of a group.
func (a *Agent) VacateHost(host wire.HostID) *Call {
	return a.startAction(&catalogstate.Action{Kind: catalogstate.ActionVacate, Host: host})
}

// DeclareHostLost begins the exclusion of the data directory that host has now. A fill then no longer waits for it.
func (a *Agent) DeclareHostLost(host wire.HostID) *Call {
	var probe lossProbe
	var declared catalogstate.HostRecord // the record for which the latest action was built
	var emptiness survey
	query := catalogstate.Query{Hosts: []wire.HostID{host}}
	return a.startCall(&Call{query: query, isLossDeclaration: true, handleAnswer: func(call *Call, _ *catalogstate.Answer) {
		record, exists := a.client.hosts[host]
		if !exists && a.client.isCollectingHostReports && a.client.registeredRevision == 0 && !a.stored.IsNew {
			call.nextAt = a.now + localPollInterval.ToDuration(a.config.ElectionTimeout) // this host's registration may name host
			return
		}
		if !exists {
			call.finish(fmt.Errorf("%w: the catalog has no host %d", request.ErrInvalidChange, host))
			return
		}
		// An empty directory may register between the declaration and this answer, which ends HostLost.
		isExcluded := record.LostAt.IsNewerThan(declared.LostAt) && record.LostAt.IsNewerThan(declared.JoinedAt)
		// While the record has the declared version, the action can still commit, and exclude a later directory.
		isLost := record.State == catalogstate.HostLost && record.Version != declared.Version
		if record.IsDecommissioned || (isLost || isExcluded) && call.hasSentChange {
			call.finish(nil)
			return
		}
		isRunning, isComplete := a.advanceLossProbe(&probe, &record)
		call.action, call.Err = nil, a.checkFillOutlastsLoss(&emptiness, host)
		switch {
		case isRunning:
			call.finish(fmt.Errorf("%w: host %d is running", request.ErrInvalidChange, host))
		case isComplete && call.Err == nil:
			declared = record
			call.action = &catalogstate.Action{Kind: catalogstate.ActionDeclareLost, Host: host, Generation: record.Version}
		default:
			call.nextAt = a.now + localPollInterval.ToDuration(a.config.ElectionTimeout)
		}
	}})
}

// WaitUntilStored begins a call that ends once revision of the registry is durable.
func (a *Agent) WaitUntilStored(revision uint64) *Call {
	return a.startLocalCall(func(call *Call) {
		if a.host.DurableRevision >= revision {
			call.finish(nil)
		}
	})
}
