package main

var suspicionDefects = []defect{
	{"heartbeats count as answers", "loop/suspicion.go", " && frame.Lane == wire.LaneData {", " {"},
	{"suspected leader stays sticky", "raft/voter.go", " && !r.following.leader.Suspected &&", " &&"},
	{"suspicion starts no challenge", "raft/suspicion.go", "case link.Suspected:", "case false:"},
	{"paused host is not told", "loop/suspicion.go", "brokenCount > peerCount/2", "brokenCount > peerCount"},
	{"penalty ends during the stalls", "leadership/priority.go", "s.unstableUntil = now + minPenalty", "_ = now"},
	{"few writes make a host slow", "leadership/priority.go", "evidenceFactor*sample.PeerDelay", "0"},
}
