package main

var stagingDefects = []defect{
	{"staged data of an earlier segment is used", "wal/staging.go", "s.segmentNumber == l.lastSegmentNumber && ", ""},
	{"staged frame overwrites its predecessor", "wal/staging.go", "l.staging.offset-int64(a.dataStart) >= l.writeOffset", "true"},
	{"piece overwrites a frame", "wal/staging.go", "&& l.writeOffset < s.offset", ""},
	{"piece ends within a block", "wal/staging.go", "end -= end % int(l.blockBytes)", ""},
	{"stale frame in a gap names the segment", "wal/recovery.go", "!hasNext || next.offset == 0", "true"},
	{"staging never starts a segment", "wal/staging.go", "l.prefersNewSegment = true", ""},
}

var partialWriteDefects = []defect{
	{"partial write vouches for the whole log", "raft/storage.go", "= last, last", "= r.log.last, r.log.last"},
}
