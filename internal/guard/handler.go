package guard

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"
)

const (
	// writeTimeout bounds the wait for a handler, which blocks when, for example, nothing reads the standard error.
	writeTimeout = 50 * time.Millisecond
	// maxPendingWrites bounds the records, each with a goroutine, that wait in a handler. Further ones are dropped.
	maxPendingWrites = 256
	// flushTimeout bounds FlushLogger.
	flushTimeout = 250 * time.Millisecond
)

// WrapLogger returns a logger that adds the stack to the error of a panic, and drops a record if the handler of
// logger panics or exits. Once that handler has blocked for writeTimeout, no call waits until it has caught up.
func WrapLogger(logger *slog.Logger) *slog.Logger {
	if _, isWrapped := logger.Handler().(handler); isWrapped {
		return logger
	}
	return slog.New(handler{logger.Handler(), new(pendingWrites)})
}

var defaultPendingWrites pendingWrites

// GetDefaultLogger is WrapLogger for the current slog.Default. All its results share one bound on the pending records.
func GetDefaultLogger() *slog.Logger {
	return slog.New(handler{slog.Default().Handler(), &defaultPendingWrites})
}

// FlushLogger waits up to flushTimeout for the pending records of logger, which derives from a result of WrapLogger.
func FlushLogger(logger *slog.Logger) {
	for deadline := time.Now().Add(flushTimeout); GetLogStats(logger).PendingCount > 0 && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
}

// LogStats counts the records that wait in a handler now, and all that were dropped because of maxPendingWrites.
type LogStats struct {
	PendingCount int
	DroppedCount uint64
}

// GetLogStats returns the counts of logger, which are zero unless it derives from a result of WrapLogger.
func GetLogStats(logger *slog.Logger) LogStats {
	h, isWrapped := logger.Handler().(handler)
	if !isWrapped {
		return LogStats{}
	}
	return LogStats{PendingCount: int(min(h.pending.count.Load(), maxPendingWrites)), DroppedCount: h.pending.droppedCount.Load()}
}

type handler struct {
	inner   slog.Handler
	pending *pendingWrites
}

type pendingWrites struct {
	count        atomic.Int64
	droppedCount atomic.Uint64
	isBlocked    atomic.Bool
}

func (p *pendingWrites) finishWrite() {
	if p.count.Add(-1) == 0 {
		p.isBlocked.Store(false)
	}
}

// Enabled implements slog.Handler. It leaves the decision to Handle, which is guarded.
func (handler) Enabled(context.Context, slog.Level) bool { return true }

// Handle implements slog.Handler.
func (h handler) Handle(ctx context.Context, record slog.Record) error {
	if h.pending.count.Add(1) > maxPendingWrites {
		h.pending.droppedCount.Add(1)
		h.pending.finishWrite()
		return nil
	}
	isBlocked, done := h.pending.isBlocked.Load(), make(chan error, 1)
	record = record.Clone()
	go func() {
		err := h.writeRecord(ctx, record)
		h.pending.finishWrite()
		done <- err
	}()
	if isBlocked {
		return nil
	}
	select {
	case err := <-done:
		return err
	case <-time.After(writeTimeout):
		h.pending.isBlocked.Store(true)
		return nil
	}
}

func (h handler) writeRecord(ctx context.Context, record slog.Record) error {
	return Call(func() error {
		if !h.inner.Enabled(ctx, record.Level) {
			return nil
		}
		detailed := slog.NewRecord(record.Time, record.Level, record.Message, record.PC)
		for attribute := range record.Attrs {
			if err, isError := attribute.Value.Any().(error); isError {
				attribute.Value = slog.AnyValue(AddStack(err))
			}
			detailed.AddAttrs(attribute)
		}
		return h.inner.Handle(ctx, detailed)
	})
}

// WithAttrs implements slog.Handler.
func (h handler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return handler{h.inner.WithAttrs(attributes), h.pending}
}

// WithGroup implements slog.Handler.
func (h handler) WithGroup(name string) slog.Handler {
	return handler{h.inner.WithGroup(name), h.pending}
}
