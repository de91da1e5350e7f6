package identity

import "github.com/lorimer-scheduling/termraft/internal/wire"

// Every host of a cluster that has moved as a whole stays marked as a copy, so that mark does not tell the cluster from
// a later copy of it. Their branches do. See journal/clones-and-copies.md.

// branch says how often the logs of a copy have continued without the hosts at their previous addresses. It is zero
// for a host that is no copy.
type branch struct {
	Depth int `json:"depth,omitempty"`
	// IsPending says that the directory has left the addresses that it knew, and has had no leader since. It either
	// meets a host that has stayed, or begins the next depth.
	IsPending bool `json:"pending,omitempty"`
}

// mayJoin reports whether the logs of b and other can be of one cluster.
func (b branch) mayJoin(other branch) bool {
	return b.Depth == other.Depth || b.IsPending && b.Depth+1 == other.Depth || other.IsPending && other.Depth+1 == b.Depth
}

// hasLeft reports whether b has moved away from a host of other.
func (b branch) hasLeft(other branch) bool {
	return b.IsPending && other == branch{Depth: b.Depth}
}

// reopen lets an adopted directory join either the hosts of b or those that it has left.
func (b branch) reopen() branch {
	if b.IsPending || b.Depth == 0 {
		return b
	}
	return branch{Depth: b.Depth - 1, IsPending: true}
}

// hasBranch reports whether the sender's own data is evidence of its branch.
func (g *HandshakeInfo) hasBranch() bool { return g.IsCopy && !g.IsNew }

// checkBranch fails if one of this host and host, which has sent g, has had a leader in a copy of the other's cluster.
func (c *Content) checkBranch(self, host wire.HostID, g *HandshakeInfo) error {
	if !c.IsCopy || c.IsNew || !g.hasBranch() || c.Branch.mayJoin(g.Branch) {
		return nil
	}
	if c.Branch.Depth > g.Branch.Depth {
		return describeClone(self)
	}
	return describeClone(host)
}

// joinBranch takes the branch of an admitted peer that has sent g, if that is further. It reports whether c has changed.
func (c *Content) joinBranch(g *HandshakeInfo, wasCopy bool) (hasChanged bool) {
	previous := c.Branch
	switch {
	case !c.IsCopy:
		c.Branch = branch{}
	case !wasCopy, (g.hasBranch() || c.IsNew) && g.Branch.Depth > previous.Depth, g.hasBranch() && previous.hasLeft(g.Branch):
		c.Branch = g.Branch
		c.Branch.IsPending = g.Branch.IsPending || g.Branch.Depth == 0 // an empty peer may have none
	}
	return c.Branch != previous
}
