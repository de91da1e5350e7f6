package guard

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// gatedHandler counts the records that it has handled after gate was closed.
type gatedHandler struct {
	slog.Handler
	gate        chan struct{}
	recordCount atomic.Int64
}

func (*gatedHandler) Enabled(context.Context, slog.Level) bool { return true }

func (h *gatedHandler) Handle(context.Context, slog.Record) error {
	<-h.gate
	h.recordCount.Add(1)
	return nil
}

func TestBlockedHandlerDelaysOneCallAndKeepsFewRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gated := &gatedHandler{gate: make(chan struct{})}
		logger, start := WrapLogger(slog.New(gated)), time.Now()
		for range 2 * maxPendingWrites {
			logger.Info("record")
		}
		if stats := GetLogStats(logger); stats != (LogStats{PendingCount: maxPendingWrites, DroppedCount: maxPendingWrites}) {
			t.Errorf("stats are %+v, expected %d pending and as many dropped records", stats, maxPendingWrites)
		}
		close(gated.gate)
		synctest.Wait()
		logger.Info("after the recovery")
		if elapsed, count := time.Since(start), gated.recordCount.Load(); elapsed != writeTimeout || count != maxPendingWrites+1 {
			t.Fatalf("logged %d records in %v, expected %d in %v", count, elapsed, maxPendingWrites+1, writeTimeout)
		}
	})
}
