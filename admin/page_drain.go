package admin

import (
	"context"
	"fmt"
	"net/http"

	"github.com/lorimer-scheduling/termraft/internal/diagnosis"
)

// runPageDrain drains the host as `termraft drain` does. The endpoint api/drain is only one step of that.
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
	h.logChange(request, ActionDrain, err)
	if err != nil {
		return nil, fmt.Errorf("host %d is NOT safe to stop: %w", h.host.ID(), err)
	}
	return &ChangeResult{HostID: h.host.ID(), Action: ActionDrain}, nil
}
