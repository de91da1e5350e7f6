package identity

import (
	"encoding/json"
	"fmt"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// HandshakeInfo is what each side of a connection says about itself in the handshake.
type HandshakeInfo struct {
	Incarnation uint64            `json:"incarnation,omitempty"`
	Address     string            `json:"address,omitempty"`
	IsNew       bool              `json:"new,omitempty"`
	JoinedAt    wire.CatalogStamp `json:"joined_at,omitzero"`
	// Process is random for each run of the host.
	Process uint64 `json:"process,omitempty"`
	// DirectoryToken, IsCopy, IsClone and Branch are those of Content.
	DirectoryToken uint64 `json:"token,omitempty"`
	IsCopy         bool   `json:"copy,omitempty"`
	IsClone        bool   `json:"clone,omitempty"`
	Branch         branch `json:"branch,omitzero"`
	// Rules is the sender's currentRules. A release with protocol version 5 sends none.
	Rules uint64 `json:"rules,omitempty"`
	// HistoryID is the ID of Content.History.
	HistoryID uint64 `json:"history,omitempty"`
	// ConflictingProcess marks a handshake that only asks which process runs at an address, because this one has the same id.
	ConflictingProcess *Process `json:"newcomer,omitempty"`
	// ProbedAddress, beside ConflictingProcess, is the previous address of that process, which the sender has dialed. Beside an
	// empty ConflictingProcess it is the address that the sender has stored for the receiver.
	ProbedAddress string `json:"probed,omitempty"`
	// IsAddressUnconfirmed is Registry.IsAddressUnconfirmed.
	IsAddressUnconfirmed bool `json:"unconfirmed,omitempty"`
	// FormerName and Moves are those of Content.
	FormerName formerName            `json:"former_name,omitzero"`
	Moves      map[int]directoryMove `json:"moves,omitempty"`
}

// isOriginal reports whether the sender is neither empty nor a copy.
func (g *HandshakeInfo) isOriginal() bool { return !g.IsCopy && !g.IsNew }

// GetHandshakeInfo returns this host's part of a handshake.
func (r *Registry) GetHandshakeInfo() []byte { return catalogstate.EncodeJSON(r.buildHandshakeInfo()) }

func (r *Registry) buildHandshakeInfo() *HandshakeInfo {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return &HandshakeInfo{
		Incarnation: r.incarnation, Address: r.config.Address, IsNew: r.content.IsNew, JoinedAt: r.content.JoinedAt,
		Process: r.config.Process, IsCopy: r.content.IsCopy, IsClone: r.content.IsClone, Rules: catalogstate.CurrentRules,
		DirectoryToken: r.content.DirectoryToken, Branch: r.content.Branch, HistoryID: r.content.History.ID,
		IsAddressUnconfirmed: r.isAddressUnconfirmed, FormerName: r.content.FormerName, Moves: r.content.Moves,
	}
}

// CheckHandshakeInfo returns why host, which has sent data in a handshake, is refused. Otherwise it stores its address.
// For a process that is new to this host, it may wait for RegistryConfig.FetchHandshakeInfos.
func (r *Registry) CheckHandshakeInfo(host wire.HostID, data []byte) error {
	if r.adoptionErr != nil {
		return r.adoptionErr
	}
	var g HandshakeInfo
	if err := json.Unmarshal(data, &g); err != nil {
		return fmt.Errorf("decode the handshake info of host %d: %w", host, err)
	}
	if g.isAddressProbe() {
		r.handleAddressProbe(host, &g)
		return nil
	}
	if g.ConflictingProcess != nil {
		r.reportOwnDuplicate(g.ConflictingProcess)
		if r.isOwnProcess(g.ConflictingProcess) {
			r.confirmAddress(g.ProbedAddress)
		}
		return nil
	}
	if err := r.CheckAdmission(host, &g); err != nil {
		return err
	}
	if err := r.probePreviousAddress(host, &g); err != nil {
		return err
	}
	isUnconfirmed := r.checkOwnAddress(host, &g)
	if err := r.checkCloneStatus(host, &g); err != nil {
		return err
	}
	if err := r.checkMove(host, &g); err != nil {
		return err
	}
	isNewProcess := !r.HasAdmitted(host, g.getProcess())
	if err := r.admitProcess(host, &g); err != nil {
		return err
	}
	if isUnconfirmed { // the next run must not take the sender for an unmoved peer
		return nil
	}
	r.recordHistory(host, &g)
	r.compareCopyStatus(&g)
	r.recordMove(host, &g)
	r.storeAnnouncedAddress(host, &g, isNewProcess)
	return nil
}

// CheckAdmission fails if host, which has sent g, belongs to another cluster or is excluded from this one.
func (r *Registry) CheckAdmission(host wire.HostID, g *HandshakeInfo) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch peer := r.content.Peers[host]; {
	case g.Incarnation != r.incarnation && g.Incarnation != 0 && r.incarnation != 0:
		r.recordForeignHost(host, g.Incarnation)
		return fmt.Errorf("hosts %d and %d belong to different clusters with the same cluster id "+
			"(incarnations %x and %x); stop the retired host, or empty its data directory; "+
			"it may have the only copy of its data, which backup --allow-stale (BackupOptions.AllowStale) saves",
			host, r.config.Host, g.Incarnation, r.incarnation)
	case peer.IsDecommissioned:
		return wire.RefusalError{Code: wire.RefusalDecommissioned, Text: DescribeDecommission(host).Error()}
	case !g.IsNew && peer.LostAt.IsNewerThan(g.JoinedAt):
		return wire.RefusalError{Code: wire.RefusalDeclaredLost, Text: DescribeDeclaredLoss(host).Error()}
	}
	return nil
}

// DescribeDecommission returns the error of a decommissioned host.
func DescribeDecommission(host wire.HostID) error {
	return fmt.Errorf("host %d is decommissioned; its id cannot be used again", host)
}

// DescribeDeclaredLoss returns the error of a host whose directory was declared lost.
func DescribeDeclaredLoss(host wire.HostID) error {
	return fmt.Errorf("host %d was %w; it may have the only copy of its entries, so save them with backup --allow-stale "+
		"(BackupOptions.AllowStale) before you empty its data directory to let it rejoin", host, wire.ErrHostLost)
}

// SetIncarnation sets the incarnation that this host announces in its handshakes.
func (r *Registry) SetIncarnation(incarnation uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.incarnation = incarnation
}
