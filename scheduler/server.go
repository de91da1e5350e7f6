package scheduler

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft/access"
	"github.com/lorimer-scheduling/termraft/certs"
)

// acceptRetryDelay is the delay after an accept error, such as a lack of file descriptors.
const acceptRetryDelay = 100 * time.Millisecond

// ServerOptions configures a Server.
type ServerOptions struct {
	// Authorize is called for each connection before any request is read. The default is access.CheckConnection,
	// which here requires certs.RoleWorker in the host's cluster. Certificates of other clusters are always refused.
	Authorize func(ctx context.Context, conn net.Conn) error
}

// Server serves the pipelined protocol with two goroutines for each connection and none for each request.
type Server struct {
	service   *Service
	authorize func(ctx context.Context, conn net.Conn) error

	// draining is done once Shutdown is called, and closed once its grace period has ended.
	draining, closed         context.Context
	startDraining, forceStop context.CancelFunc
	mutex                    sync.Mutex // orders connections.Go before connections.Wait
	connections              sync.WaitGroup
}

// NewServer returns a Server for the groups of s.
func (s *Service) NewServer(options ServerOptions) *Server {
	server := &Server{service: s, authorize: options.Authorize}
	if server.authorize == nil {
		server.authorize = access.CheckConnection
	}
	server.authorize = s.getAccessPolicy().WrapConnectionCheck(server.authorize)
	server.draining, server.startDraining = context.WithCancel(context.Background())
	server.closed, server.forceStop = context.WithCancel(context.Background())
	return server
}

func (s *Service) getAccessPolicy() access.Policy {
	return access.Policy{ClusterID: s.host.Info().ClusterID, Role: certs.RoleWorker}
}

// Serve accepts connections until Shutdown, which closes listener and makes Serve return nil. For TLS, pass the result
// of tls.NewListener.
func (s *Server) Serve(listener net.Listener) error {
	defer context.AfterFunc(s.draining, func() { _ = listener.Close() })()
	for {
		conn, err := listener.Accept()
		switch {
		case err == nil:
			s.startConnection(conn)
		case s.draining.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("scheduler: accept on %s: %w", listener.Addr(), err)
		default:
			s.service.options.Logger.Warn("accepting a client connection failed", "error", err)
			waitForWork(s.draining, nil, acceptRetryDelay)
		}
	}
}

func (s *Server) startConnection(conn net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.draining.Err() != nil {
		_ = conn.Close()
		return
	}
	s.connections.Go(func() {
		if err := s.serveConnection(conn); err != nil {
			s.service.options.Logger.Debug("client connection ended", "remote", conn.RemoteAddr(), "error", err)
		}
	})
}

// Shutdown stops accepting connections and notifies the clients, which send new requests to other hosts and disconnect
// once they have their replies. If ctx ends first, Shutdown closes the remaining connections and returns ctx's error.
// Call it before closing the host.
func (s *Server) Shutdown(ctx context.Context) error {
	s.mutex.Lock()
	s.startDraining()
	s.mutex.Unlock()
	defer s.forceStop()
	cancelForceStop := context.AfterFunc(ctx, s.forceStop)
	s.connections.Wait()
	if !cancelForceStop() {
		return ctx.Err()
	}
	return nil
}
