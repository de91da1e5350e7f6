// Package identity holds what a host stores about its cluster, and decides from that which peers it admits: it tells a data
// directory from its copies, and a cluster from another with the same id. It also edits that record for the offline commands.
// It needs neither the catalog nor its agent. See journal/clones-and-copies.md.
package identity

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Registry is what a host stores about its cluster, so that it restarts without the catalog. The agent changes it, and
// the transport consults it. All its exported methods are safe for concurrent use.
type Registry struct {
	config RegistryConfig

	mutex       sync.Mutex
	content     Content
	incarnation uint64
	// revision counts the changes of content.
	revision uint64
	// contacts caches ListContacts, and is nil if the address book has gained or lost a host since.
	contacts []wire.HostID
	// processes holds the one of each peer that was last admitted.
	processes map[wire.HostID]Process
	// foreignHosts holds the incarnation of each host that was refused for it. It is nil unless the run began uninitialized.
	foreignHosts map[wire.HostID]uint64
	// hasNewForeignHost says that foreignHosts has yet to be compared with the known hosts.
	hasNewForeignHost bool
	// hasMetOriginal says that this run has admitted a host that is neither empty nor a copy.
	hasMetOriginal bool
	// uncheckedHosts lists the peers with PeerRecord.IsUnchecked that have had a handshake since the agent's last step.
	uncheckedHosts       []wire.HostID
	isAddressUnconfirmed bool

	hasNewAddress bool
	// adoptionErr and isRejoining are set by NewRegistry.
	adoptionErr error
	isRejoining bool
	// reportedDuplicate is the last other process with this host's id that was passed to OnDuplicateID.
	reportedDuplicate atomic.Uint64
	// previousProcess is Content.Process as it was stored.
	previousProcess uint64
	// catalogState is that of this host's replica of the catalog, or nil.
	catalogState atomic.Pointer[catalogstate.State]
	// isProtocol6Finalized is the durable wire.HostState.IsProtocol6Finalized.
	isProtocol6Finalized atomic.Bool
	isProtocol7Finalized atomic.Bool
}

// RegistryConfig holds the settings of a Registry.
type RegistryConfig struct {
	Host wire.HostID
	// Address is the one that the host announces, or empty.
	Address string
	// ListenAddress is the configured string from which Address was resolved, or empty if Address is configured itself.
	ListenAddress string
	// RejoinsAtNewAddress gives a directory at a new address new replica ids, as RecordRejoin does.
	RejoinsAtNewAddress bool
	// Peers holds the configured addresses.
	Peers map[wire.HostID]string
	// OnChange is called when there is something to store. It must not block.
	OnChange func()
	// Process is random, and not zero.
	Process uint64
	// FetchHandshakeInfos, if set, sends handshake info to host at each of addresses, and returns the handshake info of those that
	// answer within half an election timeout.
	FetchHandshakeInfos func(host wire.HostID, addresses []string, handshakeInfo []byte) [][]byte
	// OnDuplicateID, if set, is called when a peer has met another process with this host's id.
	OnDuplicateID func(error)
}

