package remote

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// maxWatchesPerConnection also bounds the iterators of the state that one client can hold open.
const maxWatchesPerConnection = 1 << 16

var errWatchesOverloaded = fmt.Errorf("%w: the connection has %d watches", termraft.ErrOverloaded, maxWatchesPerConnection)

// serverWatch is one watch of a client. It holds no event: the connection's sender reads them only when it can write them.
type serverWatch struct {
	connection *serverConnection
	id         uint64
	group      *termraft.Group

	// The connection's mutex guards these.
	credit               int
	isQueued, isReadable bool
	endErr               error
	staleErr             error         // ends the watch unless it is in its state, which is valid however stale the replica is
	creditedAt           time.Duration // since the server's start
	advancedAt           time.Duration // when the state last had a part to send, or had to wait for credit or the sender
	isSynced             bool

	// Only the sender uses these.
	request watchRequest // whose cursor is the last that was sent
	leader  termraft.HostID
	watcher *termraft.EventWatcher // nil until the first reply
}

// connectionWatches holds the watches of one connection, whose mutex guards it.
type connectionWatches struct {
	byID map[uint64]*serverWatch
	// queue holds the watches for which the sender has work. It takes them in turn, up to flushBytes each.
	queue     []*serverWatch
	isSending bool
	// heartbeatInterval is the time without a write after which the client gets a heartbeat.
	heartbeatInterval time.Duration
	needsHeartbeat    bool
	progressAt        time.Duration // of the last report of the cursors, since the server's start
}

// startWatch follows the read barrier of a watch, so that a replica that is cut off or behind accepts none. The caller holds
// c.mutex.
func (c *serverConnection) startWatch(call *serverCall) error {
	watches := &c.watches
	request, err := decodeWatchRequest(call.query)
	switch {
	case err != nil:
		return err
	case call.read.isAbandoned():
		return errAbandoned
	case len(watches.byID) >= maxWatchesPerConnection:
		return errWatchesOverloaded
	case watches.byID[call.id] != nil:
		return fmt.Errorf("%w: the connection has a watch with ID %d", ErrInvalidRequest, call.id)
	}
	w := &serverWatch{
		connection: c, id: call.id, group: call.group, request: request, leader: call.result.Leader,
		credit: watchWindowBytes, creditedAt: c.server.getUptime(), isSynced: request.cursor != termraft.Cursor{},
	}
	w.advancedAt = w.creditedAt
	if watches.byID == nil {
		watches.byID = map[uint64]*serverWatch{}
	}
	watches.byID[w.id], watches.heartbeatInterval = w, request.silenceTimeout/100*heartbeatPercent
	c.inFlightCount.Add(-1)
	c.set.watchMonitor.addWatch(w)
	c.queueWatch(w)
	return nil
}

// queueWatch is called with c.mutex held.
func (c *serverConnection) queueWatch(w *serverWatch) {
	if !w.isQueued {
		w.isQueued, c.watches.queue = true, append(c.watches.queue, w)
		c.startWatchSender()
	}
}

// startWatchSender is called with c.mutex held. After close, the sender runs until it has removed the last watch.
func (c *serverConnection) startWatchSender() {
	if !c.watches.isSending && len(c.watches.byID) > 0 {
		c.watches.isSending = true
		c.set.startTask(c.sendWatchEvents)
	}
}

// endWatch makes err the last reply of w. The caller holds c.mutex.
func (c *serverConnection) endWatch(w *serverWatch, err error) {
	if w.endErr == nil {
		w.endErr = err
		c.queueWatch(w)
	}
}

// endWatches is called with c.mutex held.
func (c *serverConnection) endWatches(err error) {
	for _, id := range slices.Sorted(maps.Keys(c.watches.byID)) {
		c.endWatch(c.watches.byID[id], err)
	}
}

func (w *serverWatch) markReadable() {
	c := w.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if w.isReadable = true; w.credit > 0 && w.endErr == nil {
		c.queueWatch(w)
	}
}

