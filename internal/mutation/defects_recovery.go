package main

// recoveryDefects removes the rules by which a recovery keeps the entries of its survivors.
var recoveryDefects = []defect{
	{"retained log outlasts an accepted loss", "raft/retention.go", "r.state.Retention == wire.RetainUntilServed || ", ""},
	{"recovery passes over later entries", "offline/source.go", "case !highest.IsNewerThan(last),", "case true,"},
	{"recovery deletes the other logs at once", "offline/planner.go", "case !isContinued:", "case true || !isContinued:"},
	{"recovery does not raise the term", "storage/term.go", "max(max(lastTerm, usedTerm)+RecoveryIncrement, uint64(max(0, now.UnixMicro())))", "lastTerm"},
	{"retained log is deleted before the group serves", "raft/retention.go", "if r.hasAppliedCurrentTerm() && ", "if "},
	{"retained log is never deleted", "raft/retention.go", "return r.MayYieldTo(lineage) && ", "return false && "},
	{"retained log is applied", "loop/database.go", "r.applier.dispatched == 0 && r.raft.IsRetained()", "false"},
}