// Content is the stored part of a Registry. It is encoded as JSON in wire.HostState.Registry.
type Content struct {
	// Catalog is the latest known membership of the catalog to which the host is bound. The host takes nothing from a
	// catalog with a lower lineage.
	Catalog catalogstate.Members `json:"catalog,omitzero"`
	// Epoch is that of the last answer. Peers and KnownHosts cover it, so a restart fetches only later changes.
	Epoch              uint64 `json:"epoch,omitempty"`
	MinProtocolVersion uint64 `json:"min_protocol,omitempty"`
	// PromisedProtocolVersion precedes that minimum. The host speaks no lower version, but uses none of its formats yet.
	PromisedProtocolVersion uint64 `json:"promised_protocol,omitempty"`
	// IsNew says that the directory began empty and has not joined a catalog. JoinedAt is when it did.
	IsNew    bool              `json:"new,omitempty"`
	JoinedAt wire.CatalogStamp `json:"joined_at,omitzero"`
	// IsDeclaredLost and IsDecommissioned say that a peer has refused this directory for that reason.
	IsDeclaredLost   bool `json:"declared_lost,omitempty"`
	IsDecommissioned bool `json:"decommissioned,omitempty"`
	// ExpectingHosts, if any, belong to another cluster with the same id, and keep the replicas halted until an adoption.
	ExpectingHosts []wire.HostID `json:"expecting_hosts,omitempty"`
	// IsFromFormat1 says that a new directory has not replaced a missing volume: it had no group in disk format 1.
	IsFromFormat1 bool `json:"from_format_1,omitempty"`
	// RestoredGroups describes every group of the backups from which the directory was restored, until a fill has ended.
	RestoredGroups []catalogstate.Report `json:"restored_groups,omitempty"`
	// HasUnlistedGroups says that those backups do not list every used group id.
	HasUnlistedGroups bool               `json:"unlisted_groups,omitempty"`
	RestoreComparison *RestoreComparison `json:"restore_comparison,omitempty"`
	TermBound         TermBound          `json:"term_bound,omitzero"`
	// RestoredTermBound covers the terms of the groups that were restored into the running cluster. It becomes the TermBound
	// at a rebuild of the catalog, which may forget their records.
	RestoredTermBound TermBound `json:"restored_term_bound,omitzero"`
	// Address is the one that the last run announced, and ListenAddress is its RegistryConfig.ListenAddress.
	Address       string `json:"address,omitempty"`
	ListenAddress string `json:"listen_address,omitempty"`
	// Process is RegistryConfig.Process of the last run.
	Process uint64 `json:"process,omitempty"`
	// FormerName is set from a move until the host meets one that has stayed. The move may be only a rename.
	FormerName formerName `json:"former_name,omitzero"`
	// PeersHash is that of the last Peers that were not in doubt.
	PeersHash uint64 `json:"peers_hash,omitempty"`
	// DirectoryToken is drawn for an empty directory, so only its copies have the same. That of an older one is zero.
	DirectoryToken uint64 `json:"token,omitempty"`
	// Moves holds the directory's moves to its branch.Depth and to the next one, by depth. It is replaced, never modified.
	Moves map[int]directoryMove `json:"moves,omitempty"`
	// PreparedMoveID is the id of a move that is not stored in Moves yet. See PrepareMove.
	PreparedMoveID uint64 `json:"prepared_move,omitempty"`
	// HasMoved says that an earlier release has stored a new Address while the replicas kept their ids.
	HasMoved bool `json:"moved,omitempty"`
	// IsAdopted says that the next run keeps the replica ids, and IsRejoining that it replaces them, whatever its address.
	IsAdopted   bool `json:"adopted,omitempty"`
	IsRejoining bool `json:"rejoining,omitempty"`
	// FormerClusterIDs lists the clusters from which the directory was copied. The labels of its databases may name them.
	FormerClusterIDs []string `json:"former_cluster_ids,omitempty"`
	// IsCopy says that the host may be part of a copy of its cluster, so that the stored addresses lead to the original.
	IsCopy bool `json:"copy,omitempty"`
	// IsClone says that the host is known to be a copy: its original ran at the same time, or it has had a leader
	// among the copies. It implies IsCopy.
	IsClone bool    `json:"clone,omitempty"`
	Branch  branch  `json:"branch,omitzero"`
	History history `json:"history,omitzero"`
	// ReplacedLineages is the last result of RetainReplacedLineages.
	ReplacedLineages map[wire.GroupID]uint64 `json:"replaced_lineages,omitempty"`
	// MayLackGroups says that the host may be a member of groups that it does not store.
	MayLackGroups bool          `json:"may_lack_groups,omitempty"`
	AcceptedLoss  *acceptedLoss `json:"accepted_loss,omitempty"`
	// RestoredVoterCounts holds the placement of the managed groups of a restore, until the catalog has recorded it.
	RestoredVoterCounts map[wire.GroupID]int `json:"restored_voter_counts,omitempty"`
	UnstableRuns        UnstableRuns         `json:"unstable_runs,omitzero"`
	Recovery            *Recovery            `json:"recovery,omitempty"`
	SavedCatalog        *SavedCatalog        `json:"saved_catalog,omitempty"`
	// FormerVoters holds those of the deleted logs of groups that were destroyed by force.
	FormerVoters map[wire.GroupID]FormerVoters `json:"former_voters,omitempty"`
	// ConflictingRestores holds the lineages of the replicas of which another voter was restored from a different backup.
	ConflictingRestores map[wire.GroupID]uint64 `json:"conflicting_restores,omitempty"`
	// OutdatedLineages holds the lineages of the kept logs that are older than a destroyed group with their id.
	OutdatedLineages map[wire.GroupID]uint64 `json:"outdated_lineages,omitempty"`
	// DeferredPins holds the pins of protocol version 5 that the catalog has yet to record.
	DeferredPins map[wire.GroupID]DeferredPin `json:"deferred_pins,omitempty"`
	// KnownHosts holds every host that any catalog has listed or has had as a member.
	KnownHosts catalogstate.HostSet       `json:"known_hosts,omitempty"`
	Peers      map[wire.HostID]PeerRecord `json:"peers,omitempty"`
}