// addWatchCredit handles opcodeAddCredit.
func (c *serverConnection) addWatchCredit(request *wireRequest) {
	var credit uint64
	_, _ = decodeNumbers(request.data, &credit) // a credit has no reply, so a malformed one is zero
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if w := c.watches.byID[request.id]; w != nil && credit > 0 {
		w.credit, w.creditedAt = min(w.credit+int(min(credit, 2*maxFrameBytes)), watchWindowBytes), c.server.getUptime()
		if w.isReadable && w.credit > 0 {
			c.queueWatch(w)
		}
	}
}

// watchBuffers is the memory of a running sender.
type watchBuffers struct {
	events          []termraft.Event
	payload, frames []byte
	// largeKey and largeData are the end of the last frame. They belong to an event that is too large to copy for each watcher.
	largeKey  string
	largeData []byte
}

func (b *watchBuffers) getLargeBytes() int { return len(b.largeKey) + len(b.largeData) }

var watchBuffersPool = sync.Pool{New: func() any { return new(watchBuffers) }}

// sendWatchEvents writes all replies of the connection's watches, which keeps those of each in order.
func (c *serverConnection) sendWatchEvents() {
	buffers, _ := watchBuffersPool.Get().(*watchBuffers)
	defer watchBuffersPool.Put(buffers)
	for {
		c.mutex.Lock()
		queue, needsHeartbeat := c.watches.queue, c.watches.needsHeartbeat
		c.watches.queue, c.watches.needsHeartbeat, c.watches.isSending = nil, false, len(queue) > 0 || needsHeartbeat
		c.mutex.Unlock()
		if len(queue) == 0 && !needsHeartbeat {
			return
		}
		for _, w := range queue {
			if c.serveWatch(w, buffers); len(buffers.frames)+buffers.getLargeBytes() >= flushBytes {
				c.writeWatchFrames(buffers)
			}
		}
		if needsHeartbeat && len(buffers.frames) == 0 {
			buffers.frames = appendReply(buffers.frames, &wireReply{id: progressRequestID, opcode: opcodeWatch})
		}
		c.writeWatchFrames(buffers)
	}
}

func (c *serverConnection) writeWatchFrames(buffers *watchBuffers) {
	var err error
	if buffers.getLargeBytes() > 0 {
		err = c.writeLargeEvent(buffers)
	} else if len(buffers.frames) > 0 {
		buffers.frames, err = c.writeFrames(buffers.frames)
	}
	if err != nil {
		c.closeWithError(err)
	}
}

// writeLargeEvent is writeFrames for frames that end in buffers.largeKey and largeData.
func (c *serverConnection) writeLargeEvent(buffers *watchBuffers) error {
	c.writeSlot <- struct{}{}
	defer func() { <-c.writeSlot }()
	defer func() { c.writtenAt.Store(int64(c.server.getUptime())) }()
	output := bufio.NewWriterSize(chunkWriter{c}, chunkBytes)
	_, _ = output.Write(buffers.frames) // Flush returns the errors
	_, _ = output.WriteString(buffers.largeKey)
	_, _ = output.Write(buffers.largeData)
	buffers.frames, buffers.largeKey, buffers.largeData = buffers.frames[:0], "", nil
	return output.Flush()
}

// chunkWriter gives each chunk its own deadline. Its user holds the connection's writeSlot.
type chunkWriter struct{ connection *serverConnection }

// Write implements io.Writer.
func (w chunkWriter) Write(data []byte) (int, error) {
	w.connection.extendWriteDeadline()
	if _, err := flushBuffer(w.connection.stream, data, w.connection.extendWriteDeadline); err != nil {
		return 0, err
	}
	return len(data), nil
}

