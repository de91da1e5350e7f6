package catalog

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// surveyRequest asks a host, without the catalog, what it knows about the cluster.
type surveyRequest struct {
	ID uint64 `json:"id"`
	// Inventory asks what the host stores.
	Inventory *inventoryRequest `json:"census,omitempty"`
	// IsForInit asks an uninitialized host to prepare a replica of the catalog.
	IsForInit bool `json:"for_init,omitempty"`
	// CoordinatorID is the id of the asker's replica of the catalog, while that is empty.
	CoordinatorID wire.ReplicaID `json:"coordinator,omitempty"`
	// OrphanedID asks an uninitialized host to delete its log of the catalog, if its replica has this id.
	OrphanedID wire.ReplicaID `json:"orphaned_id,omitempty"`
	// Search asks an uninitialized host to look for initialized ones.
	Search *searchRequest `json:"search,omitempty"`
	// AddressOf asks for the address of a host.
	AddressOf wire.HostID `json:"address_of,omitempty"`
	// Probe asks whether another host runs.
	Probe *probeRequest `json:"probe,omitempty"`
	// FormerGroup asks for the voters of a destroyed group, and RestoredLineages which of these groups differ.
	FormerGroup      *formerGroupRequest     `json:"former_group,omitempty"`
	RestoredLineages map[wire.GroupID]uint64 `json:"restored_lineages,omitempty"`
	// DeltaSince asks for the catalog delta after that epoch.
	DeltaSince *uint64 `json:"news_since,omitempty"`
	// IsInvitation lets an empty host join whatever its Peers are. An earlier release reads wire.CatalogMessage.IsConfirmed.
	IsInvitation bool `json:"invitation,omitempty"`
	// PromisedVersion asks the host to speak no lower protocol version from now on.
	PromisedVersion uint64 `json:"promised_version,omitempty"`
}

type surveyAnswer struct {
	ID uint64 `json:"id"`
	// Rules is the sender's currentRules.
	Rules     uint64           `json:"rules,omitempty"`
	Inventory *inventoryAnswer `json:"census,omitempty"`
	// MaxProtocolVersion is that of HostSettings, if it exceeds Rules.
	MaxProtocolVersion uint64 `json:"max_protocol,omitempty"`
	// PromisedVersion is the identity.Content.PromisedProtocolVersion that the sender has stored.
	PromisedVersion uint64 `json:"promised_version,omitempty"`
	// LostHosts tells an empty asker which hosts are declared lost.
	LostHosts []wire.HostID `json:"lost_hosts,omitempty"`
	// RunningHost is the host of the probeRequest, if that runs with its data.
	RunningHost wire.HostID `json:"running,omitempty"`
	// FormerGroup and RestoreComparison answer surveyRequest.FormerGroup and RestoredLineages.
	FormerGroup       *formerGroupAnswer       `json:"former_group,omitempty"`
	RestoreComparison *restoreComparisonAnswer `json:"restore_comparison,omitempty"`
	// InitialVoters and EmptyID, the durable id of an empty replica of the catalog, answer IsForInit.
	InitialVoters []wire.HostID  `json:"initial_voters,omitempty"`
	EmptyID       wire.ReplicaID `json:"empty_id,omitempty"`
	// FirstEntry replaces EmptyID if that replica has a log.
	FirstEntry *heldFirstEntry `json:"first_entry,omitempty"`
	// CoordinatorID is that of the only replica that may name EmptyID in a first entry.
	CoordinatorID wire.ReplicaID `json:"coordinator,omitempty"`
	HasDiskFault  bool           `json:"disk_fault,omitempty"`
	CatalogDelta  *catalogDelta  `json:"news,omitempty"`
	Search        *searchAnswer  `json:"search,omitempty"`
}

// contact is the latest that the agent has heard from, or about, one host.
type contact struct {
	incarnation            uint64
	catalog                catalogstate.Members
	answer                 surveyAnswer
	heardAt, unreachableAt time.Duration
	refusal                string // of the last failed handshake
	addressRequestedAt     time.Duration
	isNew                  bool // see message.IsNew
	// inventory is the latest answer to an inventory, and inventoryID the id of its request.
	inventory   *inventoryAnswer
	inventoryID uint64
	// searches holds the latest answer about each search that the host has been asked for, by id.
	searches map[uint64]receivedSearch
	// witnessedID is the id of the latest probeRequest whose witness has found this host running.
	witnessedID uint64
}

