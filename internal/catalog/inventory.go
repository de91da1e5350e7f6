package catalog

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/snapshot"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// An inventory asks every known host what it stores, before a step that can lose data: a rebuild of the catalog, or the
// first term of a recovered group. Silence is no evidence, and neither is an empty directory, which may only lack its
// volume. So an inventory lasts until each host has answered from its data, or the operator has named it as lost.
// See journal/inventory.md.

type inventoryRequest struct {
	// Recovered maps each group that the asker has recovered to the last entry from before that recovery.
	Recovered map[wire.GroupID]wire.Position `json:"recovered,omitempty"`
	// Lineages maps the same groups to their lineages.
	Lineages map[wire.GroupID]uint64 `json:"lineages,omitempty"`
	// Replaced is identity.Recovery.Replaced.
	Replaced map[wire.GroupID]uint64 `json:"replaced,omitempty"`
	// IsForRebuild says that the asker runs a RebuildCatalog.
	IsForRebuild bool `json:"for_rebuild,omitempty"`
}

type inventoryAnswer struct {
	// IsEmpty says that the directory has reached no catalog, and IsLoading that the answer is incomplete.
	IsEmpty   bool `json:"empty,omitempty"`
	IsLoading bool `json:"loading,omitempty"`
	// KnownHosts and Decommissioned extend and limit the inventory.
	KnownHosts     catalogstate.HostSet `json:"known_hosts,omitempty"`
	Decommissioned catalogstate.HostSet `json:"decommissioned,omitempty"`
	// Copy is the version of the host's copy of the catalog, or zero if it has no usable one.
	Copy wire.CatalogStamp `json:"copy,omitzero"`
	// VoterSets holds those of the catalog's latest membership, which is at Position. Replica is the id of the host's
	// replica, if that can vote: it may have been promoted since.
	VoterSets [][]wire.Member `json:"voter_sets,omitempty"`
	Position  wire.Position   `json:"position,omitzero"`
	Replica   wire.ReplicaID  `json:"replica,omitempty"`
	// IsRebuilding says that the host runs a RebuildCatalog too. BootstrapHost is the host that it has selected, or zero.
	IsRebuilding  bool        `json:"rebuilding,omitempty"`
	BootstrapHost wire.HostID `json:"founder,omitempty"`
	// Advanced lists the groups of the request of which the host has a later membership.
	Advanced []wire.GroupID `json:"advanced,omitempty"`
	// Destroyed lists the groups of the request that the host's copy of the catalog shows as destroyed.
	Destroyed []wire.GroupID `json:"destroyed,omitempty"`
	// VotesInReplaced says that the host is still a voter in one of the lineages that the asker has replaced.
	VotesInReplaced bool `json:"votes,omitempty"`
	// ExemptDirectory is the result of findExemptDirectory.
	ExemptDirectory wire.DirectoryID `json:"exempt_directory,omitempty"`
}

// inventory is one run. Its zero value has not started.
type inventory struct {
	// lostHosts are asked, but not awaited.
	lostHosts    []wire.HostID
	survey       survey
	isForRebuild bool
}

// findAnswer returns the latest answer of a host to this run, or nil.
func (c *inventory) findAnswer(host *contact) *inventoryAnswer {
	if c.survey.firstID == 0 || host.inventoryID < c.survey.firstID {
		return nil
	}
	return host.inventory
}

// advanceInventory asks the hosts that have given no evidence yet. It returns the others' answers, and why the inventory is
// incomplete.
func (a *Agent) advanceInventory(c *inventory) (answers map[wire.HostID]*inventoryAnswer, err error) {
	answers = map[wire.HostID]*inventoryAnswer{}
	var pending, silent, empty []wire.HostID
	for _, host := range a.listInventoryHosts() {
		answer := c.findAnswer(a.getContact(host))
		isEmpty := answer != nil && answer.IsEmpty
		if answer != nil && !isEmpty && !answer.IsLoading {
			answers[host] = answer
			continue
		}
		pending = append(pending, host)
		if slices.Contains(c.lostHosts, host) {
			continue
		} else if isEmpty {
			empty = append(empty, host)
		} else {
			silent = append(silent, host)
		}
	}
	a.advanceSurvey(&c.survey, pending, surveyRequest{
		Inventory: &inventoryRequest{
			Recovered: a.recovery.listGroups(), Lineages: maps.Clone(a.recovery.lineages), IsForRebuild: c.isForRebuild,
		},
	})
	if len(silent) > 0 {
		err = fmt.Errorf("hosts %v do not answer", silent)
	}
	if len(empty) > 0 {
		err = joinReasons(err, fmt.Errorf("hosts %v run without their earlier data directories", empty))
	}
	return answers, err
}

func joinReasons(first, second error) error {
	if first == nil {
		return second
	}
	return fmt.Errorf("%w, and %w", first, second)
}

// listInventoryHosts returns every host that this one knows of, including itself, other than the decommissioned ones.
func (a *Agent) listInventoryHosts() []wire.HostID {
	a.rememberHosts(append(a.listKnownHosts(), a.self))
	if a.server.state != nil {
		a.rememberHosts(a.server.state.ListHosts())
	}
	return slices.DeleteFunc(a.stored.KnownHosts.ListHosts(), a.registry.IsDecommissioned)
}

