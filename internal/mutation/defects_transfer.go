package main

var transferDefects = []defect{
	{"silent source is not probed", "transfer/receiver.go", "d.sendProbe(e.Now)", ""},
	{"suspension leaks the window", "transfer/download.go", "d.source.inflightBytes -= c.sizeBytes", ""},
	{"resumption skips the dropped chunks", "transfer/download.go", "d.requestOffset = d.writeOffset", ""},
	{"log is compacted during a stream", "loop/compaction.go", " && !l.isLogHeldForFetch(r, index)", ""},
	{"staged snapshot is discarded at a start", "loop/state_machine.go", " StagedIDs: r.listStagedIDs(),", ""},
	{"staged snapshot is discarded without the data directory", "loop/state_machine.go", "r.raft.GetTerm() == 0,", "false,"},
	{"unnamed staged snapshot is kept", "loop/database.go", "l.discardUnnamedSnapshots(r)", ""},
	{"restored group begins empty", "catalog/lifecycle.go", " && record.RestoringHost == 0", ""},
	{"restored group is reported before it is durable", "catalog/catalogstate/state_groups.go", "reported.Term < r.Term:", "false:"},
}
