package scheduler

import (
	"context"
	"net"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/access"
	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/remote"
)

// ServerOptions configures a Server.
type ServerOptions struct {
	// Authorize is called for each connection before any request is read. The default is access.CheckConnection,
	// which here requires certs.RoleWorker in the host's cluster. Certificates of other clusters are always refused.
	Authorize func(ctx context.Context, conn net.Conn) error
}

// Server serves the pipelined protocol.
type Server = remote.Server

// NewServer returns a Server for the groups of s.
func (s *Service) NewServer(options ServerOptions) *Server {
	return remote.NewServer(s.host, remote.ServerOptions{
		Authorize: options.Authorize, FindReplica: s.findReplica, Validate: s.validateRequest,
		AuthorizeRequest: authorizeRequest, SelectPriority: selectPriority, Logger: s.options.Logger,
	})
}

// findReplica does not use the group's own state machine, which Options.ConfigureGroup may have wrapped.
func (s *Service) findReplica(id termraft.GroupID) (remote.Replica, bool) {
	shard, exists := s.GetShard(id)
	if !exists {
		return remote.Replica{}, false
	}
	return remote.Replica{Group: shard.Group, Querier: querier{shard}}, true
}

func (s *Service) getAccessPolicy() access.Policy {
	return access.Policy{Host: s.host, Role: certs.RoleWorker}
}
