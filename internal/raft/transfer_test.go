package raft

import (
	"testing"

	"github.com/cockroachdb/datadriven"
)

// runTransferScript executes the script commands in lines.
func runTransferScript(t *testing.T, lines ...string) *script {
	s := newScript(false)
	for _, line := range lines {
		command, arguments, err := datadriven.ParseLine(line)
		if err != nil {
			t.Fatal(err)
		}
		s.execute(t, &datadriven.TestData{Pos: line, Cmd: command, CmdArgs: arguments})
	}
	return &s
}

func TestTransferToTheLeaderOnAFollowerPinsIt(t *testing.T) {
	s := runTransferScript(t, "init voters=3", "elect 1 2 3", "transfer 2 host=1", "settle 1 2 3")
	if !s.hosts[0].replica.leadership.pinned {
		t.Error("the leadership of host 1 is not pinned")
	}
}

// The call repeats its request in each term, as the second transfer command does.
func TestTransferDuringAStepDownToTheSameHostPinsIt(t *testing.T) {
	s := runTransferScript(t, "init voters=2", "elect 1 2", "step-down 1", "transfer 1 host=2", "settle 1 2",
		"expect 2 role=leader", "transfer 1 host=2", "settle 1 2")
	if !s.hosts[1].replica.leadership.pinned {
		t.Error("the leadership of host 2 is not pinned")
	}
}

// The leader never completes a write, and its entries do not reach host 3, so only host 1 stores the first entry.
func TestLeaderWhoseDiskStallsBeforeItsFirstCommitResigns(t *testing.T) {
	s := runTransferScript(t, "init voters=3", "elect 1 2 3", "transfer 1 host=2", "deliver 1 2", "sync 2",
		"deliver 2 1", "sync 1", "deliver 1 2", "expect 2 role=leader", "set 2 disk-faulty=1")
	leader, successor := s.hosts[1], s.hosts[0]
	for range 20 {
		s.advanceClock(s.now + leader.environment.GetHeartbeatInterval())
		leader.replica.Tick()
		for range 4 {
			successor.syncWrite()
			s.flushHosts()
			s.deliverMessages(s.takeMessages(func(m *scriptMessage) bool { return m.from != 3 && m.to != 3 }))
		}
	}
	if leader.replica.IsLeader() {
		t.Errorf("host 2 still leads after 2 election timeouts without a commit: %s", formatStatus(leader.replica))
	}
}
