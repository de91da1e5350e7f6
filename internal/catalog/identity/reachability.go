package identity

import (
	"encoding/json"
	"fmt"
	"hash/fnv"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A host cannot tell where its own address leads: the image of a machine resolves its original's name to itself, and a
// copy may announce the address of its original. So a peer dials the address that the directory had before, and the
// host counts as unmoved only if that reaches its process. See journal/clones-and-copies.md.

// formerName is the address that a moved or renamed directory had, with its branch.Depth of that time.
type formerName struct {
	Address string `json:"address"`
	Depth   int    `json:"depth,omitempty"`
}

// hasStayedAt reports whether the sender is a host of the cluster with depth, and is not in doubt about that.
func (g *HandshakeInfo) hasStayedAt(depth int) bool {
	isAtDepth := depth == 0 && g.isOriginal() || g.hasBranch() && g.Branch == branch{Depth: depth}
	return isAtDepth && !g.IsAddressUnconfirmed
}

func hashPeers(peers map[wire.HostID]string) uint64 {
	hash := fnv.New64a()
	_, _ = fmt.Fprint(hash, peers) // in the order of the keys
	return hash.Sum64()
}

// probePreviousAddress dials the address about which host is in doubt. If that reaches the sender of g, it replaces g by
// the answer. It fails if this host might take the sender's original for the sender.
func (r *Registry) probePreviousAddress(host wire.HostID, g *HandshakeInfo) error {
	own := r.buildHandshakeInfo()
	probe := func(address string) {
		request := catalogstate.EncodeJSON(&HandshakeInfo{ConflictingProcess: new(g.getProcess()), ProbedAddress: address})
		for _, answer := range r.fetchHandshakeInfos(host, []string{address}, request) {
			if answer.getProcess() == g.getProcess() {
				*g = answer
			}
		}
	}
	if g.FormerName.Address != "" && own.hasStayedAt(g.FormerName.Depth) {
		probe(g.FormerName.Address)
	}
	if !g.IsAddressUnconfirmed || own.hasStayedAt(g.Branch.Depth) {
		return nil
	}
	if probe(g.Address); g.IsAddressUnconfirmed && !own.IsAddressUnconfirmed {
		return fmt.Errorf("host %d announces its previous address %q although all its Peers are new, and host %d does not "+
			"reach it there; if it is a copy, give it its own --advertise-address (Config.AdvertiseAddr)", host, g.Address, r.config.Host)
	}
	return nil
}

// checkOwnAddress ends this host's doubt about its address, as far as host, which has sent g, can. It reports whether the
// host is still unable to tell if it is a copy with its original's address.
func (r *Registry) checkOwnAddress(host wire.HostID, g *HandshakeInfo) (isUnconfirmed bool) {
	own := r.buildHandshakeInfo()
	if own.FormerName.Address != "" && g.hasStayedAt(own.FormerName.Depth) {
		// A dialer has not seen this host's handshake info yet, so it has not probed.
		r.fetchHandshakeInfos(host, append(r.GetAddresses(host), g.Address), catalogstate.EncodeJSON(own))
	}
	if own.IsAddressUnconfirmed && g.hasStayedAt(own.Branch.Depth) {
		r.confirmAddress(r.config.Address)
		return false
	}
	return own.IsAddressUnconfirmed
}

// confirmAddress handles the evidence that the peers reach this process at address.
func (r *Registry) confirmAddress(address string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch c := &r.content; {
	case address == "":
		return
	case address == r.config.Address && r.isAddressUnconfirmed:
		r.isAddressUnconfirmed = false
		c.PeersHash = hashPeers(r.config.Peers)
	case address == c.FormerName.Address:
		c.Branch = branch{Depth: c.FormerName.Depth}
		c.IsCopy, c.IsClone = c.Branch.Depth > 0, c.Branch.Depth > 0
		c.FormerName = formerName{}
	default:
		return
	}
	r.contacts = nil
	r.revision++
	r.config.OnChange()
}

// fetchHandshakeInfos returns the valid answers of RegistryConfig.FetchHandshakeInfos. A process that is refused anyway, such as
// another cluster's, is no evidence.
func (r *Registry) fetchHandshakeInfos(host wire.HostID, addresses []string, request []byte) (answers []HandshakeInfo) {
	if len(addresses) == 0 || r.config.FetchHandshakeInfos == nil {
		return nil
	}
	for _, data := range r.config.FetchHandshakeInfos(host, addresses, request) {
		var answer HandshakeInfo
		if json.Unmarshal(data, &answer) == nil && r.CheckAdmission(host, &answer) == nil {
			answers = append(answers, answer)
		}
	}
	return answers
}
