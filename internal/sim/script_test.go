package sim

import (
	"flag"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

var (
	traceSeed       = flag.Int("trace-seed", 0, "print the trace of this seed of the selected scripted test")
	scriptSeedLimit = flag.Int("script-seeds", maxScriptSeeds, "largest number of seeds for each scripted test")
	scriptStream    = flag.Uint64("script-stream", 1, "random number stream of the scripted tests; another one gives other schedules")
)

// electionTimeout is that of getDefaultSettings.
const electionTimeout = time.Second

// script drives a world through explicit steps. All checks of a random run stay in force.
type script struct {
	*world
	// seed counts from 1. Scripts also use it to enumerate variants, such as the I/O step of a crash.
	seed  int
	group *groupRecord // the first one
	holds []*hold
}

// getScriptSettings returns one group with a voter on each host. Every vote and acknowledgement is audited.
func getScriptSettings(hostCount int) settings {
	s := getDefaultSettings()
	s.hostCount, s.voterCount, s.auditRate, s.segmentBytes = hostCount, hostCount, 1, 8<<10
	return s
}

// runScript runs body for seedCount seeds. It starts once every group has formed and host 1 leads the first one, and
// is followed by the calm phase.
func runScript(t *testing.T, settings settings, seedCount int, body func(s *script)) {
	t.Helper()
	runFromStart(t, settings, seedCount, func(s *script) {
		s.requireCatalogRecovery()
		s.waitForConvergence()
		s.requireSettled("catalog liveness", 10*electionTimeout, s.findUnsettledCatalog)
		s.transferLeadership(1)
		s.waitForConvergence()
		body(s)
	})
}

// runFromStart is runScript for a body that starts before any group has formed.
func runFromStart(t *testing.T, settings settings, seedCount int, body func(s *script)) {
	t.Helper()
	if *scriptSeedLimit == 0 {
		t.Skip("-script-seeds is 0, as it is by default with the race detector")
	}
	t.Parallel()
	for seed := 1; seed <= min(seedCount, *scriptSeedLimit); seed++ {
		var trace io.Writer
		if seed == *traceSeed {
			trace = os.Stdout
		}
		w := newWorld(settings, rand.New(rand.NewPCG(uint64(seed), *scriptStream)), trace)
		s := &script{world: w, seed: seed, group: w.groups[0]}
		w.network.intercept = s.interceptFrame
		report := w.execute(func() {
			body(s)
			w.runLivenessPhase()
		})
		if report.Err != nil {
			t.Fatalf("seed %d: %v", seed, report.Err)
		}
	}
}

// runVariants runs one script for each variant, as subtests.
func runVariants[V any](t *testing.T, settings settings, seedCount int, variants map[string]V, body func(*script, V)) {
	t.Parallel()
	for name, variant := range variants {
		t.Run(name, func(t *testing.T) { runScript(t, settings, seedCount, func(s *script) { body(s, variant) }) })
	}
}

func (s *script) require(condition bool, format string, arguments ...any) {
	if !condition {
		s.fail("script", format, arguments...)
		panic(s.report.Err)
	}
}

// waitUntil evaluates isDone after every event.
func (s *script) waitUntil(timeout time.Duration, description string, isDone func() bool) {
	for end := s.now + timeout; !isDone(); {
		s.require(s.runEvent(end), "timeout of %v waiting for %s", timeout, description)
	}
}

// requireAlways evaluates condition after every event.
func (s *script) requireAlways(duration time.Duration, description string, condition func() bool) {
	for end := s.now + duration; s.runEvent(end); {
		s.require(condition(), "expected at all times: %s", description)
	}
}

func (s *script) waitForConvergence() {
	var problem string
	isConverged := s.runUntil(10*electionTimeout, func() bool {
		return !slices.ContainsFunc(s.groups, func(g *groupRecord) bool {
			problem = s.findUnsettledMember(g)
			return problem != ""
		})
	})
	s.require(isConverged, "the replicas do not converge: %s", problem)
}

func (s *script) getHost(id wire.HostID) *host         { return s.hosts[id-1] }
func (s *script) getReplica(id wire.HostID) *replica   { return s.getHost(id).getReplica(s.group) }
func (s *script) getRaft(id wire.HostID) *raft.Replica { return s.getReplica(id).getRaft() }
func (s *script) getStats(id wire.HostID) *loop.Stats  { return s.getHost(id).process.loop.GetStats() }
func (s *script) getApplied(id wire.HostID) uint64 {
	return s.getReplica(id).handle.AppliedIndex.Load()
}
func (s *script) submitRead(id wire.HostID) *call { return s.submitCall(id, request.KindRead) }
func (s *script) getElectionCount() int           { return s.report.Counts["election"] }
func (r *replica) getHostID() wire.HostID         { return r.process.host.id }
func (c *call) getResult() *request.Result        { return c.request.GetResult() }

func (s *script) submitCall(id wire.HostID, kind request.Kind) *call {
	r := s.getReplica(id)
	return r.submit(r.newCall(kind))
}

// waitForLeader returns the leader of a term after term, once it is serving.
func (s *script) waitForLeader(timeout time.Duration, term uint64) (leader *replica) {
	s.waitUntil(timeout, "a new leader", func() bool {
		leader = s.findLeader(s.group)
		return leader != nil && leader.leadingTerm > term && leader.servingTerm == leader.leadingTerm
	})
	return leader
}

func (s *script) transferLeadership(id wire.HostID) {
	s.waitForSuccess(s.getReplica(id).transferTo(id))
	s.waitForLeader(electionTimeout, 0)
}

func (s *script) waitForResults(calls ...*call) {
	for _, c := range calls {
		s.waitUntil(2*electionTimeout, "the result of a call", c.request.IsDone)
	}
}

func (s *script) waitForSuccess(calls ...*call) {
	s.waitForResults(calls...)
	for _, c := range calls {
		s.require(c.getResult().Err == nil, "call %d on host %d failed: %v",
			c.id, c.replica.getHostID(), c.getResult().Err)
	}
}

func (s *script) proposeMany(id wire.HostID, count int) []*call {
	calls := make([]*call, count)
	for i := range calls {
		calls[i] = s.getReplica(id).propose(0)
	}
	return calls
}

func (s *script) commitEntries(id wire.HostID, count int) {
	s.waitForSuccess(s.proposeMany(id, count)...)
}

func (s *script) changeMember(id wire.HostID, kind wire.ChangeKind, member wire.HostID) *call {
	return s.getReplica(id).changeMembership(wire.MembershipChange{Kind: kind, Host: member}, 0)
}

// compactLog commits entries, then waits until every entry has been compacted on host id.
func (s *script) compactLog(id wire.HostID) {
	s.commitEntries(id, 20)
	s.waitForSuccess(s.submitCall(id, request.KindSnapshot))
	s.waitUntil(8*electionTimeout, "compaction", func() bool {
		return s.getRaft(id).GetBase().Index == s.getLastIndex(id)
	})
}

// partition cuts exactly the routes between different sides, and drops the frames in flight on them.
func (s *script) partition(sides ...[]wire.HostID) {
	s.healNetwork()
	for i, side := range sides {
		for _, from := range side {
			s.cutRoutes(from, slices.Concat(sides[:i]...)...)
		}
	}
}

func (s *script) cutRoutes(id wire.HostID, peers ...wire.HostID) {
	for _, peer := range peers {
		for _, p := range []*route{s.getRoute(id, peer), s.getRoute(peer, id)} {
			p.cutUntil, p.resetCount = s.now+time.Hour, p.resetCount+1
		}
	}
}

func (s *script) failWrites(id wire.HostID) {
	d := &s.getHost(id).disk
	d.stalledUntil, d.errorUntil, d.errorRate = 0, s.now+time.Hour, 1
}

// crashAtStep cuts the power of host id at its I/O operation number step from now, or after timeout.
func (s *script) crashAtStep(id wire.HostID, step int, timeout time.Duration) {
	h := s.getHost(id)
	h.disk.crashCountdown = step
	for end, isRunning := s.now+timeout, true; isRunning && h.process != nil; {
		isRunning = s.runEvent(end)
	}
	h.crash(true)
}

// message is one message of a frame that is being sent.
type message struct {
	*wire.Envelope
	sender, receiver wire.HostID
	body             *wire.Decoder
}

// hold takes out of the network each frame with a message that matches accepts. A nil matches accepts none.
type hold struct {
	matches func(m message) bool
	frames  []heldFrame
}

type heldFrame struct {
	receiver wire.HostID
	frame    loop.Frame // as the receiver sees it
}

func (s *script) holdFrames(matches func(m message) bool) *hold {
	s.holds = append(s.holds, &hold{matches: matches})
	return s.holds[len(s.holds)-1]
}

func (s *script) observeMessages(observe func(m message)) *hold {
	return s.holdFrames(func(m message) bool {
		observe(m)
		return false
	})
}

func (s *script) interceptFrame(from wire.HostID, frame loop.Frame) bool {
	for _, h := range s.holds {
		isHeld := false
		s.forEachRaftMessage(from, frame, func(envelope *wire.Envelope, body *wire.Decoder) {
			isHeld = h.matches != nil && h.matches(message{envelope, from, frame.Peer, body}) || isHeld
		})
		if isHeld {
			h.frames = append(h.frames, heldFrame{frame.Peer,
				loop.Frame{Peer: from, Lane: frame.Lane, Data: frame.Data}})
			return false
		}
	}
	return true
}

// stop lets further frames pass.
func (h *hold) stop() *hold {
	h.matches = nil
	return h
}

// deliverFrames passes frames to their receivers at once, whatever the state of the routes.
func (s *script) deliverFrames(frames ...heldFrame) {
	for _, held := range frames {
		if p := s.getHost(held.receiver).process; p != nil {
			p.receive(held.frame)
		}
	}
}

func (h *hold) getFramesTo(receiver wire.HostID) []heldFrame {
	return slices.DeleteFunc(slices.Clone(h.frames), func(f heldFrame) bool { return f.receiver != receiver })
}

// openWindow commits a burst through host, so that its admission window has room for the next one.
func (s *script) openWindow(host wire.HostID, count int) {
	s.waitForSuccess(s.proposeMany(host, count)...)
}

// getLastIndex includes the entries on a leader's fast path, but not a follower's deferred records.
func (s *script) getLastIndex(id wire.HostID) uint64 {
	if s.getRaft(id).IsLeader() {
		return s.getStreamedIndex(id)
	}
	return s.getRaft(id).GetLastIndex()
}
