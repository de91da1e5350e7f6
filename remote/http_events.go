package remote

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/lorimer-scheduling/termraft"
)

// httpHeartbeatsPerTimeout is the number of heartbeats of a stream in one election timeout.
const httpHeartbeatsPerTimeout = 3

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
	defer context.AfterFunc(c.server.draining, cancel)()
	if err := replica.Group.ReadBarrier(ctx); err != nil {
		return err
	}
	stream := eventStream{httpCall: c, group: replica.Group, keys: request.keys}
	err = stream.sendEvents(ctx, request.cursor)
	for errors.Is(err, termraft.ErrCompacted) || errors.Is(err, termraft.ErrUnknownPosition) {
		err = stream.sendEvents(ctx, termraft.Cursor{})
	}
	if !stream.hasBegun {
		return err
	}
	_ = stream.writeText(fmt.Appendf(nil, ": %q\n\n", err.Error())) // a comment; the client reconnects in any case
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
	defer watcher.Close()
	heartbeats := time.NewTicker(s.server.electionTimeout / httpHeartbeatsPerTimeout)
	defer heartbeats.Stop()
	for {
		var text []byte
		select {
		case <-ctx.Done():
			return termraft.ErrClosed
		case <-isReadable:
			var events []termraft.Event
			events, err = watcher.ReadEvents(nil, flushBytes)
			for i := range events {
				text = appendServerSentEvent(text, &events[i])
			}
		case <-heartbeats.C:
			if err = s.checkDecommission(); err == nil {
				err = s.server.sharedBarriers.checkFreshness(ctx, s.group, s.server.electionTimeout)
			}
			if text = []byte(":\n\n"); watcher.GetCursor() != (termraft.Cursor{}) {
				text = fmt.Appendf(nil, "id: %v\n\n", watcher.GetCursor())
			}
		}
		if err == nil && len(text) > 0 {
			err = s.writeText(text)
		}
		if err != nil {
			return err
		}
	}
}

func (s *eventStream) writeText(text []byte) error {
	if !s.hasBegun {
		s.hasBegun = true
		s.writer.Header().Set("Content-Type", "text/event-stream")
		s.writer.Header().Set("X-Accel-Buffering", "no") // nginx would otherwise hold events back
	}
	if s.request.Method == http.MethodHead { // net/http discards its body, so no write would ever fail
		return io.EOF
	}
	controller := http.NewResponseController(s.writer)
	extendDeadline := func() { _ = controller.SetWriteDeadline(time.Now().Add(chunkTimeout)) } // the write fails too
	extendDeadline()
	_, err := flushBuffer(s.writer, text, extendDeadline)
	return errors.Join(err, controller.Flush())
}

// appendServerSentEvent gives an event without a cursor an empty id, which makes a client drop its Last-Event-ID.
func appendServerSentEvent(text []byte, event *termraft.Event) []byte {
	fields, id := map[string]any{}, ""
	if event.Kind == termraft.EventState || event.Kind == termraft.EventChange {
		for name, value := range map[string][]byte{"key": []byte(event.Key), "data": event.Data} {
			if utf8.Valid(value) {
				fields[name] = string(value)
			} else {
				fields[name+"_base64"] = value
			}
		}
	}
	if hasCursor(event.Kind) {
		id = event.Cursor.String()
	}
	data, _ := json.Marshal(fields) // it holds only strings and bytes
	return fmt.Appendf(text, "event: %v\nid: %s\ndata: %s\n\n", event.Kind, id, data)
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
