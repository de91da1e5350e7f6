package node

import (
	"context"
	"fmt"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fleet/release"
)

// startFinalization makes one host finalize the scenario's upgrade, if it has one, after the rolling restart.
func (h *host) startFinalization(ctx context.Context) {
	window, exists := h.Scenario.FindUpgrade()
	if !exists || h.IsPreviousRelease || h.Host != h.Scenario.FindOperatorHost() {
		return
	}
	h.isFinalized = make(chan struct{})
	go func() {
		for attemptAt := window.End; h.sleepUntil(ctx, attemptAt); attemptAt = h.readClock() + time.Second {
			err := release.FinalizeUpgrade(ctx, h.raft)
			if err == nil {
				h.measurements.recordDuration("finalize_upgrade_ms", h.readClock()-window.End)
				close(h.isFinalized)
				return
			}
			h.logger.Warn("cannot finalize the upgrade", "error", err)
		}
	}()
}

func (h *host) waitForFinalization(ctx context.Context) error {
	if h.isFinalized == nil {
		return nil
	}
	select {
	case <-h.isFinalized:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("the upgrade is not finalized: %w", ctx.Err())
	}
}