type surveys struct {
	// lastID starts at a random value, so that no answer to an earlier run of the host counts.
	lastID    uint64
	contacts  map[wire.HostID]*contact
	discovery survey
	// delegated holds the searches that other hosts have asked for, by id.
	delegated map[uint64]*dataSearch
	// invitations holds the survey of each host for which InviteHost is in effect.
	invitations map[wire.HostID]*survey
	// hasInvitedLearners says that inviteRecoveredLearners has run.
	hasInvitedLearners bool
	// promiseRevision is the revision of the registry at which this run has last raised its promise.
	promiseRevision uint64
}

// survey asks a set of hosts repeatedly. Only answers to its own requests count. The zero value has not started.
type survey struct {
	firstID           uint64
	startedAt, nextAt time.Duration
}

func newSurveys(random *rand.Rand) surveys {
	return surveys{lastID: random.Uint64() >> 1, contacts: map[wire.HostID]*contact{}, invitations: map[wire.HostID]*survey{}}
}

func (a *Agent) getContact(host wire.HostID) *contact {
	if a.surveys.contacts[host] == nil {
		a.surveys.contacts[host] = &contact{}
	}
	return a.surveys.contacts[host]
}

// listContacts returns, in ascending order, the hosts that satisfy predicate.
func (a *Agent) listContacts(predicate func(*contact) bool) (hosts []wire.HostID) {
	for host, c := range a.surveys.contacts {
		if host != a.self && predicate(c) {
			hosts = append(hosts, host)
		}
	}
	return catalogstate.SortHosts(hosts)
}

// isRunning reports whether c has answered the latest rounds of a survey.
func (a *Agent) isRunning(c *contact) bool {
	return c.heardAt > c.unreachableAt && a.now-c.heardAt < runningHostTimeout.ToDuration(a.config.ElectionTimeout)
}

func (a *Agent) recordContact(host wire.HostID, incarnation uint64, m *message) {
	c := a.getContact(host)
	c.incarnation = incarnation
	c.catalog = m.Catalog
	c.isNew = m.IsNew
	c.heardAt = a.now
	c.refusal = ""
	if m.SurveyAnswer != nil {
		a.storeInventoryAnswer(host, m.SurveyAnswer)
		a.storeRestoreComparison(host, m.SurveyAnswer)
		a.storeFormerGroupAnswer(host, m.SurveyAnswer)
		a.storeSearchAnswer(c, m.SurveyAnswer.Search)
	}
	if answer := m.SurveyAnswer; answer != nil && answer.RunningHost != 0 && answer.ID <= a.surveys.lastID {
		probed := a.getContact(answer.RunningHost)
		probed.witnessedID = max(probed.witnessedID, answer.ID)
	}
	if answer := m.SurveyAnswer; answer != nil && answer.ID > c.answer.ID && answer.ID <= a.surveys.lastID {
		c.answer = *answer
		c.answer.CatalogDelta = nil
	}
}

// HandleUnreachable records that a dial of host has failed. refusal is the reason if a handshake was refused.
func (a *Agent) HandleUnreachable(now time.Duration, host wire.HostID, refusal wire.RefusalError) {
	a.now = now
	c := a.getContact(host)
	a.recordUnreachablePeer(host)
	c.unreachableAt = now
	c.refusal = refusal.Text
	a.handleServerFailure(host, failureSilence)
	if refusal.Text != "" {
		a.environment.PostEvent(loop.PeerDown{Peer: host})
	}
	a.recordExclusion(refusal.Code)
	if refusal.Code == wire.RefusalDuplicateID {
		a.registry.MarkAsClone()
	}
	// The members of a group must find each other even while the catalog has no majority.
	if !a.hasAddress(host) && now-c.addressRequestedAt >= addressRequestInterval.ToDuration(a.config.ElectionTimeout) {
		c.addressRequestedAt = now
		a.resolveHosts([]wire.HostID{host})
		a.requestAddress(host)
	}
}

func (a *Agent) sendSurvey(host wire.HostID, request surveyRequest) {
	request.ID = a.surveys.allocateID()
	a.send(host, &message{Survey: &request})
}

