package main

var livenessDefects = []defect{
	// Read queries.
	{"query is confirmed in any term", "raft/read_query.go", "check.Term != r.state.Term || ", ""},
	{"query is confirmed by any replica id", "raft/read_query.go", " || check.Voter != uint64(r.state.Replica)^r.lineage", ""},
	{"query counts an outdated membership", "raft/read_query.go", "check.MembershipIndex != r.membership.Position.Index", "false"},
	{"query needs no majority", "raft/read_query.go", "len(r.membership.Voters)/2 + 1,", "len(r.membership.Voters) / 2,"},
	{"query counts a non-voter", "raft/read_query.go", "\t\tif voter == r.getSelf() {\n\t\t\tread.missingCount--",
		"if voter == r.getSelf() || !r.IsVoter() && voter == r.membership.Voters[1] {\nread.missingCount--"},
	{"query counts an answer twice", "raft/read_query.go", "recipient.link = nil", ""},
	{"answer confirms a later query", "raft/read_query.go", "x.sentCount += 2", ""},
	{"query asks a voter twice", "raft/read_query.go", " && read.askedVoters&(1<<i) == 0", ""},
	{"late query is never extended", "raft/read_query.go", "q.askVoters(i, len(read.membership.Voters))", ""},
	{"read's answer waits for the round", "loop/round.go", " && !isResultDue", " && (!isResultDue || true)"},
	{"every read's answer has its own frame", "loop/round.go", " && link.SentRound != l.holds.round", ""},
	{"query's recipients are not asked for free", "raft/read_query.go", " && q.findRecipient(c.link, q.number) < 0", ""},
	{"query needs no index", "raft/read_query.go", " || read.Index == 0", ""},
	{"query misses an origin's commit", "raft/read_query.go", "max(r.commit, r.leadership.reads.exposed)", "r.commit"},
	{"query precedes the term's first commit", "raft/read_query.go", " && r.GetCommitTerm() == r.state.Term", ""},
	{"read index counts as committed", "raft/read_query.go", "r.followReadCommit(result.Commit)", "r.followReadCommit(result.Index)"},
	{"read waits for an index that the next leader lacks", "proposal/read.go", "waiter.index = commit", ""},
	{"repeated read avoids the leader's round", "proposal/read.go", "case isRepeated:", "case isRepeated && false:"},
	// Traffic.
	{"bypassed record ends no wait", "loop/apply.go", " || r.hasCalls && r.calls.AwaitsIndex()", ""},
	{"traffic ends the idleness", "loop/traffic.go", "if r.isAsleep {", "if true {"},
	{"finished traffic is not published", "loop/traffic.go", "r.publishCommit()", ""},
	{"overdue record waits for omitted ticks", "loop/traffic.go", " || r.hasTraffic && r.raft.HasOverdueRecord()", ""},

	// Sleep.
	{"leader withdraws nothing", "raft/announcement.go", "\tif f.hasAnnouncement {", "if false {"},
	{"follower withdraws nothing", "raft/announcement.go", "r.environment.withdrawAnnouncement(a.link, r.group, a.term)", ""},
	{"follower's fault keeps its support", "raft/announcement.go", " || !r.canSupport()):", "):"},
	{"withdrawal is sent once", "raft/exchange.go", "\tif !isReply {", "if x.withdrawals = nil; !isReply {"},
	{"outdated announcement is accepted", "raft/exchange.go", " && e.FrameSequence >= x.receivedStep", ""},
	{"gap in the withdrawals is ignored", "raft/exchange.go", "m.Since > x.receivedStep && x.hasAnnouncements", "false"},
	{"silent host keeps its announcements", "raft/exchange.go", "max(time.Duration(x.receivedAt.Load())+e.ElectionTimeout, e.ResumeAt)", "Never"},
	{"return of a host wakes no leader", "loop/exchange.go", "return r.HasFollowerOn(link)", "return false"},
	{"elections have no window", "loop/election_timer.go", "return !l.hasManyGroups() || r.hasCalls", "return true || r.hasCalls"},
	{"call waits for the election window", "loop/election_timer.go", " || r.hasCalls && r.calls.CountRequests() > 0", ""},
	{"sleeping replica has no election timer", "loop/election_timer.go", "nextTickAt = raft.Never", "return"},
	{"drain leaves sleeping leaders", "loop/leadership.go", "l.queueInWindow(handoverWindow, r)", "_ = r"},
	{"idle group keeps its heartbeats", "raft/leader.go", "r.announceLeadership(f)", "false"},

	// Pacing.
	{"backlogged host gets repetitions", "raft/pacing.go", "return !p.isBacklogged", "return true"},
	{"backlogged host gets heartbeats", "raft/pacing.go", " || f.link.pacing.isBacklogged", ""},
	{"call begins a rejoin without a slot", "raft/pacing.go", "f.awaitsRejoin, f.paused = true, true", ""},
	{"urgent work has no window", "loop/window.go", "2*l.getWindowSize(kind)", "1000"},
}
