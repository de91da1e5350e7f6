package main

var suspicionDefects = []defect{
	{"penalty ends during the stalls", "leadership/priority.go", "s.unstableUntil = now + minPenalty", "_ = now"},
	{"heartbeats count as answers", "loop/suspicion.go", "case frame.Lane != wire.LaneData:", "case false:"},
	{"suspected leader stays sticky", "raft/voter.go", " && !r.following.leader.Suspected &&", " &&"},
	{"suspicion starts no challenge", "raft/suspicion.go", "case link.Suspected:", "case false:"},
	{"refused pre-vote is forgotten", "raft/suspicion.go", "r.reconsiderPreVote()", ""},
	{"stalled leader does not resign", "raft/suspicion.go", "r.resignToFollowers()", ""},
	{"successor's priority is ignored", "raft/transfer.go", "2: -int(f.link.Priority), ", ""},
	{"light groups move first", "loop/leadership.go", "b.raft.GetWeight() - a", "-b.raft.GetWeight() + a"},
	{"forwards to a suspected leader", "raft/suspicion.go", "r.CanForward() && !r.isLeaderSuspected()", "r.CanForward()"},
	{"forward changes its lane early", "proposal/proposal.go", "if !isReady && t.mayHaveLostAttempts() {\n\t\treturn p.forwardLane, true", "if !isReady {\n\t\treturn lane, true"},
	{"paused host is not told", "loop/suspicion.go", "brokenCount > peerCount/2", "brokenCount > peerCount"},
	{"few writes make a host slow", "leadership/slowness.go", "float64(max(noise, minGain))", "float64(minGain)"},
	{"slow host gets its whole share at once", "loop/frame_output.go", " + l.priority.GetLoadOffset()", ""},
	{"slow host gets its preferred groups at once", "peer/input.go", ", info.Service.WithheldPermille", ", 0"},
	{"slow host gets the groups of another at once", "raft/transfer.go", " && r.acceptsHandover(f)", ""},
	{"probations keep the groups on a slow host", "raft/transfer.go", " && r.acceptsHandover(f)", " && !r.isWithheldBy(f)"},
	{"host with few calls misses its pauses", "loop/timer.go", "if l.priority.IsPossiblyLate() {", "if false {"},
	{"pin is confirmed during a handover", "raft/transfer.go", "t.delaysPin = true", "_ = t"},
}
