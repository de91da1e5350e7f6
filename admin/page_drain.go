package admin

import (
	"context"
	"fmt"
	"net/http"

	"github.com/lorimer-scheduling/termraft/internal/diagnosis"
)

// drainHost serves api/drain, which drains the host whatever the check says, but succeeds only if that passes.
func (h *handler) drainHost(ctx context.Context) error {
	if err := h.host.Drain(ctx); err != nil {
		return fmt.Errorf("host %d is draining and has not handed over every leadership: %w", h.host.ID(), err)
	}
	if err := h.host.CheckSafeToStop(ctx); err != nil {
		return fmt.Errorf("%w: host %d is drained, but NOT safe to stop: %w", errRefused, h.host.ID(), err)
	}
	return nil
}

// checkDrainedHost returns the verdict that the page of a drained host shows. Each refresh repeats the check, because
// another host can fail at any time.
func (h *handler) checkDrainedHost(ctx context.Context) *CheckResult {
	if !h.host.Stats().Draining {
		return nil
	}
	result := &CheckResult{HostID: h.host.ID(), OK: true}
	if err := h.host.CheckSafeToStop(ctx); err != nil {
		result.OK, result.Reason = false, err.Error()
	}
	return result
}

// runPageDrain drains the host as `termraft drain` does.
func (h *handler) runPageDrain(request *http.Request) (*ChangeResult, error) {
	p := parseParameters(request, "action", "force", "timeout")
	ctx, cancel := context.WithTimeout(request.Context(), p.getTimeout(defaultChangeTimeout))
	defer cancel()
	steps := diagnosis.DrainSteps{
		CheckSafeToStop: func() error { return h.host.CheckSafeToStop(ctx) },
		Drain:           func() error { return h.host.Drain(ctx) },
		Undrain:         func() error { return h.undrainHost(ctx) },
		WasDraining:     h.host.Stats().Draining,
		IsForced:        p.getBool("force"),
	}
	if p.err != nil {
		return nil, p.err
	}
	err := diagnosis.DrainHost(steps)
	h.models.expireModel()
	h.logChange(request, ActionDrain, err)
	if err != nil {
		return nil, fmt.Errorf("host %d is NOT safe to stop: %w", h.host.ID(), err)
	}
	return &ChangeResult{HostID: h.host.ID(), Action: ActionDrain}, nil
}
