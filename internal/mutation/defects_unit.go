package main

import "slices"

// unitDefects are in code that the simulator replaces or rarely reaches, or that affects only speed. The tests of the
// defect's own package must catch each.
var unitDefects = slices.Concat(
	replayDefects,
	overlapDefects, chunkDefects, lookupDefects,
	clientDefects, controlDefects, admissionDefects, plannerDefects, backupDefects, transportDefects, healthDefects,
	roundDefects, engineDefects, frameDefects, requestDefects, stagingDefects, restoreDefects, versionDefects,
)

// frameDefects needs a frame that the simulator's handshakes almost always prevent.
var frameDefects = []defect{
	{"frame of another incarnation is read", "loop/frame_input.go", "l.peers.IsForeignIncarnation(info.Incarnation)", "false"},
}

// chunkDefects costs only time, because probes request lost chunks too.
var chunkDefects = []defect{
	{"lost chunks are not requested again", "transfer/receiver.go", "d.repeatLostRequests()", ""},
}

// lookupDefects shows in a whole host only if the log reuses a buffer before the reader's goroutine has copied it.
var lookupDefects = []defect{
	{"entry lookup shares the log's buffers", "loop/entry_lookup.go", "wire.CloneData(event.Entries)", ""},
}

// versionDefects admits hosts whose protocol or application version is too old.
var versionDefects = []defect{
	{"init accepts an older voter", "catalog/initialization.go", "c.answer.Rules < catalogstate.CurrentRules &&", "false &&"},
	{"older host registers", "catalog/callers.go", "isExcluded || !s.state.Admits", "isExcluded || false && !s.state.Admits"},
	{"older connection stays open", "transport/ticker.go", "c.version < minVersion", "minVersion == 0"},
	{"older learner hides its backlog", "raft/membership.go", " && !r.mayHideBacklog(f)", ""},
	{"requirement is checked only in the view", "proposal/proposal.go", " && !t.enforceAppVersion(call)", " && false"},
}

var replayDefects = []defect{
	{"leader keeps the ids of its replay to itself", "raft/term_start.go", "l != nil && hasNewStart", "l != nil && hasNewStart && false"},
}
