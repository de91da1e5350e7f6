package identity

import (
	"encoding/json"
	"errors"
	"maps"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// storedAdmission is the part of a stopped host's registry from which a handshake decides whether a directory is excluded.
type storedAdmission struct {
	IsNew               bool                              `json:"new,omitempty"`
	JoinedAt            wire.CatalogStamp                 `json:"joined_at,omitzero"`
	LostAt              map[wire.HostID]wire.CatalogStamp `json:"lost_at,omitempty"`
	DecommissionedHosts []wire.HostID                     `json:"decommissioned,omitempty"`
}

// ReadAdmission returns the encoded storedAdmission of the registry in state.
func ReadAdmission(state *wire.HostState) ([]byte, error) {
	content, err := decodeRegistry(state)
	if err != nil {
		return nil, err
	}
	admission := storedAdmission{IsNew: content.IsNew, JoinedAt: content.JoinedAt, LostAt: map[wire.HostID]wire.CatalogStamp{}}
	for _, host := range slices.Sorted(maps.Keys(content.Peers)) {
		if peer := content.Peers[host]; peer.IsDecommissioned {
			admission.DecommissionedHosts = append(admission.DecommissionedHosts, host)
		} else if peer.LostAt != (wire.CatalogStamp{}) {
			admission.LostAt[host] = peer.LostAt
		}
	}
	return json.Marshal(admission)
}

// IsRefusedBy reports whether the directory of host is refused by another host. Both are given as results of ReadAdmission.
func IsRefusedBy(host wire.HostID, encodedOwn, encodedOther []byte) (bool, error) {
	var own, other storedAdmission
	err := errors.Join(json.Unmarshal(encodedOwn, &own), json.Unmarshal(encodedOther, &other))
	return slices.Contains(other.DecommissionedHosts, host) || !own.IsNew && other.LostAt[host].IsNewerThan(own.JoinedAt), err
}
