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

// warningLog logs each message at most once for each peer and warningInterval.
type warningLog struct {
	logger *slog.Logger

	mutex         sync.Mutex
	intervalStart time.Time
	logged        map[warningKey]bool
}

// logWarning logs message unless it is rate-limited. The peer is 0 if unknown.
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
		w.logger.Warn(message, append([]any{"peer", uint64(peer)}, attributes...)...)
	}
}
