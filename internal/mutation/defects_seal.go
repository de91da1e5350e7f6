package main

var sealDefects = []defect{
	// The commit rule.
	{"fast quorum is a majority", "raft/quorum.go", "storedIndexes[0]", "storedIndexes[(len(voters)-1)/2]"},
	{"fast quorum is four of five", "raft/quorum.go", "storedIndexes[0]", "storedIndexes[len(voters)/5]"},
	{"fast quorum of a batch is four of five", "raft/quorum.go", "2*majoritySize - 1", "majoritySize + 1"},
	{"unsealed response counts as sealed", "raft/replication.go", "if !m.IsUnsealed {", "if true {"},
	{"unsealed batch counts as sealed", "raft/stream_commit.go", "f.canApply, IsUnsealed: m.IsUnsealed}", "f.canApply}"},
	{"leader's unsealed write counts as sealed", "raft/commit.go", "if !r.environment.HasUnsealedWrite() {", "if true {"},
	{"origin commits with an unsealed majority", "raft/early_commit.go", "getFastQuorumSize(b.early.quorum)", "b.early.quorum"},
	{"origin counts an unsealed report as sealed", "raft/early_commit.go", "; !report.IsUnsealed {", "; true {"},
	{"leader reports an unwritten batch", "raft/early_commit.go", "slices.ContainsFunc(b.records, sentRecord.isUnwritten)", "false"},

	// The flags of acknowledgements.
	{"unsealed response lacks its flag", "raft/follower.go", ", IsUnsealed: r.environment.HasUnsealedWrite()", ""},
	{"unsealed batch lacks its flag", "raft/batch_receiver.go", ", IsUnsealed: e.HasUnsealedWrite()", ""},
	{"leader's unsealed report lacks its flag", "raft/early_commit.go", ", IsUnsealed: e.HasUnsealedWrite()", ""},

	// What is sealed.
	{"vote is unsealed", "wal/batch.go", "state.HasFields(), true", "state.HasFields(), b.needsSeal"},
	{"snapshot file is deleted before a seal", "loop/seal.go", " || r.raft.GetSnapshot().File != 0", ""},
	{"write is unsealed before the finalization", "raft/seal.go", "!e.IsProtocol6Finalized || !e.IsProtocol7Finalized || ", ""},
	{"write is unsealed beside protocol 6", "raft/seal.go", "!e.IsProtocol7Finalized || ", ""},
	{"origin of protocol 6 commits with four of five", "raft/early_commit.go", "b.quorumCount > 1 && !e.IsProtocol7Finalized", "false"},
	{"host of a sole voter omits seals", "raft/seal.go", " || e.sealing.soleVoterCount > 0", ""},

	// Progress.
	{"overdue fast quorum waits for a tick", "loop/timer.go", ", l.environment.GetFastQuorumDeadline()", ""},
	{"seal request is not repeated", "raft/leader.go", "r.repeatSealRequests()", ""},
	{"seal request has no duration", "raft/seal.go", "e.Now < s.requiredUntil || ", "false && e.Now < s.requiredUntil || "},

	// Overlapping writes.
	{"write completes the later ones", "raft/storage.go", "max(r.log.durable, r.log.writeEnds[slot])", "r.log.submitted"},
	{"write acknowledges the batches of later ones", "raft/batch_receiver.go", "if b.slot != slot {", "if false {"},
	{"earlier write completes a vote", "raft/storage.go", "r.stateWriting && r.stateSlot != slot", "false"},
	{"truncation keeps the ends of writes", "raft/log.go", "min(l.writeEnds[slot], last)", "l.writeEnds[slot]"},
	{"two primary writes overlap", "loop/overlap.go", "if d.getWrite(age).isPrimary {", "if age < 0 {"},
}

// overlapDefects are unitDefects.
var overlapDefects = []defect{
	{"overlapping frame proves its predecessor", "wal/frame.go", "1+uint64(h.overlapCount)", "1"},
	{"frame after a torn one is replayed", "wal/recovery.go", "r.endFrame = last.number", "r.endFrame = 0"},
	{"start writes only the last overlapping frame again", "wal/recovery.go", "r.tailFrames[0].number <= durableFrame", "true"},
	{"failed overlapping write keeps its segment", "wal/overlap.go", "l.abandonSegment(p.written.file, p.written.offset)", ""},
	{"superseded frames hide damage", "wal/frame_copy.go", "slices.ContainsFunc(copies, isRetry)", "isRetry(frame{})"},
	{"unsynced seal replaces a synced one", "wal/seal.go", "s.isLastFrameUnsealed = isUnsealed; !isUnsealed", "s.isLastFrameUnsealed = isUnsealed; true"},
}