// PeerRecord is what a host stores about another one.
type PeerRecord struct {
	// Override replaces the configured address for as long as that is OverriddenAddress. IsRemoved drops it instead.
	Override          string `json:"override,omitempty"`
	OverriddenAddress string `json:"overridden,omitempty"`
	IsRemoved         bool   `json:"removed,omitempty"`
	// IsOverrideCopied says that Override was set before the host became a copy.
	IsOverrideCopied bool `json:"override_copied,omitempty"`
	// IsOverrideUnconfirmed says that Override was set while the host's address was unconfirmed, so it may lead to a copy.
	IsOverrideUnconfirmed bool `json:"override_unconfirmed,omitempty"`
	// Announced comes from the peer's handshake or from another peer, and Registered from the catalog.
	Announced  string `json:"announced,omitempty"`
	Registered string `json:"registered,omitempty"`
	// IsUnchecked says that the host had no other address of the peer when it stored Announced. ConflictingAddress is one that
	// has been reported since, and that the next handshake checks.
	IsUnchecked        bool   `json:"unchecked,omitempty"`
	ConflictingAddress string `json:"rival,omitempty"`
	// HistoryID is from the peer's last handshake, and MetInHistoryID is the one that this host had then.
	HistoryID      uint64 `json:"history,omitempty"`
	MetInHistoryID uint64 `json:"met_in,omitempty"`
	// Move is from the peer's last handshake that had one.
	Move peerMove `json:"move,omitzero"`
	// State is empty unless a catalog has sent the peer's record.
	State catalogstate.HostState `json:"state,omitempty"`
	catalogstate.Exclusion
}

// decodeRegistry returns the Content that state holds.
func decodeRegistry(state *wire.HostState) (Content, error) {
	content := Content{Peers: map[wire.HostID]PeerRecord{}}
	if len(state.Registry) > 0 {
		if err := json.Unmarshal(state.Registry, &content); err != nil {
			return content, fmt.Errorf("decode the stored cluster state: %w", err)
		}
	}
	if state.IsProtocol6Finalized { // an offline command may have set it
		content.MinProtocolVersion = max(content.MinProtocolVersion, catalogstate.Protocol6Rules)
	}
	return content, nil
}

