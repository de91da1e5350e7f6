package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/access"
	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/internal/guard"
	"github.com/lorimer-scheduling/termraft/internal/listen"
)

// acceptRetryDelay is the delay after an accept error, such as a lack of file descriptors.
const acceptRetryDelay = 100 * time.Millisecond

// Querier answers reads. It is usually the state machine.
type Querier interface {
	// Query runs after a read barrier, concurrently with Apply and with other queries. A slow one delays no other
	// request, unless 64 run for one connection. The value's Data must not be modified afterwards. An error reaches the
	// client as [ErrApplication].
	Query(query []byte) (Value, error)
}

// CallerQuerier is a [Querier] whose answer depends on who asks. [ServerOptions].AuthorizeRequest cannot decide that by
// the state, because it precedes the read barrier.
type CallerQuerier interface {
	Querier
	// QueryAs is called in place of Query.
	QueryAs(caller *Caller, query []byte) (Value, error)
}

// Replica is a host's replica of one group.
type Replica struct {
	Group *termraft.Group
	// Querier reads the state machine with which Group was started. If it is nil, reads are refused.
	Querier Querier
}

// ServerOptions configures a Server. Its functions are called concurrently, and delay the requests of their connection.
type ServerOptions struct {
	// Authorize is called for each connection before any request is read. The default is access.CheckConnection,
	// which here requires certs.RoleWorker in the host's cluster. Certificates of other clusters are always refused.
	Authorize func(ctx context.Context, conn net.Conn) error
	// FindReplica selects the groups that clients may call. The default is every running group of the host, with its
	// state machine as the Querier. A wrapper of that needs the method Unwrap() termraft.StateMachine.
	FindReplica func(termraft.GroupID) (Replica, bool)
	// Validate, if set, sees each command and query first, and must not retain data. Its error reaches the client as
	// [ErrInvalidRequest].
	Validate func(operation Operation, data []byte) error
	// AuthorizeRequest, if set, sees each command and query that Validate has accepted, and each
	// [OperationRegisterSession] and [OperationWatch]. It must not retain request.Data. Its error reaches the client as access.ErrForbidden,
	// and is not retried.
	AuthorizeRequest func(caller *Caller, request Request) error
	// SelectPriority, if set, sees each command and query that AuthorizeRequest has accepted, and must not retain
	// request.Data. The default is termraft.PriorityNormal. Within a priority, the connections share each group equally.
	SelectPriority func(caller *Caller, request Request) termraft.Priority
	// EncodeResult converts the value of Apply. The default accepts nil, a [Value], a []byte, a string and an error,
	// none of which may be modified afterwards. An error reaches the client as [ErrApplication].
	EncodeResult func(termraft.Result) (Value, error)
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// Server serves the groups of one host. A connection that is idle, or waits for results, holds no buffer. On Linux it
// holds no goroutine either, if it is a *net.TCPConn or a *net.UnixConn, with or without TLS.
type Server struct {
	host                 *termraft.Host
	clusterID            string
	incarnation          atomic.Uint64 // see getIncarnation
	electionTimeout      time.Duration
	queuedHandshakeCount atomic.Int64
	startedAt            time.Time
	options              ServerOptions
	controlSlots         *semaphore.Weighted
	groupLocations       lookupCache[termraft.GroupID]
	httpAddresses        lookupCache[termraft.HostID]
	sharedBarriers       sharedBarriers
	hostAddresses        lookupCache[termraft.HostID]

	// draining is done once Shutdown is called, and closed once its grace period has ended.
	draining, closed         context.Context
	startDraining, forceStop context.CancelFunc
	mutex                    sync.Mutex // orders the first goroutines.Go before goroutines.Wait
	goroutines               sync.WaitGroup
	// openSockets counts the listeners and the connections. Unlike goroutines, it waits for none of the service's code.
	openSockets sync.WaitGroup
}

// NewServer returns a Server for the groups of host.
func NewServer(host *termraft.Host, options ServerOptions) *Server {
	info := host.Info()
	if options.Authorize == nil {
		options.Authorize = access.CheckConnection
	}
	options.Authorize = access.Policy{Host: host, Role: certs.RoleWorker}.WrapConnectionCheck(options.Authorize)
	if options.FindReplica == nil {
		options.FindReplica = func(id termraft.GroupID) (Replica, bool) { return findRunningReplica(host, id) }
	}
	if options.EncodeResult == nil {
		options.EncodeResult = encodeResult
	}
	options.Logger = guard.WrapLogger(cmp.Or(options.Logger, slog.Default()))
	server := &Server{
		host: host, clusterID: info.ClusterID, electionTimeout: info.ElectionTimeout, options: options,
		startedAt: time.Now(), controlSlots: semaphore.NewWeighted(maxControlRequests),
	}
	server.groupLocations = lookupCache[termraft.GroupID]{server: server, fetch: server.fetchVoters}
	server.hostAddresses = lookupCache[termraft.HostID]{server: server, fetch: server.fetchAddress}
	server.httpAddresses = lookupCache[termraft.HostID]{server: server, fetch: server.fetchHTTPAddress}
	server.draining, server.startDraining = context.WithCancel(context.Background())
	server.closed, server.forceStop = context.WithCancel(context.Background())
	return server
}

func findRunningReplica(host *termraft.Host, id termraft.GroupID) (Replica, bool) {
	group, isRunning := host.Group(id)
	if !isRunning {
		return Replica{}, false
	}
	return Replica{Group: group, Querier: findQuerier(group.GetStateMachine())}, true
}

func findQuerier(machine termraft.StateMachine) Querier {
	switch machine := machine.(type) {
	case Querier:
		return machine
	case interface{ Unwrap() termraft.StateMachine }:
		return findQuerier(machine.Unwrap())
	}
	return nil
}

func (s *Server) findReplica(id termraft.GroupID) (_ Replica, err error) {
	defer s.recoverPanic(&err)
	if replica, exists := s.options.FindReplica(id); exists {
		return replica, nil
	}
	return Replica{}, fmt.Errorf("%w: host %d has no replica of group %d", ErrGroupNotFound, s.host.ID(), id)
}

// Serve accepts connections until Shutdown, which closes listener and makes Serve return nil. For TLS, pass the result
// of tls.NewListener.
//
// Clients cannot take the file descriptors that the log and the peers need. Beyond that limit, they are refused with
// [termraft.ErrOverloaded].
func (s *Server) Serve(listener net.Listener) error {
	listener = listen.Limit(listener, listen.TierPipelined, s.options.Logger, writeHandshakeRefusal)
	defer context.AfterFunc(s.draining, func() { _ = listener.Close() })()
	set := s.startConnectionSet()
	if set == nil {
		_ = listener.Close()
		return nil
	}
	defer set.releaseSocket()
	handshakes := &listen.HandshakeQueue{NoticeInterval: queueNoticeInterval.ToDuration(s.electionTimeout), Admit: set.startConnection, Length: &s.queuedHandshakeCount}
	defer handshakes.Close()
	for {
		conn, err := listener.Accept()
		switch {
		case err == nil:
			handshakes.AddConnection(conn)
		case s.draining.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("remote: accept on %s: %w", listener.Addr(), err)
		default:
			s.options.Logger.Warn("accepting a client connection failed", "error", err)
			sleepFor(s.draining, acceptRetryDelay)
		}
	}
}

// GetQueuedHandshakeCount returns the number of TLS connections that wait for their handshake, for export as a gauge.
func (s *Server) GetQueuedHandshakeCount() int { return int(s.queuedHandshakeCount.Load()) }

// Shutdown stops accepting connections and notifies the clients, which send new requests to other hosts and disconnect
// once they have their replies. If ctx ends first, Shutdown closes the remaining connections and returns ctx's error.
// It then does not wait for a Query or another function of the service that still runs. Call it before closing the host.
func (s *Server) Shutdown(ctx context.Context) error {
	s.mutex.Lock()
	s.startDraining()
	s.mutex.Unlock()
	defer s.forceStop()
	isFinished := make(chan struct{})
	go func() {
		defer close(isFinished)
		s.goroutines.Wait()
	}()
	select {
	case <-isFinished:
		return nil
	case <-ctx.Done():
		s.forceStop()
		s.openSockets.Wait()
		return ctx.Err()
	}
}

func (s *Server) getUptime() time.Duration { return time.Since(s.startedAt) }

// sleepFor returns after delay, or when ctx is done.
func sleepFor(ctx context.Context, delay time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(delay):
	}
}
