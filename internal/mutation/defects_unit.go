package main

import "slices"

// unitDefects are in code that the simulator replaces or rarely reaches, or that affects only speed. The tests of the
// defect's own package must catch each.
var unitDefects = slices.Concat(
	overlapDefects, chunkDefects, lookupDefects,
	clientDefects, controlDefects, admissionDefects, plannerDefects, backupDefects, transportDefects, healthDefects,
	roundDefects, engineDefects, frameDefects, requestDefects, stagingDefects, restoreDefects,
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
