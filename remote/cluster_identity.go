package remote

import (
	"cmp"
	"errors"
	"fmt"
)

// reportsIncarnation is the term of a reply to the handshake whose index is the host's incarnation. The server of an
// earlier release sends zero in both.
const reportsIncarnation = 1

// An empty host may join another cluster while a connection is open, and serves no request before it has joined one.
var errHostNotInitialized = errors.New("the host has an empty data directory and has not joined a cluster; " +
	"if the cluster is new, run `termraft init` (Host.InitCluster) once")

var errOtherCluster = errors.New("only a new client can use that cluster")

// clusterIdentity is what the handshakes of one client have in common. A zero field is not known yet.
type clusterIdentity struct {
	id          string
	incarnation uint64
}

// admitHost fails unless the reply to a handshake is from this cluster. It stores the fields that were not known.
func (c *clusterIdentity) admitHost(reply *wireReply) error {
	id, incarnation := string(reply.Value.Data), reply.Index
	switch {
	case c.id != "" && id != c.id:
		return fmt.Errorf("the host belongs to cluster %q, expected %q; %w", id, c.id, errOtherCluster)
	case reply.Term == reportsIncarnation && incarnation == 0:
		return errHostNotInitialized
	case c.incarnation != 0 && incarnation != 0 && incarnation != c.incarnation:
		return fmt.Errorf("the host belongs to another cluster with the id %q: its incarnation is %x, expected %x; %w",
			id, incarnation, c.incarnation, errOtherCluster)
	}
	c.id, c.incarnation = id, cmp.Or(c.incarnation, incarnation)
	return nil
}

// getIncarnation returns the incarnation of the host, or zero. It never changes once it is set.
func (s *Server) getIncarnation() uint64 {
	if s.incarnation.Load() == 0 {
		s.incarnation.CompareAndSwap(0, s.host.GetCatalogStatus().Incarnation)
	}
	return s.incarnation.Load()
}
