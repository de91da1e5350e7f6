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
		Send: h.sendServiceMessage,
	})
	h.surveys.Store(service)
	return service
}

func (h *Host) sendServiceMessage(peer wire.HostID, lane wire.Lane, message []byte) {
	h.Engine.PostEvent(loop.SendCatalogMessage{Peer: peer, Lane: lane, Message: wire.CatalogMessage{Data: message}})
}

// routeObservations passes the messages of surveys and backups to their services, and everything else to the table of
// groups and the catalog agent.
func (h *Host) routeObservations(observations *loop.Observations) {
	surveys, backupStreams := h.surveys.Load(), h.backupStreams.Load()
	observations.Messages = slices.DeleteFunc(observations.Messages, func(message loop.CatalogMessage) bool {
		return surveys != nil && surveys.HandleMessage(message.Peer, message.Data) ||
			backupStreams != nil && backupStreams.HandleMessage(message.Peer, message.Data)
	})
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
