package main

var stateMachineDefects = []defect{
	{"database gets unsynced entries", "loop/database.go",
		"return min(r.raft.GetCommit(), r.raft.GetDurableIndex())", "return r.raft.GetCommit()"},
	{"database is compared with the commit index", "loop/state_machine.go",
		"LastIndex: r.raft.GetDurableIndex()", "LastIndex: r.raft.GetCommit()"},
	{"database ahead of the log is resumed", "loop/database.go", "if work.AppliedIndex > work.LastIndex {", "if false {"},
	{"database behind the checkpoint is resumed", "loop/database.go",
		" && d.index >= r.raft.GetSnapshot().GetCommandIndex()", ""},
	{"database is restored under its old limit", "loop/database.go", "r.raft.SetDatabaseLimit(0)", ""},
	{"database limit need not be durable", "loop/database.go", "if r.raft.GetDurableID() == 0 {", "if false {"},
	{"database is not synced after a restore", "apply/snapshot.go", "if err == nil && m.Database != nil {", "if false {"},
	{"database is compacted past its sync", "apply/database.go", "if m.commandIndex <= durableIndex {", "if true {"},
	{"database resumes without its sessions", "apply/database.go", "if entry.Kind == wire.EntrySession {", "if false {"},
	{"database gets its last entry again", "apply/database.go", "m.resumeIndex = index + 1", "m.resumeIndex = index"},
	{"database is saved before its replay", "loop/snapshot.go", " && !r.isDatabaseAhead()", ""},
	{"database does not prove a commit", "loop/database.go", "r.raft.RecallCommit(d.index)", ""},
	{"hash verdict is not stored", "loop/divergence.go", "r.raft.SetDiverged(true)", ""},
	{"hash check does not precede an offer", "raft/state_machine.go", "r.offers.withheldIndex == 0 ||", "true ||"},
	{"hash dispute does not withhold a snapshot", "divergence/detector.go", "case d.isDisputed:", "case false:"},
}
