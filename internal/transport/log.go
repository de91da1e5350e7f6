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

// closeLog waits up to flushTimeout for the queued warnings. No call of logWarning may follow.
func (w *warningLog) closeLog() {
	close(w.queue)
	select {
	case <-w.done:
	case <-time.After(flushTimeout):
	}
}

// logWarning queues message unless it is rate-limited or the queue is full. The peer is 0 if unknown.
func (w *warningLog) logWarning(message string, peer wire.HostID, attributes ...any) {
	key := warningKey{message, peer}
	w.mutex.Lock()
	if w.logged == nil || time.Since(w.intervalStart) >= warningInterval {
		w.intervalStart, w.logged = time.Now(), map[warningKey]bool{}
	}
	isAllowed := !w.logged[key] && len(w.logged) < maxWarningsPerInterval
	if isAllowed {
		w.logged[key] = true
	}
	w.mutex.Unlock()
	if isAllowed {
		select {
		case w.queue <- warning{message, append([]any{"peer", uint64(peer)}, attributes...)}:
		default:
		}
	}
}
