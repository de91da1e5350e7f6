package identity

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Nothing tells a volume that has moved from an image whose original is down. So a directory at a new address connects to
// no host until the operator has said which one it is. See journal/clones-and-copies.md.

// checkNewAddress fails if the directory, which last announced previous, has moved without the operator's decision.
func (r *Registry) checkNewAddress(previous string) error {
	c, config := &r.content, &r.config
	isSameListener := config.ListenAddress != "" && config.ListenAddress == c.ListenAddress && getPort(previous) == getPort(config.Address)
	hasMoved := previous != "" && previous != config.Address && !isSameListener || c.HasMoved && c.Branch.IsPending
	switch {
	case r.incarnation == 0 || c.IsAdopted:
	case c.IsRejoining || hasMoved && config.RejoinsAtNewAddress:
		r.isRejoining = true
	case hasMoved:
		return fmt.Errorf("the data directory of host %d has a new address (%q, stored %q) and may be a copy, so the host "+
			"neither joins nor serves; stop it, and run `termraft adopt --rejoin` to let its replicas rejoin as new members, "+
			"`termraft adopt --confirm` to keep their votes if this is the host's current and only directory, or "+
			"`termraft adopt --new-cluster-id` for a drill (AdoptDataDirWithOptions)", config.Host, config.Address, previous)
	}
	return nil
}

func getPort(address string) string {
	_, port, _ := net.SplitHostPort(address)
	return port
}

// FindAnnouncedPort returns the port that the last run announced, if that came from listenAddress, or else "".
func FindAnnouncedPort(storedRegistry []byte, listenAddress string) string {
	var r Registry
	if json.Unmarshal(storedRegistry, &r.content) != nil || r.content.ListenAddress != listenAddress {
		return ""
	}
	return getPort(r.content.Address)
}

// GetAdoptionError returns why this run of the host connects to no other, or nil.
func (r *Registry) GetAdoptionError() error { return r.adoptionErr }

// IsRejoining reports whether the loop must begin by replacing the replica ids.
func (r *Registry) IsRejoining() bool { return r.isRejoining }

// ListFormerClusterIDs implements apply.Histories. The caller must not modify the result.
func (r *Registry) ListFormerClusterIDs() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.content.FormerClusterIDs
}

// updateStoredRegistry applies change to the registry in state.
func updateStoredRegistry(state *wire.HostState, change func(*Content)) error {
	content, err := decodeRegistry(state)
	if err == nil {
		change(&content)
		state.Registry = catalogstate.EncodeJSON(&content)
	}
	return err
}

// AdoptDirectory lets the host of state replace its original, at any address. It reports whether that has changed state.
func AdoptDirectory(state *wire.HostState) (hasChanged bool) {
	return state.Incarnation != 0 && updateStoredRegistry(state, func(c *Content) {
		c.IsAdopted, c.IsRejoining, c.IsClone, c.HasMoved = true, false, false, false
		c.ExpectingHosts, c.Moves = nil, nil
		c.forgetPeerMoves(0)
	}) == nil
}

// RecordRejoin makes the next run of the host of state take new replica ids, at any address.
func RecordRejoin(state *wire.HostState) error {
	return updateStoredRegistry(state, func(c *Content) { c.IsAdopted, c.IsRejoining = false, true })
}

// RecordClusterChange prepares state for leaving the cluster with formerID, to whose hosts its stored addresses lead.
func RecordClusterChange(state *wire.HostState, formerID, newID string) error {
	content, err := decodeRegistry(state)
	switch {
	case err != nil:
		return err
	case slices.Contains(content.FormerClusterIDs, newID) || newID == formerID && len(content.FormerClusterIDs) == 0:
		return fmt.Errorf("the new cluster id is %q, which is that of the original cluster", newID)
	case newID == formerID: // the repetition of a call
		return nil
	case state.IsRestoreUnchecked: // the ids of the directories that it waits for are derived from formerID
		return errors.New("the directory was restored and has not served yet; restore the backup with the new cluster id instead")
	}
	return updateStoredRegistry(state, func(c *Content) {
		c.FormerClusterIDs = slices.Compact(append(c.FormerClusterIDs, formerID))
		c.markAsCopy()
		c.Branch.IsPending = true
	})
}
