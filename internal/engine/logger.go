package engine

import (
	"context"
	"log/slog"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/loop"
)

const (
	maxQueuedNotices = 256
	// Each distinct message is logged at most noticesPerWindow times in noticeWindow.
	noticesPerWindow = 5
	noticeWindow     = 10 * time.Second
)

// Log queues notice for the logger, whose handler is user code and may block. It drops the notice if the queue is full.
func (e *Engine) Log(notice loop.LogRecord) {
	select {
	case e.notices <- notice:
	default:
	}
}

type noticeLimit struct {
	windowStart             time.Duration
	loggedCount, suppressed int
}

func (e *Engine) runLogger() {
	defer close(e.logDone)
	limits := make(map[string]noticeLimit)
	for {
		select {
		case notice := <-e.notices:
			limits[notice.Message] = e.logNotice(&notice, limits[notice.Message])
		case <-e.stopping:
			if len(e.notices) == 0 {
				return
			}
		}
	}
}

func (e *Engine) logNotice(notice *loop.LogRecord, limit noticeLimit) noticeLimit {
	if now := e.GetTime(); now-limit.windowStart >= noticeWindow {
		limit.windowStart, limit.loggedCount = now, 0
	}
	if limit.loggedCount >= noticesPerWindow {
		limit.suppressed++
		return limit
	}
	attributes := notice.Attributes
	if notice.Group != 0 {
		attributes = append(attributes, slog.Uint64("group", uint64(notice.Group)))
	}
	if notice.Peer != 0 {
		attributes = append(attributes, slog.Uint64("peer", uint64(notice.Peer)))
	}
	if notice.Err != nil {
		attributes = append(attributes, slog.Any("error", notice.Err))
	}
	if limit.suppressed > 0 {
		attributes = append(attributes, slog.Int("suppressed_before", limit.suppressed))
	}
	e.config.Logger.LogAttrs(context.Background(), notice.Level, notice.Message, attributes...)
	return noticeLimit{windowStart: limit.windowStart, loggedCount: limit.loggedCount + 1}
}
