// Package pull lets a host read a byte stream that another host produces, over the peer connections, which may lose
// messages. Both ends hold at most one window of chunks.
//
// The reader says repeatedly how many chunks it has consumed, which moves the window. The source answers a poll with
// the number of chunks that it has sent, on the lane of those chunks. A reader that has fewer knows that some were
// lost, so a slow link causes no retransmission.
package pull

import (
	"context"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const (
	chunkBytes   = 128 << 10
	windowChunks = 16
	// maxSources bounds the streams that one host produces at once.
	maxSources = 256
	// pollsPerTimeout is the number of polls that a source may miss before its reader gives up.
	pollsPerTimeout = 8
	// sourceTimeoutFactor lets a source outlast a pause of its reader.
	sourceTimeoutFactor = 4
)

// The kinds of messages follow those of package survey, which shares the wire message with the catalog's JSON.
const (
	kindAcknowledge byte = iota + 0x10 // count is the number of consumed chunks
	kindPoll                           // the same; it also asks for a status, and payload opens the stream
	kindCancel
	kindChunk  // count numbers the chunk
	kindEnd    // the last chunk; payload is the text of the producer's error, if any
	kindStatus // count is the number of sent chunks
	kindRefusal
)

type message struct {
	kind      byte
	id, count uint64
	// The reader raises epoch to have the chunks from resendFrom sent again. A status repeats the last one handled.
	epoch, resendFrom uint64
	payload           []byte
}

func (m message) encode() []byte {
	buffer := append(make([]byte, 0, 64+len(m.payload)), m.kind)
	for _, field := range [...]uint64{m.id, m.count, m.epoch, m.resendFrom} {
		buffer = wire.AppendUvarint(buffer, field)
	}
	return wire.AppendBytes(buffer, m.payload)
}

// Config configures a Service.
type Config struct {
	// Timeout is the silence of a source after which its reader fails.
	Timeout time.Duration
	// Send must not block, and must keep the order of each lane's messages. The message may be lost.
	Send func(peer wire.HostID, lane wire.Lane, message []byte)
	// Produce writes the stream that request describes.
	Produce func(ctx context.Context, request []byte, writer io.Writer) error
	// Closed ends all streams when it is closed.
	Closed <-chan struct{}
}

type streamKey struct {
	peer wire.HostID
	id   uint64
}

// Service reads and produces the streams of one host. Any goroutine may use it.
type Service struct {
	config Config

	mutex   sync.Mutex // guards the readers and the sources too
	lastID  uint64     // starts at a random value, so that no chunk for an earlier run of the host counts
	readers map[streamKey]*reader
	sources map[streamKey]*source
}

// NewService returns a service that has no goroutine until a stream is opened.
func NewService(config Config) *Service {
	return &Service{
		config: config, lastID: rand.Uint64() >> 1, readers: map[streamKey]*reader{}, sources: map[streamKey]*source{},
	}
}

// HandleMessage reports whether data belongs to the service, which then keeps it. It never blocks.
func (s *Service) HandleMessage(peer wire.HostID, data []byte) bool {
	if len(data) == 0 || data[0] < kindAcknowledge || data[0] > kindRefusal {
		return false
	}
	d := wire.NewDecoder(data[1:])
	m := message{
		kind: data[0], id: d.ReadUvarint(), count: d.ReadUvarint(), epoch: d.ReadUvarint(), resendFrom: d.ReadUvarint(),
		payload: d.ReadBytes(),
	}
	if d.Err() != nil {
		return true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if key := (streamKey{peer, m.id}); m.kind <= kindCancel {
		s.handleReaderMessage(key, &m)
	} else {
		s.handleSourceMessage(key, &m)
	}
	return true
}

func signal(wake chan struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
