package remote

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/fifo"
	"github.com/lorimer-scheduling/termraft/internal/timing"
)

// leaderAvoidanceTime is the time for which a watch does not return to a leader that has failed to serve it.
const leaderAvoidanceTime = 30 * timing.ET

var (
	errWatchUnsupported = fmt.Errorf("%w: the host runs a release without watches", termraft.ErrNotWatchable)
	errMovedToLeader    = errors.New("the watch continues on its group's leader")
)

// watchStream is a watch on one host. The client's mutex guards it.
type watchStream struct {
	group termraft.GroupID
	// source, connection and id are those of the attempt that has succeeded first. The others are canceled.
	source     *endpoint
	connection *clientConnection
	id         uint64
	// avoidsLeaderUntil is set if the leader has failed to serve this watch, so that a move to it would be undone.
	avoidsLeaderUntil time.Time
	// hasCursor says that the caller has taken the whole state, which a move would otherwise restart.
	hasCursor atomic.Bool
	// stalledAt is when the caller counts as no longer reading its state. It is nil while the caller waits for an event.
	stalledAt      atomic.Pointer[time.Time]
	keepAliveTimer *time.Timer
	// payloads holds the encoded events that the caller has not taken. The watch's window bounds them.
	payloads   fifo.Queue[[]byte]
	err        error // follows payloads
	isReadable chan struct{}
}

// acceptStream handles the successful first reply to an attempt of call.
func (c *Client) acceptStream(connection *clientConnection, call *call, reply *wireReply) {
	if call.isDone {
		connection.addRequest(&wireRequest{id: reply.id, opcode: opcodeCancel})
		return
	}
	stream := call.stream
	stream.source, stream.connection, stream.id = connection.endpoint, connection, reply.id
	if call.route.leader != nil && (call.isExcluded(call.route.leader, call.excluded) || call.attemptCount > 1) {
		stream.avoidsLeaderUntil = time.Now().Add(leaderAvoidanceTime.ToDuration(c.config.ElectionTimeout))
	}
	if connection.streams == nil {
		connection.streams = map[uint64]*watchStream{}
	}
	connection.streams[stream.id] = stream
	if connection.silenceTimer == nil {
		connection.silenceTimer = time.AfterFunc(c.config.WatchTimeout/2, func() { c.checkSilence(connection) })
	}
	stream.handleReply(reply)
}

func (s *watchStream) handleReply(reply *wireReply) {
	if reply.Err != nil {
		s.end(s.connection.describeFailure(reply.Err))
	} else if len(reply.Value.Data) > 0 {
		s.payloads.Push(reply.Value.Data)
		signalChannel(s.isReadable)
	}
}

// end makes the client discard the later replies of s.
func (s *watchStream) end(err error) {
	if s.err != nil {
		return
	}
	s.err = err
	signalChannel(s.isReadable)
	connection := s.connection
	if delete(connection.streams, s.id); len(connection.streams) == 0 {
		connection.silenceTimer.Stop()
		connection.streams, connection.silenceTimer = nil, nil
	}
}

func signalChannel(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// cancel ends s on its host too.
func (s *watchStream) cancel(err error) {
	if s.err == nil {
		s.connection.addRequest(&wireRequest{id: s.id, opcode: opcodeCancel})
		s.end(err)
	}
}

func (c *Client) closeStream(stream *watchStream) {
	c.mutex.Lock()
	defer c.unlockAndRunCallbacks()
	stream.cancel(context.Canceled)
	if stream.keepAliveTimer != nil {
		stream.keepAliveTimer.Stop()
	}
	if connection := stream.connection; len(connection.streams) == 0 && c.ctx.Err() == nil {
		now := time.Now()
		connection.surplusCheckAt = now.Add(c.getIdleTimeout())
		c.stopTimersIfIdle(now)
	}
}

func (c *Client) takePayload(ctx context.Context, stream *watchStream) (payload []byte, err error) {
	for {
		c.mutex.Lock()
		if stream.payloads.GetLength() > 0 {
			payload = stream.payloads.GetItems()[0]
			stream.payloads.Drop(1)
		} else {
			err = stream.err
		}
		c.mutex.Unlock()
		if payload != nil || err != nil {
			return payload, err
		}
		select {
		case <-stream.isReadable:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (c *Client) sendCredit(stream *watchStream, size int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if stream.err == nil {
		stream.connection.addRequest(&wireRequest{id: stream.id, opcode: opcodeAddCredit, data: binary.AppendUvarint(nil, uint64(size))})
	}
}

// startKeepAlive sends a byte of credit in each keepAliveInterval while the caller reads the state of stream, or waits for it. A host
// releases a state after chunkTimeout without credit, and a slow caller or link needs longer to earn the regular one.
func (c *Client) startKeepAlive(stream *watchStream) {
	const keepAliveInterval = chunkTimeout / 5
	if stream.hasCursor.Load() {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	stream.keepAliveTimer = time.AfterFunc(keepAliveInterval, func() {
		if stream.hasCursor.Load() {
			return
		}
		if stalledAt := stream.stalledAt.Load(); stalledAt == nil || time.Now().Before(*stalledAt) {
			c.sendCredit(stream, 1)
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if stream.err == nil {
			stream.keepAliveTimer.Reset(keepAliveInterval)
		}
	})
}

// checkSilence moves the watches of a connection whose heartbeats have stopped. It always looks twice, because a client that
// has been paused has not read its input yet. It waits longer while all hosts seem slow.
func (c *Client) checkSilence(connection *clientConnection) {
	c.mutex.Lock()
	defer c.unlockAndRunCallbacks()
	if connection.silenceTimer == nil {
		return
	}
	recheckDelay := c.config.WatchTimeout / 10
	receivedAt := connection.openedAt.Add(time.Duration(connection.receivedAge.Load()))
	timeout := c.getSilenceTimeout(time.Now())
	remaining := timeout - recheckDelay - time.Since(receivedAt)
	isSilent := remaining <= 0 && connection.wasSilent
	if connection.wasSilent = remaining <= 0 && !isSilent; !isSilent {
		connection.silenceTimer.Reset(min(max(remaining, recheckDelay), c.config.WatchTimeout))
		c.refreshWatchedRoutes(connection, time.Now())
		return
	}
	connection.setHealth(false)
	err := connection.describeFailure(fmt.Errorf("%w: no heartbeat for %v", termraft.ErrTimeout, timeout))
	for _, stream := range connection.streams {
		stream.cancel(err)
	}
}

// canMoveToLeader reports whether stream is on a follower, and could continue on an open connection to its group's leader.
func (c *Client) canMoveToLeader(stream *watchStream) bool {
	leader := c.routes[stream.group].leader
	return leader != nil && leader != stream.source && leader.isReady() && leader.isHealthy && !leader.isSlow() &&
		stream.hasCursor.Load() && !c.config.ReadFromAnyReplica && !time.Now().Before(stream.avoidsLeaderUntil)
}

// moveToLeader ends stream if the watch can continue on its group's leader. Each watched replica makes read barriers, which
// the watches of a group then share, and the leader is the first to apply an entry.
func (c *Client) moveToLeader(stream *watchStream) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.canMoveToLeader(stream) {
		stream.cancel(errMovedToLeader)
	}
}

// isNeededByWatches reports whether connection has a watch that cannot move to the connection of its group's leader.
func (c *Client) isNeededByWatches(connection *clientConnection) bool {
	for _, stream := range connection.streams {
		if !c.canMoveToLeader(stream) {
			return true
		}
	}
	return false
}
