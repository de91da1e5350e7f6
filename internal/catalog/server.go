package catalog

import (
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// server is this host's replica of the catalog, and the requests that it is serving.
type server struct {
	group   *task.Group // nil while no replica runs
	state   *State
	summary loop.ReplicaSummary
	served  []*servedRequest
	// lookupAt is the earliest time at which a replica without a leader asks for the catalog's members again.
	lookupAt time.Duration
	// haltedGroup is the last run that was halted because the host is declared lost.
	haltedGroup *task.Group
}

// servedRequest waits for the commit of a request's command, or for a read barrier.
type servedRequest struct {
	from    wire.HostID
	request *exchangeRequest
	call    request.Request
	state   *State
	// sinceVersion is the version of state when the request arrived.
	sinceVersion uint64
	environment  Environment
}

// HandleDone implements request.Listener.
func (s *servedRequest) HandleDone() { s.environment.Wake() }

// maxServedRequests bounds the catalog's uncommitted entries from one member, which no admission limits.
const maxServedRequests = 256

// serveRequest starts a request of a host that is bound to the catalog with lineage. Any member can serve it.
func (a *Agent) serveRequest(from wire.HostID, lineage uint64, received *exchangeRequest) {
	s, known := &a.server, &a.stored.Catalog
	isDuplicate := func(other *servedRequest) bool { return other.from == from && other.request.ID == received.ID }
	if slices.ContainsFunc(s.served, isDuplicate) {
		return
	}
	canServe := s.group != nil && known.Lineage != 0 && s.group.GetView().Membership.Lineage == known.Lineage
	if !canServe || lineage != known.Lineage && !received.Command.isEmpty() || len(s.served) >= maxServedRequests {
		a.send(from, &message{Response: &exchangeResponse{ID: received.ID}})
		return
	}
	stamp, version := s.state.getProgress()
	served := &servedRequest{from: from, request: received, state: s.state, sinceVersion: version, environment: a.environment}
	served.call.Kind = request.KindRead
	c := received.Command
	c.Reports = s.state.filterNewReports(c.Reports)
	// The first command of a lineage starts its fill, so nothing is answered before one has committed.
	if !c.isEmpty() || stamp.Lineage != known.Lineage {
		a.prepareProposal(&served.call, c)
	}
	s.served = append(s.served, served)
	served.call.SetListener(served)
	a.environment.Submit(s.group, &served.call)
}

func (a *Agent) finishServedRequests() {
	a.server.served = slices.DeleteFunc(a.server.served, func(served *servedRequest) bool {
		if !served.call.IsDone() {
			return false
		}
		response := &exchangeResponse{ID: served.request.ID}
		if stamp, _ := served.state.getProgress(); served.call.GetResult().Err == nil && stamp.Lineage == a.stored.Catalog.Lineage {
			response.Answer = served.state.answerQuery(served.from, &served.request.Query)
			for _, host := range served.state.listHostsToNotify(&served.request.Command, served.sinceVersion) {
				if host != served.from {
					a.send(host, &message{IsNotice: true})
				}
			}
		}
		a.send(served.from, &message{Response: response})
		return true
	})
}
