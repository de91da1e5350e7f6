package sim

import (
	"bytes"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog"
	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func getCatalogSettings(hostCount, voterCount int) settings {
	s := getScriptSettings(hostCount)
	s.voterCount = voterCount
	return s
}

// runAgentCall makes one call on host id, and returns its result.
func (s *script) runAgentCall(id wire.HostID, begin func(*catalog.Agent) *catalog.Call) (err error) {
	isDone := false
	s.getHost(id).callAgent(operatorTimeouts*electionTimeout, begin, func(result error) {
		err = result
		isDone = true
	})
	s.waitUntil((operatorTimeouts+1)*electionTimeout, "the result of the agent", func() bool { return isDone })
	return err
}

func (s *script) requireAgentCall(id wire.HostID, begin func(*catalog.Agent) *catalog.Call) {
	err := s.runAgentCall(id, begin)
	s.require(err == nil, "the call on the agent of host %d failed: %v", id, err)
}

func (s *script) runRebuild(id wire.HostID, lostHosts ...wire.HostID) error {
	s.operator.hasRequestedRebuild = true
	for _, lost := range lostHosts {
		s.operator.declaredHosts = append(s.operator.declaredHosts, s.getHost(lost))
	}
	return s.runAgentCall(id, func(a *catalog.Agent) *catalog.Call { return a.RebuildCatalog(lostHosts...) })
}

func (s *script) requireRebuild(id wire.HostID, lostHosts ...wire.HostID) {
	err := s.runRebuild(id, lostHosts...)
	s.require(err == nil, "the rebuild on host %d failed: %v", id, err)
	s.runFor(3 * electionTimeout)
}

func (s *script) requireDeclaration(id, lost wire.HostID) {
	s.requireAgentCall(id, func(a *catalog.Agent) *catalog.Call { return a.DeclareHostLost(lost) })
	s.operator.declaredHosts = append(s.operator.declaredHosts, s.getHost(lost))
}

func (s *script) getIncarnation(id wire.HostID) uint64 { return s.getHost(id).process.incarnation }

func (s *script) getRecord() catalogstate.GroupRecord {
	s.waitUntil(3*electionTimeout, "a leader of the catalog", func() bool { return s.findLeader(s.catalog) != nil })
	return s.readCatalog().Groups[s.group.id]
}

func (s *script) crashHosts(ids ...wire.HostID) {
	for _, id := range ids {
		s.getHost(id).crash(false)
	}
}

func (s *script) wipeHosts(downtime time.Duration, ids ...wire.HostID) {
	for _, id := range ids {
		injectWipe(s.getHost(id), downtime)
	}
	s.runFor(0)
}

// hasAgentField reports whether m passes between agents, and has a JSON field with the given name.
func (m message) hasAgentField(name string) bool {
	body := *m.body
	return m.Kind == wire.KindCatalog && bytes.Contains(wire.DecodeCatalogMessage(&body).Data, []byte(`"`+name+`":`))
}

// recordCommands returns a function that delivers every request that an agent has sent from now on once more.
func (s *script) recordCommands() (replayCommands func()) {
	var frames []heldFrame
	s.network.intercept = func(from wire.HostID, frame loop.Frame) bool {
		if bytes.Contains(frame.Data, []byte(`"command":`)) || bytes.Contains(frame.Data, []byte(`"destroy":`)) {
			frames = append(frames, heldFrame{frame.Peer, loop.Frame{Peer: from, Lane: frame.Lane, Data: frame.Data}})
		}
		return s.interceptFrame(from, frame)
	}
	return func() {
		for _, frame := range frames {
			s.deliverFrames(frame)
			s.runFor(electionTimeout / 50)
		}
	}
}
