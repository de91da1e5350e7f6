package remote

import (
	"context"
	"maps"
	"net"
	"slices"
	"sync"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/listen"
	"github.com/lorimer-scheduling/termraft/internal/rawio"
)

// connectionSet is what the connections of one listener share, so that an idle one needs no goroutine: the wait for
// input, and the wait for the results of library calls.
type connectionSet struct {
	server       *Server
	completions  *termraft.CompletionQueue[*serverCall]
	watchMonitor *watchMonitor
	// getPoller starts the poller for the first connection that has a socket. It returns nil if that has failed.
	getPoller func() *listen.Poller
	// The accept loop and the open connections are users of the pool.
	*workerPool

	mutex       sync.Mutex
	connections map[*serverConnection]struct{}
}

// startConnectionSet returns a set with one user, or nil after Shutdown. Its goroutines end with its last user.
func (s *Server) startConnectionSet() *connectionSet {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.draining.Err() != nil {
		return nil
	}
	ctx, cancel := context.WithCancel(context.Background())
	set := &connectionSet{
		server: s, completions: termraft.NewCompletionQueue[*serverCall](),
		connections: map[*serverConnection]struct{}{}, workerPool: newWorkerPool(),
		watchMonitor: newWatchMonitor(s),
	}
	set.getPoller = sync.OnceValue(func() *listen.Poller { return s.startPoller(ctx) })
	set.acquireSocket()
	s.goroutines.Go(func() { set.dispatchCompletions(ctx) })
	s.goroutines.Go(func() { set.watchMonitor.runChecks(ctx) })
	s.goroutines.Go(func() {
		defer cancel()
		defer context.AfterFunc(s.draining, func() { set.visitConnections((*serverConnection).announceShutdown) })()
		defer context.AfterFunc(s.closed, func() { set.visitConnections((*serverConnection).close) })()
		set.waitForUsers()
	})
	return set
}

func (s *Server) startPoller(ctx context.Context) *listen.Poller {
	poller, err := listen.NewPoller()
	if err != nil {
		s.options.Logger.Warn("each idle client connection will hold a goroutine", "error", err)
		return nil
	}
	context.AfterFunc(ctx, poller.Close)
	s.goroutines.Go(poller.Run)
	return poller
}

// startConnection serves conn until it is closed.
func (s *connectionSet) startConnection(conn net.Conn) {
	c := &serverConnection{
		set: s, server: s.server, conn: conn, stream: rawio.Wrap(conn), writeSlot: make(chan struct{}, 1),
		callerID: newCallerID(),
	}
	c.outputTask = c.runOutput
	if c.socket = listen.GetSocket(conn); c.socket != nil {
		c.poller = s.getPoller()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.server.draining.Err() != nil {
		listen.CloseSocket(conn)
		return
	}
	s.connections[c] = struct{}{}
	s.acquireSocket()
	s.startTask(c.startHandshake)
}

func (s *connectionSet) removeConnection(c *serverConnection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.connections, c)
	s.releaseSocket()
}

// acquireSocket counts the listener or a connection as a user of s.
func (s *connectionSet) acquireSocket() {
	s.users.Add(1)
	s.server.openSockets.Add(1)
}

func (s *connectionSet) releaseSocket() {
	s.server.openSockets.Done()
	s.users.Done()
}

func (s *connectionSet) visitConnections(visit func(*serverConnection)) {
	s.mutex.Lock()
	connections := slices.Collect(maps.Keys(s.connections))
	s.mutex.Unlock()
	for _, c := range connections {
		visit(c)
	}
}

// dispatchCompletions passes results to their connections. It runs none of the service's code and writes to no socket,
// because either may block. Writers start after the whole batch, so that each connection needs one write for it.
func (s *connectionSet) dispatchCompletions(ctx context.Context) {
	var completions []termraft.Completion[*serverCall]
	var connections []*serverConnection
	for {
		var err error
		if completions, err = s.completions.Receive(ctx, completions); err != nil {
			return
		}
		s.watchMonitor.recordCompletions(completions)
		for index := range completions {
			completion := &completions[index]
			call := completion.Tag
			call.result, call.err, call.duration = completion.Result, completion.Err, completion.Duration
			if c := call.connection; c.addCompletion(call) {
				connections = append(connections, c)
			}
		}
		for _, c := range connections {
			c.startOutput()
		}
		clear(completions)
		clear(connections)
		connections = connections[:0]
	}
}
