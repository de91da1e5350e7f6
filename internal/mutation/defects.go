package main

import (
	"slices"
)

var defects = slices.Concat(
	congestionDefects, recoveryDefects,
	protocolDefects, membershipDefects, catalogDefects, suspicionDefects, transferDefects, stateMachineDefects,
	partialWriteDefects, placementDefects, capacityDefects, lifecycleDefects, streamDefects, identityDefects, wholeHostDefects,
	callDefects, livenessDefects, sealDefects,
)

var protocolDefects = []defect{
	// Durability.
	{
		"acknowledge before sync", "raft/follower.go",
		"min(max(r.following.verified, r.commit), r.log.durable)", "max(r.following.verified, r.commit)",
	},
	{"leader counts its unsynced copy", "raft/commit.go", "return r.log.durable,", "return r.log.last,"},
	{"vote before sync", "raft/follower.go", "if !r.IsStateDurable() {", "if false {"},
	{"lead before the own vote is synced", "raft/candidate.go", "r.IsStateDurable() && r.hasWon()", "r.hasWon()"},
	{
		"truncation keeps the durable index", "raft/log.go",
		"min(l.durable, last)", "min(l.durable, last+1)",
	},
	{
		"stale completion covers later entries", "raft/storage.go",
		"r.log.durable = max(r.log.durable, r.log.writeEnds[slot])", "r.log.durable = r.log.last",
	},
	{
		"truncation keeps the submitted index", "raft/log.go",
		"min(l.submitted, last)", "min(l.submitted, last+1)",
	},
	{
		"failed write counts as synced", "loop/disk.go",
		"l.handleWriteFailure(event.Err)\n\t\treturn", "l.handleWriteFailure(event.Err)",
	},
	{"withdrawn entries count as submitted", "raft/withdrawal.go", "r.log.limitWritten(r.log.durable)", ""},
	{"withdrawn vote counts as stored", "raft/withdrawal.go", "r.stateDirty = r.stateDirty || r.stateWriting", ""},
	{"withdrawn records count as stored", "raft/withdrawal.go", "r.WithdrawWrite(false)", ""},
	{"log is not synced", "../vfs/synchronous.go", "return count, f.Sync()", "return count, nil"},
	{"log directory is not synced", "wal/directory.go", "return d.fs.SyncDirectory(d.path)", "return nil"},
	{"snapshot file is not synced", "snapshot/writer.go", "return w.handle.Sync()", "return nil"},
	{"snapshot directory is not synced", "snapshot/writer.go", "w.store.fs.SyncDirectory(w.store.directory), ", ""},

	// Replication.
	{
		"commit an old term's entry by counting", "raft/commit.go",
		"index <= r.commit || index < l.firstIndex", "index <= r.commit",
	},
	{"half of the voters is a majority", "raft/quorum.go", "values[(len(values)-1)/2]", "values[len(values)/2]"},
	{"heartbeat commits an unverified log", "raft/follower.go", " && r.log.getTerm(r.log.last) == r.state.Term", ""},
	{
		"append ignores the previous term", "raft/follower.go",
		"!r.log.contains(m.Previous)", "m.Previous.Index > r.log.last",
	},
	{
		"acknowledgement of an old term counts", "raft/leader.go",
		"f == nil || envelope.Term < r.state.Term", "f == nil",
	},
	{
		"step-down leaks the link window", "raft/leader.go",
		"r.leadership.followers {\n\t\tr.clearInflight(f)", "r.leadership.followers {\n\t\t_ = f",
	},
	{
		"match search leaks the windows", "raft/replication.go",
		"r.clearInflight(f)\n\tf.mode = modeMatchSearch", "f.inflight = nil\n\tf.mode = modeMatchSearch",
	},
	{"lost append is never detected", "raft/replication.go", "(isWaiting || f.behind) &&", "isWaiting && false &&"},

	// Elections.
	{
		"two votes in one term", "raft/voter.go",
		"if r.state.Vote != 0 &&",
		"if r.state.Vote = 0; r.state.Vote != 0 &&",
	},
	{"vote for an older log", "raft/voter.go", "if hasNewerLog {", "if hasNewerLog && false {"},
	{"campaign id is ignored", "raft/candidate.go", "c == nil || m.Campaign != c.request.Campaign", "c == nil"},
	{"newest log does not campaign", "raft/voter.go", "r.timer.mustCampaign = true", "r.timer.mustCampaign = false"},
	{"no check-quorum", "raft/leader.go", "&& !r.hasRecentQuorum()", "&& false"},
	{"no stickiness", "raft/voter.go", "r.isSticky() && !m.Transfer", "r.leadership != nil && !m.Transfer"},
	{"late vote request deposes the winner", "raft/voter.go", "!m.PreVote && envelope.Term <= r.state.Term", "false"},
	{"no pre-vote", "raft/candidate.go", "r.campaign.request.PreVote && r.hasWon()", "r.campaign.request.PreVote"},
	{"refused connection is ignored", "loop/peer.go", "r.raft.HandleHostTermination(p.Link)", "_ = p"},
	{"idle follower counts as late", "raft/transfer.go", "f.getContactTime() < sentAt && ", "sentAt >= 0 && "},
	{"transfer trusts an old contact", "raft/transfer.go", "!r.hasRecentContact(target) && !r.isLate(target)", "false"},
	{"stuck rebuild blocks balancing", "raft/transfer.go", ":= l.rebuildStartedAt", ":= e.Now"},
	{"stalled disk keeps leadership", "loop/disk.go", "l.setDiskError(errDiskStalled)", ""},

	// Proposals and reads.
	{"skip the fence", "proposal/proposal.go", "call.Fence != 0 && call.Fence != t.raft.GetLeaderTerm()", "false"},
	{"fenced proposal is forwarded", "proposal/proposal.go", "t.EnforceFence(item.request) && ", ""},
	{
		"fenced proposal is re-proposed", "proposal/proposal.go", "case call.Fence != 0:\n\t\t\tcall.Abort(request.ErrTermEnded)",
		"case call.Fence != 0:\ncall.Fence = 0\np.addPending(call)",
	},
	{"resolved attempt keeps its window", "proposal/window.go", "endAttempt(a)\n\tt.proposals.releaseWindow(&a.dispatch)", "endAttempt(a)"},
	{"fenced proposal waits for a leader", "proposal/proposal.go", "if p.mayHaveFenced &&", "if false &&"},
	{"overtaken forward is appended", "proposal/proposal.go", "id.Sequence <= window.sequence", "false"},
	{"duplicate forward is rejected", "proposal/proposal.go", "if mayBeDuplicate {", "if mayBeDuplicate && false {"},
	{"skipped attempt counts as lost", "proposal/window.go", " && !a.isSkipped:", ":"},
	{
		"re-propose on truncation", "proposal/proposal.go",
		"commitTerm := t.raft.GetCommitTerm()",
		"commitTerm := t.raft.DescribeSnapshot(t.raft.GetLastIndex()).Position.Term",
	},
	{"re-propose after a snapshot", "proposal/proposal.go", "case a.isSkipped:", "case false:"},
	{"forward is appended in any term", "raft/commit.go", "term != r.state.Term || ", ""},
	{"NotLeader after an append", "request/request.go", " && r.possibleAppends == 0", ""},
	{"deadline is too late", "proposal/deadline.go", "return e.Now - deadline.GetTimeout",
		"return e.Now - e.ElectionTimeout/2 - deadline.GetTimeout"},
	{"jobs start before the term is applied", "raft/status.go", " && r.applied >= r.leadership.firstIndex", ""},
	{"confirm a read with an old round", "raft/read.go", "round: q.round + 1", "round: q.round"},
	{"read before the term's first commit", "raft/read.go", "if r.commit < l.firstIndex {", "if false {"},
	{"old response confirms a later read", "proposal/read.go", " && items[count].sequence <= response.ID.Sequence", ""},

	// Membership.
	{"joint quorum ignores the old voters", "raft/quorum.go", "if membership.IsJoint() {\n\t\tvalue", "if false {\nvalue"},
	{"joint commit ignores the old voters", "raft/quorum.go", "if membership.IsJoint() {\n\t\told", "if false {\nold"},
	{"voters change without joint consensus", "raft/membership.go", "next.Outgoing = r.membership.Voters", ""},
	{
		"membership changes overlap", "raft/membership.go",
		"max(r.leadership.firstIndex, r.membership.Position.Index)", "r.leadership.firstIndex",
	},
	{
		"membership changes before the first commit", "raft/membership.go",
		"max(r.leadership.firstIndex, r.membership.Position.Index)", "r.membership.Position.Index",
	},
	{"truncation keeps a membership", "raft/log.go", "l.getMembership().Position.Index > last {", "false {"},
	{
		"learner is promoted at once", "raft/membership.go",
		"r.isServing(f) && f.match >= r.membership.Position.Index", "f.replica != 0",
	},
	{
		"learner refuses to vote", "raft/voter.go",
		"envelope.Term < r.state.Term || e.DiskFaulty",
		"envelope.Term < r.state.Term || e.DiskFaulty || r.log.last > 0 && !r.IsVoter()",
	},
	{
		"candidate counts itself as a voter", "raft/candidate.go",
		"return slices.Contains(granted, voter)",
		"return slices.Contains(granted, voter) || voter.Host == r.environment.Host",
	},
	{
		"progress is matched by host only", "raft/commit.go",
		"if f := l.findVoter(voter); f != nil {", "if f := l.findFollower(voter.Host); f != nil {",
	},

	// Disks that lose data.
	{
		"keep the replica id after a wipe", "raft/replica.go",
		"r.ReplaceID(false)", "r.ReplaceID(false)\nr.state.Replica = wire.ReplicaID(environment.Host)",
	},
	{"rollback is ignored", "peer/rollback.go", "if !own.includes(echo) {", "if false {"},
	{"no wait for witnesses at start", "peer/rollback.go", "return len(t.identity.unverified) > 0", "return false"},
	{"peer watermarks are not stored", "peer/storage.go", "batch.PutPeerState(p.buildStoredState())", ""},
	{"copied directory keeps its ids", "loop/identity.go", "case wire.LossCopied:", "case 99:"},
	{"damaged directory keeps its ids", "loop/identity.go", "case wire.LossDamaged:", "case 99:"},

	// Snapshots.
	{"install keeps a conflicting log", "raft/storage.go", "!r.log.contains(snapshot.Position)", "index > r.log.last"},
	{
		"install discards a matching log", "raft/storage.go",
		"index > r.commit && !r.log.contains(snapshot.Position)", "index > r.log.base.Index",
	},
	{
		"install counts as durable at once", "raft/log.go",
		"l.limitWritten(commit)", "l.limitWritten(commit)\nl.durable = snapshot.Position.Index",
	},
	{"transfer leaks its slots", "transfer/receiver.go", "r.usedSlots -= transfer.slots", ""},
	{"stuck transfer blocks compaction", "loop/compaction.go", "return uint64(r.countLogBytes()) >", "return 0 >"},
}
