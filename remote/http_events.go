package remote

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/listen"
)

// httpHeartbeatsPerTimeout is the number of heartbeats of a stream in one election timeout.
const httpHeartbeatsPerTimeout = 3

// httpEventTimeout is the time in which a client must accept the next chunk of its stream. The host sees a client's progress only when
// that has emptied a part of its socket's buffer, which takes a slow one minutes, and it cannot resume within the state or an event.
const httpEventTimeout = 5 * time.Minute

func (c *httpCall) parseWatch() (request watchRequest, err error) {
	if c.query.Has("key") == c.query.Has("prefix") {
		return request, fmt.Errorf("%w: pass either the parameter key or the parameter prefix", ErrInvalidRequest)
	}
	request.keys = termraft.KeySet{Key: c.query.Get("key") + c.query.Get("prefix"), IsPrefix: c.query.Has("prefix")}
	if text := c.request.Header.Get("Last-Event-ID"); text != "" {
		if err := request.cursor.UnmarshalText([]byte(text)); err != nil {
			return request, fmt.Errorf("%w: Last-Event-ID: %w", ErrInvalidRequest, err)
		}
	}
	return request, nil
}

// streamEvents returns an error only before its response has begun. The stream ends when the replica cannot continue it.
func (c *httpCall) streamEvents() error {
	request, err := c.parseWatch()
	if err != nil {
		return err
	}
	replica, err := c.admitRequest(&wireRequest{opcode: opcodeWatch, data: request.encode()})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(c.request.Context())
	defer cancel()
	defer context.AfterFunc(c.server.draining, func() {
		_ = c.conn.SetWriteDeadline(time.Now().Add(chunkTimeout)) // a blocked write would delay the shutdown for httpEventTimeout
		cancel()
	})()
	if err := replica.Group.ReadBarrier(ctx); err != nil {
		return err
	}
	listen.LimitUnsentBytes(c.conn)
	stream := &eventStream{httpCall: c, group: replica.Group, keys: request.keys}
	err = stream.sendEvents(ctx, request.cursor)
	for errors.Is(err, termraft.ErrCompacted) || errors.Is(err, termraft.ErrUnknownPosition) {
		err = stream.sendEvents(ctx, termraft.Cursor{})
	}
	if !stream.hasBegun {
		return err
	}
	_, _ = fmt.Fprintf(stream, ": %q\n\n", err.Error()) // a comment; the client reconnects in any case
	return nil
}

type eventStream struct {
	*httpCall
	group    *termraft.Group
	keys     termraft.KeySet
	hasBegun bool
}

func (s *eventStream) sendEvents(ctx context.Context, cursor termraft.Cursor) error {
	isReadable := make(chan struct{}, 1)
	watcher, err := s.group.OpenEventWatcher(s.keys, cursor, func() { signalChannel(isReadable) })
	if err != nil {
		return err
	}
	defer func() { go watcher.Close() }() // it waits for a listing, which may be why the response must end
	heartbeats := time.NewTicker(s.server.electionTimeout / httpHeartbeatsPerTimeout)
	defer heartbeats.Stop()
	for advancedAt := time.Now(); ; {
		encoder, hasEvents := eventEncoder{output: s}, false
		select {
		case <-ctx.Done():
			return termraft.ErrClosed
		case <-isReadable:
			var events []termraft.Event
			events, err = watcher.ReadEvents(nil, flushBytes)
			for i := range events {
				encoder.encodeEvent(&events[i])
			}
			hasEvents = len(events) > 0
		case <-heartbeats.C:
			isListing := watcher.HasUnreadState() ||
				watcher.GetCursor() == (termraft.Cursor{}) && time.Since(advancedAt) < s.server.electionTimeout
			if err = s.checkDecommission(); err == nil && !isListing {
				if err = s.server.sharedBarriers.checkFreshness(ctx, s.group, s.server.electionTimeout); watcher.HasUnreadState() {
					err = nil // its own listing may have delayed the barrier
				}
			}
			if encoder.text = []byte(":\n\n"); watcher.GetCursor() != (termraft.Cursor{}) {
				encoder.text = fmt.Appendf(nil, "id: %v\n\n", watcher.GetCursor())
			} else if time.Since(advancedAt) > stateTimeout {
				err = errStateStalled
			}
		}
		if err == nil {
			err = encoder.flushText()
		}
		if err != nil {
			return err
		}
		if hasEvents {
			advancedAt = time.Now()
		}
	}
}

// Write implements io.Writer. It begins the response, and flushes it.
func (s *eventStream) Write(text []byte) (int, error) {
	if !s.hasBegun {
		s.hasBegun = true
		s.writer.Header().Set("Content-Type", "text/event-stream")
		s.writer.Header().Set("X-Accel-Buffering", "no") // nginx would otherwise hold events back
	}
	if s.request.Method == http.MethodHead { // net/http discards its body, so no write would ever fail
		return 0, io.EOF
	}
	timeout := httpEventTimeout
	if s.server.draining.Err() != nil {
		timeout = chunkTimeout
	}
	controller := http.NewResponseController(s.writer)
	_ = controller.SetWriteDeadline(time.Now().Add(timeout)) // the write fails too
	count, err := s.writer.Write(text)
	return count, errors.Join(err, controller.Flush())
}

// sharedBarriers lets the HTTP watches of a group share the read barriers that show their replica to be current.
type sharedBarriers struct{ recent sync.Map } // from termraft.GroupID to a func() *termraft.Future

func (b *sharedBarriers) checkFreshness(ctx context.Context, group *termraft.Group, electionTimeout time.Duration) error {
	stored, isShared := b.recent.LoadOrStore(group.ID(), sync.OnceValue(func() *termraft.Future {
		return group.WithOptions(termraft.CallOptions{Priority: termraft.PriorityHigh}).ReadBarrierAsync()
	}))
	if !isShared {
		time.AfterFunc(barrierInterval.ToDuration(electionTimeout), func() { b.recent.Delete(group.ID()) })
	}
	startBarrier, _ := stored.(func() *termraft.Future)
	select {
	case <-startBarrier().Done():
	case <-ctx.Done():
		return termraft.ErrClosed
	case <-time.After(electionTimeout):
		return errReplicaStale
	}
	if _, err := startBarrier().Wait(); !errors.Is(err, termraft.ErrOverloaded) {
		return err
	}
	return nil
}
