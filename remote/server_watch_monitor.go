package remote

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/timing"
)

const (
	watchCheckInterval = timing.ET / 10
	// heartbeatPercent is the part of a client's timeout after which its idle connection is due for a heartbeat. The next check
	// sends it, which leaves over a third of the timeout for delays. See journal/idle-connections.md.
	heartbeatPercent = 55
	// A check visits the connections in connectionShardCount parts, and waits for the next part's offset after maxBurstConnections. Their
	// heartbeats would otherwise occupy all cores at once, ahead of the requests.
	maxBurstConnections, connectionShardCount = 256, 20
	// A watched replica begins a read barrier after barrierInterval without one, and is stale if that takes barrierTimeout, or twice as
	// long as recent barriers of the host have taken. Moving the watches of a host that is merely slow would only add to its load.
	barrierInterval, barrierTimeout = timing.ET * 4 / 10, timing.ET / 2
	slowCheckDecay                  = 0.98
	// progressInterval is the longest time between two reports of a watch's cursor, which keep it within the events that hosts retain.
	progressInterval = 2 * timing.ET
	// stateTimeout is the longest wait of a watch for the next part of its state. A listing that is merely slow begins again
	// elsewhere after that, so it is long.
	stateTimeout = 2 * time.Minute
)

var (
	errReplicaStale = fmt.Errorf("%w: the replica is cut off from its group, or behind it", termraft.ErrTimeout)
	errStateUnread  = fmt.Errorf("%w: the client has not read the state of its watch for %v", termraft.ErrTimeout, chunkTimeout)
	errStateStalled = fmt.Errorf("%w: the replica has listed no part of the watch's state for %v", termraft.ErrTimeout, stateTimeout)
)

// watchMonitor does the periodic work for the watches of one connectionSet. It has no timer while there is none.
type watchMonitor struct {
	server *Server
	wake   chan struct{}

	// slowCheckCount is a decaying maximum of the checks that a successful barrier has taken. Only runChecks uses it.
	slowCheckCount float64

	// mutex is taken after that of a connection.
	mutex  sync.Mutex
	groups map[*termraft.Group]*watchedGroup
	// connections holds those that have a watch. Its index is that of getShard.
	connections [connectionShardCount]connectionShard
}

// connectionShard maps a connection to the time since the server's start before which it needs no check. Most checks then do
// not touch the connection, which is not in the CPU's cache.
type connectionShard map[*serverConnection]time.Duration

type watchedGroup struct {
	group   *termraft.Group
	watches map[*serverWatch]struct{}
	// confirmedAt is the start of the latest call that has shown the replica to be current, as a time since the server's start.
	confirmedAt atomic.Int64
	// barrier is nil once it has succeeded. Only runChecks uses it, and checkCount, which counts the checks since its start.
	barrier    *termraft.Future
	checkCount int
	// isOverdue says that barrier has made the replica stale, so that its duration is not that of a host that is merely slow.
	isOverdue bool
}

func newWatchMonitor(server *Server) *watchMonitor {
	m := &watchMonitor{server: server, wake: make(chan struct{}, 1), groups: map[*termraft.Group]*watchedGroup{}}
	for index := range m.connections {
		m.connections[index] = connectionShard{}
	}
	return m
}

func (m *watchMonitor) getShard(c *serverConnection) connectionShard {
	return m.connections[c.callerID%connectionShardCount]
}

func (m *watchMonitor) addWatch(w *serverWatch) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.groups[w.group] == nil {
		m.groups[w.group] = &watchedGroup{group: w.group, watches: map[*serverWatch]struct{}{}}
	}
	m.groups[w.group].watches[w] = struct{}{}
	m.getShard(w.connection)[w.connection] = 0
	select {
	case m.wake <- struct{}{}:
	default:
	}
}

// removeWatch follows the removal of w from its connection, whose mutex the caller holds.
func (m *watchMonitor) removeWatch(w *serverWatch) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if delete(m.groups[w.group].watches, w); len(m.groups[w.group].watches) == 0 {
		delete(m.groups, w.group)
	}
	if len(w.connection.watches.byID) == 0 {
		delete(m.getShard(w.connection), w.connection)
	}
}

// scheduleCheck is called with c.mutex held, while c has a watch.
func (m *watchMonitor) scheduleCheck(c *serverConnection, dueAt time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.getShard(c)[c] = dueAt
}

// recordCompletions lets the calls of clients stand in for the barriers of their replicas.
func (m *watchMonitor) recordCompletions(completions []termraft.Completion[*serverCall]) {
	now := m.server.getUptime()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index := range completions {
		completion := &completions[index]
		if watched := m.groups[completion.Tag.group]; watched != nil && completion.Err == nil && completion.Tag.hasBarrier {
			watched.confirmedAt.Store(max(watched.confirmedAt.Load(), int64(now-completion.Duration)))
		}
	}
}

