package main

var streamDefects = []defect{
	// The leader's records.
	{
		"record goes to a non-voter", "raft/stream.go",
		"r.membership.HasVoter(wire.Member{Host: f.link.Host, Replica: f.replica})", "f != nil",
	},
	{"record is sent under a joint membership", "raft/stream.go", "!isStable ||", "!isStable && false ||"},
	{"record precedes the match of the term", "raft/stream.go", "f.match >= l.firstIndex && ", ""},
	{"record goes to a replaying follower", "raft/stream.go", " && f.canApply", ""},
	{"record skips unsent entries", "raft/stream.go", " && f.next == first", ""},
	{"record holds any kind of entry", "raft/stream.go", "entry.Kind == wire.EntrySession", "true"},
	{"record ignores the group's window", "raft/stream.go", " && r.hasWindow(f)", ""},
	{"record ignores the link's window", "raft/stream.go", " && !r.isFull(&f.link.window)", ""},
	{"append overtakes a record", "raft/replication.go", "r.sealStreamTo(f)", ""},
	{"TimeoutNow overtakes a record", "raft/transfer.go", "r.sealStream()", ""},
	{"batch mixes quorum sizes", "raft/stream.go", "byte(min(l.voterCount/2, len(links)))", "0"},
	{"batch numbers repeat in each boot", "raft/stream.go", "r.environment.DrawID() >> 1", "0"},

	// The leader's handling of reports.
	{"refused record counts as durable", "raft/stream_commit.go", "if !m.Includes(i) {", "if false {"},
	{"record is acknowledged after its leadership", "raft/stream_commit.go", "!record.isCurrent() || f == nil", "f == nil"},
	{"record is acknowledged for a new id", "raft/stream_commit.go", " || b.number < f.firstBatch", ""},
	{
		"record commits after its leadership", "raft/stream_commit.go",
		"s.isCurrent() && max(s.replica.commit", "max(s.replica.commit",
	},
	{"uncommitted record is reported", "raft/stream_commit.go", "report.Exclude(i)", ""},
	{
		"uncommitted record holds up its batch", "raft/stream_commit.go",
		"answerCount := bits.OnesCount64(b.answers)", "answerCount := 0",
	},
	{
		"excluded record gets no notice", "raft/stream_commit.go",
		"min(f.sentCommit, record.replica.commit)", "max(f.sentCommit, 0)",
	},
	{"awaited report is postponed", "raft/stream_commit.go", "b.awaitedBy&(1<<i) != 0", "i < 0"},
	{"postponed report waits for a tick", "loop/batch.go", "l.environment.HasPostponedMessages()", "false"},
	{"sent batch never expires", "raft/stream_commit.go", "b == nil || b.sentAt < cutoff", "b == nil"},

	// The follower's batches.
	{"record of another term is deferred", "raft/fast_path.go", " && h.term == record.term", ""},
	{"record of any host is the leader's", "raft/fast_path.go", "f.leaderHost == link.Host", "true"},
	{"record after a gap is deferred", "raft/fast_path.go", "h.last+1 == record.first", "h.last < record.first"},
	{"record is deferred for a new id", "raft/fast_path.go", "== 0 && r.IsVoter()", "== 0"},
	{"record is written before earlier entries", "raft/fast_path.go", "r.log.submitted == r.log.last && ", ""},
	{"records are deferred without a limit", "raft/batch_receiver.go", "<= e.Limits.MemoryBytes/8", ">= 0"},
	{"deferred records need no disk space", "raft/disk_space.go", "+e.receiver.unwrittenBytes", ""},
	{
		"record uses another group's overdraft", "raft/batch_receiver.go",
		"e.Space.AwaitsResults = record.hasOwnEntry()", "",
	},
	{
		"refused record is logged", "raft/batch_receiver.go",
		"record.batch != nil {\n\t\t\t\tstore(record.getEncoding())",
		"len(b.data) > 0 {\nstore(b.data[record.start:record.end])",
	},
	{"refused record is acknowledged", "raft/batch_receiver.go", "report.Exclude(i)", ""},
	{
		"queued batch is acknowledged", "raft/batch_receiver.go",
		"x.writingReplicas[slot] = x.writingReplicas[slot][:0]",
		"x.writingReplicas[slot] = nil\nfor _, b := range x.unwritten.GetItems()[x.writingCount:] {\nb.slot = slot\nx.writingCount++\n}",
	},
	{"excluded record is applied", "raft/batch_receiver.go", "m.Includes(i) {", "true {"},
	{"batch is reused with deferred records", "raft/batch_receiver.go", " || b.deferredCount > 0 ||", " ||"},
	{
		"batch is reused before its apply", "raft/batch_receiver.go",
		" || b.releasedCount.Load() < b.dispatchedCount", "",
	},
	{"received batch never expires", "raft/batch_receiver.go", "b.receivedAt < cutoff", "false"},

	// The commit by an origin.
	{"origin commits without a majority", "raft/early_commit.go", "b.quorumCount + 1", "b.quorumCount"},
	{"origin counts an excluded record", "raft/early_commit.go", "report.Includes(i)", "true"},
	{"origin counts a follower twice", "raft/early_commit.go", " || slices.Contains(b.early.reporters, from)", " || slices.Contains(b.early.reporters, nil)"},
	{"origin waits for the leader", "raft/early_commit.go", "b.awaitedBy == 0 ||", "true ||"},
	{"redundancy check misses an origin's commit", "raft/redundancy.go", "max(r.commit, l.reads.exposed)", "r.commit"},
	{"read misses an origin's commit", "raft/read.go", "read.exposed > r.commit", "false"},

	// Taking over deferred records.
	{"vote or campaign ignores deferred records", "raft/fast_path.go", "r.leaveFastPath()\n\treturn wire.Position", "return wire.Position"},
	{"append ignores deferred records", "raft/follower.go", "r.leaveFastPath()\n\tf :=", "f :="},
	{
		"new term or stop keeps deferred records", "raft/replica.go",
		"r.leaveFastPath()\n\tif r.leadership", "if r.leadership",
	},
	{"new id keeps deferred records", "raft/replica.go", "r.leaveFastPath()\n\tr.Resign()", "r.Resign()"},
	{"snapshot ignores deferred records", "raft/storage.go", "r.leaveFastPath()", ""},
	{
		"queued record counts as submitted", "raft/fast_path.go",
		"case stageQueued:", "case stageQueued:\nr.log.submitted = r.log.last",
	},
	{
		"record in a write counts as durable", "raft/fast_path.go",
		"case stageWriting:", "case stageWriting:\nr.log.durable = r.log.last",
	},

	// Bypassing the replica.
	{"record bypasses before it is durable", "loop/batch.go", "raft.BypassDurable", "raft.BypassAll"},
	{"leader commits a batch without a majority", "raft/leader_path.go", "own.early.quorum = quorumCount + 1", "own.early.quorum = quorumCount"},
	{
		"leader counts an unsealed write as sealed", "raft/leader_path.go",
		"&wire.BatchStored{IsUnsealed: e.HasUnsealedWrite()}", "&wire.BatchStored{}",
	},
	{"leader counts one answer twice", "raft/stream_commit.go", "isFirstAnswer && b.windowBytes > 0", "(isFirstAnswer || true) && b.windowBytes > 0"},
	{"unsealed answer on the fast path counts as sealed", "raft/leader_path.go", "last); !isUnsealed {", "last); true {"},
	{"read misses a commit on the fast path", "raft/leader_path.go", "l.reads.exposed = max(l.reads.exposed, record.last)", ""},
	{"answer outlasts the fast path", "raft/leader_path.go", "epoch: l.path.epoch + 1", "epoch: l.path.epoch"},
	{"forward of another term is deferred", "raft/leader_path.go", "term != hot.term || ", ""},
	{"waiting entries are dropped", "raft/leader_path.go", "r.log.append(&waiting[i])", "_ = i"},
	{"fast path ignores the group's window", "raft/leader_path.go", "l.path.unchargedBytes += size", ""},
	{"batch keeps the window of a silent link", "raft/stream_commit.go", "e.releaseWindow(&link.window, b.windowBytes)", "_ = link"},
	{"lost batch stays on the fast path", "raft/leader.go", "r.HasOverdueRecord() {", "false {"},
	{"followers change on the fast path", "raft/leader.go", "r.leaveFastPath() // its state refers to the current followers", ""},
	{"every tick ends a busy leader's fast path", "raft/leader_path.go", ">= e.GetHeartbeatInterval()/2", ">= 0"},
	{"record bypasses an earlier record", "raft/fast_path.go", "next := hot.oldest; !committed", "next := committed; !committed"},
	{"late fast quorum of a batch is ignored", "raft/seal.go", "e.sender.findBatch(w.batchNumber).requestBatchSeals()", ""},
	{"record bypasses uncommitted entries", "raft/fast_path.go", "r.commit != r.log.last {", "false {"},
	{"record bypasses undispatched entries", "loop/batch.go", " || a.dispatched != r.raft.GetCommit()", ""},
	{"record bypasses its proposal", "loop/batch.go", "len(record.OwnEntries) > 0", "false"},
	{"proposal waits for its host's disk", "loop/batch.go", "raft.BypassAll", "raft.BypassDurable"},
	{"call gets another entry's result", "apply/mailbox.go", " && items[callCount-1].Entry.Index == entries[i].Index", ""},
	{"record bypasses a waiting call", "loop/batch.go", "r.calls.AwaitsOtherEntries()", "false"},
	{"record bypasses into a backlog", "loop/batch.go", " || r.group.HasApplyBacklog.Load()", ""},
	{"record bypasses in the step of a rebuild", "loop/apply.go", "r.raft.StopBypass()\n\tr.raft.Set", "r.raft.Set"},
	{"record bypasses during a rebuild", "loop/batch.go", " || a.haltErr != nil", ""},
	{"bypassed record is dispatched again", "loop/batch.go", "r.applier.dispatched = index", ""},
	{"bypassed record may hold an attempt", "loop/batch.go", "r.calls.SkipEntries(index)", ""},
	{"bypassed record is observed late", "loop/frame_input.go", "l.observeBypassed(r)", ""},
	{"durable record does not reach the database", "raft/batch_receiver.go", "r.commit > r.log.durable", "false"},
}
