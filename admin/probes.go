package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"golang.org/x/sync/singleflight"

	"github.com/lorimer-scheduling/termraft"
)

// NewProbeHandler returns the checks of host for load balancers and orchestrators, which have no certificate. It
// authorizes nobody, so it answers only with the status code 200 or 503:
//
//   - GET /serving says whether to send traffic to the host. It sends no message to another host.
//   - GET /ready says whether a rolling restart may continue with the next host; see [termraft.Host.WaitReady].
//   - GET /safe-to-stop says whether the host may be stopped; see [termraft.Host.CheckSafeToStop].
//
// [NewHandler] serves the same checks under "/api/", with the reason of a failure.
func NewProbeHandler(host *termraft.Host) http.Handler {
	h := &handler{host: host}
	mux := http.NewServeMux()
	var checks singleflight.Group // bounds the work that any number of callers can cause
	for path, check := range map[string]func(context.Context) error{
		"/serving": h.checkServing, "/ready": host.WaitReady, "/safe-to-stop": host.CheckSafeToStop,
	} {
		mux.HandleFunc("GET "+path, func(writer http.ResponseWriter, request *http.Request) {
			hasRunCheck := false
			runCheck := func() (any, error) {
				hasRunCheck = true
				timeout := checkTimeout.ToDuration(host.Info().ElectionTimeout)
				ctx, cancel := context.WithTimeout(context.WithoutCancel(request.Context()), timeout)
				defer cancel()
				return nil, check(ctx)
			}
			_, err, _ := checks.Do(path, runCheck)
			if err == nil && !hasRunCheck { // that check began before this request, so its success may be outdated
				_, err, _ = checks.Do(path, runCheck)
			}
			writer.Header().Set("Cache-Control", "no-store")
			if err != nil {
				writer.WriteHeader(http.StatusServiceUnavailable)
			}
		})
	}
	return mux
}

// checkServing fails only for a cause that concerns the whole host. A group without a majority fails on all its
// members alike, so moving their traffic elsewhere would only stop their other groups.
func (h *handler) checkServing(ctx context.Context) error {
	catalog := h.host.GetCatalogStatus()
	if catalog.Decommissioned {
		return fmt.Errorf("host %d is decommissioned", h.host.ID())
	}
	if !catalog.Initialized {
		return fmt.Errorf("host %d has not joined a cluster", h.host.ID())
	}
	stats := h.host.Stats()
	if stats.Draining {
		return fmt.Errorf("host %d is drained", h.host.ID())
	}
	if stats.DiskErr != nil {
		return fmt.Errorf("the disk of host %d has failed: %w", h.host.ID(), stats.DiskErr)
	}
	return h.checkReplicasApply(ctx)
}

// checkReplicasApply fails if the host has replicas and none of them serves. One that is far behind still does while it
// applies entries, or an overloaded cluster would lose all its traffic.
func (h *handler) checkReplicasApply(ctx context.Context) error {
	groups := h.host.Groups()
	hasReplica := len(groups) == 0 && len(h.host.StoredGroups()) > 0 // the program has yet to start its groups
	laggingGroups := map[*termraft.Group]uint64{}                    // to the applied index
	for _, group := range groups {
		status := group.Status()
		hasReplica = hasReplica || !status.Removed
		switch {
		case status.Removed || status.Leader == 0 || status.AppliedIndex == 0 || errors.Is(status.Err, termraft.ErrHalted):
		case status.Err == nil || status.AppliedIndex == status.CommitIndex:
			return nil
		default:
			laggingGroups[group] = status.AppliedIndex
		}
	}
	hasProgress := func() bool {
		for group, appliedIndex := range laggingGroups {
			if group.Status().AppliedIndex > appliedIndex {
				return true
			}
		}
		return false
	}
	timeout := diagnosisTimeout.ToDuration(h.host.Info().ElectionTimeout)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if hasReplica && (len(laggingGroups) == 0 || waitUntil(ctx, timeout/progressPollCount, hasProgress) != nil) {
		return errNoServingReplica
	}
	return nil
}

// progressPollCount is the number of times that a probe reads the applied indexes of lagging replicas.
const progressPollCount = 10

var errNoServingReplica = errors.New("no replica on this host has a leader and a working state machine")
