package main

var placementDefects = []defect{
	{"placement ignores a move's membership", "raft/membership.go", " && isCurrent", " && (isCurrent || true)"},
	{
		"placement removes before it adds", "catalog/placement_moves.go",
		"if move.Add == 0 {", "if move.Remove != 0 {",
	},
	{"pin is dropped by the next membership", "raft/membership.go", "PinnedAt:  r.membership.PinnedAt, ", ""},
	{"pin is ignored by the catalog", "catalog/catalogstate/placement_record.go", "r.VoterCount, r.Target = 0, nil", "r.Target = nil"},
	{"pin keeps the requested voters", "catalog/catalogstate/placement_record.go", "r.VoterCount, r.Target = 0, nil", "r.VoterCount = 0"},
	{"pin needs a change of members", "raft/membership.go", "next.PinnedAt == r.membership.PinnedAt && ", ""},
	{"pin voids a later placement", "catalog/placement_barrier.go", " && !b.answer.PinnedAt.IsNewerThan(record.PinnedAt)", ""},
	{"placement requests a move once", "catalog/placement_moves.go", "(isNew || shouldRepeat)", "isNew"},
	{
		"placement has no bound for a host", "catalog/placement_moves.go",
		"counts.incoming[move.Add] < limit", "true",
	},
	{"placement keeps a silent voter", "catalog/placement_moves.go", " && !a.keepsSilentVoter(view, change)", ""},
	{"placement repeats a late request", "catalog/catalogstate/state_placement.go", " || record.PlacementVersion > a.Since", ""},
	{"placement repeats a canceled decommission", "catalog/catalogstate/state.go", "s.Hosts[a.Host].LeavingVersion <= a.Since", "true"},
	{
		"placement decommissions a destination", "catalog/catalogstate/placement_record.go",
		" || r.Move != nil && r.Move.Add == host", "",
	},
	{"placement decommissions a member", "catalog/catalogstate/state_hosts.go", "case s.isHostNeeded(id):", "case false:"},
	{
		"placement deletes a replica that has returned", "loop/delete.go",
		"event.RemovedAt == nil || ", "true || ",
	},
	{"placement keeps an overwritten membership", "raft/discovery.go", ":= r.state.Removed &&", ":= false &&"},
	{
		"placement sends a notice older than an overwritten membership", "raft/discovery.go",
		"wire.Position{Index: r.commit, Term: r.log.findTerm(r.commit)}", "committed.Position",
	},
	{"placement deletes no replica", "catalog/lifecycle.go", "return replicaDeleteMoved", "return replicaKeep"},
	{"placement repairs a restarting host", "catalog/placement_monitor.go", "age >= a.config.DeadHostTimeout", "age > 0"},
	{"placement keeps a host with a failed disk", "catalog/placement_monitor.go", " && !answer.HasDiskFault", ""},
	{"removal drops a lagging follower", "raft/removal.go", "f.match < f.forwarding.lastIndex", "false"},
	{"removal retains a follower without a bound", "raft/removal.go", " && e.Now < f.forwarding.releaseAt", ""},
	{"removal accepts later forwards", "raft/commit.go", " || origin.isRemoved()", ""},
	{"placement repairs a mass failure", "placement/layout.go", "silentCount > 1 &&", "silentCount > 100 &&"},
	{
		"placement keeps a stalled learner", "catalog/placement_monitor.go",
		"a.now-h.progressAt >= stallTimeout<<max(h.stallCount, cancellationCount)", "false",
	},
	{
		"placement keeps a failed initial voter", "catalog/catalogstate/placement_record.go",
		"return !isDestination[host]", "return false",
	},
}
