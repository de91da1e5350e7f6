package host

import (
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/survey"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// StartSurveys makes the host answer surveys with the result of buildReport, and returns the service.
func (h *Host) StartSurveys(buildReport func() []byte) *survey.Service {
	service := survey.NewService(survey.Config{
		Host: h.config.HostID, Timeout: h.config.getGracePeriod(), BuildReport: buildReport,
		Send: func(peer wire.HostID, lane wire.Lane, message []byte) {
			h.Engine.PostEvent(loop.SendCatalogMessage{Peer: peer, Lane: lane, Message: wire.CatalogMessage{Data: message}})
		},
	})
	h.surveys.Store(service)
	return service
}

// routeObservations passes the surveys' messages to their service, and everything else to the table of groups
// and the catalog agent.
func (h *Host) routeObservations(observations *loop.Observations) {
	if service := h.surveys.Load(); service != nil {
		observations.Messages = slices.DeleteFunc(observations.Messages, func(message loop.CatalogMessage) bool {
			return service.HandleMessage(message.Peer, message.Data)
		})
	}
	h.observeReplicas(observations.Replicas)
	h.Agent.Observe(observations)
}

// ListContactTimes returns when each peer was last heard from, or nil if the host has closed.
func (h *Host) ListContactTimes() map[wire.HostID]time.Duration {
	result := make(chan map[wire.HostID]time.Duration, 1)
	if !h.Engine.PostCommand(loop.ListContactTimes{Result: result}) {
		return nil
	}
	return <-result
}
