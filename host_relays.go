package termraft

import (
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/transport"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// isRelayForVoters reports whether this host tunnels a connection between two voters of group. A leader does not say
// which voters it has counted for a redundancy check, so any such tunnel may be part of the majority.
func (h *Host) isRelayForVoters(group *Group) bool {
	members := group.Status().Members
	isVoter := func(host wire.HostID) bool {
		return slices.ContainsFunc(members, func(m Member) bool { return m.Voter && m.HostID == HostID(host) })
	}
	return slices.ContainsFunc(h.engine.Transport.ListTunnels(), func(tunnel transport.Tunnel) bool {
		return isVoter(tunnel.From) && isVoter(tunnel.To)
	})
}