// listKnownHosts returns the other hosts of the address book and of the stored memberships.
func (a *Agent) listKnownHosts() []wire.HostID {
	book := a.registry.GetAddressBook()
	delete(book, a.self)
	return catalogstate.SortHosts(slices.AppendSeq(slices.Clone(a.listMemberHosts()), maps.Keys(book)))
}

// answerInventory adds the answer to m. It includes the addresses of this host's contacts, through which the asker
// reaches every host of a large cluster.
func (a *Agent) answerInventory(m *message, asked *inventoryRequest) {
	answer := &inventoryAnswer{
		IsEmpty: a.stored.IsNew, IsLoading: !a.host.IsVerified || a.isCatalogReplicaLoading(),
		KnownHosts: catalogstate.NewHostSet(a.listInventoryHosts()), Advanced: a.listAdvancedGroups(a.omitGivenUpGroups(asked.Recovered)),
		VotesInReplaced: a.votesInAny(asked.Replaced),
	}
	answer.Destroyed = a.listDestroyedGroups(asked)
	var decommissioned []wire.HostID
	for host, peer := range a.registry.GetPeers() {
		if peer.IsDecommissioned {
			decommissioned = append(decommissioned, host)
		}
	}
	answer.Decommissioned = catalogstate.NewHostSet(decommissioned)
	if a.server.summary.Retention != wire.RetainUntilServed || asked.IsForRebuild {
		answer.Copy, _ = a.findCatalogCopy()
	}
	if s := &a.server; a.isCatalogReplicaWorking() && s.summary.Latest.Lineage == a.stored.Catalog.Lineage {
		answer.VoterSets = [][]wire.Member{s.summary.Latest.Voters, s.summary.Latest.Outgoing}
		answer.Position = s.summary.Latest.Position
		if !s.group.GetView().Removed {
			answer.Replica = s.summary.CatalogReplica
		}
	}
	a.addAddresses(m, slices.Concat(a.registry.ListContacts(), a.listMemberHosts()))
	m.SurveyAnswer.Inventory = answer
}

// isCatalogReplicaLoading reports whether this host's copy of the catalog still lacks entries of its own log. That
// includes the time between the agent's start of the replica and the loop's, in which its commit index reads zero.
// A caller must ask before it reads the state, which may advance between the two.
func (a *Agent) isCatalogReplicaLoading() bool {
	s := &a.server
	if s.summary.Latest == nil || s.summary.IsLeaderOverdue || s.summary.IsRemoved {
		return false
	}
	if s.group == nil || s.summary.Group != s.group {
		return true
	}
	view, applied := s.group.GetView(), s.group.AppliedIndex.Load()
	isBehind := applied < s.group.CommitIndex.Load() || applied == 0 && s.summary.Committed != nil
	isLive := view.IsServing || view.Leader != 0 && !view.IsLeader
	return isBehind && !isLive && a.isCatalogReplicaWorking()
}

func (a *Agent) isCatalogReplicaWorking() bool {
	s := &a.server
	if s.group == nil || s.summary.Latest == nil {
		return false
	}
	// A leader hands over if another replica can repair its snapshot, so one that stays has no source for its state.
	view := s.group.GetView()
	return !errors.Is(view.Err, request.ErrHalted) && (!view.IsLeader || !errors.Is(view.Err, snapshot.ErrCorrupt))
}

// storeInventoryAnswer keeps the part of answer that an inventory needs, which the answers to other surveys do not replace.
func (a *Agent) storeInventoryAnswer(host wire.HostID, answer *surveyAnswer) {
	c, received := a.getContact(host), answer.Inventory
	if received == nil || answer.ID <= c.inventoryID || answer.ID > a.surveys.lastID {
		return
	}
	c.inventory = received
	c.inventoryID = answer.ID
	if received.ExemptDirectory != 0 {
		a.environment.PostEvent(loop.ExemptFromFence{Host: host, Directory: received.ExemptDirectory})
	}
	if received.IsEmpty {
		return
	}
	a.rememberHostSet(received.KnownHosts)
	for _, host := range received.Decommissioned.ListHosts() {
		a.registry.UpdatePeer(host, func(peer *identity.PeerRecord) { peer.IsDecommissioned = true })
	}
}

// hasWaitedSince reports whether timeoutCount election timeouts have passed since start.
func (a *Agent) hasWaitedSince(start time.Duration, timeoutCount int) bool {
	return a.isDue(start + time.Duration(timeoutCount)*a.config.ElectionTimeout)
}

// contactTimeouts is the time, in election timeouts, for which a new process waits before it concludes that no unknown
// host has a cluster with it. An emptied or outdated member of the catalog may know no current host, but the catalog's
// leader contacts its former members twice in each election timeout, and a dial in progress can delay that by one more.
const contactTimeouts = 2

func (a *Agent) hasWaitedForContact() bool { return a.hasWaitedSince(a.startedAt, contactTimeouts) }
