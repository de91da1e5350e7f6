package catalog

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// message passes between two agents. It may be lost, delayed or duplicated.
type message struct {
	// Every message says which catalog its sender knows, with the addresses of its members.
	Catalog   catalogstate.Members   `json:"catalog,omitzero"`
	Addresses map[wire.HostID]string `json:"addresses,omitempty"`
	// TermBound and RestoredTermBound are the sender's. A host of release 0.5.0 ignores them.
	TermBound         identity.TermBound `json:"term_bound,omitzero"`
	RestoredTermBound identity.TermBound `json:"restored_term_bound,omitzero"`

	// IsNew is identity.Content.IsNew, and HasRestoredGroups is client.hasRestoredGroups while Catalog is being filled.
	IsNew             bool `json:"new_directory,omitempty"`
	HasRestoredGroups bool `json:"restored,omitempty"`
	// Relayed holds messages that the receiver passes on.
	Relayed map[wire.HostID]*message `json:"relayed,omitempty"`
	// Presence makes a request or a survey a poll. Alone, it corrects an earlier poll.
	Presence *presence `json:"presence,omitempty"`

	// Request is the sender's own exchange, and Forwarded holds those of its callers. Depth, unless zero, asks a receiver
	// that is no member of the catalog to pass them on. It is the number of the sender's forwarders.
	Request   *exchangeRequest    `json:"request,omitempty"`
	Forwarded []*forwardedRequest `json:"forwarded,omitempty"`
	Depth     int                 `json:"depth,omitempty"`
	// Response and ForwardedResponses answer them. IsForwarder says that a failure is not that of the sender.
	Response           *exchangeResponse   `json:"response,omitempty"`
	ForwardedResponses []*exchangeResponse `json:"forwarded_responses,omitempty"`
	IsForwarder        bool                `json:"forwarder,omitempty"`
	// IsBusy says that the sender is a forwarder that has other callers too.
	IsBusy bool `json:"busy,omitempty"`
	// KnownHosts stands for that of each answer in ForwardedResponses. While hosts register in random order it has
	// thousands of ranges, so a copy in each answer would cost a forwarder the square of the cluster's size.
	KnownHosts catalogstate.HostSet `json:"known_hosts,omitempty"`

	// At most one of the remaining fields is set, and only without requests and responses.
	Wait         *waitNotice    `json:"wait,omitempty"`
	Survey       *surveyRequest `json:"survey,omitempty"`
	SurveyAnswer *surveyAnswer  `json:"survey_answer,omitempty"`
	// IsNotice says that the catalog has catalog delta for the recipient.
	IsNotice      bool                                  `json:"notice,omitempty"`
	IsInitRequest bool                                  `json:"init,omitempty"`
	InitStatus    *initStatus                           `json:"init_status,omitempty"`
	Rebuild       *rebuildRequest                       `json:"rebuild,omitempty"`
	Destroy       *destroyRequest                       `json:"destroy,omitempty"`
	Moves         []catalogstate.RecordedMove           `json:"moves,omitempty"`
	Pins          map[wire.GroupID]identity.DeferredPin `json:"pins,omitempty"`
	PinQuery      *pinQuery                             `json:"pin_query,omitempty"`
	PinAnswer     *pinAnswer                            `json:"pin_answer,omitempty"`
}

func (a *Agent) send(host wire.HostID, m *message) {
	m.Catalog = a.stored.Catalog
	m.TermBound, m.RestoredTermBound = a.stored.TermBound, a.stored.RestoredTermBound
	m.IsNew = a.stored.IsNew
	m.HasRestoredGroups = a.client.hasRestoredGroups && a.client.isCollectingHostReports
	if host == a.self {
		a.ownMessages = append(a.ownMessages, m)
		a.environment.Wake()
		return
	}
	a.addAddresses(m, m.Catalog.Voters)
	lane, responses := wire.LaneControl, m.listResponses()
	if m.hasRequests() || len(responses) > 0 || m.Wait != nil {
		lane = wire.LaneBulk // they can be large, and the lane's connection closes soon after its last use
	}
	hasAnswer := slices.ContainsFunc(responses, func(response *exchangeResponse) bool { return response.Answer != nil })
	a.environment.PostEvent(loop.SendCatalogMessage{Peer: host, Lane: lane, Message: wire.CatalogMessage{
		IsConfirmed: hasAnswer || m.Survey != nil && m.Survey.IsInvitation, Data: catalogstate.EncodeJSON(m),
	}})
}

func (a *Agent) addAddresses(m *message, hosts []wire.HostID) {
	for _, host := range hosts {
		m.addAddress(host, a.registry.GetSharedAddress(host))
	}
}

func (m *message) addAddress(host wire.HostID, address string) {
	if m.Addresses == nil {
		m.Addresses = map[wire.HostID]string{}
	}
	if address != "" {
		m.Addresses[host] = address
	}
}

