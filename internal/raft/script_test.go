package raft

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// TestScripts runs the files in testdata. script_command_test.go describes their commands. Each command prints the
// messages that it causes and the statuses that it changes. A position is printed as index/term.
//
// "go test ./internal/raft -rewrite" updates that output. The command "expect" fails even then, so it states the rule
// that a script is about.
//
// Each script also runs with batches and the fast path. They are only an encoding, so every command must leave the same
// statuses and meet the same expectations.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var plain, batched script
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			if data.Cmd == "init" {
				plain, batched = newScript(false), newScript(true)
			}
			plain.execute(t, data)
			batched.execute(t, data)
			if expected, actual := plain.listStatuses(), batched.listStatuses(); !slices.Equal(actual, expected) {
				data.Fatalf(t, "with batches the statuses are\n%s\nexpected\n%s",
					strings.Join(actual, "\n"), strings.Join(expected, "\n"))
			}
			return strings.Join(plain.output, "\n")
		})
	})
}

func newScript(usesBatches bool) script {
	return script{now: time.Second, random: rand.New(rand.NewPCG(1, 1)), usesBatches: usesBatches}
}

// execute runs command, and sets s.output.
func (s *script) execute(t *testing.T, command *datadriven.TestData) {
	s.t = t
	s.command = command
	s.output = nil
	before := s.listStatuses()
	s.runCommand()
	for _, m := range s.flushHosts() {
		s.output = append(s.output, m.String())
	}
	for i, status := range s.listStatuses()[:len(before)] {
		if status != before[i] {
			s.output = append(s.output, status)
		}
	}
}

// script is one group whose hosts, network and clock act only on commands.
type script struct {
	t       *testing.T
	command *datadriven.TestData
	output  []string

	usesBatches  bool
	now          time.Duration
	random       *rand.Rand
	limits       Limits
	hosts        []*scriptHost    // by id - 1
	network      []*scriptMessage // in the order of sending
	requestCount uint64
}

type scriptMessage struct {
	from, to wire.HostID
	envelope wire.Envelope
	body     []byte
}

func (s *script) listStatuses() (statuses []string) {
	for _, h := range s.hosts {
		status := fmt.Sprintf("host %d: %s", h.id, formatStatus(h.replica))
		if err := h.replica.GetHaltError(); err != nil {
			status += "\n  " + strings.TrimSuffix(err.Error(), "; "+haltAdvice)
		}
		statuses = append(statuses, status)
	}
	return statuses
}

// flushHosts flushes every replica, and returns the messages that it has added to the network.
func (s *script) flushHosts() []*scriptMessage {
	count := len(s.network)
	for _, h := range s.hosts {
		h.flushReplica()
		for _, peer := range s.hosts {
			link := h.environment.GetLink(peer.id)
			for frame := wire.NewDecoder(slices.Concat(link.Buffers[:]...)); frame.Len() > 0; {
				m := &scriptMessage{from: h.id, to: peer.id}
				m.body = wire.DecodeMessage(&frame, &m.envelope)
				s.network = append(s.network, m)
			}
			clear(link.Buffers[:])
		}
	}
	return s.network[count:]
}

// takeMessages removes the selected messages from the network, and returns them.
func (s *script) takeMessages(isSelected func(*scriptMessage) bool) (taken []*scriptMessage) {
	s.network = slices.DeleteFunc(s.network, func(m *scriptMessage) bool {
		if !isSelected(m) {
			return false
		}
		taken = append(taken, m)
		return true
	})
	return taken
}

func (s *script) deliverMessages(messages []*scriptMessage) {
	for _, m := range messages {
		h := s.hosts[m.to-1]
		body := wire.NewDecoder(m.body)
		switch e, from := h.environment, h.environment.GetLink(m.from); m.envelope.Kind {
		case wire.KindBatch:
			e.HandleBatch(from, wire.DecodeBatch(&body))
		case wire.KindBatchDurable:
			e.HandleBatchDurable(from, wire.DecodeBatchDurable(&body))
		case wire.KindBatchCommitted:
			e.HandleBatchCommitted(from, wire.DecodeBatchCommitted(&body))
		default:
			h.replica.Step(from, &m.envelope, &body)
		}
		if err := body.Err(); err != nil {
			s.command.Fatalf(s.t, "%v is refused: %v", m, err)
		}
	}
}

// settleHosts syncs, applies and delivers among hosts until nothing is left to do, then drops all other messages.
func (s *script) settleHosts(hosts []*scriptHost) {
	const maxRoundCount = 100
	for range maxRoundCount {
		hasProgress := false
		for _, h := range hosts {
			hasProgress = h.syncWrite() || h.readLog(false) || hasProgress
			h.flushReplica()
			h.replica.SendCommitNotices()
			if !h.replica.faults.HasApplyFault {
				h.applyEntries()
			}
			hasProgress = hasProgress || h.hasWrite() || len(h.replica.logReads) > 0
		}
		s.flushHosts()
		messages := s.takeMessages(func(m *scriptMessage) bool {
			return slices.Contains(hosts, s.hosts[m.from-1]) && slices.Contains(hosts, s.hosts[m.to-1])
		})
		if len(messages) == 0 && !hasProgress {
			s.network = nil
			return
		}
		s.deliverMessages(messages)
	}
	s.command.Fatalf(s.t, "the hosts are still active after %d rounds", maxRoundCount)
}

func (s *script) advanceClock(now time.Duration) {
	s.now = max(s.now, now)
	for _, h := range s.hosts {
		h.environment.Now = s.now
	}
}

// expireTimer runs the election timer of h. A first expiry that only gives up on a leader is followed by the next.
func (s *script) expireTimer(h *scriptHost) {
	r := h.replica
	for isWaiting := true; isWaiting && r.GetDeadline() != Never; {
		isWaiting = r.GetLeader() != 0 || r.timer.awaited != nil
		s.advanceClock(r.GetDeadline())
		r.HandleDeadline()
	}
}

func (s *script) executeLines(t *testing.T, lines ...string) {
	for _, line := range lines {
		command, arguments, err := datadriven.ParseLine(line)
		if err != nil {
			t.Fatal(err)
		}
		s.execute(t, &datadriven.TestData{Cmd: command, CmdArgs: arguments})
	}
}

func TestScriptWithBatchesReachesTheFastPath(t *testing.T) {
	s := newScript(true)
	s.executeLines(t, "init voters=3", "elect 1 2 3", "propose 1 data=a", "deliver 1 2 kind=Append")
	r := s.hosts[1].replica
	if last, _ := r.GetStreamedIndexes(); last != 3 || r.log.last != 2 {
		t.Errorf("the follower's records end at %d and its own log at %d, expected 3 and 2", last, r.log.last)
	}
}
