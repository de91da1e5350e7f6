package pull

import (
	"bufio"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// source is the producing end of a stream.
type source struct {
	service *Service
	key     streamKey
	ctx     context.Context
	cancel  context.CancelFunc
	expiry  *time.Timer
	wake    chan struct{}
	// unconsumed holds the encoded chunks from number consumedCount on.
	unconsumed           [][]byte
	consumedCount, epoch uint64
}

func (s *Service) handleReaderMessage(key streamKey, m *message) {
	source := s.sources[key]
	switch {
	case source != nil && m.kind == kindCancel:
		source.cancel()
	case source != nil:
		source.handleProgress(m)
	case m.kind != kindPoll:
	case len(m.payload) == 0:
		s.refuseStream(key, "it has restarted, or the stream has expired")
	case len(s.sources) >= maxSources:
		s.refuseStream(key, fmt.Sprintf("it already produces %d streams", maxSources))
	default:
		s.startSource(key, m.payload).handleProgress(m)
	}
}

func (s *Service) refuseStream(key streamKey, reason string) {
	s.config.Send(key.peer, wire.LaneBulk, message{kind: kindRefusal, id: key.id, payload: []byte(reason)}.encode())
}

func (s *Service) startSource(key streamKey, request []byte) *source {
	source := &source{
		service: s, key: key, wake: make(chan struct{}, 1), expiry: time.NewTimer(sourceTimeoutFactor * s.config.Timeout),
	}
	source.ctx, source.cancel = context.WithCancel(context.Background())
	s.sources[key] = source
	go source.produceChunks(request)
	go source.removeAtEnd()
	return source
}

func (s *source) produceChunks(request []byte) {
	writer := bufio.NewWriterSize(s, chunkBytes)
	err := s.service.config.Produce(s.ctx, request, writer)
	if err == nil {
		err = writer.Flush()
	}
	var errorText []byte
	if err != nil {
		errorText = []byte(err.Error())
	}
	_ = s.sendChunk(kindEnd, errorText) // it fails only if the reader is gone
}

// removeAtEnd keeps the last chunks until the reader is gone, because they may be lost.
func (s *source) removeAtEnd() {
	select {
	case <-s.ctx.Done():
	case <-s.expiry.C:
	case <-s.service.config.Closed:
	}
	s.cancel()
	s.service.mutex.Lock()
	defer s.service.mutex.Unlock()
	delete(s.service.sources, s.key)
}

// Write implements io.Writer.
func (s *source) Write(data []byte) (count int, err error) {
	for chunk := range slices.Chunk(data, chunkBytes) {
		if err = s.sendChunk(kindChunk, chunk); err != nil {
			return count, err
		}
		count += len(chunk)
	}
	return count, nil
}

// sendChunk waits until the window has room.
func (s *source) sendChunk(kind byte, payload []byte) error {
	s.service.mutex.Lock()
	defer s.service.mutex.Unlock()
	for len(s.unconsumed) >= windowChunks && s.ctx.Err() == nil {
		s.service.mutex.Unlock()
		select {
		case <-s.wake:
		case <-s.ctx.Done():
		}
		s.service.mutex.Lock()
	}
	if s.ctx.Err() == nil {
		encoded := message{kind: kind, id: s.key.id, count: s.getSentCount(), payload: payload}.encode()
		s.unconsumed = append(s.unconsumed, encoded)
		s.service.config.Send(s.key.peer, wire.LaneBulk, encoded)
	}
	return s.ctx.Err()
}

func (s *source) getSentCount() uint64 { return s.consumedCount + uint64(len(s.unconsumed)) }

func (s *source) handleProgress(m *message) {
	config := &s.service.config
	s.expiry.Reset(sourceTimeoutFactor * config.Timeout)
	if m.count > s.consumedCount && m.count <= s.getSentCount() {
		s.unconsumed = slices.Delete(s.unconsumed, 0, int(m.count-s.consumedCount))
		s.consumedCount = m.count
		signal(s.wake)
	}
	if m.epoch > s.epoch {
		s.epoch = m.epoch
		for i, encoded := range s.unconsumed {
			if s.consumedCount+uint64(i) >= m.resendFrom {
				config.Send(s.key.peer, wire.LaneBulk, encoded)
			}
		}
	}
	if m.kind == kindPoll {
		status := message{kind: kindStatus, id: s.key.id, count: s.getSentCount(), epoch: s.epoch}
		config.Send(s.key.peer, wire.LaneBulk, status.encode())
	}
}
