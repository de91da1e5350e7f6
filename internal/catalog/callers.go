package catalog

import (
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// callers holds the requests of other hosts. A member of the catalog serves them, and any other host forwards them.
type callers struct {
	list []*caller // in order of arrival
	// requestCount counts their requests, and shedCount estimates how many more wait to return.
	requestCount, shedCount int
	// forwarded holds, by id, the unanswered requests that have been sent on.
	forwarded map[uint64]*forwardedRequest
}

// caller is a host that gets one message with all its responses.
type caller struct {
	host       wire.HostID
	mayForward bool
	isWaiting  bool // it has been told to
	requests   []*inboundRequest
	// noticeAt is when the caller is told to keep waiting.
	receivedAt, noticeAt time.Duration
}

// forwardedRequest is the exchange of Host, which is bound to the catalog with Lineage.
type forwardedRequest struct {
	Host    wire.HostID      `json:"host"`
	Lineage uint64           `json:"lineage"`
	Request *exchangeRequest `json:"request"`
}

type inboundRequest struct {
	forwardedRequest
	served *servedRequest // nil if the request is to be forwarded
	// response is nil until the request has ended. Its answer comes from the catalog with responseLineage.
	response        *exchangeResponse
	responseLineage uint64
}

// servedRequest waits for the commit of a request's command, or for a read barrier.
type servedRequest struct {
	call  request.Request
	state *catalogstate.State
	// sinceVersion is the version of state when the request arrived.
	sinceVersion uint64
	environment  Environment
}

// HandleDone implements request.Listener.
func (s *servedRequest) HandleDone() { s.environment.Wake() }

const (
	// maxQueuedRequests is the length of the queue from which a host sheds messages. It also bounds the catalog's
	// uncommitted entries from one member, which no admission limits.
	maxQueuedRequests = 1024
	// forwardTimeouts is the time, in election timeouts, for which a forwarder keeps a request while the catalog gives no
	// sign. It covers an election and an attempt at each member.
	forwardTimeouts = 4
	// maxWaitTimeouts bounds the Delay of a waitNotice, in election timeouts.
	maxWaitTimeouts = 4
)

// acceptRequests queues the requests of m, or tells their sender when to return.
func (a *Agent) acceptRequests(from wire.HostID, m *message) {
	s, timeout, requests := &a.callers, a.config.ElectionTimeout, m.listRequests(from)
	i := slices.IndexFunc(s.list, func(c *caller) bool { return c.host == from })
	if i >= 0 { // a repeated attempt shows that a notice was lost
		s.list[i].noticeAt = min(s.list[i].noticeAt, a.now+waitNoticeDelay.ToDuration(timeout))
		isQueued := map[uint64]bool{}
		for _, r := range s.list[i].requests {
			isQueued[r.Request.ID] = true
		}
		requests = slices.DeleteFunc(requests, func(r forwardedRequest) bool { return isQueued[r.Request.ID] })
	}
	if len(requests) == 0 {
		return
	}
	if s.requestCount >= maxQueuedRequests {
		s.shedCount = min(s.shedCount+len(requests), maxWaitTimeouts*maxQueuedRequests)
		delay := max(waitNoticeDelay.ToDuration(timeout), timeout*time.Duration(s.shedCount)/maxQueuedRequests)
		a.send(from, &message{Wait: &waitNotice{Delay: delay, IsFailing: a.isUplinkFailing()}})
		return
	}
	if i < 0 {
		i = len(s.list)
		s.list = append(s.list, &caller{host: from, receivedAt: a.now, noticeAt: a.now + waitNoticeDelay.ToDuration(timeout)})
	}
	c := s.list[i]
	// Each forwarder can double the time of a request. Hosts that disagree about the tree would form long chains of them.
	c.mayForward = from > a.self && m.Depth > len(a.listOwnForwarders())
	s.requestCount += len(requests)
	for _, received := range requests {
		c.requests = append(c.requests, a.startRequest(c, received))
	}
}

func (a *Agent) startRequest(c *caller, received forwardedRequest) *inboundRequest {
	s, known, r := &a.server, &a.stored.Catalog, &inboundRequest{forwardedRequest: received}
	if s.group == nil || known.Lineage == 0 || s.group.GetView().Membership.Lineage != known.Lineage {
		if !c.mayForward {
			r.failRequest()
		}
		return r
	}
	// The forwarder has had the handshake, but may not have heard of an exclusion yet.
	isExcluded := r.Host != c.host && a.registry.CheckAdmission(r.Host, &identity.HandshakeInfo{
		IsNew: r.Request.IsNew, JoinedAt: r.Request.JoinedAt,
	}) != nil
	isExcluded = isExcluded || !s.state.AdmitsRegistration(r.Request.Command.Registration)
	if isExcluded || !a.checkForwardedRegistration(c.host, received) || r.Lineage != known.Lineage && !r.Request.Command.IsEmpty() {
		r.response = &exchangeResponse{ID: r.Request.ID, IsRefused: true}
		return r
	}
	stamp, version := s.state.GetProgress()
	r.served = &servedRequest{state: s.state, sinceVersion: version, environment: a.environment}
	r.served.call.Kind = request.KindRead
	command := r.Request.Command
	command.Reports = s.state.FilterNewReports(command.Reports)
	// The first command of a lineage starts its fill, so nothing is answered before one has committed.
	if !command.IsEmpty() || stamp.Lineage != known.Lineage {
		a.prepareProposal(&r.served.call, command)
	}
	r.served.call.SetListener(r.served)
	a.environment.Submit(s.group, &r.served.call)
	return r
}

func (r *inboundRequest) failRequest() { r.response = &exchangeResponse{ID: r.Request.ID} }

func (r *inboundRequest) needsForwarding() bool { return r.served == nil && r.response == nil }

func (r *inboundRequest) isPending() bool {
	return r.response == nil && (r.served == nil || !r.served.call.IsDone())
}

// canForward reports whether this host has had an answer from a catalog or a restore, and its peers accept it.
func (a *Agent) canForward() bool {
	return a.registry.GetMinProtocolVersion() != 0 && !a.isDeclaredLost && !a.isDecommissioned
}

// isForwarder reports whether this host keeps requests to pass them on. A new host learns from its own first answer
// whether it can. It may stay new after that answer, until the fill has the report of one of its callers.
func (a *Agent) isForwarder() bool { return a.canForward() || a.stored.IsNew && a.client.version == 0 }

// collectForwarded returns the requests of the next attempt, the oldest first.
func (a *Agent) collectForwarded() (requests []*forwardedRequest) {
	s := &a.callers
	s.forwarded = nil
	if len(s.list) == 0 || !a.canForward() {
		return nil
	}
	s.forwarded = map[uint64]*forwardedRequest{}
	for _, c := range s.list {
		for _, r := range c.requests {
			if r.needsForwarding() && s.forwarded[r.Request.ID] == nil && len(requests) < maxCombinedRequests {
				s.forwarded[r.Request.ID] = &r.forwardedRequest
				requests = append(requests, &r.forwardedRequest)
			}
		}
	}
	return requests
}

// finishForwarded ends the forwarded requests to which responses holds a response. One request may have arrived from
// several callers.
func (a *Agent) finishForwarded(responses map[uint64]*exchangeResponse) {
	for _, c := range a.callers.list {
		for _, r := range c.requests {
			if response := responses[r.Request.ID]; response != nil && r.needsForwarding() {
				r.response = response
				r.responseLineage = a.stored.Catalog.Lineage
				delete(a.callers.forwarded, response.ID)
			}
		}
	}
}

// answerCallers responds to each caller whose requests have all ended, and tells the others to wait.
func (a *Agent) answerCallers() {
	var notifiedHosts []wire.HostID
	s := &a.callers
	isBusy := len(s.list) > 1 && a.server.group == nil
	s.list = slices.DeleteFunc(s.list, func(c *caller) bool {
		a.expireForwarded(c)
		if slices.ContainsFunc(c.requests, (*inboundRequest).isPending) {
			a.sendWaitNotice(c)
			return false
		}
		m := &message{IsForwarder: c.mayForward && a.isForwarder(), IsBusy: isBusy}
		for _, r := range c.requests {
			if r.served != nil {
				notifiedHosts = append(notifiedHosts, a.answerRequest(r)...)
			}
			if r.response.Answer != nil && r.responseLineage != a.stored.Catalog.Lineage {
				r.failRequest()
			}
			if r.Host == c.host && m.Response != nil { // an abandoned exchange precedes this one
				a.send(c.host, &message{Response: m.Response, IsForwarder: m.IsForwarder})
			}
			m.addResponse(r.response, r.Host == c.host)
		}
		a.send(c.host, m)
		s.requestCount -= len(c.requests)
		s.shedCount = max(0, s.shedCount-len(c.requests))
		return true
	})
	a.sendNotices(notifiedHosts)
}

// answerRequest sets the response of a request that has been served, and returns the hosts that must act on its command.
func (a *Agent) answerRequest(r *inboundRequest) []wire.HostID {
	r.failRequest()
	state := r.served.state
	stamp, _ := state.GetProgress()
	if r.served.call.GetResult().Err != nil || stamp.Lineage != a.stored.Catalog.Lineage {
		return nil
	}
	r.response.Answer = state.AnswerQuery(r.Host, &r.Request.Query)
	r.responseLineage = stamp.Lineage
	hosts := state.ListHostsToNotify(&r.Request.Command, r.served.sinceVersion)
	return slices.DeleteFunc(hosts, func(host wire.HostID) bool { return host == r.Host })
}

// expireForwarded fails the requests of c that this host cannot pass on, so that c tries another route.
func (a *Agent) expireForwarded(c *caller) {
	if !slices.ContainsFunc(c.requests, (*inboundRequest).needsForwarding) {
		return
	}
	expiresAt := max(c.receivedAt, a.client.progressAt) + forwardTimeouts*a.config.ElectionTimeout
	if a.isForwarder() && !a.isDue(expiresAt) {
		return
	}
	for _, r := range c.requests {
		if r.needsForwarding() {
			r.failRequest()
			delete(a.callers.forwarded, r.Request.ID)
		}
	}
}

// sendWaitNotice keeps c from taking a slow catalog for a failed server. A member without a leader does not keep callers
// that can ask another member.
func (a *Agent) sendWaitNotice(c *caller) {
	isFailing := a.isUplinkFailing()
	if group := a.server.group; group != nil && c.requests[0].served != nil {
		isFailing = group.GetView().Leader == 0
	}
	if isFailing && !c.mayForward {
		if c.isWaiting {
			c.isWaiting = false
			a.send(c.host, &message{Wait: &waitNotice{IsFailing: true}})
		}
		return
	}
	if a.isDue(c.noticeAt) {
		timeout := a.config.ElectionTimeout
		interval := min(max(attemptTimeout.ToDuration(timeout), a.now-c.receivedAt), maxWaitTimeouts*timeout/2)
		c.noticeAt = a.scheduleStep(interval)
		c.isWaiting = true
		a.send(c.host, &message{Wait: &waitNotice{Delay: 2 * interval, IsFailing: isFailing}})
	}
}
