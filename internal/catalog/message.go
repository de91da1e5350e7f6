package catalog

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// message passes between two agents. It may be lost, delayed or duplicated.
type message struct {
	// Every message says which catalog its sender knows, with the addresses of its members.
	Catalog   Members                `json:"catalog,omitzero"`
	Addresses map[wire.HostID]string `json:"addresses,omitempty"`

	// At most one of the remaining fields is set.
	Survey       *surveyRequest    `json:"survey,omitempty"`
	SurveyAnswer *surveyAnswer     `json:"survey_answer,omitempty"`
	Request      *exchangeRequest  `json:"request,omitempty"`
	Response     *exchangeResponse `json:"response,omitempty"`
	// IsNotice says that the catalog has news for the recipient.
	IsNotice      bool            `json:"notice,omitempty"`
	IsInitRequest bool            `json:"init,omitempty"`
	InitStatus    *initStatus     `json:"init_status,omitempty"`
	Destroy       *destroyRequest `json:"destroy,omitempty"`
	Moves         []RecordedMove  `json:"moves,omitempty"`
}

func (a *Agent) send(host wire.HostID, m *message) {
	m.Catalog = a.stored.Catalog
	if host == a.self {
		a.ownMessages = append(a.ownMessages, m)
		a.environment.Wake()
		return
	}
	a.addAddresses(m, m.Catalog.Voters)
	lane := wire.LaneControl
	if m.Request != nil || m.Response != nil {
		lane = wire.LaneBulk // they can be large, and the lane's connection closes soon after its last use
	}
	a.environment.PostEvent(loop.SendCatalogMessage{Peer: host, Lane: lane, Message: wire.CatalogMessage{
		IsConfirmed: m.Response != nil && m.Response.Answer != nil, Data: encodeJSON(m),
	}})
}

func (a *Agent) addAddresses(m *message, hosts []wire.HostID) {
	if m.Addresses == nil {
		m.Addresses = map[wire.HostID]string{}
	}
	for _, host := range hosts {
		if address := a.registry.getSharedAddress(host); address != "" {
			m.Addresses[host] = address
		}
	}
}

func (a *Agent) receiveMessage(received loop.CatalogMessage) {
	var m message
	isForeign := a.isInitialized() && received.Incarnation != 0 && received.Incarnation != a.host.Incarnation
	if isForeign || json.Unmarshal(received.Data, &m) != nil {
		return
	}
	for _, host := range slices.Sorted(maps.Keys(m.Addresses)) {
		if host != a.self && len(a.registry.GetAddresses(host)) == 0 {
			a.registry.updatePeer(host, func(peer *peerRecord) { peer.Announced = m.Addresses[host] })
			a.environment.Redial(host)
		}
	}
	if a.isInitialized() && received.Incarnation != 0 {
		a.learnCatalog(&m.Catalog)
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
	switch {
	case m.Survey != nil:
		a.answerSurvey(from, m.Survey)
	case m.Request != nil:
		a.serveRequest(from, m.Catalog.Lineage, m.Request)
	case m.Response != nil:
		a.handleResponse(from, m.Catalog.Lineage, m.Response)
	case m.IsNotice:
		a.client.isSyncDue = true
	case m.IsInitRequest:
		a.handleInitRequest(from)
	case m.InitStatus != nil:
		a.initialization.receivedStatus = m.InitStatus
	case m.Destroy != nil:
		a.handleDestroyRequest(m.Destroy)
	case m.Moves != nil && m.Catalog.Lineage == a.stored.Catalog.Lineage:
		a.handleMoveRequests(m.Moves)
	}
}
