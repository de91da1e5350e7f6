package main

var lifecycleDefects = []defect{
	{"freezing host keeps its groups", "leadership/priority.go", "case isFreezingAlone:", "case isFreezingAlone && false:"},
	{"lifecycle keeps an empty replica that has left", "catalog/lifecycle.go", "return !f.isWaitingToJoin()", "return false"},
	{"lifecycle stops a replica that waits to join", "catalog/lifecycle.go", "return !f.isWaitingToJoin()", "return true"},
	{
		"lifecycle takes a departed host for a joining one", "catalog/lifecycle.go",
		"!slices.Contains(f.record.Departed, f.self)", "true",
	},
	{"lifecycle deletes a replica of a pinned group", "catalog/catalogstate/placement_record.go", " && isPlaced\n", " && (isPlaced || true)\n"},
	{"lifecycle never confirms a record", "catalog/reconcile.go", "a.replicas.confirmations.Push(r)", ""},
	{"lifecycle confirms a record once", "catalog/reconcile.go", "summary.IsRemoved && facts.isRecordConfirmed", "false"},
	{"idle host never polls again", "catalog/poll.go", "p.nextAt = a.scheduleStep(interval - ", "p.nextAt = a.scheduleStep(1000*interval - "},
	{"lifecycle deletes another lineage", "loop/delete.go", "GetMembership().Lineage != event.Lineage", "IsLeader()"},
	{"lifecycle loses a compacted tombstone", "loop/tombstone.go", "ID: id, HardState: state}", "ID: id, LastIndex: state.Term & 0}"},
	{"one pause counts as freezing", "health/monitor.go", "+= min(lateness, maxCountedFreeze)", "+= lateness"},
	{"restarting host is given groups", "leadership/priority.go", "case s.IsRestarting:\n\t\treturn wire", "case false:\n\t\treturn wire"},
	{"lifecycle keeps a diverged catalog", "loop/catalog_event.go", "r.raft.GetHardState().Diverged && ", "false && "},
}