func (m *message) hasRequests() bool { return m.Request != nil || len(m.Forwarded) > 0 }

func (m *message) listRequests(sender wire.HostID) (requests []forwardedRequest) {
	if m.Request != nil {
		requests = append(requests, forwardedRequest{Host: sender, Lineage: m.Catalog.Lineage, Request: m.Request})
	}
	for _, forwarded := range m.Forwarded {
		if forwarded != nil && forwarded.Request != nil {
			requests = append(requests, *forwarded)
		}
	}
	return requests
}

func (m *message) addResponse(response *exchangeResponse, isForReceiver bool) {
	if isForReceiver {
		m.Response = response
		return
	}
	if known := response.getKnownHosts(); len(known) > 0 {
		if !slices.Equal(known, m.KnownHosts) {
			m.KnownHosts = catalogstate.MergeRanges(m.KnownHosts, known)
		}
		response = &exchangeResponse{ID: response.ID, Answer: new(*response.Answer)}
		response.Answer.KnownHosts, response.Answer.HasSharedHosts = nil, true
	}
	m.ForwardedResponses = append(m.ForwardedResponses, response)
}

func (r *exchangeResponse) getKnownHosts() catalogstate.HostSet {
	if r.Answer == nil {
		return nil
	}
	return r.Answer.KnownHosts
}

// restoreKnownHosts undoes addResponse. An answer may get later hosts than it had, which only join the known ones.
func (m *message) restoreKnownHosts() {
	for _, response := range m.listResponses() {
		if answer := response.Answer; answer != nil && answer.HasSharedHosts {
			answer.KnownHosts, answer.HasSharedHosts = m.KnownHosts, false
		}
	}
}

func (m *message) listResponses() []*exchangeResponse {
	responses := append([]*exchangeResponse{m.Response}, m.ForwardedResponses...)
	return slices.DeleteFunc(responses, func(response *exchangeResponse) bool { return response == nil })
}

func (a *Agent) receiveMessage(received loop.CatalogMessage) {
	var m message
	isForeign := a.isInitialized() && received.Incarnation != 0 && received.Incarnation != a.host.Incarnation
	if isForeign || json.Unmarshal(received.Data, &m) != nil {
		return
	}
	for _, host := range slices.Sorted(maps.Keys(m.Addresses)) {
		if host != a.self {
			a.storeReportedAddress(host, m.Addresses[host])
		}
	}
	if a.isInitialized() && received.Incarnation != 0 {
		a.learnCatalog(&m.Catalog)
		a.learnRestoredGroups(&m)
		a.raiseTermBound(m.TermBound)
		a.raiseRestoredTermBound(m.RestoredTermBound)
	}
	if !a.isInitialized() && received.Incarnation != 0 {
		a.collectJoinEvidence(received.Peer, received.Incarnation, &m)
	}
	a.handleMessage(received.Peer, received.Incarnation, &m)
}

func (a *Agent) receiveOwnMessages() {
	messages := a.ownMessages
	a.ownMessages = nil
	for _, m := range messages {
		a.handleMessage(a.self, a.host.Incarnation, m)
	}
}

func (a *Agent) handleMessage(from wire.HostID, incarnation uint64, m *message) {
	a.recordContact(from, incarnation, m)
	a.relayMessages(m)
	if m.Presence != nil {
		a.storePresence(from, m.Presence)
	}
	switch {
	case m.Survey != nil:
		a.answerSurvey(from, m.Survey)
	case m.SurveyAnswer != nil && m.SurveyAnswer.CatalogDelta != nil && m.Catalog.Lineage == a.stored.Catalog.Lineage:
		a.storeCatalogDelta(m.SurveyAnswer.CatalogDelta)
	case m.hasRequests():
		a.acceptRequests(from, m)
	case m.Response != nil || len(m.ForwardedResponses) > 0:
		m.restoreKnownHosts()
		a.handleResponses(from, m)
	case m.Wait != nil:
		a.handleWaitNotice(from, m.Wait)
	case m.IsNotice:
		a.client.isSyncDue = true
	case m.IsInitRequest:
		a.handleInitRequest(from)
	case m.InitStatus != nil:
		a.initialization.receivedStatus = m.InitStatus
	case m.Rebuild != nil:
		a.handleRebuildRequest(from, m.Rebuild)
	case m.Pins != nil:
		a.storeDeferredPins(m.Pins)
	case m.PinQuery != nil:
		a.handlePinQuery(from, m.PinQuery)
	case m.PinAnswer != nil:
		a.handlePinAnswer(m.PinAnswer)
	case m.Destroy != nil:
		a.handleDestroyRequest(m.Destroy)
	case m.Moves != nil && m.Catalog.Lineage == a.stored.Catalog.Lineage:
		a.handleMoveRequests(m.Moves)
	}
}