func (m *watchMonitor) runChecks(ctx context.Context) {
	var groups []*watchedGroup
	for ctx.Err() == nil {
		clear(groups)
		m.mutex.Lock()
		groups = slices.AppendSeq(groups[:0], maps.Values(m.groups))
		m.mutex.Unlock()
		if len(groups) == 0 {
			select {
			case <-m.wake:
			case <-ctx.Done():
			}
			continue
		}
		now := m.server.getUptime()
		for _, watched := range groups {
			if err := m.checkFreshness(watched, now); err != nil {
				m.endWatches(watched, err)
			}
		}
		m.slowCheckCount *= slowCheckDecay
		m.checkConnections(ctx)
	}
}

// checkConnections takes one watchCheckInterval. A connection has the same offset in each.
func (m *watchMonitor) checkConnections(ctx context.Context) {
	startedAt, interval := time.Now(), watchCheckInterval.ToDuration(m.server.electionTimeout)
	var connections []*serverConnection
	burstLength := 0
	for index := range m.connections {
		if burstLength >= maxBurstConnections {
			sleepFor(ctx, time.Until(startedAt.Add(interval*time.Duration(index)/connectionShardCount)))
			burstLength = 0
		}
		now := m.server.getUptime()
		connections = connections[:0]
		m.mutex.Lock()
		for c, dueAt := range m.connections[index] {
			if now >= dueAt {
				connections = append(connections, c)
			}
		}
		burstLength += len(m.connections[index])
		m.mutex.Unlock()
		for _, c := range connections {
			c.checkWatches(now, progressInterval.ToDuration(m.server.electionTimeout))
		}
	}
	// After a pause, the barriers get time to finish before the next check counts.
	sleepFor(ctx, max(time.Until(startedAt.Add(interval)), interval/connectionShardCount))
}

// checkFreshness returns an error if the replica may lack events that have committed more than an election timeout ago. It
// counts checks instead of reading the clock, so a pause of this process is one check.
func (m *watchMonitor) checkFreshness(g *watchedGroup, now time.Duration) error {
	g.checkCount++
	if g.barrier != nil {
		select {
		case <-g.barrier.Done():
			_, err := g.barrier.Wait()
			if g.barrier = nil; err != nil && !errors.Is(err, termraft.ErrOverloaded) {
				return err
			} else if err == nil && !g.isOverdue {
				m.slowCheckCount = max(m.slowCheckCount, float64(g.checkCount))
			}
		default:
			if g.checkCount >= max(int(barrierTimeout/watchCheckInterval), int(2*m.slowCheckCount)) {
				g.isOverdue = true
				return errReplicaStale
			}
		}
	}
	// The next check would be too late for a call that began barrierInterval before it.
	isConfirmed := now-time.Duration(g.confirmedAt.Load()) < (barrierInterval - watchCheckInterval).ToDuration(m.server.electionTimeout)
	if g.barrier == nil && g.checkCount >= int(barrierInterval/watchCheckInterval) && !isConfirmed {
		g.barrier, g.checkCount = g.group.WithOptions(termraft.CallOptions{Priority: termraft.PriorityHigh}).ReadBarrierAsync(), 0
		g.isOverdue = false
	}
	return nil
}

// endWatches spares those that are in their state. Each would list that again elsewhere, and so could make the next replica stale.
func (m *watchMonitor) endWatches(group *watchedGroup, err error) {
	m.mutex.Lock()
	watches := slices.Collect(maps.Keys(group.watches))
	m.mutex.Unlock()
	for _, w := range watches {
		w.connection.mutex.Lock()
		w.staleErr = err
		w.connection.queueWatch(w)
		w.connection.mutex.Unlock()
	}
}

// checkWatches queues the heartbeat and the reports of progress that are due, and ends the watches that pin an unread state.
func (c *serverConnection) checkWatches(now, progressInterval time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	watches := &c.watches
	if len(watches.byID) == 0 {
		return
	}
	writtenAt := time.Duration(c.writtenAt.Load())
	needsHeartbeat := now-writtenAt >= watches.heartbeatInterval
	// A report of progress replaces a heartbeat if it can. That of a single watch costs no more, so it replaces each.
	elapsed := now - watches.progressAt
	if elapsed >= progressInterval || needsHeartbeat && (len(watches.byID) == 1 || elapsed >= progressInterval-watches.heartbeatInterval) {
		watches.progressAt = now
		for _, w := range watches.byID {
			if c.isReaderWriting.Load() {
				w.creditedAt = now
			}
			if w.credit > 0 && w.isSynced {
				c.queueWatch(w)
			} else if w.credit <= 0 && !w.isSynced && now-w.creditedAt > chunkTimeout {
				c.endWatch(w, errStateUnread)
			} else if w.credit <= 0 || w.isReadable {
				w.advancedAt = now
			} else if now-w.advancedAt > stateTimeout {
				c.endWatch(w, errStateStalled)
			}
		}
	}
	if needsHeartbeat {
		watches.needsHeartbeat, writtenAt = true, now
		c.startWatchSender()
	}
	c.set.watchMonitor.scheduleCheck(c, min(writtenAt+watches.heartbeatInterval, watches.progressAt+progressInterval))
}