// NewRegistry returns the registry that state holds. It marks an empty directory as new in state too, because the
// loop may store an incarnation before the first step of the agent.
func NewRegistry(config RegistryConfig, state *wire.HostState) (*Registry, error) {
	content, err := decodeRegistry(state)
	if state.Incarnation == 0 {
		content.IsNew = true
		content.MayLackGroups = true
		content.DirectoryToken = cmp.Or(content.DirectoryToken, config.Process)
		state.Registry = catalogstate.EncodeJSON(&content)
	}
	for host, peer := range content.Peers {
		if peer.OverriddenAddress != config.Peers[host] && config.Peers[host] != "" {
			peer.Override = ""
			peer.IsRemoved = false
			content.Peers[host] = peer
		}
	}
	r := &Registry{
		config: config, content: content, incarnation: state.Incarnation, revision: 1, processes: map[wire.HostID]Process{},
	}
	r.isProtocol6Finalized.Store(state.IsProtocol6Finalized)
	r.isProtocol7Finalized.Store(content.MinProtocolVersion >= catalogstate.Protocol7Rules)
	r.previousProcess, r.content.Process = content.Process, config.Process
	if state.Incarnation == 0 {
		r.foreignHosts = map[wire.HostID]uint64{}
	}
	r.compareAddresses()
	if r.adoptionErr == nil {
		r.content.PreparedMoveID = 0
	}
	return r, err
}

// GetConfig returns the settings, which the caller must not modify.
func (r *Registry) GetConfig() *RegistryConfig { return &r.config }

// GetContent returns the content itself. Only the agent calls it, and reads only the fields that no handshake changes.
func (r *Registry) GetContent() *Content { return &r.content }

// SetCatalogState sets the state of this host's replica of the catalog, which may be nil.
func (r *Registry) SetCatalogState(state *catalogstate.State) { r.catalogState.Store(state) }

// Update calls change, and returns the revision that covers it.
func (r *Registry) Update(change func(*Content)) uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change(&r.content)
	r.isProtocol7Finalized.Store(r.content.MinProtocolVersion >= catalogstate.Protocol7Rules)
	r.revision++
	return r.revision
}

// UpdatePeer calls change, and returns the revision that covers it and whether it had any effect.
func (r *Registry) UpdatePeer(host wire.HostID, change func(*PeerRecord)) (revision uint64, hasChanged bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	peer := r.content.Peers[host]
	change(&peer)
	if hasChanged = peer != r.content.Peers[host]; hasChanged {
		wasListed := r.getBookAddress(host) != ""
		r.content.Peers[host] = peer
		if wasListed != (r.getBookAddress(host) != "") {
			r.contacts = nil
		}
		r.revision++
		r.config.OnChange()
	}
	return r.revision, hasChanged
}

// GetPeers returns a copy of Content.Peers.
func (r *Registry) GetPeers() map[wire.HostID]PeerRecord {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return maps.Clone(r.content.Peers)
}

// EncodeIfChanged returns the event that stores the registry, unless storedRevision is the current one.
func (r *Registry) EncodeIfChanged(storedRevision uint64) (event loop.StoreRegistry, hasChanged bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.revision == storedRevision {
		return event, false
	}
	// Both terms of the sum only rise, so a change of the catalog's members spreads like any other.
	stamp := wire.CatalogStamp{Lineage: r.content.Catalog.Lineage, Epoch: r.content.Epoch + r.content.Catalog.Index}
	return loop.StoreRegistry{
		Data: catalogstate.EncodeJSON(&r.content), Revision: r.revision, Stamp: stamp, HoldsFences: r.content.isRecoveryUnchecked(),
		IsProtocol6Finalized: r.content.MinProtocolVersion >= catalogstate.Protocol6Rules,
		IsProtocol7Finalized: r.content.MinProtocolVersion >= catalogstate.Protocol7Rules,
		IsProtocol7Promised:  r.content.PromisedProtocolVersion >= catalogstate.Protocol7Rules,
	}, true
}

// GetMinProtocolVersion returns the lowest protocol version that the cluster accepts, or zero if it has set none.
func (r *Registry) GetMinProtocolVersion() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.content.MinProtocolVersion
}

// UnstableRuns counts a host's runs since the last one that was found stable, including the present one.
type UnstableRuns struct {
	Count int `json:"count"`
	// FirstStart is the wall-clock time, in microseconds, at which the first watched one began.
	FirstStart uint64 `json:"first_start,omitempty"`
}
