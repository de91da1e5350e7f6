package pull

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// ErrSourceTimeout says that a source has sent nothing for Config.Timeout.
var ErrSourceTimeout = errors.New("the source sent no chunk before the timeout")

// reader is the consuming end of a stream.
type reader struct {
	service *Service
	key     streamKey
	ctx     context.Context
	cancel  context.CancelCauseFunc
	chunks  chan *message
	// request is nil once the source has answered.
	request                                         []byte
	consumedCount, receivedCount, epoch, resendFrom uint64
	silentPollCount                                 int

	// Only Read uses these.
	unread []byte
	err    error
}

// Open returns the stream that peer produces for request, which must not be empty. The caller must close it.
func (s *Service) Open(ctx context.Context, peer wire.HostID, request []byte) io.ReadCloser {
	r := &reader{service: s, request: request, chunks: make(chan *message, windowChunks)}
	r.ctx, r.cancel = context.WithCancelCause(ctx)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastID++
	r.key = streamKey{peer, s.lastID}
	s.readers[r.key] = r
	r.sendProgress(kindPoll)
	go r.pollSource()
	return r
}

func (r *reader) sendProgress(kind byte) {
	m := message{
		kind: kind, id: r.key.id, count: r.consumedCount, epoch: r.epoch, resendFrom: r.resendFrom, payload: r.request,
	}
	r.service.config.Send(r.key.peer, wire.LaneControl, m.encode())
}

// pollSource also runs while the consumer is blocked, so that the source keeps the stream.
func (r *reader) pollSource() {
	s := r.service
	ticker := time.NewTicker(s.config.Timeout / pollsPerTimeout)
	defer ticker.Stop()
	for isOpen := true; isOpen; {
		select {
		case <-ticker.C:
		case <-r.ctx.Done():
		case <-s.config.Closed:
			r.cancel(request.ErrClosed)
		}
		s.mutex.Lock()
		if r.silentPollCount++; r.silentPollCount >= pollsPerTimeout {
			r.cancel(ErrSourceTimeout)
		}
		if isOpen = r.ctx.Err() == nil; isOpen {
			r.sendProgress(kindPoll)
		} else {
			delete(s.readers, r.key)
			r.sendProgress(kindCancel)
		}
		s.mutex.Unlock()
	}
}

func (s *Service) handleSourceMessage(key streamKey, m *message) {
	// The streams of one peer share a connection, so on a slow link each waits behind the chunks of the others.
	for _, other := range s.readers {
		if other.key.peer == key.peer && (other.key == key || m.kind == kindChunk) {
			other.silentPollCount = 0
		}
	}
	r := s.readers[key]
	if r == nil {
		return
	}
	r.request = nil
	switch {
	case m.kind == kindRefusal:
		r.cancel(fmt.Errorf("it has refused the stream: %s", m.payload))
	case m.kind == kindStatus && m.epoch == r.epoch && m.count > r.receivedCount:
		r.epoch++
		r.resendFrom = r.receivedCount
		r.sendProgress(kindAcknowledge)
	case m.kind != kindStatus && m.count == r.receivedCount && len(r.chunks) < windowChunks:
		r.receivedCount++
		r.chunks <- m
	}
}

// Read implements io.Reader.
func (r *reader) Read(output []byte) (int, error) {
	for len(r.unread) == 0 {
		if r.err != nil {
			return 0, r.err
		}
		select {
		case m := <-r.chunks:
			r.consumeChunk(m)
		case <-r.ctx.Done():
			r.err = context.Cause(r.ctx)
		}
	}
	count := copy(output, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

func (r *reader) consumeChunk(m *message) {
	switch {
	case m.kind == kindChunk:
		r.unread = m.payload
		r.service.mutex.Lock()
		defer r.service.mutex.Unlock()
		r.consumedCount++
		r.sendProgress(kindAcknowledge)
	case len(m.payload) > 0:
		r.err = errors.New(string(m.payload))
	default:
		r.err = io.EOF
	}
}

// Close implements io.Closer.
func (r *reader) Close() error {
	r.cancel(io.ErrClosedPipe)
	return nil
}