func (s *surveys) allocateID() uint64 {
	s.lastID++
	return s.lastID
}

func (a *Agent) answerSurvey(from wire.HostID, request *surveyRequest) {
	m := &message{SurveyAnswer: &surveyAnswer{ID: request.ID, HasDiskFault: a.host.HasDiskFault}}
	m.SurveyAnswer.Rules = catalogstate.CurrentRules
	if version := a.config.Settings.MaxProtocolVersion; version > catalogstate.CurrentRules {
		m.SurveyAnswer.MaxProtocolVersion = version
	}
	m.SurveyAnswer.PromisedVersion = a.answerPromise(request.PromisedVersion)
	if a.getContact(from).incarnation == 0 {
		m.SurveyAnswer.LostHosts = a.registry.ListLostHosts()
	}
	if request.Probe != nil {
		m.SurveyAnswer.RunningHost = a.answerProbe(request.Probe)
	}
	if request.FormerGroup != nil {
		m.SurveyAnswer.FormerGroup = a.describeFormerGroup(request.FormerGroup)
	}
	if request.RestoredLineages != nil {
		m.SurveyAnswer.RestoreComparison = a.answerRestoreComparison(request.RestoredLineages)
	}
	if request.Inventory != nil {
		a.answerInventory(m, request.Inventory)
		m.SurveyAnswer.Inventory.ExemptDirectory = a.findExemptDirectory(from, request.Inventory.Replaced)
		if request.Inventory.IsForRebuild {
			a.announceRebuilds(m.SurveyAnswer.Inventory, from)
		}
	}
	if request.IsForInit && !a.isInitialized() && a.host.IsVerified {
		a.offerCatalogReplica(from, request.CoordinatorID)
		if summary := &a.server.summary; summary.Latest != nil && summary.CatalogReplica == request.OrphanedID {
			a.discardFirstEntry(summary.Latest.Lineage)
		}
	}
	// The asker keeps only the latest answer, which may belong to another of its surveys.
	if a.server.group != nil && !a.isInitialized() && a.host.IsVerified {
		m.SurveyAnswer.InitialVoters = a.registry.ListInitialVoters()
		m.SurveyAnswer.EmptyID = a.server.summary.EmptyID
		m.SurveyAnswer.FirstEntry = a.describeFirstEntry()
		m.SurveyAnswer.CoordinatorID = a.getOfferedCoordinator()
	}
	m.SurveyAnswer.Search = a.answerSearch(request.Search)
	if request.DeltaSince != nil {
		m.SurveyAnswer.CatalogDelta = a.buildCatalogDelta(*request.DeltaSince)
	}
	a.addAddresses(m, []wire.HostID{request.AddressOf})
	a.send(from, m)
}

// advanceSurvey asks hosts, at intervals that grow to one election timeout. It reports whether each has answered or is
// unreachable, or has had one election timeout for that.
func (a *Agent) advanceSurvey(s *survey, hosts []wire.HostID, request surveyRequest) (isComplete bool) {
	timeout := a.config.ElectionTimeout
	if s.firstID == 0 {
		*s = survey{firstID: a.surveys.lastID + 1, startedAt: a.now}
	}
	if a.isDue(s.nextAt) {
		s.nextAt = a.scheduleStep(min(minSurveyInterval.ToDuration(timeout)+(a.now-s.startedAt)/2, timeout))
		for _, host := range hosts {
			a.sendSurvey(host, request)
		}
	}
	return a.isDue(s.startedAt+timeout) || !slices.ContainsFunc(hosts, func(host wire.HostID) bool {
		c := a.getContact(host)
		return !s.isAnsweredBy(c) && c.unreachableAt < s.startedAt
	})
}

func (s *survey) isAnsweredBy(c *contact) bool { return s.firstID != 0 && c.answer.ID >= s.firstID }

// shareIncarnation tells the hosts that are waiting for the cluster about it, and takes what the others have said.
func (a *Agent) shareIncarnation() {
	for _, host := range a.listContacts(func(c *contact) bool { return c.incarnation == a.host.Incarnation }) {
		a.learnCatalog(&a.getContact(host).catalog)
	}
	for _, host := range a.listContacts(func(c *contact) bool { return a.isRunning(c) && c.incarnation == 0 }) {
		a.send(host, &message{IsNotice: true})
	}
}
