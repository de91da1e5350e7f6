package main

var callDefects = []defect{
	{"apply item has no reference", "proposal/tracker.go", "waiters[i].request.Retain()", ""},
	{"bypassed item has no reference", "proposal/proposal.go", "latest.request.Retain()", ""},
	{"log shares a reused buffer", "proposal/proposal.go", "entry.Data = member.ShareData()", ""},
	{"reused request keeps its result", "request/pool.go", "r.result, r.doneChannel, r.listener = Result{}, nil, nil", "r.doneChannel, r.listener = nil, nil"},
}

// requestDefects are unitDefects.
var requestDefects = []defect{
	{"reused request keeps its fence", "request/pool.go", "r.Data, r.Fence, r.Argument, r.StartedAt, r.Quota, r.Kind, r.EntryKind = nil, 0,", "r.Data, r.Argument, r.StartedAt, r.Quota, r.Kind, r.EntryKind = nil,"},
	{"watchdog ends a request's next call", "request/request.go", "if r.slot != slot {", "if r.slot == nil {"},
	{"watchdog skips an overdue chunk", "deadline/watch_chunk.go", " || call.StartedAt < c.earliestStart", ""},
}
