package transport

import (
	"log/slog"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const (
	warningInterval        = 10 * time.Second
	maxWarningsPerInterval = 64
)

type warningKey struct {
	message string
	peer    wire.HostID
}

type warning struct {
	message    string
	attributes []any
}

// warningLog logs each message at most once for each peer and warningInterval. The logger's handler may block, for
// example on a full pipe, so one goroutine of its own calls it.
type warningLog struct {
	logger *slog.Logger
	queue  chan warning
	done   chan struct{} // closed when writeWarnings has returned

	mutex         sync.Mutex
	intervalStart time.Time
	logged        map[warningKey]bool
	isClosed      bool
}

func newWarningLog(logger *slog.Logger) *warningLog {
	w := &warningLog{logger: logger, queue: make(chan warning, maxWarningsPerInterval), done: make(chan struct{})}
	go w.writeWarnings()
	return w
}

func (w *warningLog) writeWarnings() {
	defer close(w.done)
	for next := range w.queue {
		w.logger.Warn(next.message, next.attributes...)
	}
}

// closeLog waits up to flushTimeout for the queued warnings. Later warnings are dropped.
func (w *warningLog) closeLog() {
	w.mutex.Lock()
	w.isClosed = true
	close(w.queue)
	w.mutex.Unlock()
	select {
	case <-w.done:
	case <-time.After(flushTimeout):
	}
}

// logWarning queues message unless it is rate-limited or the queue is full. The peer is 0 if unknown.
func (w *warningLog) logWarning(message string, peer wire.HostID, attributes ...any) {
	key := warningKey{message, peer}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.logged == nil || time.Since(w.intervalStart) >= warningInterval {
		w.intervalStart, w.logged = time.Now(), map[warningKey]bool{}
	}
	if !w.isClosed && !w.logged[key] && len(w.logged) < maxWarningsPerInterval {
		w.logged[key] = true
		select {
		case w.queue <- warning{message, append([]any{"peer", uint64(peer)}, attributes...)}:
		default:
		}
	}
}
