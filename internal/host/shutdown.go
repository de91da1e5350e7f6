package host

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/request"
)

// Drain implements termraft.Host.Drain.
func (h *Host) Drain(ctx context.Context) error {
	done := make(chan struct{})
	if !h.Engine.PostCommand(loop.SetDraining{Draining: true, Done: done}) {
		return request.ErrClosed
	}
	<-done
	return h.WaitUntil(ctx, time.Millisecond, func() bool {
		return h.Engine.Stats.Handovers.Load() == 0 || !h.Engine.Stats.IsDraining.Load()
	})
}

// Undrain lets the host lead again.
func (h *Host) Undrain() { h.Engine.PostEvent(loop.SetDraining{}) }

// Close implements termraft.Host.Close.
func (h *Host) Close() error { return h.close() }

func (h *Host) shutDown() error {
	timeout := h.config.ElectionTimeout
	runBounded(timeout, h.Drain)
	h.mutex.Lock()
	h.isClosed.Store(true)
	h.mutex.Unlock()
	runBounded(pendingCallsTimeout.ToDuration(timeout), func(ctx context.Context) error {
		return h.WaitUntil(ctx, time.Millisecond, func() bool { return h.Quota.Bytes.Load() == 0 })
	})
	// The successors may still need this host's votes, which leave once they are durable.
	runBounded(finalWriteTimeout.ToDuration(timeout), func(ctx context.Context) error {
		return h.WaitUntil(ctx, time.Millisecond, func() bool { return !h.Engine.Stats.IsWriting.Load() })
	})
	replicas := append(h.ListReplicas(), h.ListCatalogRuns()...)
	for _, replica := range replicas {
		replica.beginStop()
	}
	grace := h.config.getGracePeriod()
	err := h.Engine.Close(grace, func() {
		for _, replica := range replicas {
			<-replica.machineDone
		}
	})
	h.Agent.Wait()
	close(h.closed)
	h.pool.Close()
	deadline := time.After(grace)
	err = errors.Join(err, h.waitForDeletionReports(grace))
	for _, replica := range replicas {
		select {
		case <-replica.done:
		case <-deadline:
			err = errors.Join(err, fmt.Errorf("group %d has not stopped", replica.Handle.ID))
			return fmt.Errorf("termraft: close: %w", err)
		}
	}
	if err != nil {
		return fmt.Errorf("termraft: close: %w", err)
	}
	return nil
}

// runBounded runs a step of the shutdown that is given up, without an error, after timeout.
func runBounded(timeout time.Duration, step func(ctx context.Context) error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	_ = step(ctx)
}
