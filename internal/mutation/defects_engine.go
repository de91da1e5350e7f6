package main

var engineDefects = []defect{
	{"database is not synced after a restore", "apply/snapshot.go", "if err == nil && m.Database != nil {", "if false {"},
	{"failed write is not repeated", "engine/writer.go", "&& !e.sleep(backoff)", ""},
	{"failed write is reported as durable", "engine/writer.go", "postResult(err)", "postResult(nil)\n_ = err"},
	{"backoff of writes has no bound", "engine/writer.go", "min(2*backoff, maxDiskBackoff.ToDuration(timeout))", "8 * backoff"},
	{"idle throttle saves bandwidth", "engine/disk.go", "max(t.freeAt, now-20*time.Millisecond)", "t.freeAt"},
	{"freed space is reported late", "engine/engine.go", "task.HasRemovedFile(work)", "false"},
	{"calls overtake frames", "engine/engine.go", "frameCount == len(frames)", "true"},
	{"step takes all frames", "engine/engine.go", " && size < maxStepFrameBytes", ""},
	{"control frames wait behind entries", "engine/inbox.go", "limit *= 2", ""},
	{"inbox takes frames without a bound", "engine/inbox.go", "b.filling.frameBytes >= limit && ", "limit < 0 && "},
	{"closed engine accepts commands", "engine/inbox.go", "isOpen := !b.isClosed", "isOpen := true"},
	{"calls are not watched", "engine/inbox.go", "e.watchdog.WatchCall(submission.Request)", ""},
	{"groups share one queue of the backlog", "engine/backlog.go", "priority, submission.Group,", "priority, nil,"},
	{"late fenced proposal is refused", "engine/backlog.go", " && call.Fence == 0", ""},
}
