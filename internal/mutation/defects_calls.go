package main

var callDefects = []defect{
	{"apply item has no reference", "proposal/tracker.go", "waiters[i].request.Retain()", ""},
	{"bypassed item has no reference", "proposal/proposal.go", ".isWeak = true //", ".isWeak = false //"},
	{"log shares a request's buffer", "proposal/proposal.go", "entry.Data = member.ShareData()", "_ = member"},
	{"unapplied entry's buffer is reused", "raft/input.go", "r.log.reusableIndex = index, index", "r.log.reusableIndex = index, maxIndex"},
	{"reused request keeps its result", "request/pool.go", "r.result, r.doneChannel, r.listener = Result{}, nil, nil", "r.doneChannel, r.listener = nil, nil"},
}

// requestDefects are unitDefects.
var requestDefects = []defect{
	{"reused request keeps its fence", "request/pool.go", "r.Data, r.Fence, r.Argument, r.StartedAt, r.Quota, r.Kind, r.EntryKind = nil, 0,", "r.Data, r.Argument, r.StartedAt, r.Quota, r.Kind, r.EntryKind = nil,"},
	{"log shares a frame", "raft/large_entries.go", "e.cloneUncopiedData(entries)", ""},
	{"watchdog ends a request's next call", "request/request.go", "if r.slot != slot {", "if r.slot == nil {"},
	{"watchdog skips an overdue chunk", "deadline/watch_chunk.go", " || call.StartedAt < c.earliestStart", ""},
}