// serveWatch appends the next reply of w, if it has one, to buffers.frames.
func (c *serverConnection) serveWatch(w *serverWatch, buffers *watchBuffers) {
	c.mutex.Lock()
	credit, err, isRemoved := w.credit, w.endErr, c.watches.byID[w.id] != w
	mayRead := w.isReadable && credit > 0
	staleErr := w.staleErr
	if staleErr != nil && !w.isSynced && c.server.getUptime()-w.advancedAt < c.server.electionTimeout {
		staleErr = nil // its iterator is working, so another watch's listing has delayed the replica
	}
	w.isQueued, w.isReadable, w.staleErr = false, w.isReadable && !mayRead, nil
	c.mutex.Unlock()
	if isRemoved {
		return
	}
	reply := wireReply{id: w.id, opcode: opcodeWatch, leader: w.leader, Reply: Reply{Outcome: termraft.Committed}}
	isFirstReply := w.watcher == nil
	if staleErr != nil && (isFirstReply || !w.watcher.HasUnreadState()) {
		err = cmp.Or(err, staleErr)
	}
	// A client must not get events after its host has been decommissioned.
	if err = cmp.Or(err, c.checkDecommission()); err == nil && isFirstReply {
		w.watcher, err = w.group.OpenEventWatcher(w.request.keys, w.request.cursor, w.markReadable)
	}
	if err == nil {
		if !mayRead && !isFirstReply {
			credit = 0
		}
		reply.Value.Data, err = w.encodeEvents(min(credit, flushBytes), buffers)
	}
	if err != nil {
		c.removeWatch(w, err)
		reply.Reply = newFailure(termraft.NotLeader, classifyWatchError(err))
	}
	if err != nil || isFirstReply || len(reply.Value.Data) > 0 {
		start := len(buffers.frames)
		buffers.frames = appendReply(buffers.frames, &reply)
		header := buffers.frames[start:]
		binary.LittleEndian.PutUint32(header, uint32(len(header)-frameHeaderBytes+buffers.getLargeBytes()))
	}
}

// encodeEvents returns the next events, or else the progress of the cursor, if there is any. The result aliases buffers,
// and continues in their largeKey and largeData.
func (w *serverWatch) encodeEvents(maxBytes int, buffers *watchBuffers) (payload []byte, err error) {
	events := buffers.events[:0]
	if maxBytes > 0 {
		if events, err = w.watcher.ReadEvents(events, maxBytes); err != nil {
			return nil, err
		}
	}
	if len(events) == 0 && maxBytes == 0 {
		if cursor := w.watcher.GetCursor(); cursor != w.request.cursor && cursor != (termraft.Cursor{}) {
			events = append(events, termraft.Event{Kind: eventProgress, Cursor: cursor})
		}
	}
	payload = buffers.payload[:0]
	size := 0
	for i := range events {
		event := &events[i]
		eventBytes := len(event.Key) + len(event.Data)
		if eventBytes > MaxRequestBytes {
			err = fmt.Errorf("%w: an event of key %.100q has %d bytes, expected at most %d", termraft.ErrTooLarge, event.Key, eventBytes, MaxRequestBytes)
			break
		}
		payload, w.request.cursor = appendEventHeader(payload, event), event.Cursor
		if eventBytes >= flushBytes { // it has exhausted maxBytes, so it is the last
			buffers.largeKey, buffers.largeData = event.Key, event.Data
		} else {
			payload = append(append(payload, event.Key...), event.Data...)
		}
		size += getEventSize(event)
	}
	clear(events)
	buffers.events, buffers.payload = events, payload
	w.connection.mutex.Lock()
	defer w.connection.mutex.Unlock()
	if size > 0 && !w.isSynced {
		w.advancedAt = w.connection.server.getUptime()
	}
	w.credit, w.isSynced = w.credit-size, w.request.cursor != termraft.Cursor{}
	return payload, err
}

// classifyWatchError marks the errors that every replica would repeat.
func classifyWatchError(err error) error {
	if errors.Is(err, termraft.ErrListingFailed) {
		return fmt.Errorf("%w: %w", ErrApplication, err)
	}
	return err
}

func (c *serverConnection) removeWatch(w *serverWatch, err error) {
	c.mutex.Lock()
	w.endErr = err
	if delete(c.watches.byID, w.id); len(c.watches.byID) == 0 {
		c.watches.byID = nil
	}
	c.set.watchMonitor.removeWatch(w)
	c.mutex.Unlock()
	if w.watcher != nil {
		c.set.startTask(w.watcher.Close) // it waits for a listing, which must not delay the connection's other watches
	}
}
