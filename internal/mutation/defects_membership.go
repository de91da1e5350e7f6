package main

var membershipDefects = []defect{
	{
		"non-voter is promoted", "raft/membership.go", "membership.NonVoters = append(membership.NonVoters, host)",
		"membership.Learners = append(membership.Learners, wire.Learner{Host: host})",
	},
	{"non-voter gets no entries", "wire/membership.go", "hosts = append(hosts, m.NonVoters...)", ""},
	{"non-voter is stored as a learner", "wire/membership.go", "isNonVoter = true", ""},
	{"stability is not required", "raft/membership.go", "return r.selectSafePromotions(members)", "return members"},
	{"stability is always required", "raft/stability.go", "selected = extended", ""},
	{"stability survives an interruption", "raft/stability.go", "s.isInterrupted = true", ""},
	{"stability restarts in each term", "raft/stability.go", "s.leaderTerm = term", "s.duration = 0"},
	{"stability ignores lost responses", "raft/leader.go", "r.tickLearners()", ""},
}
